#pragma once

#include <blockwork/messages.hpp>
#include <vector>

namespace bw {

using detail::Letter;

// A batch of letters from one worker to another, in the form in which it is both sent and logged.
// A small letter is copied in while it is in the cache, and its buffer is free for the next one.
class Letters {
 public:
  void add(Letter&& letter);

  // In the order in which they were added. Throws Malformed.
  std::vector<Letter> open() const;

  // The same letters, with no room to spare.
  Letters trimmed() const;
  std::size_t bytes() const;
  Round last_round() const { return last_round_; }

  void serialize(auto& archive) { archive(last_round_, packed_, large_); }

 private:
  Round last_round_;
  Bytes packed_;              // each letter's envelope, and then its body if that is small
  std::vector<Bytes> large_;  // the other bodies
};

}  // namespace bw
