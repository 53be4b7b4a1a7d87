// bw::label as steps of a Python job. blockwork/_plans/_label_step.py checks the arguments.

#include <nanobind/stl/array.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/variant.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/label.hpp>
#include <blockwork/algorithms/sliding_tracks.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/series.hpp>

#include "fields.hpp"
#include "io/units.hpp"
#include "loan.hpp"

namespace engine {
namespace {

using Bound = std::optional<std::variant<std::int64_t, std::uint64_t, double>>;
using Breaks = decltype(bw::ComponentOptions::breaks);
using Labels = bw::SparseArray<std::int64_t>;
using Tables = std::vector<bw::RegionTable>;

std::optional<long double> exactly(const Bound& bound) {
  if (!bound) return std::nullopt;
  return std::visit([](auto number) { return static_cast<long double>(number); }, *bound);
}

bw::Interval interval_of(const nb::object& bounds) {
  return {exactly(nb::cast<Bound>(bounds[0])), exactly(nb::cast<Bound>(bounds[1]))};
}

template <class Integer>
nb::object integers_of(const std::vector<double>& nearest, const std::vector<double>& remainders) {
  std::vector<Integer> integers(nearest.size());
  std::ranges::transform(nearest, remainders, integers.begin(), [](long double most, double rest) {
    return static_cast<Integer>(most + rest);
  });
  return to_numpy(std::move(integers));
}

// As float64, unless that would round one of them. Then they are those of a field of integers.
nb::object extremes_of(std::vector<double> nearest, const std::vector<double>& remainders) {
  if (std::ranges::count(remainders, 0) == std::ssize(remainders))
    return to_numpy(std::move(nearest));
  return std::ranges::min(nearest) >= 0 && std::ranges::max(nearest) >= 0x1p63
             ? integers_of<std::uint64_t>(nearest, remainders)
             : integers_of<std::int64_t>(nearest, remainders);
}

// The id and the cells; the sum, minimum and maximum of the field; the first and last position
// along each axis; those three of each measured field; and the track, which may be empty.
nb::list arrays_of(bw::RegionColumns columns) {
  nb::list arrays;
  const auto append = [&](auto&... column) { (arrays.append(to_numpy(std::move(column))), ...); };
  append(columns.id, columns.cells);
  for (std::size_t field = 0;
       auto& [sum, min, max, min_remainder, max_remainder] : columns.fields) {
    append(sum);
    arrays.append(extremes_of(std::move(min), min_remainder));
    arrays.append(extremes_of(std::move(max), max_remainder));
    for (std::size_t axis = 0; field == 0 && axis < columns.first.size(); ++axis) {
      append(columns.first[axis], columns.last[axis]);
    }
    ++field;
  }
  append(columns.track);
  return arrays;
}

// A labelling that has been declared. Its methods declare what is done with the results.
class LabelStep {
 public:
  // `bounds()` gives `above` and `below`, for the type of the cells that `field` has just given.
  LabelStep(Job& job, const Source& field, Callback bounds, std::vector<Source> measured,
            int connectivity, std::int64_t min_cells, std::optional<int> track_axis,
            bool keep_labels, const Breaks& breaks, std::optional<bw::Fold> fold,
            std::array<int, 2> fold_axes)
      : labelling_(job),
        statistics_(bw::detail::label_by(job, labelling_, field,
                                         [bounds] { return interval_of(call_back(bounds)); },
                                         std::move(measured),
                                         {.connectivity = connectivity,
                                          .min_cells = min_cells,
                                          .track_axis = track_axis,
                                          .keep_labels = keep_labels,
                                          .breaks = breaks,
                                          .fold = fold,
                                          .fold_axes = fold_axes})) {}

  // `output` may be null. `receive(state, flat_labels, block)` may be None.
  void use_labels(Job& job, const bw::FieldOutput* output, const nb::object& receive) const {
    const Slot<Labels> labels(job);
    job.each([labelling = labelling_, labels](State& state) {
      labels(state) = labelling(state).take_labels();
    });
    if (output != nullptr) {
      job.write_field(*output, [labels](State& state) -> const Labels& { return labels(state); });
    }
    job.each([labels, receive](State& state, const bw::Block& block) {
      const Labels taken = std::exchange(labels(state), {});
      if (receive.is_none()) return;
      const bw::Array<std::int64_t> dense = taken.to_array();
      const nb::object cells = to_numpy(std::vector(dense.values().begin(), dense.values().end()));
      state.set(call_for(block, receive, state.object(), cells));
    });
  }

  // Calls `receive(state, arrays, block)` with the regions that each block holds.
  void receive_regions(Job& job, Callback receive) const {
    job.each([*this, receive](State& state, const bw::Block& block) {
      const nb::list arrays = arrays_of(statistics_.columns(labelling_(state).take_regions()));
      state.set(call_for(block, receive, state.object(), arrays));
    });
  }

  // Unless the job slides, blocks keep the regions of all windows until the end. Returns the number
  // of the gather.
  std::uint32_t gather_regions(Job& job) const {
    if (job.sliding) {
      const auto take = [](bw::Labelling& window) { return window.take_regions(); };
      return bw::join_tracks(*job.sliding, labelling_).gather(take).index;
    }
    const Slot<Tables> kept(job);
    job.each([labelling = labelling_, kept](State& state, const bw::Block& block) {
      if (block.window() == 0) kept(state).clear();  // of an earlier iteration of a loop
      std::ranges::move(labelling(state).take_regions(), std::back_inserter(kept(state)));
    });
    return job.gather([kept](State& state) { return kept(state); }).index;
  }

  nb::list gathered_regions(const bw::Result& result, std::uint32_t gather) const {
    return arrays_of(statistics_.columns(result.get(bw::Gathered<bw::RegionTable>{gather})));
  }

 private:
  Slot<bw::Labelling> labelling_;
  bw::RegionStatistics statistics_;
};

}  // namespace

void bind_label(nb::module_& module) {
  using namespace nb::literals;
  module.def("gaps_in_time",
             [](std::vector<double> times, const std::string& units, const std::string& calendar) {
               bw::io::TimeUnits counted{units, calendar};
               bw::respell_times(counted.units, counted.calendar);
               bw::io::count_spelled_dates(times, counted);
               std::vector<std::int64_t> gaps = bw::gaps_in_time(times, counted.units);
               bw::check_first_step(times, gaps, "leave out the first snapshot");
               return gaps;
             });
  module.def("gaps_along", &bw::gaps_along);
  module.def("machines_and_memory", [](const bw::RunOptions& options) {
    const bw::Resources resources = options.resources();
    return nb::make_tuple(resources.machines, resources.memory_bytes);
  });
  nb::class_<LabelStep>(module, "LabelStep")
      .def(nb::init<Job&, const Source&, Callback, std::vector<Source>, int, std::int64_t,
                    std::optional<int>, bool, const Breaks&, std::optional<bw::Fold>,
                    std::array<int, 2>>(),
           "job"_a, "field"_a, "bounds"_a, "measured"_a, "connectivity"_a, "min_cells"_a,
           "track_axis"_a.none(), "keep_labels"_a, "breaks"_a, "fold"_a.none(), "fold_axes"_a)
      .def("use_labels", &LabelStep::use_labels, "job"_a, "output"_a.none(), "receive"_a.none())
      .def("receive_regions", &LabelStep::receive_regions)
      .def("gather_regions", &LabelStep::gather_regions)
      .def("gathered_regions", &LabelStep::gathered_regions);
}

}  // namespace engine
