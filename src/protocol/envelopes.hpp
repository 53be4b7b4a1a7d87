#pragma once

#include <blockwork/messages.hpp>
#include <vector>

namespace bw {

using detail::Envelope;

// A batch of envelopes from one worker to another, in the form in which it is both sent and logged.
// A small envelope is copied in while it is in the cache, and its buffer is free for the next one.
class EnvelopeBatch {
 public:
  void add(Envelope&& envelope);

  // In the order in which they were added. Throws Malformed.
  std::vector<Envelope> open() const;

  // The same envelopes, with no room to spare.
  EnvelopeBatch trimmed() const;
  std::size_t bytes() const;
  Round last_round() const { return last_round_; }

  void serialize(auto& archive) { archive(last_round_, packed_, large_); }

 private:
  Round last_round_;
  Bytes packed_;              // each envelope's envelope, and then its body if that is small
  std::vector<Bytes> large_;  // the other bodies
};

}  // namespace bw
