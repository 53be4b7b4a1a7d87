#pragma once

#include <bit>
#include <blockwork/bytes.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "census/analysis/thresholds.hpp"

namespace census {

// Some of the candidates among `lanes` consecutive cells of a row.
struct CandidateGroup {
  std::uint32_t place;  // of the first cell
  std::uint32_t bits;   // one for each cell, set for candidates
};

// The most that some cells have of it. Still water has velocities of exactly 0.
enum class Sea : std::uint8_t { none, still, moving };

// A slice is one level of one snapshot, and this is all that a block keeps of it while it waits for
// the threshold. A core is a cell whose Okubo-Weiss parameter W is below that threshold. A
// candidate is a cell that may still turn out to be one, as about a sixth of all cells are.
struct Slice {
  // The candidates of some consecutive rows, in order. A cell's place has its column in the lowest
  // column_bits(), and above those its row in the band. It is below 2^31.
  struct Band {
    std::int64_t first_row = 0;
    bw::Bytes groups;     // each a CandidateGroup
    bw::Bytes w;          // a float for each candidate, and then `lanes` zeros
    bw::Bytes vorticity;  // the same
  };

  // At least one place stays unused at the end of each row.
  static int column_bits(std::int64_t columns) {
    return std::bit_width(static_cast<std::uint64_t>(columns));
  }

  std::vector<Band> bands;
  Moments moments;
  Sea sea = Sea::none;
};

template <class T>
std::span<T> span_of(const bw::Bytes& bytes) {
  return {reinterpret_cast<T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// Where the next candidates go.
struct CandidateCursor {
  std::uint32_t row_place = 0;  // of the present row's first cell
  CandidateGroup* group = nullptr;
  float* w = nullptr;
  float* vorticity = nullptr;
};

// Lets a kernel write candidates straight into the bands of a slice. Their number is not known
// before, and copying them would cost a tenth of the sweep.
class BandWriter {
 public:
  BandWriter(std::int64_t rows, std::int64_t columns);

  // Makes room for all cells of a row, and for a group and `lanes` values more. The caller moves
  // the cursor past what it writes. Rows must rise.
  CandidateCursor& start_row(std::int64_t row) {
    if (cursor_.w >= w_limit_ || cursor_.group >= group_limit_ || row >= row_limit_)
      start_band(row);
    cursor_.row_place = (row - open_.first_row) << column_bits_;
    return cursor_;
  }

  // Afterwards it can write another slice.
  std::vector<Slice::Band> finish();

 private:
  void start_band(std::int64_t row);
  void end_band();

  std::int64_t rows_;
  std::int64_t columns_;
  int column_bits_ = Slice::column_bits(columns_);
  std::vector<Slice::Band> bands_;
  Slice::Band open_;
  CandidateCursor cursor_;
  // No row may start at or past any of these in the open band.
  const float* w_limit_ = nullptr;
  const CandidateGroup* group_limit_ = nullptr;
  std::int64_t row_limit_ = 0;
};

}  // namespace census
