#include "census/analysis/eddy_sums.hpp"

namespace census {
namespace {

std::vector<MeasuredSums> regroup_measured(std::span<const EddyTable> parts,
                                           std::span<const std::uint32_t> group_of,
                                           std::uint32_t groups) {
  std::vector<MeasuredSums> whole;
  auto group = group_of.begin();
  for (const EddyTable& part : parts) {
    if (part.measured.empty()) continue;
    const std::size_t fields = part.measured.size() / part.sums.size();
    whole.resize(groups * fields);
    for (std::size_t row = 0; row < part.sums.size(); ++row, ++group) {
      if (*group == bw::LabelRun::no_component) continue;
      for (std::size_t field = 0; field < fields; ++field)
        whole[*group * fields + field].add(part.measured[row * fields + field]);
    }
  }
  return whole;
}

}  // namespace

std::vector<std::size_t> EddyTable::make_room_for_areas() {
  std::vector<std::size_t> starts(sums.size());
  std::size_t count = 0;
  for (std::size_t i = 0; i < sums.size(); ++i) {
    starts[i] = count;
    count += sums[i].levels();
  }
  areas.assign(count, 0);
  return starts;
}

bw::Bytes regroup_eddies(std::span<const bw::Bytes> tables, std::span<const std::uint32_t> group_of,
                         std::uint32_t groups) {
  std::vector<EddyTable> parts;
  for (const bw::Bytes& table : tables) {
    if (!table.empty()) parts.push_back(bw::from_bytes<EddyTable>(table));
  }
  // Calls `visit(group, sums, areas)` for each row that is not left out.
  const auto for_each_row = [&](const auto& visit) {
    auto group = group_of.begin();
    for (const EddyTable& part : parts) {
      const double* areas = part.areas.data();
      for (const EddySums& sums : part.sums) {
        if (*group != bw::LabelRun::no_component) visit(*group, sums, areas);
        areas += sums.levels();
        ++group;
      }
    }
  };

  EddyTable whole{std::vector<EddySums>(groups, {.first_level = INT32_MAX})};
  for_each_row([&](std::uint32_t group, const EddySums& more, const double* /*areas*/) {
    EddySums& sums = whole.sums[group];
    sums.weighted.add(more.weighted);
    sums.min_w = std::min(sums.min_w, more.min_w);
    sums.rotation = more.rotation;
    sums.first_level = std::min(sums.first_level, more.first_level);
    sums.end_level = std::max(sums.end_level, more.end_level);
  });
  const std::vector<std::size_t> starts = whole.make_room_for_areas();
  for_each_row([&](std::uint32_t group, const EddySums& more, const double* areas) {
    const std::size_t first = starts[group] + more.first_level - whole.sums[group].first_level;
    for (std::size_t k = 0; k < more.levels(); ++k) whole.areas[first + k] += areas[k];
  });
  whole.measured = regroup_measured(parts, group_of, groups);
  return bw::to_bytes(whole);
}

}  // namespace census
