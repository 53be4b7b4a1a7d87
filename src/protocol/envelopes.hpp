#pragma once

#include <blockwork/messages.hpp>
#include <vector>

namespace bw {

using detail::Envelope;

// A batch of envelopes from one worker to another, in the form in which it is both sent and logged.
// A small envelope is copied in while it is still in the processor's cache, which frees its buffer
// for the next one.
class EnvelopeBatch {
 public:
  void add(Envelope&& envelope);

  // Returns the envelopes in the order in which they were added. Throws Malformed.
  std::vector<Envelope> open() const;

  // Returns the same envelopes in buffers that have no spare capacity.
  EnvelopeBatch trimmed() const;
  std::size_t bytes() const;
  Round last_round() const { return last_round_; }

  void serialize(auto& archive) { archive(last_round_, packed_, large_); }

 private:
  Round last_round_;
  Bytes packed_;              // each envelope's header, and then its body if that is small
  std::vector<Bytes> large_;  // the other bodies
};

}  // namespace bw
