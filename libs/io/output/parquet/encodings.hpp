#pragma once

// Parquet's encodings of integers. Each function appends to `out`.

#include <cstdint>
#include <span>
#include <string>

namespace bw::io::parquet {

using Integers = std::span<const std::int64_t>;

// Each value in `bits` bits, the lowest first, and zeros up to a multiple of eight values.
void add_bit_packed(std::string& out, Integers values, int bits);
// The hybrid of runs and bit packing, which the format calls RLE. All values make one run.
void add_run(std::string& out, Integers values, int bits);
// DELTA_BINARY_PACKED, for a column that has 32 or 64 bits.
void add_deltas(std::string& out, Integers values, int column_bits);

}  // namespace bw::io::parquet
