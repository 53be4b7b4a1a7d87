#pragma once

#include "protocol/messages/worker.hpp"

namespace bw {

// The envelopes that have arrived for one block, kept apart by round.
class Mailbox {
 public:
  // `now` is the round that the block is in. The envelope must not be for an earlier one.
  void put(Envelope&& envelope, Round now) {
    if (envelope.round > now + 1) return put_aside(std::move(envelope));
    (envelope.round == now ? current_ : next_).push_back(std::move(envelope));
  }

  // The address at which an envelope for `round` would be put, for prefetching.
  const Envelope* room_for(Round round, Round now) const {
    return std::to_address((round == now ? current_ : next_).end());
  }

  std::vector<Envelope>& current() { return current_; }
  const std::vector<Envelope>& current() const { return current_; }

  // Drops the current envelopes, because the block has gone on to round `now`.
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
  // A heap with the earliest round on top. It grows long only in a replay.
  std::vector<Envelope> later_;
};

}  // namespace bw
