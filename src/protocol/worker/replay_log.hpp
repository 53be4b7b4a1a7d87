#pragma once

// What a worker keeps, since the last commit, so that another machine's blocks can run again
// without its own going back: the envelopes that it sent to other machines, and a digest of each
// that it got from them. Blocks of one machine are lost together, so their envelopes are not kept.

#include <deque>
#include <functional>
#include <vector>

#include "protocol/messages.hpp"

namespace bw {

class ReplayLog {
 public:
  explicit ReplayLog(Round start) : forgotten_(start) {}

  void on_sent(const EnvelopeBatch& envelopes);
  void on_received(const Envelope& envelope);

  void for_each_sent(const std::function<void(Envelope)>& take) const;
  std::size_t bytes() const { return sent_bytes_ + receipts_.size() * sizeof(Receipt); }

  // Whether it has everything after `round`.
  bool covers(Round round) const { return forgotten_ <= round; }
  void forget_through(Round round);

  // Drops everything and keeps nothing more, until told to resume.
  void give_up();
  void resume() { keeping_ = true; }
  bool keeping() const { return keeping_; }

  // These senders will send all of their envelopes again, and each must match its receipt.
  void await_replay(const std::function<bool(BlockId)>& is_restored);
  bool awaiting() const { return unmatched_ > 0; }
  Round last_awaited() const { return awaiting() ? awaited_.back().round : Round(); }

  enum class Match : std::uint8_t { is_new, same, differs };
  Match match(const Envelope& envelope);

 private:
  struct Receipt {
    Round round;
    BlockId from;
    BlockId to;
    std::uint64_t digest = 0;
    bool matched = false;

    auto key() const { return std::tuple(round, from, to); }
  };

  bool keeping_ = true;
  Round forgotten_;
  std::deque<EnvelopeBatch> sent_;
  std::size_t sent_bytes_ = 0;
  std::deque<Receipt> receipts_;
  std::vector<Receipt> awaited_;  // by key
  std::size_t unmatched_ = 0;
};

}  // namespace bw
