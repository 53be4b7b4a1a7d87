#pragma once

// The filters of numcodecs that work on numbers.

#include <blockwork/io/encoding.hpp>

#include "io/codecs.hpp"

namespace bw::io {

// Each stored number is the difference from the one before.
Codec delta_filter(DataType type);
// A value is `stored / scale + offset` in float64. If `type` is an integer, the number is only cast
// to it.
Codec scaling_filter(DataType type, DataType stored, double scale, double offset);
// Puts numbers into the other byte order, since those two need this processor's.
Codec byte_swap_filter(DataType type);
// Turns NumPy's dates that count steps of so many months from 1970 into ones that count days.
Codec months_filter(std::uint32_t months_in_a_step, bool swapped);

// How many times larger than the values its stored numbers are, and at least 1.
double growth_by_scaling(const Codec& codec);

// Undoes any of them, and returns how many bytes of `out` that has filled. Throws Malformed.
std::size_t undo_number_filter(const Codec& codec, std::span<const std::byte> in,
                               std::span<std::byte> out);

}  // namespace bw::io
