// The library's statistics and halos, as steps of a Python job.

#include <nanobind/stl/vector.h>

#include <blockwork/algorithms/halo.hpp>
#include <blockwork/algorithms/statistics.hpp>

#include "fields.hpp"
#include "reductions.hpp"

namespace engine {
namespace {

using Integers = std::vector<std::int64_t>;
template <class T>
using Contiguous = nb::ndarray<T, nb::c_contig, nb::device::cpu>;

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
  bind_measure(module);
  bind_halos<float, double, std::int64_t, std::uint64_t>(module);
}

}  // namespace engine
