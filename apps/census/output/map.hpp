#pragma once

#include <blockwork/detail/tail_file.hpp>
#include <blockwork/options.hpp>

#include "census/catalog.hpp"
#include "census/input/source.hpp"
#include "census/output/python.hpp"

namespace census {

// A PNG of the last snapshot: its coasts, the speed of its first level, its eddies, and the latest
// tracks. It refers to `source`. Throws bw::BadInput.
bw::detail::TailFile declare_map(const std::string& path, const Python& python, Source& source,
                                 bool zero_is_land);

// Throws bw::BadInput unless there is memory for the Python that draws it.
void check_room_for_map(const Axes& axes, const bw::Resources& resources);

// What the map is to be given for these rows of the catalog.
bw::Bytes rows_for_map(std::span<const Row> rows, const Axes& axes);

}  // namespace census
