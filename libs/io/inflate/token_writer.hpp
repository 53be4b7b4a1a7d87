#pragma once

#include "io/inflate/lanes.hpp"

namespace bw::io::deflate {

struct Output {
  std::uint8_t* begin;
  std::uint8_t* next;
  std::uint8_t* end;
};

// Writes what a lane's tokens stand for, from the token `first` on, which is no distance. Returns
// the index of the first stop, or else the lane's size. Declines a match that begins before the
// output, and whatever does not fit. It may overwrite any byte that follows, up to the end.
int write_tokens(const Lane& lane, int first, Output& output);

}  // namespace bw::io::deflate
