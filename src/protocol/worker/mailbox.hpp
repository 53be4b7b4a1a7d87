#pragma once

#include "protocol/messages.hpp"

namespace bw {

// Envelopes for one block, kept apart by round, in the order of their coming.
class Mailbox {
 public:
  // `now` is the round that the block is in, and the envelope's is not before it.
  void put(Envelope&& envelope, Round now) {
    if (envelope.round > now + 1) return put_aside(std::move(envelope));
    (envelope.round == now ? current_ : next_).push_back(std::move(envelope));
  }

  // Where such an envelope would go, to prefetch.
  const Envelope* room_for(Round round, Round now) const {
    return std::to_address((round == now ? current_ : next_).end());
  }

  std::vector<Envelope>& current() { return current_; }
  const std::vector<Envelope>& current() const { return current_; }

  // Drops the current envelopes; the block has gone on to `now`.
  void turn_to(Round now) {
    current_.clear();
    current_.swap(next_);
    if (!later_.empty()) take_up(now + 1);
  }

 private:
  void put_aside(Envelope&& envelope);
  void take_up(Round next);

  std::vector<Envelope> current_;
  std::vector<Envelope> next_;
  std::vector<Envelope> later_;  // a heap, the earliest first. Long only in a replay
};

}  // namespace bw
