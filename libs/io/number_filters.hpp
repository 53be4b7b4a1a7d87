#pragma once

// The filters of numcodecs that work on numbers, which are in this processor's byte order.

#include <blockwork/io/encoding.hpp>

#include "io/codecs.hpp"

namespace bw::io {

// Each stored number is the difference from the one before.
Codec delta_filter(DataType type);
// A value is `stored / scale + offset` in float64. `type` is real, and no smaller than `stored`.
Codec scaling_filter(DataType type, DataType stored, double scale, double offset);

// Undoes either, and returns how many bytes of `out` that has filled. Throws Malformed.
std::size_t undo_number_filter(const Codec& codec, std::span<const std::byte> in,
                               std::span<std::byte> out);

}  // namespace bw::io
