// bw::measure and bw::link as steps of a Python job. blockwork/_label_table_steps.py checks the
// arguments and names the columns.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/link.hpp>
#include <blockwork/algorithms/measure.hpp>

#include "fields.hpp"

namespace engine {
namespace {

// One column of tables that follow each other: `value_of` each item of `items_of(table)`.
template <class Table>
nb::object column(std::span<const Table> parts, auto items_of, auto value_of) {
  std::size_t rows = 0;
  for (const Table& part : parts) rows += part.size();
  std::vector<std::decay_t<decltype(std::invoke(value_of, std::invoke(items_of, parts[0])[0]))>>
      all;
  all.reserve(rows);
  for (const Table& part : parts) {
    if (part.size() == 0) continue;
    for (const auto& item : std::invoke(items_of, part)) all.push_back(std::invoke(value_of, item));
  }
  return to_numpy(std::move(all));
}

struct MeasureStep {
  using Table = bw::Measures;

  Slot<bw::LabelTable<Table>> slot;
  std::size_t fields;

  MeasureStep(Job& job, const Source& labels, const std::vector<Source>& measured,
              const std::optional<Source>& weights)
      : slot(job), fields(measured.size()) {
    bw::measure(job, slot, labels, measured, weights);
  }

  nb::list arrays_of(std::span<const Table> parts) const {
    nb::list arrays;
    arrays.append(column(parts, &Table::ids, std::identity()));
    arrays.append(column(parts, &Table::cells, std::identity()));
    for (std::size_t field = 0; field < fields; ++field) {
      const auto totals = [field](const Table& part) { return std::span(part.fields[field]); };
      arrays.append(column(parts, totals, &bw::Totals::sum));
      for (const auto statistic : {&bw::Totals::mean, &bw::Totals::min, &bw::Totals::max}) {
        arrays.append(column(parts, totals, statistic));
      }
    }
    return arrays;
  }
};

struct LinkStep {
  using Table = bw::Overlaps;

  Slot<bw::Linking> slot;

  LinkStep(Job& job, const Source& labels, int axis, std::int64_t gap) : slot(job) {
    bw::link(job, slot, labels, {axis, gap});
  }

  static nb::list arrays_of(std::span<const Table> parts) {
    using Pair = bw::Overlap;
    nb::list arrays;
    for (const auto member : {&Pair::id, &Pair::next, &Pair::overlap, &Pair::gap}) {
      arrays.append(column(parts, &Table::pairs, member));
    }
    return arrays;
  }
};

// Declares that each block calls `receive(state, arrays, block)` with the rows that it holds.
template <class Step>
void receive_rows(const Step& step, Job& job, Callback receive) {
  job.each([step, receive](State& state, const bw::Block& block) {
    if (block.window() + 1 < block.decomposition().window_count()) return;
    const nb::list arrays = step.arrays_of({&step.slot(state).table(), 1});
    step.slot(state) = {};
    state.set(call_for(block, receive, state.object(), arrays));
  });
}

// Returns a function that gives the arrays of the whole table, from the job's result.
template <class Step>
nb::object gather_rows(const Step& step, Job& job) {
  return nb::cpp_function(
      [step, rows = bw::gather_table(job, step.slot)](const bw::Result& result) {
        std::vector parts = result.get(rows);
        bw::sort_parts(parts);
        return step.arrays_of(parts);
      });
}

}  // namespace

void bind_label_tables(nb::module_& module) {
  using namespace nb::literals;
  nb::class_<MeasureStep>(module, "MeasureStep")
      .def(
          nb::init<Job&, const Source&, const std::vector<Source>&, const std::optional<Source>&>(),
          "job"_a, "labels"_a, "fields"_a, "weights"_a.none())
      .def("receive", receive_rows<MeasureStep>)
      .def("gather", gather_rows<MeasureStep>);
  nb::class_<LinkStep>(module, "LinkStep")
      .def(nb::init<Job&, const Source&, int, std::int64_t>())
      .def("receive", receive_rows<LinkStep>)
      .def("gather", gather_rows<LinkStep>);
}

}  // namespace engine
