#pragma once

// Statistics of fields within labels that exist already, such as those that the census wrote.
// Python's bw.measure is this. Link with Blockwork::algorithms.
//
//   struct Tile { bw::LabelTable<bw::Measures> eddies; };
//   bw::measure(job, &Tile::eddies, labels, {ssh, speed}, area);
//   const auto gathered = bw::gather_table(job, &Tile::eddies);
//   for (const bw::Measures& part : job.run().get(gathered)) ...

#include <blockwork/algorithms/label_table.hpp>

namespace bw {

// Of one field's values in one label, leaving out NaN.
struct Totals {
  double sum = 0;     // of value times weight
  double weight = 0;  // of the cells in that sum
  double least = std::numeric_limits<double>::infinity();
  double greatest = -std::numeric_limits<double>::infinity();

  // These are NaN if there are no values, and the mean also if their weights add up to 0.
  double mean() const { return weight == 0 ? none : sum / weight; }
  double min() const { return least > greatest ? none : least; }
  double max() const { return least > greatest ? none : greatest; }

  static constexpr double none = std::numeric_limits<double>::quiet_NaN();
};

// A row for each label, by rising id.
struct Measures {
  std::vector<std::int64_t> ids;
  std::vector<std::int64_t> cells;
  std::vector<std::vector<Totals>> fields;  // for each field and row; empty if there are no rows

  std::size_t size() const { return ids.size(); }
  std::int64_t id(std::size_t row) const { return ids[row]; }
  Measures rows(std::size_t begin, std::size_t end) const;
  static Measures combined(std::span<const Measures> parts);
};

namespace detail {
// Reads the box in batches, so it may be larger than memory.
Measures measure_box(const Box& box, const CellsOfBlock& labels,
                     std::span<const CellsOfBlock> fields, const CellsOfBlock* weights);
}  // namespace detail

// Declares the steps that measure each of `fields` in every label of `labels`. Afterwards
// `std::invoke(member, state)`, a LabelTable<Measures>, holds a range of the rows.
//
// `weights` apply to the sum and the mean, which leave out a cell whose weight is NaN. Sums are in
// float64, and for given blocks no bit depends on machines or faults. It takes a merge and a
// redistribution. With windows, declare it directly inside Job::each_window. Throws BadInput if a
// field does not have the grid's shape; and from the job, if a label is not a whole number.
template <class State>
void measure(Job<State>& job, auto member, const SourceFor<State>& labels,
             const std::vector<SourceFor<State>>& fields,
             const std::optional<SourceFor<State>>& weights = std::nullopt) {
  std::vector<CellSource<State>> sources{labels};
  sources.insert(sources.end(), fields.begin(), fields.end());
  if (weights) sources.push_back(*weights);
  for (const CellSource<State>& source : sources) source.check_fits(job.decomposition());
  const auto measure_block = [sources, member, count = fields.size()](State& state,
                                                                      const Block& block) {
    LabelTable<Measures>& table = std::invoke(member, state);
    table.begin(block);
    const Box box = detail::bounds_to_read(block);
    if (box.cells() == 0) return;
    std::vector<detail::CellsOfBlock> cells;
    cells.reserve(sources.size());
    for (const CellSource<State>& source : sources) cells.emplace_back(source, state, block);
    table.add(detail::measure_box(box, cells[0], std::span(cells).subspan(1, count),
                                  cells.size() > count + 1 ? &cells.back() : nullptr));
  };
  const bool reads = std::ranges::any_of(sources, &CellSource<State>::field);
  reads ? job.read(measure_block) : job.each(measure_block);
  LabelTable<Measures>::declare_rounds(job, member);
}

}  // namespace bw
