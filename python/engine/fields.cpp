#include "fields.hpp"

#include <nanobind/stl/vector.h>

namespace engine {
namespace {

using Numbers = std::vector<std::int64_t>;
using AnyArray = nb::ndarray<nb::ro, nb::c_contig, nb::device::cpu>;

nb::object list_of(const bw::Coords& coords) {
  return nb::cast(Numbers(coords.begin(), coords.end()));
}

// `reader` has the methods read(lower, upper) and prefetch(lower, upper). `sample` is an empty
// array of the field's type.
void make_field(bw::Field* self, const Numbers& shape, nb::handle sample, nb::handle reader) {
  const auto with_corners = [](nb::object method) {
    return [method](const bw::Box& box) {
      return call_back(method, list_of(box.lower), list_of(box.upper));
    };
  };
  const auto read = [read = with_corners(reader.attr("read"))](const bw::Box& box) {
    return values_of(read(box), box);
  };
  new (self) bw::Field(bw::Coords(shape), values_of(sample, {0, 0}).type(),
                       {read, with_corners(reader.attr("prefetch"))});
}

// `find(state, block)` returns an array, and whether that has the ghost layer.
Source source_in_state(Callback find) {
  return [find](State& state, const bw::Block& block) {
    const nb::object found = call_for(block, find, state.object_to_search());
    return values_of(found[0], nb::cast<bool>(found[1]) ? block.ghost_bounds() : block.bounds());
  };
}

template <class Context>
nb::object read_in_callback(const NativeMerge& merge, const Borrowed<const Context>& now,
                            std::uint32_t index) {
  return merge.of_context(now.get(), index);
}

}  // namespace

bw::Values values_of(nb::handle array, const bw::Box& box) {
  const auto owner = std::make_shared<const AnyArray>(nb::cast<AnyArray>(array, false));
  if (std::cmp_not_equal(owner->size(), box.cells())) {
    throw std::invalid_argument("an array has the wrong number of cells for its box");
  }
  std::optional<bw::Values> values;
  const auto try_type = [&]<class T>(T) {
    if (owner->dtype() != nb::dtype<T>()) return;
    values.emplace(box, static_cast<const T*>(owner->data()), owner);
  };
  try_type(float{});
  try_type(double{});
  try_type(std::int64_t{});
  try_type(std::uint64_t{});
  if (!values) throw std::invalid_argument("an array is not of a type that algorithms compute in");
  return *values;
}

void bind_fields(nb::module_& module) {
  nb::class_<NativeMerge>(module, "NativeMerge")
      .def_ro("index", &NativeMerge::index)
      .def("read", [](const NativeMerge& merge, const bw::Result& result,
                      std::uint32_t index) { return merge.of_result(result, index); })
      .def("read", read_in_callback<bw::Block>)
      .def("read", read_in_callback<bw::PlanContext>);
  nb::class_<bw::Field>(module, "Input").def("__init__", make_field);
  nb::class_<Source>(module, "Source")
      .def(nb::init<bw::Field>())
      .def_static("in_state", source_in_state);
}

}  // namespace engine
