#pragma once

// What each *_fuzz.cpp defines. It becomes one libFuzzer program, which run.sh builds and runs.

#include <blockwork/serialize.hpp>
#include <vector>

#include "base/require.hpp"

namespace bw::fuzz {

// Sound inputs to start from. Made by code, so that they follow every change of format.
std::vector<Bytes> seeds();

// Feeds `input` to the parser, and aborts if it is wrong. Returns whether the parser took it.
bool parse(const Bytes& input);

// Whatever can be read as a T can be written, and is then read as the same.
template <class T>
std::optional<T> read_and_write_back(const Bytes& input) {
  std::optional<T> value;
  try {
    value = from_bytes<T>(input);
  } catch (const Malformed&) {
    return std::nullopt;
  }
  const Bytes written = to_bytes(*value);
  BW_REQUIRE(to_bytes(from_bytes<T>(written)) == written);
  return value;
}

}  // namespace bw::fuzz
