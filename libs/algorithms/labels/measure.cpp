#include <blockwork/algorithms/measure.hpp>
#include <cmath>
#include <memory_resource>
#include <unordered_map>

#include "algorithms/labels/runs_of_labels.hpp"

namespace bw {
namespace {

// Adds up the batches of one block. Its rows are in the order in which their labels first appear.
class Accumulator {
 public:
  explicit Accumulator(std::size_t fields) { table_.fields.resize(fields); }

  // Begins a batch.
  void find_runs(const Values& labels, const Box& box) {
    box_ = box;
    runs_.clear();
    line_ends_.clear();
    labels.for_each_row(box, [&](const Coords&, auto line) {
      labels::for_each_run(line, [&](std::size_t begin, std::size_t end, std::int64_t label) {
        const auto [found, is_new] = row_of_.try_emplace(label, table_.size());
        if (is_new) {
          table_.ids.push_back(label);
          table_.cells.push_back(0);
        }
        table_.cells[found->second] += static_cast<std::int64_t>(end - begin);
        runs_.push_back({begin, end, found->second});
      });
      line_ends_.push_back(runs_.size());
    });
    for (std::vector<Totals>& field : table_.fields) field.resize(table_.size());
  }

  // Keeps the weights of the batch's labelled cells.
  void weigh(const Values& weights) {
    weights_.clear();
    for_each_run(weights, [&](std::size_t, auto cells) {
      weights_.insert(weights_.end(), cells.begin(), cells.end());
    });
  }

  void add(std::size_t field, const Values& values) {
    if (weights_.empty()) return add(field, values, [] { return 1.0; });
    add(field, values, [next = weights_.begin()]() mutable { return *next++; });
  }

  Measures finish() const { return Measures::combined({&table_, 1}); }

 private:
  struct Run {
    std::size_t begin;  // in its line of cells along the last axis
    std::size_t end;
    std::size_t row;
  };

  void for_each_run(const Values& values, const auto& visit) const {
    auto line_end = line_ends_.begin();
    std::size_t next = 0;
    values.for_each_row(box_, [&](const Coords&, auto line) {
      for (const std::size_t end = *line_end++; next < end; ++next) {
        const Run& run = runs_[next];
        visit(run.row, line.subspan(run.begin, run.end - run.begin));
      }
    });
  }

  void add(std::size_t field, const Values& values, auto next_weight) {
    for_each_run(values, [&](std::size_t row, auto cells) {
      Totals totals = table_.fields[field][row];
      for (const auto cell : cells) {
        const auto value = static_cast<double>(cell);
        const double weight = next_weight();
        // No comparison with NaN holds, so these two leave it out by themselves.
        totals.least = value < totals.least ? value : totals.least;
        totals.greatest = value > totals.greatest ? value : totals.greatest;
        if (std::isunordered(value, weight)) continue;
        totals.sum += value * weight;
        totals.weight += weight;
      }
      table_.fields[field][row] = totals;
    });
  }

  Measures table_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::unordered_map<std::int64_t, std::size_t> row_of_{&arena_};

  // Of the present batch.
  Box box_;
  std::vector<Run> runs_;
  std::vector<std::size_t> line_ends_;  // in runs_
  std::vector<double> weights_;
};

void add_to(Totals& totals, const Totals& more) {
  totals.sum += more.sum;
  totals.weight += more.weight;
  totals.least = std::min(totals.least, more.least);
  totals.greatest = std::max(totals.greatest, more.greatest);
}

}  // namespace

Measures Measures::combined(std::span<const Measures> parts) {
  struct Place {
    std::int64_t id;
    const Measures* part;
    std::size_t row;
  };
  std::vector<Place> places;
  for (const Measures& part : parts) {
    for (std::size_t row = 0; row < part.size(); ++row)
      places.push_back({part.ids[row], &part, row});
  }
  if (places.empty()) return {};
  if (!std::ranges::is_sorted(places, {}, &Place::id)) {
    std::ranges::stable_sort(places, {}, &Place::id);
  }
  Measures all;
  all.fields.resize(places[0].part->fields.size());
  for (std::vector<Totals>& field : all.fields) field.reserve(places.size());
  for (const auto& [id, part, row] : places) {
    if (all.ids.empty() || all.ids.back() != id) {
      all.ids.push_back(id);
      all.cells.push_back(0);
      for (std::vector<Totals>& field : all.fields) field.emplace_back();
    }
    all.cells.back() += part->cells[row];
    for (std::size_t i = 0; i < all.fields.size(); ++i) {
      add_to(all.fields[i].back(), part->fields[i][row]);
    }
  }
  for (std::vector<Totals>& field : all.fields) field.shrink_to_fit();
  return all;
}

Measures measure(const Box& box, const Field& labels, const std::vector<Field>& fields,
                 const std::optional<Field>& weights) {
  std::vector<Field> others = fields;
  if (weights) others.push_back(*weights);
  for (const Field& other : others) {
    if (other.shape() != labels.shape())
      throw BadInput("a field to measure must have the labels' shape");
    labels.check_matches(other);
  }
  Accumulator accumulator(fields.size());
  labels.prefetching(others).for_each_batch(box, [&](const Values& batch) {
    accumulator.find_runs(batch, batch.box());
    if (weights) accumulator.weigh(weights->read(batch.box()));
    for (std::size_t i = 0; i < fields.size(); ++i) accumulator.add(i, fields[i].read(batch.box()));
  });
  return accumulator.finish();
}

}  // namespace bw
