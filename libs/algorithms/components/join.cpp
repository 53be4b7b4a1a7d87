#include "algorithms/components/join.hpp"

#include <blockwork/algorithms/disjoint_sets.hpp>
#include <map>

#include "algorithms/components/runs.hpp"

namespace bw::components {
namespace {

// Calls `visit(std::uint32_t&)` for each mention of a component on the borders of a part.
void for_each_on_border(Part& part, const auto& visit) {
  for (Exit& exit : part.exits) std::ranges::for_each(exit.components, visit);
  for (Entry& entry : part.entries) {
    for (Entry::Contact& contact : entry.contacts) visit(contact.component);
  }
}

// Joins the components that touch across inner borders. The other borders go to `outer`.
DisjointSets::Numbering connect(std::vector<Part>& parts, const std::vector<std::uint32_t>& starts,
                                const std::function<bool(BlockId)>& inside, Part& outer) {
  std::map<std::pair<BlockId, std::uint32_t>, const Exit*> inner_exits;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    for_each_on_border(parts[i], [&](std::uint32_t& component) { component += starts[i]; });
    for (Exit& exit : parts[i].exits) {
      if (inside(exit.border.to)) {
        inner_exits[{exit.border.from, exit.border.direction}] = &exit;
      } else {
        outer.exits.push_back(std::move(exit));
      }
    }
  }
  DisjointSets sets(starts.back());
  for (Part& part : parts) {
    for (Entry& entry : part.entries) {
      if (!inside(entry.border.from)) {
        outer.entries.push_back(std::move(entry));
        continue;
      }
      const Exit& exit = *inner_exits.at({entry.border.from, entry.border.direction});
      for (const auto [port, component] : entry.contacts) {
        sets.join(exit.components[port], component);
      }
    }
  }
  return std::move(sets).number();
}

std::vector<Component> add_up(const std::vector<Part>& parts, const DisjointSets::Numbering& sets) {
  std::vector<Component> totals(sets.sets, {.id = INT64_MAX});
  auto set = sets.set_of.begin();
  for (const Part& part : parts) {
    for (const Component& component : part.components) {
      Component& total = totals[*set++];
      total = {std::min(total.id, component.id), total.cells + component.cells};
    }
  }
  return totals;
}

// The measures of the components that were given the numbers from `first` up to `first + count`.
Bytes measures_of(std::span<const Bytes> tables, std::vector<std::uint32_t> numbers,
                  std::uint32_t first, std::uint32_t count, const Regroup& regroup) {
  if (count == 0) return {};
  for (std::uint32_t& number : numbers) number = number - first < count ? number - first : none;
  return regroup(tables, numbers, count);
}

}  // namespace

Joined join_parts(std::vector<Part> parts, const std::function<bool(BlockId)>& inside,
                  std::int64_t min_cells, const Regroup& regroup) {
  Joined joined;
  auto& [starts, numbers] = joined.renumbering;
  std::vector<Bytes> tables;
  for (Part& part : parts) {
    if (starts.back() + part.components.size() >= none) {
      throw BadInput("over four billion regions meet in one place: raise min_cells");
    }
    starts.push_back(starts.back() + part.components.size());
    tables.push_back(std::move(part.measures));
  }
  DisjointSets::Numbering sets = connect(parts, starts, inside, joined.open);
  const std::vector<Component> totals = add_up(parts, sets);
  std::vector<bool> is_open(sets.sets);
  for_each_on_border(joined.open, [&](std::uint32_t index) { is_open[sets.set_of[index]] = true; });

  std::vector<std::pair<std::int64_t, std::uint32_t>> complete;  // an id, and its set
  for (std::uint32_t set = 0; set < sets.sets; ++set) {
    if (!is_open[set] && totals[set].cells >= min_cells) complete.emplace_back(totals[set].id, set);
  }
  if (!std::ranges::is_sorted(complete)) std::ranges::sort(complete);
  std::vector<std::uint32_t> number_of(sets.sets, none);
  std::vector<Component>& regions = joined.complete.regions;
  regions.reserve(complete.size());
  for (const auto& [id, set] : complete) {
    number_of[set] = regions.size();
    regions.push_back(totals[set]);
  }
  std::vector<Component>& open = joined.open.components;
  for (std::uint32_t set = 0; set < sets.sets; ++set) {
    if (!is_open[set]) continue;
    number_of[set] = regions.size() + open.size();
    open.push_back(totals[set]);
  }

  numbers = std::move(sets.set_of);
  for (std::uint32_t& number : numbers) number = number_of[number];
  for_each_on_border(joined.open, [&](std::uint32_t& index) {
    index = joined.renumbering.numbers[index] - regions.size();
  });
  joined.complete.measures = measures_of(tables, numbers, 0, regions.size(), regroup);
  joined.open.measures = measures_of(tables, numbers, regions.size(), open.size(), regroup);
  return joined;
}

std::vector<std::int64_t> labels_of_part(const Renumbering& renumbering, std::size_t part,
                                         std::span<const Component> regions,
                                         std::span<const std::int64_t> open_labels) {
  std::vector<std::int64_t> labels;
  labels.reserve(renumbering.of_part(part).size());
  for (const std::uint32_t number : renumbering.of_part(part)) {
    labels.push_back(number == none            ? no_label
                     : number < regions.size() ? regions[number].id
                                               : open_labels[number - regions.size()]);
  }
  return labels;
}

}  // namespace bw::components
