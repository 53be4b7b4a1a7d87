#pragma once

#include "io/inflate/token_writer.hpp"

namespace bw::io::deflate {

// The low bytes of floats are nearly random, so in their blocks nearly every token is a literal of
// 8 bits. A whole vector of those can be decoded at once, up to the first token of another kind.
//
// Returns whether it has got from the end of the block's header to the end of the block. It does
// nothing if the block's code is not of that kind, and stops between two tokens near the end of the
// stream or of the output.
bool inflate_byte_runs(const HuffmanCode& code, const TokenTable& table, BitReader& in,
                       Output& out);

}  // namespace bw::io::deflate
