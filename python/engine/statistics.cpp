// The library's statistics, as steps of a Python job.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/reduce.hpp>
#include <blockwork/algorithms/statistics.hpp>

#include "fields.hpp"

namespace engine {
namespace {

using Integers = std::vector<std::int64_t>;
template <class T>
using Contiguous = nb::ndarray<T, nb::c_contig, nb::device::cpu>;

Integers integers_of(const bw::Coords& coords) { return {coords.begin(), coords.end()}; }

NativeMerge quantile(Job& job, const Source& source, const std::vector<double>& fractions) {
  return {bw::quantile(job, source, fractions),
          [](const bw::QuantileSearch& search) { return to_numpy(search.values()); }};
}

// `Bins` is their number, or their edges.
template <class Bins>
NativeMerge histogram(Job& job, const Source& source, const Bins& bins) {
  return {bw::histogram(job, source, bins), [](const bw::Histogram& all) -> nb::object {
            return nb::make_tuple(to_numpy(all.counts), to_numpy(all.edges));
          }};
}

// Gives the bytes of the RankedCells.
NativeMerge top(Job& job, const Source& source, std::int64_t count) {
  return {bw::top(job, source, count), [](const bw::TopCells& best) -> nb::object {
            return nb::bytes(best.cells().data(), std::span(best.cells()).size_bytes());
          }};
}

// `of_cell` is an array, or else a field that the blocks read.
void make_groups(bw::Groups* self, nb::handle of_cell, std::int32_t count, int axis,
                 bool vary_along_kept_axes) {
  new (self) bw::Groups{{}, count, axis, std::nullopt, vary_along_kept_axes};
  if (nb::isinstance<bw::Field>(of_cell)) {
    self->field = nb::cast<bw::Field>(of_cell);
    return;
  }
  const auto array = nb::cast<Contiguous<const std::int32_t>>(of_cell);
  const bw::Coords upper(std::span(array.shape_ptr(), array.ndim()));
  self->of_cell = bw::Array<std::int32_t>({bw::Coords(Integers(upper.size())), upper});
  std::copy_n(array.data(), array.size(), self->of_cell.values().begin());
}

// Its two corners, and its values as a flat array.
nb::object to_python(bw::Reduced part) {
  return nb::make_tuple(
      integers_of(part.box.lower), integers_of(part.box.upper),
      std::visit([](auto& numbers) { return to_numpy(std::move(numbers)); }, part.numbers));
}

void reduce_to_blocks(Job& job, const Source& source, const bw::Reduction& reduction,
                      Callback receive, bool to_all) {
  const Slot<bw::Reduced> held(job);
  bw::reduce_into(job, source, reduction, held, to_all ? bw::Receivers::all : bw::Receivers::first);
  job.each([held, receive](State& state, const bw::Block& block) {
    if (held(state).box.lower.size() == 0) return;
    state.set(call_for(block, receive, state.object(), to_python(std::exchange(held(state), {}))));
  });
}

// Returns the number of a gather of the parts.
std::uint32_t reduce_to_script(Job& job, const Source& source, const bw::Reduction& reduction) {
  const Slot<bw::Reduced> held(job);
  bw::reduce_into(job, source, reduction, held, bw::Receivers::first);
  return job
      .gather([held](State& state) {
        return held(state).box.lower.size() == 0 ? std::vector<bw::Reduced>()
                                                 : std::vector{held(state)};
      })
      .index;
}

void bind_reductions(nb::module_& module) {
  using namespace nb::literals;
  nb::enum_<bw::Statistic>(module, "Statistic")
      .value("sum", bw::Statistic::sum)
      .value("mean", bw::Statistic::mean)
      .value("std", bw::Statistic::standard_deviation)
      .value("min", bw::Statistic::min)
      .value("max", bw::Statistic::max)
      .value("count", bw::Statistic::count)
      .value("var", bw::Statistic::variance)
      .value("median", bw::Statistic::median);
  nb::class_<bw::Groups>(module, "Groups").def("__init__", make_groups);
  nb::class_<bw::Reduction>(module, "Reduction")
      .def(
          "__init__",
          [](bw::Reduction* self, const std::vector<bw::Statistic>& statistics,
             const Integers& shape, const std::vector<int>& axes,
             const std::optional<bw::Groups>& groups, const std::optional<bw::Field>& weights) {
            new (self) bw::Reduction(statistics, bw::Coords(shape), axes, groups, weights);
          },
          "statistics"_a, "shape"_a, "axes"_a, "groups"_a.none(), "weights"_a.none())
      .def("result_box",
           [](const bw::Reduction& self, const bw::Decomposition& decomposition,
              std::uint32_t block) {
             const bw::Box box = self.result_box(self.cells_of(decomposition, bw::BlockId{block}));
             return nb::make_tuple(integers_of(box.lower), integers_of(box.upper));
           })
      .def("choose_blocks", [](const bw::Reduction& self, const std::vector<Integers>& chunks,
                               const bw::RunOptions& options) {
        const bw::Grid grid = self.choose_grid(chunks, options.resources());
        return nb::make_tuple(integers_of(grid.blocks), grid.boundaries);
      });
  module.def("reduce_to_blocks", reduce_to_blocks)
      .def("reduce_to_script", reduce_to_script)
      .def("reduced_parts", [](const bw::Result& result, std::uint32_t gather) {
        nb::list parts;
        for (bw::Reduced& part : result.get(bw::Gathered<bw::Reduced>{gather})) {
          parts.append(to_python(std::move(part)));
        }
        return parts;
      });
}

}  // namespace

void bind_statistics(nb::module_& module) {
  module.def("quantile", quantile)
      .def("histogram", histogram<std::int64_t>)
      .def("histogram", histogram<std::vector<double>>)
      .def("top", top);
  bind_reductions(module);
}

}  // namespace engine
