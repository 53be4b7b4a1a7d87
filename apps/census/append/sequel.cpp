#include "census/append/sequel.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "census/append/note.hpp"

namespace census {
namespace {

// Other blocks add up in another order, and a CSV has nine digits.
bool is_close(double one, double other, double scale) {
  return one == other || std::abs(one - other) <= 1e-5 * std::abs(scale) ||
         (std::isnan(one) && std::isnan(other));
}

}  // namespace

std::int64_t rows_before_id(const bw::TableReader& table, std::int64_t id) {
  // It is near the end, and reading one row costs as much as reading thousands.
  constexpr std::int64_t rows_at_once = 1 << 16;
  std::vector<std::int64_t> ids;
  for (std::int64_t end = table.row_count(); end > 0; end -= rows_at_once) {
    const std::int64_t first = std::max<std::int64_t>(end - rows_at_once, 0);
    table.read(first, end - first, {{"id", &ids}});
    if (ids.front() < id) return first + (std::ranges::lower_bound(ids, id) - ids.begin());
  }
  return 0;
}

Sequel::Sequel(const bw::TableReader& catalog, const Source& source, std::int64_t first_snapshot,
               std::int64_t overlap)
    : path_(catalog.path()),
      dates_(source.axes().dates),
      first_snapshot_(first_snapshot),
      overlap_(overlap),
      snapshot_cells_(per_snapshot(source.axes().shape())),
      first_id_(first_snapshot * snapshot_cells_),
      rows_before_(rows_before_id(catalog, first_id_)),
      measured_(source.measured.size()) {
  std::vector<bw::WantedColumn> wanted{{"id", &ids_},
                                       {"track", &tracks_},
                                       {"rotation", &rotations_},
                                       {"cells", &cells_},
                                       {"area", &areas_},
                                       {"min_w", &least_ws_},
                                       {"mean_vorticity", &vorticities_}};
  for (std::size_t field = 0; field < measured_.size(); ++field) {
    for (std::size_t i = 0; const char* suffix : {"_mean", "_min", "_max"})
      wanted.push_back({source.measured[field].name + suffix, &measured_[field][i++]});
  }
  const std::int64_t end = rows_before_id(catalog, first_id_ + overlap * snapshot_cells_);
  catalog.read(rows_before_, end - rows_before_, wanted);
}

std::string Sequel::digest_of_tracks() const {
  std::vector<std::int64_t> all = tracks_;
  all.push_back(rows_before_);
  return digest_of(all);
}

void Sequel::renumber(std::span<Row> rows, std::span<bw::LabelLink> links,
                      const bw::Box& bounds) const {
  if (overlap_ == 0) return;
  for (Row& row : rows) {
    const bool began_earlier = row.track < snapshot_cells_;
    row.id += first_id_;
    row.track += first_id_;
    if (!began_earlier) continue;
    // If the catalog lacks that eddy, the window that has it fails the job.
    const auto first = std::ranges::lower_bound(ids_, row.track);
    if (first != ids_.end()) row.track = tracks_[first - ids_.begin()];
  }
  for (bw::LabelLink& link : links) {
    link.id += first_id_;
    link.next += first_id_;
  }
  check_overlap(rows, bounds);
}

std::span<const Row> Sequel::new_rows(std::span<const Row> rows) const {
  return {std::ranges::lower_bound(rows, overlap_, {}, &Row::snapshot), rows.end()};
}

void Sequel::check_overlap(std::span<const Row> rows, const bw::Box& bounds) const {
  const auto first_of = [&](std::int64_t snapshot) -> std::size_t {
    return std::ranges::lower_bound(ids_, first_id_ + snapshot * snapshot_cells_) - ids_.begin();
  };
  for (auto t = bounds.lower[time_axis]; t < std::min(bounds.upper[time_axis], overlap_); ++t) {
    const auto begin = std::ranges::lower_bound(rows, t, {}, &Row::snapshot);
    const auto end = std::ranges::upper_bound(rows, t, {}, &Row::snapshot);
    std::size_t index = first_of(t);
    if (index + (end - begin) == first_of(t + 1) &&
        std::all_of(begin, end, [&](const Row& row) { return is_same(row, index++); })) {
      continue;
    }
    refuse_to_append(
        path_, fmt::format("its snapshot {} has other eddies than the files now give{}; "
                           "run on the whole record without --append",
                           first_snapshot_ + t, dates_.empty() ? "" : " for " + dates_.at(t)));
  }
}

bool Sequel::is_same(const Row& row, std::size_t index) const {
  for (std::size_t field = 0; field < measured_.size(); ++field) {
    const auto [mean, least, greatest] = row.measured[field];
    const auto& [means, leasts, greatests] = measured_[field];
    if (!is_close(mean, means[index], std::max(-least, greatest)) ||
        !is_close(least, leasts[index], least) || !is_close(greatest, greatests[index], greatest)) {
      return false;
    }
  }
  const Eddy& eddy = row.eddy;
  return row.id == ids_[index] && row.track == tracks_[index] && eddy.cells == cells_[index] &&
         eddy.rotation == rotations_[index] && eddy.min_w == static_cast<float>(least_ws_[index]) &&
         is_close(eddy.area, areas_[index], eddy.area) &&
         is_close(eddy.mean_vorticity, vorticities_[index], eddy.mean_vorticity);
}

}  // namespace census
