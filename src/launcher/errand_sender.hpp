#pragma once

// Runs an ErrandQueue for the launcher that writes the files. Any thread may call it.

#include <future>
#include <mutex>

#include "launcher/errand_queue.hpp"
#include "transport/secret.hpp"

namespace bw {

class Messenger;

class ErrandSender {
 public:
  // With null, all errands are given up. The messenger must pass its events on to the next three.
  void set_messenger(Messenger* messenger);
  void on_done(ErrandDone done);
  void on_broken(const Address& node);
  void tick();

  // Chooses the nodes that are asked. Those that have failed get another chance.
  void choose_runners(const View& view, const StripeHolders& stripes);

  // As those of detail::ErrandRunners.
  bool has_runners();
  std::optional<Bytes> ask(std::uint32_t output, Bytes errand, std::uint64_t memory_bytes);

  // Rises while an errand is waited for. That wait is bounded, and a successor's would be as long.
  std::uint64_t progress() const { return progress_; }

 private:
  struct Pending {
    std::uint32_t output = 0;
    Bytes errand;
    std::promise<std::optional<Bytes>> result{};
  };

  void send(const Address& node, std::uint64_t serial);
  void finish(std::uint64_t serial, std::optional<Bytes> result);

  std::atomic<std::uint64_t> progress_ = 0;
  std::mutex mutex_;  // guards the rest
  Messenger* messenger_ = nullptr;
  std::uint64_t serial_ = random_number() / 2;  // an answer may be for an earlier launcher
  std::map<std::uint64_t, Pending> pending_;
  ErrandQueue queue_{std::bind_front(&ErrandSender::send, this),
                     std::bind_front(&ErrandSender::finish, this)};
};

}  // namespace bw
