#include "algorithms/components/local.hpp"

#include <blockwork/algorithms/disjoint_sets.hpp>
#include <blockwork/detail/divisor.hpp>

#include "algorithms/components/fold_sides.hpp"
#include "algorithms/components/overlaps.hpp"
#include "algorithms/components/tile_sides.hpp"
#include "algorithms/components/zones.hpp"

namespace bw::components {
namespace {

// Lists for a border reserve this many entries, since in a small block the time to grow them would
// be noticeable.
constexpr std::size_t usual_count = 16;

// Connects the runs of a box in two steps. A patch is a set of runs that are connected through the
// nearest rows alone, such as the part of a component in one level. There are usually far fewer
// patches than runs.
class Connector {
 public:
  Connector(std::span<LabelRun> runs, const RunLayout& layout, const Settings& settings)
      : runs_(runs), shifts_(layout, settings.options.connectivity), zones_(layout, settings) {}

  // Sets each run's `component` to its patch. A patch's `id` is the offset of its first cell.
  std::vector<Component> find_patches() {
    const DisjointSets::Numbering numbering = join_runs().number();
    std::vector<Component> patches(numbering.sets);
    for (std::size_t i = runs_.size(); i-- > 0;) {  // backward, so the first run sets the id last
      runs_[i].component = numbering.set_of[i];
      Component& patch = patches[runs_[i].component];
      patch.id = runs_[i].begin;
      patch.cells += runs_[i].cells();
    }
    return patches;
  }

  DisjointSets::Numbering join_patches(std::size_t patches) const {
    const std::vector<std::uint32_t> zone_of = zones_.of_components(runs_, patches);
    DisjointSets sets(patches);
    for (const RowShift& shift : shifts_) {
      if (shift.offset <= 0 || &shift == shifts_.nearest()) continue;
      for_each_neighbor(runs_, shift, runs_, are_apart_, [&](std::uint32_t a, std::uint32_t b) {
        if (sets.are_siblings(a, b)) return;
        if (zone_of.empty() || zone_of[a] == zone_of[b]) sets.join(a, b);
      });
    }
    return std::move(sets).number();
  }

 private:
  DisjointSets join_runs() {
    const std::span<LabelRun> runs = runs_;
    runs[0].component = 0;
    for (std::uint32_t i = 1; i < runs.size(); ++i) {
      runs[i].component = i;
      if (runs[i].begin > runs[i - 1].end) continue;
      if (runs[i].begin < runs[i - 1].end) {
        throw std::logic_error("runs must rise, and not overlap");
      }
      are_apart_ = false;
    }
    const std::vector<std::uint32_t> zone_of = zones_.of_components(runs, runs.size());
    DisjointSets sets(runs.size());
    const auto join = [&](std::uint32_t earlier, std::uint32_t later) {
      if (zone_of.empty() || zone_of[earlier] == zone_of[later]) sets.attach(later, earlier);
    };
    for (std::uint32_t i = 1; !are_apart_ && i < runs.size(); ++i) {
      if (runs[i].begin == runs[i - 1].end && runs[i].kind == runs[i - 1].kind) join(i - 1, i);
    }
    if (const RowShift* nearest = shifts_.nearest()) {
      for_each_neighbor(runs, *nearest, runs, are_apart_, join);
    }
    return sets;
  }

  std::span<LabelRun> runs_;
  RowShifts shifts_;
  Zones zones_;
  bool are_apart_ = true;  // no run begins where another ends
};

// A bit for each of the two faces of a box along each axis.
constexpr unsigned face_bit(int axis, bool upper) { return 1U << (2 * axis + (upper ? 1 : 0)); }

// Sorts the runs that lie on a block's borders into its sides.
class SideFinder {
 public:
  SideFinder(const RunLayout& layout, BlockId block, const Settings& settings) : layout_(layout) {
    const Coords position = settings.decomposition.position(block);
    targets_.reserve(2 * settings.directions.size());
    for (std::uint32_t direction = 0; direction < settings.directions.size(); ++direction) {
      const Step& step = settings.directions[direction];
      for (const int sign : {1, -1}) {
        const std::optional<BlockId> other = settings.neighbor(position, step, sign);
        if (!other || settings.crosses_break(layout.box(), step, sign)) continue;
        unsigned faces = 0;
        for (int axis = 0; axis < position.size(); ++axis) {
          if (step.along[axis] != 0) faces |= face_bit(axis, sign * step.along[axis] > 0);
        }
        const Border border{sign > 0 ? block : *other, sign > 0 ? *other : block, direction};
        targets_.push_back(
            {faces, sign > 0, RunLayout(border_box(layout.box(), step, sign)), {border}});
        faces_ |= faces;
      }
    }
  }

