// The library's statistics and halos, as steps of a Python job.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/reduce.hpp>
#include <blockwork/algorithms/statistics.hpp>

#include "fields.hpp"

namespace engine {
namespace {

using Integers = std::vector<std::int64_t>;
template <class T>
using Contiguous = nb::ndarray<T, nb::c_contig, nb::device::cpu>;

Integers integers_of(const bw::Coords& coords) { return {coords.begin(), coords.end()}; }

NativeMerge quantile(Job& job, const Source& source, const std::vector<double>& fractions,
                     bool interpolates) {
  return {bw::quantile(job, source, fractions), [interpolates](const bw::QuantileSearch& search) {
            return to_numpy(interpolates ? search.values() : search.lower_values());
          }};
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

void make_reduction(bw::Reduction* self, bw::Statistic statistic, const Integers& shape,
                    const std::vector<int>& axes,
                    const std::optional<Contiguous<const std::int32_t>>& group_of_cell,
                    std::int32_t group_count, int group_axis) {
  std::optional<bw::Groups> groups;
  if (group_of_cell) {
    const bw::Coords upper(std::span(group_of_cell->shape_ptr(), group_of_cell->ndim()));
    groups = {bw::Array<std::int32_t>({bw::Coords(Integers(upper.size())), upper}), group_count,
              group_axis};
    std::copy_n(group_of_cell->data(), group_of_cell->size(), groups->of_cell.values().begin());
  }
  new (self) bw::Reduction(statistic, bw::Coords(shape), axes, std::move(groups));
}

// Its two corners, and its values as a flat array.
nb::object to_python(bw::Reduced part) {
  return nb::make_tuple(
      integers_of(part.box.lower), integers_of(part.box.upper),
      std::visit([](auto& numbers) { return to_numpy(std::move(numbers)); }, part.numbers));
}

void reduce_to_blocks(Job& job, const Source& source, const bw::Reduction& reduction,
                      Callback receive) {
  const Slot<bw::Reduced> held(job);
  bw::reduce(job, source, reduction,
             [held](State& state, bw::Reduced part) { held(state) = std::move(part); });
  job.each([held, receive](State& state, const bw::Block& block) {
    state.set(call_for(block, receive, state.object(), to_python(std::exchange(held(state), {}))));
  });
}

// Returns the number of a gather of the parts.
std::uint32_t reduce_to_script(Job& job, const Source& source, const bw::Reduction& reduction) {
  const Slot<std::vector<bw::Reduced>> held(job);
  const auto keep = [held](State& state, bw::Reduced part) {
    held(state).push_back(std::move(part));
  };
  bw::reduce(job, source, reduction, keep, bw::Receivers::first);
  return job.gather([held](State& state) { return held(state); }).index;
}

template <class T>
void read_with_halo(const bw::Field& field, const Borrowed<const bw::Block>& lent,
                    const Integers& lower, const Integers& upper, const Contiguous<T>& cells,
                    T fill) {
  const bw::Block& block = lent.get();
  const bw::Box box{bw::Coords(lower), bw::Coords(upper)};
  if (std::cmp_not_equal(cells.size(), box.cells())) {
    throw std::invalid_argument("the array does not have the shape of the box");
  }
  bw::read_with_halo(field, block.decomposition().grid(), box, fill, {cells.data(), cells.size()});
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
      .value("count_or_nan", bw::Statistic::count_or_nan);
  nb::class_<bw::Reduction>(module, "Reduction")
      .def("__init__", make_reduction, "statistic"_a, "shape"_a, "axes"_a,
           "group_of_cell"_a = nb::none(), "group_count"_a = 0, "group_axis"_a = 0)
      .def("__init__",
           [](bw::Reduction* self, bw::Statistic statistic, const Integers& shape,
              const std::vector<int>& axes, const bw::Field& groups, std::int32_t count, int axis) {
             new (self) bw::Reduction(statistic, bw::Coords(shape), axes,
                                      bw::Groups{{}, count, axis, groups});
           })
      .def("choose_blocks", [](const bw::Reduction& self, const std::vector<Integers>& chunks,
                               const bw::RunOptions& options) {
        const bw::Grid grid = self.choose_grid(chunks, options.resources());
        return nb::make_tuple(integers_of(grid.blocks), grid.boundaries);
      });
  nb::class_<bw::ReducedOutput>(module, "ReducedOutput")
      .def(nb::init<std::string, bw::Decomposition, bw::Reduction, std::vector<std::string>>())
      .def("file", &bw::ReducedOutput::file, nb::rv_policy::reference_internal);
  module.def("reduce_to_blocks", reduce_to_blocks)
      .def("reduce_to_script", reduce_to_script)
      .def("reduced_parts",
           [](const bw::Result& result, std::uint32_t gather) {
             nb::list parts;
             for (bw::Reduced& part : result.get(bw::Gathered<bw::Reduced>{gather})) {
               parts.append(to_python(std::move(part)));
             }
             return parts;
           })
      .def("write_reduced", [](Job& job, const Source& source, const bw::Reduction& reduction,
                               const bw::ReducedOutput& output) {
        bw::write_reduced(job, source, reduction, Slot<bw::Reduced>(job), output);
      });
}

template <class... Types>
void bind_halos(nb::module_& module) {
  using namespace nb::literals;
  (module.def("read_with_halo", read_with_halo<Types>, "field"_a, "block"_a, "lower"_a, "upper"_a,
              "cells"_a.noconvert(), "fill"_a),
   ...);
}

}  // namespace

void bind_statistics(nb::module_& module) {
  module.def("quantile", quantile)
      .def("histogram", histogram<std::int64_t>)
      .def("histogram", histogram<std::vector<double>>)
      .def("top", top);
  bind_reductions(module);
  bind_halos<float, double, std::int64_t, std::uint64_t>(module);
}

}  // namespace engine
