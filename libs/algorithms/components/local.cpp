#include "algorithms/components/local.hpp"

#include <blockwork/algorithms/disjoint_sets.hpp>

#include "algorithms/components/zones.hpp"

namespace bw::components {
namespace {

// Lists for a border reserve this many entries, since in a small block the time to grow them would
// be noticeable.
constexpr std::size_t usual_count = 16;

// Calls `join(i, j)` for the runs that are neighbors.
void for_each_pair(Runs runs, const RunLayout& layout, int connectivity, const auto& join) {
  for (std::size_t i = 1; i < runs.size(); ++i) {
    if (runs[i].begin > runs[i - 1].end) continue;
    if (runs[i].begin < runs[i - 1].end) throw std::logic_error("runs must rise, and not overlap");
    if (runs[i].kind == runs[i - 1].kind) join(i - 1, i);
  }
  for (const RowShift& shift : RowShifts(layout, connectivity)) {
    if (shift.offset > 0) for_each_neighbor(runs, shift, runs, join);
  }
}

DisjointSets::Numbering connect(Runs runs, const RunLayout& layout, const Settings& settings) {
  DisjointSets sets(runs.size());
  const int connectivity = settings.options.connectivity;
  if (const Zones zones(layout, settings); zones.is_single()) {
    for_each_pair(runs, layout, connectivity,
                  [&](std::size_t i, std::size_t j) { sets.join(i, j); });
  } else {
    const std::vector<std::uint32_t> zone_of = zones.of(runs);
    for_each_pair(runs, layout, connectivity, [&](std::size_t i, std::size_t j) {
      if (zone_of[i] == zone_of[j]) sets.join(i, j);
    });
  }
  return std::move(sets).number();
}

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

  // Returns whether the run, which starts at `cell`, lies on any border.
  bool add(const LabelRun& run, const Coords& cell) {
    const Box& box = layout_.box();
    unsigned faces = 0;
    for (int axis = 0; axis < cell.size(); ++axis) {
      const std::int64_t end = cell[axis] + (axis == layout_.row_axis() ? run.cells() : 1);
      faces |= (cell[axis] == box.lower[axis] ? face_bit(axis, false) : 0) |
               (end == box.upper[axis] ? face_bit(axis, true) : 0);
    }
    if ((faces & faces_) == 0) return false;
    for (Target& target : targets_) {
      if ((faces & target.faces) == target.faces) add_to(target, run, cell);
    }
    return true;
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
  const DisjointSets::Numbering sets = connect(runs, layout, settings);
  std::vector<Component> all(sets.sets);
  std::vector<bool> on_border(sets.sets);
  SideFinder sides(layout, block, settings);
  layout.for_each_run(runs, [&](std::size_t i, const Coords& cell) {
    const std::uint32_t set = runs[i].component = sets.set_of[i];
    if (all[set].cells == 0) all[set].id = settings.index_of(cell);
    all[set].cells += runs[i].cells();
    if (sides.add(runs[i], cell)) on_border[set] = true;
  });

  std::vector<std::uint32_t> component_of(sets.sets, none);
  std::uint32_t kept = 0;
  for (std::uint32_t set = 0; set < sets.sets; ++set) {
    if (all[set].cells < settings.options.min_cells && !on_border[set]) continue;
    component_of[set] = kept;
    all[kept++] = all[set];
  }
  all.resize(kept);
  for (LabelRun& run : runs) run.component = component_of[run.component];
  LocalComponents result{.part = {.components = std::move(all)}};
  sides.finish(component_of, result);
  return result;
}

std::vector<Entry::Contact> find_contacts(Runs theirs, std::uint32_t their_ports, const Side& ours,
                                          const Box& snapshot_box, const Settings& settings) {
  const Step& step = settings.directions[ours.border.direction];
  const RunLayout layout(border_box(snapshot_box, step, -1));
  std::vector<Entry::Contact> contacts;
  contacts.reserve(usual_count);
  const Zones zones(layout, settings);
  std::vector<std::uint32_t> their_zones;
  std::vector<std::uint32_t> our_zones;
  if (!zones.is_single()) {
    their_zones = zones.of(theirs);
    our_zones = zones.of(ours.runs);
  }
  DisjointSets ports(their_ports + ours.components.size());
  for (const RowShift& shift : RowShifts(layout, settings.options.connectivity - step.axes)) {
    for_each_neighbor(theirs, shift, ours.runs, [&](std::size_t i, std::size_t j) {
      if (!zones.is_single() && their_zones[i] != our_zones[j]) return;
      const std::uint32_t their_port = theirs[i].component;
      const std::uint32_t our_port = ours.runs[j].component;
      if (ports.root(their_port) == ports.root(their_ports + our_port)) return;
      ports.join(their_port, their_ports + our_port);
      contacts.push_back({their_port, ours.components[our_port]});
    });
  }
  return contacts;
}

}  // namespace bw::components
