#include "launcher/errand_sender.hpp"

#include "job/lease_keeper.hpp"
#include "launcher/messenger.hpp"

namespace bw {

void ErrandSender::set_messenger(Messenger* messenger) {
  const std::lock_guard lock(mutex_);
  queue_.set_nodes({}, lease_clock());
  messenger_ = messenger;
}

void ErrandSender::on_done(ErrandDone done) {
  const std::lock_guard lock(mutex_);
  queue_.on_done(std::move(done), lease_clock());
}

void ErrandSender::on_broken(const Address& node) {
  const std::lock_guard lock(mutex_);
  queue_.on_broken(node, lease_clock());
}

// Each runner costs the writer two handshakes, and a new path may take seconds to open. So there
// are only a few dozen, and the holders of stripes come first, since it talks to those anyway.
void ErrandSender::choose_runners(const View& view, const StripeHolders& stripes) {
  constexpr std::size_t max_runners = 64;
  std::set<Address> holders;
  for (const auto& [stripe, nodes] : stripes) holders.insert(nodes.begin(), nodes.end());
  std::set<Address> chosen;
  for (const bool is_holder : {true, false}) {
    for (const Member& member : view.members) {
      const Address& node = member.node.address;
      if (member.alive && holders.contains(node) == is_holder && chosen.size() < max_runners)
        chosen.insert(node);
    }
  }
  const std::lock_guard lock(mutex_);
  if (messenger_ != nullptr) queue_.set_nodes(chosen, lease_clock());
}

bool ErrandSender::has_runners() {
  const std::lock_guard lock(mutex_);
  return queue_.has_nodes(lease_clock());
}

void ErrandSender::tick() {
  const std::lock_guard lock(mutex_);
  queue_.tick(lease_clock());
}

std::optional<Bytes> ErrandSender::ask(std::uint32_t output, Bytes errand,
                                       std::uint64_t memory_bytes) {
  std::unique_lock lock(mutex_);
  auto result = (pending_[++serial_] = {output, std::move(errand)}).result.get_future();
  queue_.add(serial_, memory_bytes, lease_clock());
  lock.unlock();
  while (result.wait_for(Timeouts::role_timeout) != std::future_status::ready) {
    ++progress_;
    tick();  // in case the messenger's thread has failed
  }
  return result.get();
}

void ErrandSender::send(const Address& node, std::uint64_t serial) {
  ErrandWanted wanted{messenger_->address(), serial};
  if (const auto found = pending_.find(serial); found != pending_.end()) {
    wanted.output = found->second.output;
    wanted.errand = found->second.errand;
  }
  messenger_->send(node, std::move(wanted));
}

void ErrandSender::finish(std::uint64_t serial, std::optional<Bytes> result) {
  pending_.extract(serial).mapped().result.set_value(std::move(result));
}

}  // namespace bw
