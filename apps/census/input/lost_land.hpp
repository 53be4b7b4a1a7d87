#pragma once

// Looks in every cell for land that xarray has written as a number. Before the job, each machine
// can look only at the first plane: see libs/grids/lost_in_xarray.hpp.

#include "census/input/source.hpp"
#include "census/input/value_range.hpp"

namespace census {

// Notes the range of each level of one snapshot of a box while a reader unpacks it. Only a level
// whose range leaves a doubt is read again.
class LostLandWatch {
 public:
  LostLandWatch(const ModelGrid& model, const bw::Box& cells, std::int64_t snapshot);

  // Where to note a field's values, unpacked but neither scaled nor masked. Null if none need be.
  ValueRange* range_of(std::size_t field, std::int64_t level) {
    return ranges_[field].empty() ? nullptr : &ranges_[field][level - cells_.lower[depth_axis]];
  }

  // Call this once all of ModelGrid::cells_read has been noted. Throws BadInput if a cell of the
  // sea would take in a fill value. Whether a value is packed land shows only in the whole input,
  // so this adds to `extremes` for the call below.
  void check(Extremes& extremes) const;

 private:
  const ModelGrid& model_;
  bw::Box cells_;
  Components<std::vector<ValueRange>> ranges_;  // empty if a field cannot have lost land
};

// Throws BadInput if the extremes of all blocks show packed land.
void check_no_packed_land(const ModelGrid& model, const Extremes& extremes);

}  // namespace census
