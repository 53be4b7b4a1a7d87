#pragma once

// The extension module blockwork._engine: bw::Job over Python objects. It is private, and plain on
// purpose; what an analyst sees, and every convenience, is in python/blockwork/.

#include <nanobind/nanobind.h>

#include <blockwork/blockwork.hpp>
#include <blockwork/sliding.hpp>
#include <optional>

#include "base/interrupt.hpp"
#include "state.hpp"

namespace engine {

using Value = Pickled<Views::copied>;
using Callback = const nb::callable&;

struct Job : bw::Job<State> {
  using bw::Job<State>::Job;

  bw::detail::Plan& plan() { return bw::detail::plan_of(*this); }
  static State& state(void* held) { return bw::detail::JobAccess::state<bw::Job<State>>(held); }

  std::uint32_t slot_count = 0;  // see Slot
  std::optional<bw::Sliding<State>> sliding;
  std::optional<bw::JoinedWindows<Value>> joined;
  // Set if the whole plan is that of a C++ job, whose blocks hold no State.
  std::optional<bw::Provenance> adopted;
};

// A call guard that lets Ctrl-C end a wait for an object store, if it is to raise
// KeyboardInterrupt.
class Interruptible {
 public:
  Interruptible();  // needs the GIL

 private:
  std::optional<bw::InterruptWatch> watch_;
};

void bind_census(nb::module_& module);
void bind_datasets(nb::module_& module);
void bind_description(nb::module_& module);
void bind_fields(nb::module_& module);
void bind_grid(nb::module_& module);
void bind_label(nb::module_& module);
void bind_label_links(nb::module_& module);
void bind_map_layout(nb::module_& module);
void bind_model_grids(nb::module_& module);
void bind_particles(nb::module_& module);
void bind_persistence(nb::module_& module);
void bind_references(nb::module_& module);
nb::class_<Job> bind_plan(nb::module_& module);
void bind_merges(nb::module_& module, nb::class_<Job>& job);
void bind_outputs(nb::module_& module, nb::class_<Job>& job);
void bind_launch(nb::module_& module, nb::class_<Job>& job);
void bind_sliding(nb::class_<Job>& job);
void bind_statistics(nb::module_& module);
void bind_supplied_files(nb::module_& module);
void bind_contours(nb::module_& module);
void bind_tracks(nb::module_& module);
void swap_ghosts(Job& job, Callback arrays_of, bw::Neighbors neighbors);

// Rethrows a callback's exception as one that the engine reports, with the analyst's traceback.
[[noreturn]] void rethrow_for_engine(const nb::python_error& error);

nb::object call_back(nb::handle callback, auto&&... arguments) {
  try {
    return callback(std::forward<decltype(arguments)>(arguments)...);
  } catch (const nb::python_error& error) {
    rethrow_for_engine(error);
  }
}

}  // namespace engine
