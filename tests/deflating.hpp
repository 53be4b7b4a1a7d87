#pragma once

// For comparing our inflater with zlib.

#include <zlib.h>

#include <algorithm>
#include <optional>
#include <random>
#include <vector>

#include "io/inflate/inflate.hpp"

namespace bw::deflating {

using Buffer = std::vector<std::byte>;
using io::deflate::Frame;

inline int window_bits(Frame frame) { return frame == Frame::zlib ? MAX_WBITS : MAX_WBITS + 16; }

inline z_stream stream_between(std::span<const std::byte> in, Buffer& out) {
  return {.next_in = reinterpret_cast<Bytef*>(const_cast<std::byte*>(in.data())),
          .avail_in = static_cast<uInt>(in.size()),
          .next_out = reinterpret_cast<Bytef*>(out.data()),
          .avail_out = static_cast<uInt>(out.size())};
}

struct Settings {
  Frame frame = Frame::zlib;
  int level = 4;
  int strategy = Z_DEFAULT_STRATEGY;
  int memory_level = 8;  // A block has 2 to the power of this plus 6 symbols.
};

// The result has no spare capacity, so that a sanitizer sees any read past its end.
inline Buffer deflate_with_zlib(std::span<const std::byte> data, const Settings& settings = {}) {
  Buffer out(2 * data.size() + 100);
  z_stream stream = stream_between(data, out);
  deflateInit2(&stream, settings.level, Z_DEFLATED, window_bits(settings.frame),
               settings.memory_level, settings.strategy);
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  return {out.begin(), out.end() - stream.avail_out};
}

inline std::optional<Buffer> inflate_with_zlib(std::span<const std::byte> in, Frame frame,
                                               std::size_t room) {
  Buffer out(room + 1);  // zlib wants one, even for no bytes
  z_stream stream = stream_between(in, out);
  inflateInit2(&stream, window_bits(frame));
  const bool has_ended = inflate(&stream, Z_FINISH) == Z_STREAM_END;
  inflateEnd(&stream);
  out.resize(out.size() - stream.avail_out);
  return has_ended && out.size() <= room ? std::optional(out) : std::nullopt;
}

inline std::optional<Buffer> inflate_with_ours(std::span<const std::byte> in, Frame frame,
                                               std::size_t room) {
  Buffer out(room);
  const std::optional size = io::deflate::try_inflate(in, frame, out);
  if (!size) return std::nullopt;
  out.resize(*size);
  return out;
}

// Stretches of noise in alphabets of all sizes, and copies of all lengths from all distances.
inline Buffer mixed_data(std::size_t size, std::uint32_t seed) {
  std::mt19937 random(seed);
  const auto up_to_bits = [&](int bits) { return 1 + random() % (1U << random() % (bits + 1)); };
  Buffer data;
  while (data.size() < size) {
    const std::size_t alphabet = up_to_bits(8);
    const std::size_t max_literals = up_to_bits(12);
    for (const std::size_t end = data.size() + up_to_bits(15); data.size() < end;) {
      for (std::size_t n = 1 + random() % max_literals; n > 0; --n) {
        data.push_back(static_cast<std::byte>(random() % alphabet));
      }
      const std::size_t distance = std::min<std::size_t>(up_to_bits(15), data.size());
      for (std::size_t n = up_to_bits(9); n > 0; --n) data.push_back(data[data.size() - distance]);
    }
  }
  data.resize(size);
  return data;
}

// Like the low bytes of floats, with some land: nearly every literal gets a word of 8 bits.
inline Buffer even_noise(std::size_t size, std::uint32_t seed) {
  std::mt19937 random(seed);
  Buffer data;
  while (data.size() < size) {
    for (int i = 0; i < 1024; ++i) data.push_back(static_cast<std::byte>(i));
    std::shuffle(data.end() - 1024, data.end(), random);
    const std::size_t distance = 1 + random() % (random() % 2 == 0 ? 40 : 1000);
    for (auto n = 100 + random() % 300; n > 0; --n) data.push_back(data[data.size() - distance]);
  }
  data.resize(size);
  return data;
}

}  // namespace bw::deflating
