#include <nanobind/stl/string.h>

#include "fields.hpp"
#include "tracks/plan.hpp"

namespace engine {
namespace {

// Python declares the tables that are on disk, as it does any other file.
void declare(const tracks::Plan& plan, Job& job) {
  bw::Rereadable remote;
  for (const bw::TableReader& table : plan.inputs()) {
    if (table.path().find("://") != std::string::npos) remote = remote + table.rereadable();
  }
  job.load([] { return State(nb::none()); }, remote);
  plan.declare(job, Slot<tracks::Part>(job));
}

}  // namespace

void bind_tracks(nb::module_& module) {
  using Text = std::string;
  nb::class_<tracks::Options>(module, "TracksOptions")
      .def(nb::init<Text, Text, Text, std::int64_t, Text, Text, Text, Text, bool>());
  nb::class_<tracks::Plan>(module, "TracksPlan")
      .def(
          "__init__",
          [](tracks::Plan* self, const tracks::Options& options, const bw::RunOptions& run) {
            const nb::gil_scoped_release reading;
            new (self) tracks::Plan(options, run.resources());
          },
          nb::call_guard<Interruptible>())
      .def_prop_ro("part_count", &tracks::Plan::part_count)
      .def_prop_ro("parts_per_window", &tracks::Plan::parts_per_window)
      .def("declare", declare)
      .def("is_published", [](const tracks::Plan& self) {
        return self.output()->is_published(self.output()->summary());
      });
}

}  // namespace engine
