#include "io/map_comparison.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/activity.hpp>

#include "base/arithmetic.hpp"
#include "base/shared_memory.hpp"
#include "io/coordinates.hpp"
#include "io/variable_layout.hpp"
#include "objects/shared.hpp"

namespace bw::io {
namespace {

const StoredArray& array_of(const Variable& map) { return *map.layout().segments[0].array; }

// So that no chunk is decoded for many bands.
std::int64_t rows_in_tallest_chunk(const std::vector<Variable>& maps) {
  std::int64_t rows = 1;
  for (const Variable& map : maps) rows = std::max(rows, map.chunk_shape()[0]);
  return rows;
}

std::uint64_t digest_of_band(const Variable& map, const Box& band) {
  const Segment& only = map.layout().segments[0];
  return digest_of_chunks(*only.array, only.array->chunks_in(only.to_array(band))) | 1U;
}

}  // namespace

std::shared_ptr<const MapComparison> MapComparison::of(std::vector<Variable> versions) {
  using Known = std::map<std::vector<std::uint64_t>, std::weak_ptr<const MapComparison>>;
  std::vector<std::uint64_t> ids;
  for (const Variable& version : versions) ids.push_back(array_of(version).id());
  return objects::Shared<Known>::with([&](Known& known) {
    std::erase_if(known, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<const MapComparison> found = known[ids].lock();
    if (!found) known[ids] = found = std::make_shared<const MapComparison>(std::move(versions));
    return found;
  });
}

MapComparison::MapComparison(std::vector<Variable> versions)
    : versions_(std::move(versions)),
      band_rows_(rows_in_tallest_chunk(versions_)),
      bands_(divide_up(versions_[0].shape()[0], band_rows_)),
      digests_(try_map_shared(versions_.size() * bands_ * sizeof(std::uint64_t))) {
  if (!digests_) throw std::bad_alloc();
}

Box MapComparison::box_of(std::int64_t band) const {
  Box box = versions_[0].box();
  box.lower[0] = band * band_rows_;
  box.upper[0] = std::min(box.lower[0] + band_rows_, box.upper[0]);
  return box;
}

std::atomic_ref<std::uint64_t> MapComparison::digest(std::size_t version, std::int64_t band) const {
  return std::atomic_ref(static_cast<std::uint64_t*>(digests_.get())[version * bands_ + band]);
}

void MapComparison::check(std::size_t version, std::int64_t first_row, std::int64_t end_row) const {
  const std::int64_t end = std::min(divide_up(end_row, band_rows_), bands_);
  for (std::int64_t band = first_row / band_rows_; band < end; ++band) {
    if (digest(version, band) != 0) continue;
    const detail::ActivityScope activity(detail::Activity::reading);
    if (digest(0, band) == 0) digest(0, band) = digest_of_band(versions_[0], box_of(band));
    const std::uint64_t own = digest_of_band(versions_[version], box_of(band));
    bool is_known = false;
    for (std::size_t earlier = 0; earlier < version && !is_known; ++earlier) {
      is_known = digest(earlier, band) == own;
    }
    if (!is_known) check_values(version, box_of(band));
    digest(version, band) = own;
  }
}

// A cell that the first version leaves blank is compared with the nearest earlier one that has it.
void MapComparison::check_values(std::size_t version, const Box& band) const {
  std::vector<bool> undecided(band.cells(), true);
  for (std::size_t back = 0; back < version && std::ranges::count(undecided, true) > 0; ++back) {
    const Variable& earlier = versions_[back == 0 ? 0 : version - back];
    if (!same_values(earlier, versions_[version], band, undecided)) {
      refuse_other_values(versions_[version], earlier);
    }
  }
}

void LateComparison::check(const Box& stored_cells) const {
  comparison->check(
      version, row_axis ? stored_cells.lower[*row_axis] : 0,
      row_axis ? stored_cells.upper[*row_axis] : comparison->version(version).shape()[0]);
}

void refuse_other_values(const Variable& later, const Variable& earlier) {
  refuse(fmt::format("{} does not match {}", array_of(later).file().path,
                     array_of(earlier).file().path),
         fmt::format("its {} coordinate has other values; give files on the same grid, with each "
                     "axis running the same way",
                     later.info().name));
}

}  // namespace bw::io