  // Adds the runs that lie on a border, and marks their sets. `set_of` has the set of each run's
  // `component`. Few runs lie there, so it rules out most without finding their coordinates.
  void add(Runs runs, std::span<const std::uint32_t> set_of, std::vector<bool>& on_border) {
    if (faces_ == 0) return;
    const int row_axis = layout_.row_axis();
    const unsigned row_ends = faces_ & (face_bit(row_axis, false) | face_bit(row_axis, true));
    const detail::Divisor row_stride(layout_.row_cells() + 1);
    std::uint32_t inner_rows_end = 0;  // no row from the last run's up to this offset is on a face
    for (const LabelRun& run : runs) {
      if (run.begin < inner_rows_end &&
          !(row_ends != 0 && (row_stride.divides(run.begin) || row_stride.divides(run.end + 1)))) {
        continue;
      }
      const Coords cell = layout_.cell_at(run.begin);
      const unsigned faces = faces_of(run, cell) & faces_;
      inner_rows_end = (faces & ~row_ends) == 0 ? last_row_after(cell) : 0;
      if (faces == 0) continue;
      const LabelRun in_set{run.begin, run.end, run.kind, set_of[run.component]};
      for (Target& target : targets_) {
        if ((faces & target.faces) == target.faces) add_to(target, in_set, cell);
      }
      on_border[in_set.component] = true;
    }
  }

  // The same for a side across a fold or a join, which has its runs already. Call it after add().
  void adopt(Side side, bool is_exit, std::span<const std::uint32_t> set_of,
             std::vector<bool>& on_border) {
    if (side.runs.empty()) return;
    for (LabelRun& run : side.runs) {
      run.component = set_of[run.component];
      on_border[run.component] = true;
    }
    targets_.push_back({0, is_exit, layout_, std::move(side)});
  }

  // Numbers the ports. `component_of` takes the runs' present numbers to their final ones.
  void finish(std::span<const std::uint32_t> component_of, LocalComponents& result) {
    std::vector<std::uint32_t> port_of(result.part.components.size(), none);
    result.exit_sides.reserve(targets_.size() / 2);
    result.entry_sides.reserve(targets_.size() / 2);
    for (Target& target : targets_) {
      Side& side = target.side;
      if (side.runs.empty()) continue;
      side.components.reserve(usual_count);
      for (LabelRun& run : side.runs) {
        const std::uint32_t component = component_of[run.component];
        if (port_of[component] == none) {
          port_of[component] = side.components.size();
          side.components.push_back(component);
        }
        run.component = port_of[component];
      }
      for (const std::uint32_t component : side.components) port_of[component] = none;
      (target.is_exit ? result.exit_sides : result.entry_sides).push_back(std::move(side));
    }
  }

 private:
  struct Target {
    unsigned faces;  // a run must lie on all of these
    bool is_exit;
    RunLayout layout;
    Side side;
  };

  unsigned faces_of(const LabelRun& run, const Coords& cell) const {
    const Box& box = layout_.box();
    unsigned faces = 0;
    for (int axis = 0; axis < cell.size(); ++axis) {
      const std::int64_t end = cell[axis] + (axis == layout_.row_axis() ? run.cells() : 1);
      faces |= (cell[axis] == box.lower[axis] ? face_bit(axis, false) : 0) |
               (end == box.upper[axis] ? face_bit(axis, true) : 0);
    }
    return faces;
  }

  // The offset of the last row in the cell's plane.
  std::uint32_t last_row_after(Coords cell) const {
    const Box& box = layout_.box();
    cell[layout_.row_axis()] = box.lower[layout_.row_axis()];
    for (int axis = layout_.row_axis() - 1; axis >= 0; --axis) {
      if (box.upper[axis] - box.lower[axis] == 1) continue;
      cell[axis] = box.upper[axis] - 1;
      return layout_.offset(cell);
    }
    return UINT32_MAX;  // the box is one row
  }

  void add_to(Target& target, const LabelRun& run, Coords cell) const {
    const int axis = layout_.row_axis();
    const Box& box = target.layout.box();
    const std::int64_t end = std::min(cell[axis] + run.cells(), box.upper[axis]);
    cell[axis] = std::max(cell[axis], box.lower[axis]);
    const std::uint32_t begin = target.layout.offset(cell);
    const auto cells = static_cast<std::uint32_t>(end - cell[axis]);
    std::vector<LabelRun>& runs = target.side.runs;
    // If the side is perpendicular to the rows, each run gives it one cell. Adjacent cells of the
    // same component are joined into a run again.
    if (!runs.empty() && runs.back().end == begin && runs.back().component == run.component) {
      runs.back().end += cells;
    } else {
      if (runs.empty()) runs.reserve(usual_count);
      runs.push_back({begin, begin + cells, run.kind, run.component});
    }
  }

