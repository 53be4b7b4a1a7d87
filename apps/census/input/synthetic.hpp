#pragma once

#include <memory>

#include "census/input/source.hpp"

namespace census {

// The most that each process keeps of the made-up ground.
inline constexpr std::int64_t synthetic_cache_bytes = 32 << 20;

// A made-up global ocean in float32, with land as NaN. A cell's velocity depends only on its place,
// the shape and the seed: not on the box that is read, or on the processor. Threads may share it.
std::unique_ptr<Source> make_synthetic(const bw::Coords& shape, std::uint64_t seed);

}  // namespace census
