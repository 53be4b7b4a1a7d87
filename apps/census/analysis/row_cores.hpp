#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "census/analysis/slice.hpp"

namespace census {

// Goes through the rows of a slice, and picks the runs of cores from the candidates of each.
class RowCores {
 public:
  // Consecutive cores whose vorticity has the same sign.
  struct Run {
    std::uint32_t first_column;
    bool is_positive;
    std::span<const float> w;
    std::span<const float> vorticity;
  };

  // The slice must outlive this.
  RowCores(const Slice& slice, std::int64_t columns, float threshold);

  // Moves to the next row, which at first is row 0. Returns the number of its runs.
  std::size_t next_row();

  // Valid until the next row.
  Run run(std::size_t index) const {
    const std::size_t first = starts_[index];
    const std::size_t cells = starts_[index + 1] - first;
    const std::uint32_t key = keys_[first + 1];
    return {key / 2, key % 2 == 1, {&w_[first], cells}, {&vorticity_[first], cells}};
  }

 private:
  const Slice& slice_;
  std::int64_t groups_;  // words of the mask in a row
  float threshold_;
  std::int64_t row_ = 0;
  std::int64_t candidates_before_ = 0;

  // These have an entry for each core of the row. A key is twice the column, plus 1 if the
  // vorticity is positive. A sentinel comes before the first key, so that it always starts a run.
  std::vector<std::uint32_t> keys_;
  std::vector<float> w_;
  std::vector<float> vorticity_;
  std::vector<std::uint32_t> starts_;  // the first core of each run, and then the number of cores
};

}  // namespace census
