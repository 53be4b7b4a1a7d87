#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "census/analysis/slice.hpp"

namespace census {

// Picks the runs of cores from the candidates of a slice. It goes through the slice in bands of
// rows, which are small enough for their candidates to stay in the cache until they are summed.
class CoreRuns {
 public:
  // Consecutive cores of one row whose vorticity has the same sign.
  struct Run {
    std::uint32_t row;
    std::uint32_t column;
    std::uint32_t cells;
    std::uint32_t candidate;  // the index of its first cell in the slice's `w` and `vorticity`
  };

  // The slice must outlive this.
  CoreRuns(const Slice& slice, std::int64_t columns, float threshold);

  bool is_done() const { return row_ == rows_; }
  // The runs of the next band, in order. They are valid until the next call.
  std::span<const Run> next_band();

 private:
  const Slice& slice_;
  float threshold_;
  std::int64_t groups_;  // words of the slice's mask in a row
  std::int64_t rows_;
  std::int64_t band_rows_;
  std::int64_t row_ = 0;
  std::uint32_t candidate_ = 0;  // the first of that row

  // A cell's place is its bit in the band's part of the slice's mask. These have a bit for each.
  std::vector<std::uint64_t> row_starts_;
  std::vector<std::uint64_t> candidates_;
  std::vector<std::uint64_t> cores_;     // after a word of zeros
  std::vector<std::uint64_t> positive_;  // the same
  std::vector<std::uint64_t> starts_;
  std::vector<std::uint64_t> continues_;  // it is in the same run as the cell before
  // For each word of those, the number of the band's candidates before it.
  std::vector<std::uint32_t> candidates_before_;
  // These two have a bit for each candidate of the band.
  std::vector<std::uint16_t> is_core_;
  std::vector<std::uint16_t> is_positive_;
  std::vector<std::int32_t> listed_;  // the bytes of `starts_` that are not 0
  std::vector<Run> runs_;
};

}  // namespace census
