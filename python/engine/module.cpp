#include <nanobind/stl/string.h>

#include <blockwork/detail/interrupted.hpp>
#include <blockwork/detail/passing_error.hpp>
#include <blockwork/detail/refusals.hpp>

#include "engine.hpp"

namespace engine {

void rethrow_for_engine(const nb::python_error& error) {
  const nb::module_ errors = nb::module_::import_("blockwork._errors");
  if (error.matches(errors.attr("BadInput"))) {
    throw bw::BadInput(nb::cast<std::string>(errors.attr("message_of")(error.value())));
  }
  nb::object frames = error.traceback();  // null if a built-in function was called directly
  if (!frames) frames = nb::none();
  const auto text = nb::cast<std::string>(errors.attr("describe")(error.value(), frames));
  if (error.matches(errors.attr("JobFailed")) || error.matches(PyExc_OSError) ||
      error.matches(PyExc_MemoryError))
    throw bw::detail::PassingError(text);
  throw std::runtime_error(text);
}

Interruptible::Interruptible() {
  const nb::module_ threading = nb::module_::import_("threading");
  const nb::module_ signal = nb::module_::import_("signal");
  if (threading.attr("current_thread")().is(threading.attr("main_thread")()) &&
      signal.attr("getsignal")(signal.attr("SIGINT")).is(signal.attr("default_int_handler"))) {
    watch_.emplace();
  }
}

namespace {

void raise_as(const char* name, const std::exception& error) {
  if (PyErr_CheckSignals() != 0) return;  // the error may only say that a wait was interrupted
  PyErr_SetString(nb::module_::import_("blockwork._errors").attr(name).ptr(), error.what());
}

void translate(const std::exception_ptr& thrown, void* /*payload*/) {
  try {
    std::rethrow_exception(thrown);
  } catch (const bw::detail::OtherJob& error) {  // The engine knows only that two hashes differ.
    raise_as(
        "BadInput",
        bw::BadInput(std::string(error.what()) +
                     ". The variables that callbacks use count too: if one is meant to differ, "
                     "make it inside the callback, or name it in job.leave_out_of_fingerprint. If "
                     "a dict is built from a set, sort the set"));
  } catch (const bw::BadInput& error) {
    raise_as("BadInput", error);
  } catch (const bw::detail::Interrupted& error) {
    if (PyErr_CheckSignals() != 0) PyErr_Clear();
    raise_as("JobFailed", error);
  } catch (const bw::JobFailed& error) {
    raise_as("JobFailed", error);
  }
}

}  // namespace
}  // namespace engine

NB_MODULE(_engine, module) {
  // A script's job and its callbacks refer to each other until the interpreter ends.
  nanobind::set_leak_warnings(false);
  nanobind::register_exception_translator(engine::translate);
  module.def("report_failed_start",
             [](const std::string& reason) { bw::detail::report_failed_start(reason); });
  engine::bind_datasets(module);
  engine::bind_description(module);
  engine::bind_references(module);
  engine::bind_fields(module);
  engine::bind_grid(module);
  engine::bind_model_grids(module);
  engine::bind_map_layout(module);
  auto job = engine::bind_plan(module);
  engine::bind_merges(module, job);
  engine::bind_outputs(module, job);
  engine::bind_sliding(job);
  engine::bind_statistics(module);
  engine::bind_launch(module, job);
  engine::bind_label(module);
  engine::bind_label_links(module);
  engine::bind_supplied_files(module);
  engine::bind_census(module);
  engine::bind_contours(module);
  engine::bind_tracks(module);
  engine::bind_particles(module);
  engine::bind_persistence(module);
}
