#pragma once

#include <algorithm>
#include <blockwork/array.hpp>
#include <vector>

namespace bw {

// The cells from `begin` up to, but not including, `end`, counted in C order through a box.
struct CellRun {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

// A value for each cell of a box, where most have the same one, as labels do. Job::write_field
// takes it in place of an Array, and then needs memory and messages only in proportion to the runs.
// Every block must give the same background.
template <class T>
struct SparseArray {
  Box box;
  T background{};
  std::vector<CellRun> runs{};  // within the box, and none overlaps another
  std::vector<T> values{};      // of each run

  void add(const CellRun& run, T value) {
    runs.push_back(run);
    values.push_back(value);
  }

  Array<T> to_array() const {
    Array<T> array(box, background);
    const auto cells = array.values().begin();
    for (std::size_t i = 0; i < runs.size(); ++i) {
      std::fill(cells + runs[i].begin, cells + runs[i].end, values[i]);
    }
    return array;
  }
};

}  // namespace bw