  const RunLayout& layout_;
  std::vector<Target> targets_;
  unsigned faces_ = 0;  // those of any target
};

// Ports of a neighbor's exit, each with one of ours that it touches.
using PortPairs = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

PortPairs pairs_across_step(Runs theirs, std::uint32_t their_ports, const Side& ours,
                            const Box& snapshot_box, const Settings& settings) {
  const Step& step = settings.directions[ours.border.direction];
  const RunLayout layout(border_box(snapshot_box, step, -1));
  const Zones zones(layout, settings);
  const std::vector their_zones = zones.of_components(theirs, their_ports);
  const std::vector our_zones = zones.of_components(ours.runs, ours.components.size());
  PortPairs pairs;
  pairs.reserve(ours.runs.size());
  for (const RowShift& shift : RowShifts(layout, settings.options.connectivity - step.axes)) {
    for_each_neighbor(theirs, shift, ours.runs, false, [&](std::uint32_t their, std::uint32_t our) {
      if (!zones.is_single() && their_zones[their] != our_zones[our]) return;
      if (pairs.empty() || pairs.back() != std::pair(their, our)) pairs.emplace_back(their, our);
    });
  }
  return pairs;
}

PortPairs pairs_across_fold(Runs theirs, const Side& ours) {
  PortPairs pairs;
  for_each_neighbor(
      theirs, RowShift(), ours.runs, false,
      [&](std::uint32_t their, std::uint32_t our) { pairs.emplace_back(their, our); });
  return pairs;
}

}  // namespace

Box border_box(Box box, const Step& step, int sign) {
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    if (sign * step.along[axis] > 0) box.lower[axis] = box.upper[axis] - 1;
    if (sign * step.along[axis] < 0) box.upper[axis] = box.lower[axis] + 1;
  }
  return box;
}

LocalComponents label_runs(std::span<LabelRun> runs, const RunLayout& layout, BlockId block,
                           const Settings& settings) {
  if (runs.empty()) return {};
  Connector connector(runs, layout, settings);
  std::vector<Component> all = connector.find_patches();
  DisjointSets::Numbering sets = connector.join_patches(all.size());
  // Sets are numbered in the order of their first patches, so they can take their places.
  for (std::uint32_t patch = 0, begun = 0; patch < all.size(); ++patch) {
    if (sets.set_of[patch] == begun) {
      all[begun++] = all[patch];
    } else {
      all[sets.set_of[patch]].cells += all[patch].cells;
    }
  }
  std::vector<bool> on_border(sets.sets);
  SideFinder sides(layout, block, settings);
  sides.add(runs, sets.set_of, on_border);
  FoldSides on_fold = find_fold_sides(runs, layout, block, settings);
  for (Side& exit : on_fold.exits) sides.adopt(std::move(exit), true, sets.set_of, on_border);
  sides.adopt(std::move(on_fold.entry), false, sets.set_of, on_border);
  TileSides on_joins = find_tile_sides(runs, layout, block, settings);
  for (Side& exit : on_joins.exits) sides.adopt(std::move(exit), true, sets.set_of, on_border);
  for (Side& entry : on_joins.entries) sides.adopt(std::move(entry), false, sets.set_of, on_border);

  std::vector<std::uint32_t> component_of(sets.sets, none);
  std::uint32_t kept = 0;
  for (std::uint32_t set = 0; set < sets.sets; ++set) {
    if (all[set].cells < settings.options.min_cells && !on_border[set]) continue;
    component_of[set] = kept;
    all[kept++] = {settings.index_of(layout.cell_at(all[set].id)), all[set].cells};
  }
  all.resize(kept);
  all.shrink_to_fit();
  for (std::uint32_t& set : sets.set_of) set = component_of[set];
  for (LabelRun& run : runs) run.component = sets.set_of[run.component];
  LocalComponents result{.part = {.components = std::move(all)}};
  sides.finish(component_of, result);
  return result;
}

std::vector<Entry::Contact> find_contacts(Runs theirs, std::uint32_t their_ports, const Side& ours,
                                          const Box& snapshot_box, const Settings& settings) {
  PortPairs pairs = crosses_fold(ours.border, settings)
                        ? pairs_across_fold(theirs, ours)
                        : pairs_across_step(theirs, their_ports, ours, snapshot_box, settings);
  std::ranges::sort(pairs);  // so that every processor lists the same contacts
  std::vector<Entry::Contact> contacts;
  contacts.reserve(usual_count);
  DisjointSets ports(their_ports + ours.components.size());
  for (const auto& [their_port, our_port] : pairs) {
    if (ports.root(their_port) == ports.root(their_ports + our_port)) continue;
    ports.join(their_port, their_ports + our_port);
    contacts.push_back({their_port, ours.components[our_port]});
  }
  return contacts;
}

}  // namespace bw::components
