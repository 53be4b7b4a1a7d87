#pragma once

// Compresses cells that are known only as runs of equal values. A compressor spends nearly all its
// time looking for repeats, and the runs say where those are, so the cells themselves never exist.
// See journal/census-labels.md.

#include <blockwork/bytes.hpp>
#include <optional>

namespace bw::io {

// Equal cells, from the end of the run before up to `end`.
struct ValueRun {
  std::int64_t end;
  std::uint64_t value;  // in its first bytes
};

// A chunk of a Zarr store, as Blosc would write it with LZ4 and no shuffle; or nothing, if that
// would save no room. Neighboring runs must differ in value. `row_cells` is the length of the last
// axis, since a row mostly repeats the one before it.
std::optional<Bytes> compress_runs(std::span<const ValueRun> runs, std::int64_t row_cells,
                                   std::size_t value_bytes);

}  // namespace bw::io
