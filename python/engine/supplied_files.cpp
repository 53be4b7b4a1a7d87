// Files that Python describes: see libs/io/supplied_file.hpp.

#include <nanobind/stl/map.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "attributes.hpp"
#include "fields.hpp"
#include "io/supplied_file.hpp"

namespace engine {
namespace {

using bw::io::Supplier;
using Numbers = std::vector<std::int64_t>;
using AnyArray = nb::ndarray<nb::ro, nb::c_contig, nb::device::cpu>;

Supplier::Cells cells_of(nb::handle array, std::int64_t bytes) {
  const auto owner = std::make_shared<const AnyArray>(nb::cast<AnyArray>(array, false));
  if (std::cmp_not_equal(owner->nbytes(), bytes))
    throw std::invalid_argument("an array has the wrong size for its box");
  return {owner, static_cast<const std::byte*>(owner->data())};
}

// `reader` has the methods read(lower, upper) and prefetch(lower, upper).
Supplier computed(const nb::object& reader, std::int64_t cell_bytes,
                  const std::vector<Numbers>& chunk_boundaries) {
  // The grid is found without the GIL, so the functions are copied and destroyed without it.
  const std::shared_ptr<nb::object> held(new nb::object(reader), [](nb::object* object) {
    const nb::gil_scoped_acquire gil;
    delete object;
  });
  const auto call = [held](const char* method, const bw::Box& box) {
    return call_back(held->attr(method), Numbers(box.lower.begin(), box.lower.end()),
                     Numbers(box.upper.begin(), box.upper.end()));
  };
  Supplier supplier = Supplier::computed(
      [=](const bw::Box& box) {
        const nb::gil_scoped_acquire gil;
        return cells_of(call("read", box), box.cells() * cell_bytes);
      },
      cell_bytes);
  supplier.hint = [=](Supplier::Hint hint, const bw::Box& box) {
    const nb::gil_scoped_acquire gil;
    if (hint == Supplier::Hint::prefetch) call("prefetch", box);
  };
  supplier.chunk_boundaries = chunk_boundaries;
  return supplier;
}

using Described = std::tuple<std::string, Names, Numbers, Dtype, Attributes, Supplier>;

bw::DataFile supplied_file(const std::string& name, const Attributes& attributes,
                           const std::vector<Described>& variables) {
  std::vector<bw::io::SuppliedVariable> all;
  all.reserve(variables.size());
  for (const auto& [own_name, dimensions, shape, dtype, about, supplier] : variables)
    all.push_back({{own_name, dimensions, shape, data_type(dtype), converted(about)}, supplier});
  return bw::io::supplied_file(name, converted(attributes), std::move(all));
}

}  // namespace

void bind_supplied_files(nb::module_& module) {
  nb::class_<Supplier>(module, "Supplier")
      .def_static("in_memory",
                  [](nb::handle array, const Numbers& lengths, std::int64_t cell_bytes) {
                    const bw::Coords shape(lengths);
                    return Supplier::in_memory(cells_of(array, shape.product() * cell_bytes), shape,
                                               cell_bytes);
                  })
      .def_static("stored_in", &Supplier::stored_in)
      .def_static("computed", computed);
  module.def("supplied_file", supplied_file).def("dataset_of", &bw::Dataset::of);
}

}  // namespace engine
