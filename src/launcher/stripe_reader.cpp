#include "launcher/stripe_reader.hpp"

#include <blockwork/errors.hpp>

#include "job/lease_keeper.hpp"
#include "launcher/messenger.hpp"

namespace bw {

StripeReader::StripeReader(const JobSetup& job, Network network)
    : job_(job), network_(std::move(network)) {}

StripeReader::~StripeReader() = default;

bool StripeReader::set_holders(const StripeHolders& holders) {
  if (holders.empty()) return true;
  const std::lock_guard lock(mutex_);
  if (!stream_ && !open()) return false;
  stream_->set_holders(holders, lease_clock());
  return true;
}

std::optional<Address> StripeReader::share_port(Serve serve) {
  const std::lock_guard lock(mutex_);
  if (!stream_ && !open()) return std::nullopt;
  serve_ = std::move(serve);
  return messenger_->address();
}

void StripeReader::open_spare_port() {
  const int others = job_.workers + 1 + (job_.joining.greets_on >= 0 ? 1 : 0);
  if (network_.last_port != 0 && network_.last_port - network_.first_port < others) return;
  const std::lock_guard lock(mutex_);
  if (!stream_) open();
}

void StripeReader::close_port() {
  errands_.set_messenger(nullptr);
  if (messenger_) messenger_->stop();  // without the lock, which its thread takes
  const std::lock_guard lock(mutex_);
  serve_ = {};
  stream_.reset();
  messenger_.reset();
}

bool StripeReader::open() {
  try {
    messenger_ = std::make_unique<Messenger>(job_, network_);
  } catch (const BadInput&) {
    return false;
  }
  stream_.emplace(messenger_->address(), job_.settings.output_window_bytes,
                  std::bind_front(&Messenger::send, messenger_.get()));
  const auto on_broken = [this](const Address& node) {
    errands_.on_broken(node);
    const std::lock_guard lock(mutex_);
    stream_->on_broken(node, lease_clock());
  };
  const auto on_tick = [this](bool is_arriving) {
    errands_.tick();
    const std::lock_guard lock(mutex_);
    if (is_arriving) stream_->on_arrival(lease_clock());
    stream_->tick(lease_clock());
  };
  errands_.set_messenger(messenger_.get());
  messenger_->start({std::bind_front(&StripeReader::on_message, this), on_broken, on_tick});
  return true;
}

// A blob that does not match its checksum counts as one that the sender does not have.
void StripeReader::on_message(NodeMessage message) {
  if (auto* done = std::get_if<ErrandDone>(&message)) return errands_.on_done(std::move(*done));
  if (const auto* wanted = std::get_if<BlobsWanted>(&message)) {
    std::unique_lock lock(mutex_);
    const Serve serve = serve_;
    lock.unlock();
    if (serve) serve(*wanted, *messenger_);
    return;
  }
  auto* given = std::get_if<BlobGiven>(&message);
  if (given == nullptr) return;
  if (given->blob && !Blob{given->hash, *given->blob, given->checksum}.is_intact())
    given->blob.reset();
  std::unique_lock lock(mutex_);
  stream_->on_blob(*given, lease_clock());
  const bool is_awaited = given->hash == awaited_;
  lock.unlock();
  if (is_awaited) arrived_.notify_one();
}

std::optional<Bytes> StripeReader::take(std::span<const OutputPiece> log, std::size_t index) {
  std::unique_lock lock(mutex_);
  awaited_ = log[index].hash;
  std::optional<Bytes> bytes;
  arrived_.wait_for(lock, Timeouts::tick, [&] {
    if (stream_) bytes = stream_->take(log, index, lease_clock());
    return bytes.has_value();
  });
  return bytes;
}

}  // namespace bw
