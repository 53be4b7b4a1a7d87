#include <gtest/gtest.h>

#include <blockwork/algorithms/label_links.hpp>
#include <random>

namespace bw {
namespace {

constexpr std::int64_t positions = 20;
constexpr std::int64_t columns = 24;

std::uint32_t kind_of(std::int64_t label) { return label % 2; }

// Cell by cell.
std::vector<LabelLink> expected_links(const Array<std::int64_t>& labels,
                                      const LinkOptions& options) {
  std::map<std::int64_t, std::map<std::int64_t, std::map<std::int64_t, std::int64_t>>> overlaps;
  for (std::int64_t t = 0; t < positions; ++t) {
    for (std::int64_t later = t + 1; later < std::min(t + options.gap + 2, positions); ++later) {
      if (std::ranges::count(options.breaks, later) > 0) break;
      for (std::int64_t i = 0; i < columns; ++i) {
        const std::int64_t id = labels(t, i);
        const std::int64_t next = labels(later, i);
        if (id >= 0 && next >= 0 && kind_of(id) == kind_of(next))
          ++overlaps[id][later - t - 1][next];
      }
    }
  }
  std::vector<LabelLink> links;
  for (const auto& [id, by_gap] : overlaps) {
    const auto& [gap, successors] = *by_gap.begin();
    for (const auto& [next, cells] : successors) links.push_back({id, next, cells, gap});
  }
  return links;
}

OpenLinks combined_in_any_grouping(const Linker& linker, std::vector<OpenLinks> values,
                                   std::mt19937& random) {
  while (values.size() > 1) {
    const auto left = values.begin() + static_cast<std::ptrdiff_t>(random() % (values.size() - 1));
    *left = linker.combine(left[0], left[1]);
    values.erase(left + 1);
  }
  return values[0];
}

TEST(Linker, GivesTheSortedLinksForAnyWindowsAndAnyGroupingOfTheScan) {
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const auto below = [&](std::int64_t end) { return static_cast<std::int64_t>(random() % end); };
    Array<std::int64_t> labels(Box{{0, 0}, {positions, columns}});
    const std::int64_t rarity = 1 + below(6);
    for (std::int64_t cell = 0; std::int64_t & label : labels.values()) {
      label = below(rarity) == 0 ? cell / 8 * 2 + below(2) : no_label;
      ++cell;
    }
    const Field field({positions, columns}, DataType::int64, {[&](const Box& box) {
                        return Values::of(Values::of(labels).to_array<std::int64_t>(box));
                      }});
    const LinkOptions options{below(9), {1 + below(2 * positions)}};
    const Linker linker(Decomposition(Grid{.cells = {positions, columns}}), options);

    std::vector<LabelLink> found;
    std::vector<LabelSlices> seam;
    std::vector<OpenLinks> values(1);
    OpenLinks in_order;
    for (std::int64_t first = 0, end = 0; first < positions; first = end) {
      end = std::min(first + 1 + below(4), positions);
      std::vector blocks{slices_of(field, {{first, 0}, {end, 11}}, kind_of),
                         slices_of(field, {{first, 11}, {end, columns}}, kind_of)};
      std::vector earlier =
          std::exchange(seam, {LabelSlices{*blocks[0].rbegin()}, LabelSlices{*blocks[1].rbegin()}});
      Linking window = linker.join(blocks, earlier);
      const OpenLinks before = combined_in_any_grouping(linker, values, random);
      ASSERT_EQ(to_bytes(before).text(), to_bytes(in_order).text()) << seed;
      in_order = linker.combine(in_order, values.emplace_back(Linker::take_open_links(window)));
      linker.finish(window, before);
      found.insert(found.end(), window.links.begin(), window.links.end());
    }
    ASSERT_EQ(to_bytes(found).text(), to_bytes(expected_links(labels, options)).text()) << seed;
  }
}

}  // namespace
}  // namespace bw
