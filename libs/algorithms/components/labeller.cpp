#include <blockwork/algorithms/label.hpp>
#include <blockwork/io/map_layout.hpp>
#include <blockwork/io/series.hpp>
#include <blockwork/sliding.hpp>

#include "algorithms/components/exchanges.hpp"
#include "algorithms/components/zones.hpp"

namespace bw {

using components::BlockState;

Labelling::Labelling() : state_(std::make_unique<BlockState>()) {}
Labelling::Labelling(const Labelling& other)
    : state_(std::make_unique<BlockState>(*other.state_)) {}
Labelling::Labelling(Labelling&& other) noexcept : Labelling() { std::swap(state_, other.state_); }
Labelling::~Labelling() = default;

Labelling& Labelling::operator=(Labelling other) noexcept {
  std::swap(state_, other.state_);
  return *this;
}

void Labelling::transfer(Writer& out) const { out(*state_); }
void Labelling::transfer(Reader& in) { in(*state_); }

std::vector<RegionTable> Labelling::take_regions() {
  std::vector<RegionTable> tables;
  for (auto& [key, collected] : std::exchange(state_->collected, {})) {
    if (std::ranges::any_of(collected.table.tracks, [](std::int64_t entry) { return entry < 0; })) {
      throw BadInput(
          "inside slide(), tracks are not known yet: take the regions after join_tracks()");
    }
    if (!collected.table.regions.empty()) tables.push_back(std::move(collected.table));
  }
  return tables;
}

void Labelling::replace_measures(const std::function<Bytes(const RegionTable&)>& measures_of) {
  for (auto& [key, collected] : state_->collected) {
    if (!collected.table.regions.empty()) collected.table.measures = measures_of(collected.table);
  }
}

SparseArray<std::int64_t> Labelling::take_labels() {
  SparseArray<std::int64_t> labels{std::exchange(state_->bounds, {}), no_label};
  const Coords& lower = labels.box.lower;
  if (lower.size() == 0) {
    throw std::logic_error("labels can be taken once, after a labelling with keep_labels");
  }
  const Coords shape = labels.box.shape();
  for (const components::LabelledRuns& snapshot : std::exchange(state_->labelled, {})) {
    const RunLayout layout(snapshot.box);
    std::int64_t stride = 1;  // of a row's cells, which is more if the track axis comes later
    for (int axis = layout.row_axis() + 1; axis < shape.size(); ++axis) stride *= shape[axis];
    layout.for_each_run(snapshot.runs, [&](std::size_t index, const Coords& cell) {
      const LabelRun& run = snapshot.runs[index];
      const std::int64_t label = snapshot.labels.at(run.component);
      if (label == no_label) return;
      std::int64_t at = 0;
      for (int axis = 0; axis < shape.size(); ++axis) {
        at = at * shape[axis] + (cell[axis] - lower[axis]);
      }
      if (stride == 1) return labels.add({at, at + run.cells()}, label);
      for (std::uint32_t i = 0; i < run.cells(); ++i, at += stride) labels.add({at, at + 1}, label);
    });
  }
  return labels;
}

Labeller::Labeller(const Decomposition& decomposition, const ComponentOptions& options,
                   Regroup regroup)
    : settings_(
          std::make_shared<components::Settings>(decomposition, options, std::move(regroup))) {}

const ComponentOptions& Labeller::options() const { return settings_->options; }

std::vector<RunLayout> Labeller::snapshots_of(const Block& block) const {
  const Box bounds = block.bounds();
  std::vector<RunLayout> layouts;
  for (std::int64_t i = 0; i < settings_->snapshot_count(bounds); ++i) {
    layouts.emplace_back(settings_->snapshot_box(bounds, settings_->first_snapshot(bounds) + i));
  }
  return layouts;
}

void Labeller::add_snapshot(Labelling& labelling, const Block& block, std::vector<LabelRun> runs,
                            const MeasureRuns& measure) const {
  if (block.decomposition().is_outside_windows()) {
    throw BadInput("the grid has windows, so label it inside each_window");
  }
  const ComponentOptions& options = settings_->options;
  std::vector<components::OwnSnapshot>& snapshots = labelling.state().snapshots;
  const Box bounds = block.bounds();
  const std::int64_t snapshot = settings_->first_snapshot(bounds) + std::ssize(snapshots);
  const RunLayout layout(settings_->snapshot_box(bounds, snapshot));

  components::Zones(layout, *settings_).split(runs);
  components::OwnSnapshot own{components::label_runs(runs, layout, block.id(), *settings_)};
  const std::size_t count = own.local.part.components.size();
  if (count > 0) own.local.part.measures = measure(runs, count);
  if (options.track_axis || options.keep_labels) {
    std::erase_if(runs, [](const LabelRun& run) { return run.component == components::none; });
    own.runs = std::move(runs);
  }
  if (!snapshots.empty()) {
    own.overlaps = components::overlaps_between(snapshots.back().runs, own.runs, count);
    // Only the first and the last snapshot are compared with those of other blocks.
    if (snapshots.size() > 1 && !options.keep_labels)
      snapshots.back().runs = std::vector<LabelRun>();
  }
  snapshots.push_back(std::move(own));
}

std::vector<Labeller::Exchange> Labeller::exchanges() const {
  return settings_->options.track_axis ? components::collector_exchanges(settings_)
                                       : components::tree_exchanges(settings_);
}

std::vector<Labeller::Exchange> Labeller::exchanges_in(const detail::Plan& plan) const {
  if (!plan.slide) {
    plan.check_once_in_each_window("labelling");
    return exchanges();
  }
  if (plan.slide->step_count || detail::has_open_scope(plan)) {
    throw BadInput(
        "labelling links each window to the last, so it must run once in each: declare it directly "
        "inside slide(), and not in a further loop or condition");
  }
  auto settings = std::make_shared<components::Settings>(*settings_);
  settings->slides = true;
  Labeller sliding = *this;
  sliding.settings_ = std::move(settings);
  return sliding.exchanges();
}

std::vector<LabelRun> detail::without_repeats(std::vector<LabelRun> runs, const RunLayout& layout,
                                              const ComponentOptions& options) {
  const std::optional<Fold>& fold = options.fold;
  const int y = options.fold_axes_among(layout.box().upper.size())[0];
  const int x = options.fold_axes_among(layout.box().upper.size())[1];
  if (!fold || layout.box().upper[y] <= fold->last_row()) return runs;
  std::vector<LabelRun> kept;
  layout.for_each_run(runs, [&](std::size_t index, Coords cell) {
    if (layout.row_axis() != y && cell[y] < fold->last_row()) return kept.push_back(runs[index]);
    for (std::uint32_t at = runs[index].begin; at < runs[index].end;
         ++at, ++cell[layout.row_axis()]) {
      if (fold->repeats(cell[y], cell[x])) continue;
      if (kept.empty() || kept.back().end != at) kept.push_back({at, at});
      ++kept.back().end;
    }
  });
  return kept;
}

ComponentOptions detail::with_breaks_of(const Field* field, const Decomposition& decomposition,
                                        ComponentOptions options) {
  if (field == nullptr || !field->variable()) return options;
  check_field_fits(*field, decomposition);
  const std::optional<int> axis = options.track_axis;
  if (!decomposition.grid().tiles) {  // whose joins say which cells are neighbors
    add_holes(options.breaks, *field->variable(), decomposition.grid(), axis);
    const MapLayout maps = checked_map_layout(*field->variable(), decomposition.grid(),
                                              options.fold_is_edge || options.fold);
    maps.add_holes(options.breaks, decomposition.axes());
    if (maps.fold) options.fold = maps.fold;
  }
  if (!axis || *axis < 0 || *axis >= field->shape().size()) return options;
  if (const auto gaps = gaps_along(*field->variable(), *axis)) {
    std::ranges::copy(*gaps, std::back_inserter(options.breaks[*axis]));
  }
  return options;
}

}  // namespace bw
