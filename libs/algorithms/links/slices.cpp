// From a block's labels to packed runs, which is the form in which they are linked.

#include <blockwork/algorithms/label_links.hpp>
#include <unordered_map>

#include "algorithms/components/block_state.hpp"
#include "algorithms/components/packed_runs.hpp"
#include "algorithms/labels/runs_of_labels.hpp"

namespace bw {
namespace {

using KindOf = std::function<std::uint32_t(std::int64_t)>;

LabelSlice packed(components::Runs runs, const RunLayout& layout,
                  std::vector<std::int64_t> labels) {
  LabelSlice slice;
  slice.parts.push_back(
      {runs.empty() ? Bytes() : components::pack_runs(runs, layout.row_cells() + 1),
       std::move(labels)});
  return slice;
}

Box first_position_of(Box box) {
  box.upper[0] = box.lower[0] + 1;
  return box;
}

// Takes the runs of a block in C order, and packs each position as soon as it is complete.
class SliceWriter {
 public:
  SliceWriter(const Box& bounds, const KindOf& kind_of)
      : layout_(first_position_of(bounds)), kind_of_(kind_of), position_(bounds.lower[0]) {}

  void add(Coords first, std::uint32_t cells, std::int64_t label) {
    advance_to(std::exchange(first[0], layout_.box().lower[0]));
    const auto [entry, is_new] = numbers_.try_emplace(label, labels_.size());
    if (is_new) {
      labels_.push_back(label);
      kinds_.push_back(kind_of_ ? kind_of_(label) : 0);
    }
    const std::uint32_t begin = layout_.offset(first);
    runs_.push_back({begin, begin + cells, kinds_[entry->second], entry->second});
  }

  LabelSlices finish(std::int64_t end) {
    advance_to(end);
    return std::move(slices_);
  }

 private:
  void advance_to(std::int64_t position) {
    for (; position_ < position; ++position_) {
      slices_[position_] = packed(runs_, layout_, std::exchange(labels_, {}));
      runs_.clear();
      kinds_.clear();
      numbers_.clear();
    }
  }

  RunLayout layout_;
  const KindOf& kind_of_;
  LabelSlices slices_;
  // The rest is of this position.
  std::int64_t position_;
  std::vector<LabelRun> runs_;
  std::vector<std::int64_t> labels_;
  std::vector<std::uint32_t> kinds_;
  std::unordered_map<std::int64_t, std::uint32_t> numbers_;  // the index of each of `labels_`
};

}  // namespace

LabelSlices slices_of(const Field& labels, const Box& bounds, const KindOf& kind_of) {
  if (bounds.cells() == 0) return {};
  SliceWriter writer(bounds, kind_of);
  const int last = bounds.lower.size() - 1;
  const auto add_row = [&](const Coords& row, auto values) {
    labels::for_each_run(values, [&](std::int64_t begin, std::int64_t end, std::int64_t label) {
      // With only one axis, each cell is a position.
      const std::int64_t cells = last == 0 ? 1 : end - begin;
      Coords first = row;
      for (first[last] += begin; first[last] < row[last] + end; first[last] += cells)
        writer.add(first, cells, label);
    });
  };
  labels.for_each_batch(bounds,
                        [&](const Values& batch) { batch.for_each_row(batch.box(), add_row); });
  return writer.finish(bounds.upper[0]);
}

LabelSlices slices_of(Labelling& labelling) {
  if (labelling.state().bounds.lower.size() == 0) {
    throw std::logic_error("links need a labelling with keep_labels, before its labels are taken");
  }
  LabelSlices slices;
  for (const auto& [box, runs, labels] : labelling.state().labelled) {
    slices[box.lower[0]] = packed(runs, RunLayout(box), labels);
  }
  return slices;
}

void discard_labels(Labelling& labelling) {
  labelling.state().bounds = {};
  labelling.state().labelled.clear();
}

}  // namespace bw
