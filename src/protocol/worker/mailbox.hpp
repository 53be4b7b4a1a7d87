#pragma once

#include "protocol/messages.hpp"

namespace bw {

// Letters for one block, kept apart by round, in the order of their coming.
class Mailbox {
 public:
  // `now` is the round that the block is in, and the letter's is not before it.
  void put(Letter&& letter, Round now) {
    if (letter.round > now + 1) return put_aside(std::move(letter));
    (letter.round == now ? current_ : next_).push_back(std::move(letter));
  }

  // Where such a letter would go, to prefetch.
  const Letter* room_for(Round round, Round now) const {
    return std::to_address((round == now ? current_ : next_).end());
  }

  std::vector<Letter>& current() { return current_; }
  const std::vector<Letter>& current() const { return current_; }

  // Drops the current letters; the block has gone on to `now`.
  void turn_to(Round now) {
    current_.clear();
    current_.swap(next_);
    if (!later_.empty()) take_up(now + 1);
  }

 private:
  void put_aside(Letter&& letter);
  void take_up(Round next);

  std::vector<Letter> current_;
  std::vector<Letter> next_;
  std::vector<Letter> later_;  // a heap, the earliest first. Long only in a replay
};

}  // namespace bw
