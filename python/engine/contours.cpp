#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include <blockwork/detail/named_file.hpp>

#include "contours/atlas.hpp"
#include "fields.hpp"

namespace engine {
namespace {

using contours::Atlas;

// The words are bytes, since a path need not be UTF-8. Python has expanded any pattern.
std::unique_ptr<Atlas> declare(const std::vector<nb::bytes>& words, const nb::bytes& python,
                               const bw::RunOptions& options) {
  std::vector<std::string> texts;
  texts.reserve(words.size());
  for (const nb::bytes& word : words) texts.emplace_back(word.c_str(), word.size());
  auto request = contours::Request::parse(texts);
  request.python = python.c_str();
  const nb::gil_scoped_release inspecting;
  const bw::Dataset dataset = bw::detail::open_paths(request.files, bw::detail::Urls::names,
                                                     request.input.outside_valid_range());
  return Atlas::declare(request, dataset, options);
}

}  // namespace

void bind_contours(nb::module_& module) {
  nb::class_<Atlas>(module, "Atlas")
      .def_static("declare", declare, nb::call_guard<Interruptible>())
      .def_static("option_names", &contours::Request::option_names)
      .def("give_plan_to",
           [](Atlas& self, Job& job) {
             job.plan() = bw::detail::plan_of(self.job());
             job.plan().needs_name =
                 false;  // The fingerprint covers all that its callbacks capture.
             job.adopted = job.plan().provenance;
           })
      .def("announcements",
           [](Atlas& self) {
             nb::list lines;
             for (const std::string& line : self.job().options().announcements)
               lines.append(nb::bytes(line.c_str()));
             return lines;
           })
      .def("finish", &Atlas::finish, nb::call_guard<nb::gil_scoped_release>())
      .def("outputs", [](Atlas& self) { return bw::detail::plan_of(self.job()).outputs; });
}

}  // namespace engine
