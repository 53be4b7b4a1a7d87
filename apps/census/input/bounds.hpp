#pragma once

// No sea flows faster than 500 m/s, or stands over 500 m from its level. A value beyond that is
// land that nothing marks, or is in other units than it says. See journal/input-that-is-no-sea.md.

#include "census/input/stored_level.hpp"

namespace census {

// Whether no cell can pass the bound if no value of each field is greater in magnitude than these,
// which are in the fields' own units. With heights, the second is 0.
bool is_within_bound(const ModelGrid& model, const Components<float>& greatest);

// Throws BadInput if one of the cells is sea and passes the bound, or takes in a face that does.
// --land-is-marked admits all but NetCDF's default fill, and a value that would overflow a sigma.
// Returns false, and refuses nothing, if the whole level holds only NetCDF's default fill and
// missing values, as a record does that was never written.
bool check_bound(const StoredLevel& stored, const Rect& cells, bool needs_sigma);

// As in "level 0 of snapshot 3 (2019-02-23T00:00:00)", with the indices that the files have.
std::string name_of_level(const Axes& axes, std::int64_t snapshot, std::int64_t level);

}  // namespace census
