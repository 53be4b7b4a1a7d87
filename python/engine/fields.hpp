#pragma once

// What a C++ algorithm needs in order to add its steps to a Python job: a source of cells, a place
// for its own data in each block's state, and a way to hand its results to NumPy.

#include <nanobind/ndarray.h>

#include <blockwork/algorithms/field.hpp>

#include "loan.hpp"

namespace engine {

// Python makes one with Job._source.
using Source = bw::CellSource<State>;

// Names a C++ value in every block's state, as a pointer to a member does in a C++ job. The value
// is default-constructed when it is first used, is saved with the state, and is hidden from Python.
// Make the slot while the job is declared, and capture it by value.
template <class T>
class Slot {
 public:
  explicit Slot(Job& job) : index_(job.slot_count++) { NativeValues::declare<T>(); }

  T& operator()(State& state) const { return state.native().get<T>(index_); }

 private:
  std::uint32_t index_;
};

// The values of a NumPy array in C order that covers `box`, which they keep alive. Throws unless it
// has as many cells, and one of the four types of bw::ValueType.
bw::Values values_of(nb::handle array, const bw::Box& box);

// A one-dimensional NumPy array that takes over the vector.
template <class T>
nb::object to_numpy(std::vector<T> values) {
  auto* owned = new std::vector<T>(std::move(values));
  const nb::capsule owner(owned,
                          [](void* all) noexcept { delete static_cast<std::vector<T>*>(all); });
  const nb::object array =
      nb::cast(nb::ndarray<nb::numpy, T>(owned->data(), {owned->size()}, owner));
  // NumPy would call 64-bit integers `longlong`, which Zarr does not take for its int64.
  return array.attr("view")(array.attr("dtype").attr("str"));
}

// A merge of C++ values, as Python reads it from a result, a block or a condition's context.
struct NativeMerge {
  // `to_python` takes a const T&.
  template <class T>
  NativeMerge(bw::Merged<T> merged, auto to_python)
      : index(merged.index),
        of_result([=](const bw::Result& result, std::uint32_t at) {
          return to_python(result.get(bw::Merged<T>(at, merged.job)));
        }),
        of_context([=](const bw::PlanContext& now, std::uint32_t at) {
          return to_python(now.get(bw::Merged<T>(at, merged.job)));
        }) {}

  std::uint32_t index;
  // These take `index`, or that of a value which carries this merge's result.
  std::function<nb::object(const bw::Result&, std::uint32_t)> of_result;
  std::function<nb::object(const bw::PlanContext&, std::uint32_t)> of_context;
};

}  // namespace engine
