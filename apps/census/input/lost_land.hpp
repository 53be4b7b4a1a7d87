#pragma once

// Looks in every cell for land that has become a number. Before the job, each machine can
// look only at the first plane: see libs/grids/lost_in_xarray.hpp.

#include "census/input/stored_level.hpp"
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

  // Call this once all of ModelGrid::cells_read has been noted. It is Reader::look_for_lost_land.
  // Packed land and a want of sea show only in the whole input, so it adds to `survey` for the
  // calls below.
  std::vector<std::int64_t> check(Survey& survey, bool needs_sigma) const;

 private:
  void add_to(Survey& survey, const StoredLevel& stored, std::size_t field,
              const ValueRange& range) const;

  const ModelGrid& model_;
  bw::Box cells_;
  Components<float> greatest_{};                // the magnitude that each field's encoding allows
  Components<std::vector<ValueRange>> ranges_;  // empty if a field cannot have lost land
};

// Throws BadInput if no block has found sea, or if the mask hides all of its flow.
void check_has_sea(const ModelGrid& model, const Survey& survey);

// Throws BadInput if the extremes of all blocks show packed land.
void check_no_packed_land(const ModelGrid& model, const Extremes& extremes);

}  // namespace census
