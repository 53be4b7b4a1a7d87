#pragma once

// For comparing our decoding of zstd's literals with its library.

#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <random>
#include <span>
#include <vector>

namespace bw::zstd_frames {

using Buffer = std::vector<std::byte>;

// Noise in alphabets of many sizes and slopes, with some copies and some runs.
inline Buffer skewed_noise(std::size_t size, std::uint32_t seed) {
  std::mt19937 random(seed);
  Buffer data;
  while (data.size() < size) {
    const auto alphabet = static_cast<double>(random() % 8 == 0 ? 9 : 60 + random() % 197);
    const double slope = 1.2 + 0.1 * static_cast<double>(random() % 10);
    for (auto n = 1 + random() % size; n > 0; --n) {
      data.push_back(static_cast<std::byte>(alphabet * std::pow(random() / 0x1p32, slope)));
      if (seed % 3 == 0 || random() % 3000 != 0) continue;
      const std::size_t distance = 1 + (random() % 2 == 0 ? 0 : random() % data.size());
      for (auto m = random() % (seed % 3 == 1 ? 9 : 900); m > 0; --m)
        data.push_back(data[data.size() - distance]);
    }
  }
  data.resize(size);
  return data;
}

// The seed chooses the level, and whether the frame states its size and has a checksum.
inline Buffer compressed(std::span<const std::byte> data, std::size_t block_bytes,
                         std::uint32_t seed) {
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, std::array{1, 3, 6, 9, 16}[seed % 5]);
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, seed % 4 == 1 ? 1 : 0);
  if (seed % 5 != 0) ZSTD_CCtx_setPledgedSrcSize(context, data.size());
  Buffer stored(2 * data.size() + 100);
  ZSTD_outBuffer out{stored.data(), stored.size(), 0};
  while (!data.empty()) {
    ZSTD_inBuffer in{data.data(), std::min(block_bytes, data.size()), 0};
    data = data.subspan(in.size);
    ZSTD_compressStream2(context, &out, &in, data.empty() ? ZSTD_e_end : ZSTD_e_flush);
  }
  ZSTD_freeCCtx(context);
  return {stored.data(), stored.data() + out.pos};
}

inline bool library_gives(std::span<const std::byte> stored, std::span<const std::byte> ours) {
  Buffer theirs(ours.size());
  return ZSTD_decompress(theirs.data(), theirs.size(), stored.data(), stored.size()) ==
             ours.size() &&
         std::ranges::equal(ours, theirs);
}

}  // namespace bw::zstd_frames
