#pragma once

#include <vector>

#include "io/inflate/token_writer.hpp"

namespace bw::io::deflate {

// Inflates the compressed blocks of one stream, in rounds.
//
// In a round, the first lane begins where the stream has got to, and each of the others a little
// before the place where the one before it should end. That is seldom the start of a token, so
// such a lane begins with nonsense. But a Huffman decoder soon falls into step by itself. Once a
// lane has a token at a position where a true one begins, all its later tokens are true as well.
// Until it has, the stream is decoded in one lane. So a bad guess costs only time.
class BlockInflater {
 public:
  BlockInflater(BitReader& in, Output& out) : in_(in), out_(out) {}

  // Goes from the end of the block's header to the end of the block.
  void inflate(const BlockCodes& codes);

 private:
  int groups_of_next_round() const;
  void run_round();
  const std::byte* readable(std::size_t bytes);
  void join(const Lane& lane, const std::byte* bytes);
  void write(const Lane& lane, int first);

  BitReader& in_;
  Output& out_;
  Lanes lanes_;
  std::vector<std::byte> padded_;  // the end of the stream, and then zeros
  double bits_per_token_ = 8;      // in the last round
  std::int64_t last_block_tokens_ = 1 << 14;
  std::int64_t block_tokens_ = 0;  // so far
  std::uint32_t position_ = 0;     // from the byte in which the round began
  bool has_ended_ = false;
};

}  // namespace bw::io::deflate
