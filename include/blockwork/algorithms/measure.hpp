#pragma once

// Statistics of fields within labels that exist already, such as those that the census wrote.
// Python's bw.measure is this. Link with Blockwork::algorithms.
//
//   const auto parts = job.gather([=](Tile&, const bw::Block& block) {
//     return std::vector{bw::measure(block.bounds(), labels, {ssh, speed}, area)};
//   });
//   const bw::Measures eddies = bw::Measures::combined(job.run().get(parts));

#include <blockwork/algorithms/field.hpp>
#include <limits>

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
  // Adds up the rows that have one id, in the order of the parts, which need not be sorted.
  static Measures combined(std::span<const Measures> parts);
};

// Measures each of `fields` in every label within a box, which is read in batches and so may be
// larger than memory. A cell that is negative or NaN has no label. `weights` apply to the sum and
// the mean, which leave out a cell whose weight is NaN. Sums are in float64. Throws BadInput if the
// fields do not match the labels, or a label is not a whole number.
Measures measure(const Box& box, const Field& labels, const std::vector<Field>& fields,
                 const std::optional<Field>& weights = std::nullopt);

}  // namespace bw
