#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/variant.h>
#include <nanobind/stl/vector.h>

#include <blockwork/detail/script.hpp>
#include <blockwork/detail/second_plan.hpp>
#include <blockwork/io/table_reader.hpp>

#include "attributes.hpp"
#include "census/embedded.hpp"
#include "fields.hpp"

namespace engine {
namespace {

using census::Census;

// The words are bytes, since a path need not be UTF-8.
std::unique_ptr<Census> declare(const std::vector<nb::bytes>& words,
                                const std::optional<bw::Dataset>& dataset, const nb::bytes& python,
                                bool reads_all_headers, const bw::RunOptions& options,
                                const std::string& identity) {
  census::Call call{{}, dataset, python.c_str(), reads_all_headers, identity};
  for (const nb::bytes& word : words) call.words.emplace_back(word.c_str(), word.size());
  const nb::gil_scoped_release inspecting;
  return Census::declare(call, options);
}

// Its name, its NumPy type, its values, and the words that those stand for.
nb::tuple column_of(const census::Catalog& catalog, std::size_t index) {
  const bw::Column& column = catalog.columns[index];
  const bw::ElementType type = bw::element_type(column.type);
  std::vector<std::uint8_t> values;
  values.reserve(catalog.row_count * type.bytes);
  for (const std::vector<bw::Bytes>& part : catalog.parts) {
    const auto* const first = reinterpret_cast<const std::uint8_t*>(part[index].data());
    values.insert(values.end(), first, first + part[index].size());
  }
  return nb::make_tuple(column.name, static_cast<char>(type.kind) + std::to_string(type.bytes),
                        to_numpy(std::move(values)), column.options.labels);
}

// For each: its number of rows, and either its path and summary, or its columns.
nb::list catalogs_of(const Census& census, const bw::Result& result) {
  nb::list all;
  for (const census::Catalog& one : census.catalogs(result)) {
    nb::list columns;
    for (std::size_t i = 0; i < one.columns.size(); ++i) columns.append(column_of(one, i));
    const bw::Bytes summary = one.file ? one.file->summary() : bw::Bytes();
    all.append(nb::make_tuple(one.row_count, nb::bytes(one.file ? one.file->path().c_str() : ""),
                              nb::bytes(summary.data(), summary.size()), columns,
                              one.has_timestamps));
  }
  return all;
}

// `kinds` has "i", "f" or "U" for each of the table's columns.
nb::list read_rows(const bw::TableReader& table, std::int64_t first, std::int64_t count,
                   const std::string& kinds) {
  std::vector<std::tuple<std::vector<std::int64_t>, std::vector<double>, Names>> all(kinds.size());
  std::vector<bw::WantedColumn> wanted;
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    auto& [integers, reals, words] = all[i];
    wanted.push_back({table.columns().at(i).name, &words});
    if (kinds[i] == 'i') wanted.back().values = &integers;
    if (kinds[i] == 'f') wanted.back().values = &reals;
  }
  {
    const nb::gil_scoped_release reading;
    table.read(first, count, wanted);
  }
  nb::list columns;
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    auto& [integers, reals, words] = all[i];
    columns.append(kinds[i] == 'i'   ? to_numpy(std::move(integers))
                   : kinds[i] == 'f' ? to_numpy(std::move(reals))
                                     : nb::cast(words));
  }
  return columns;
}

void bind_table_reader(nb::module_& module) {
  nb::class_<bw::TableReader>(module, "TableReader")
      .def(nb::init<const std::string&>(), nb::call_guard<Interruptible>())
      .def("columns",
           [](const bw::TableReader& self) {
             nb::dict texts_by_name;
             for (const bw::Column& column : self.columns()) {
               std::map<std::string, std::string> texts;
               for (const auto& [name, one] : column.options.attributes) texts[name] = one.text;
               texts_by_name[column.name.c_str()] = texts;
             }
             return texts_by_name;
           })
      .def("read", read_rows);
}

}  // namespace

void bind_census(nb::module_& module) {
  bind_table_reader(module);
  nb::class_<bw::Output>(module, "Output")
      .def("path", [](const bw::Output& self) { return nb::bytes(self.path().c_str()); })
      .def(
          "is_published", [](const bw::Output& self) { return self.is_published(self.summary()); },
          nb::call_guard<Interruptible>());
  nb::class_<Census>(module, "Census")
      .def_static("declare", declare, nb::arg(), nb::arg().none(), nb::arg(), nb::arg(), nb::arg(),
                  nb::arg(), nb::call_guard<Interruptible>())
      .def_static("option_names", &Census::option_names)
      .def("refuse_if_extended", &Census::refuse_if_extended)
      .def("give_plan_to",
           [](const Census& self, Job& job) {
             job.plan() = self.plan();
             job.adopted = self.plan().provenance;
           })
      .def("announcements",
           [](const Census& self, bw::RunOptions& options) {
             self.complete(options);
             nb::list lines;
             for (const std::string& line : std::exchange(options.announcements, {}))
               lines.append(nb::bytes(line.c_str()));
             return lines;
           })
      .def("finish",
           [](const Census& self, bw::Result& result) {
             self.finish(result);
             nb::dict notes;
             for (const auto& [name, note] : result.notes) {
               const auto* const text = std::get_if<std::string>(&note);
               notes[name.c_str()] =
                   text != nullptr ? nb::bytes(text->c_str()).attr("decode")("utf8", "replace")
                                   : nb::cast(note);
             }
             return notes;
           })
      .def("catalogs", catalogs_of)
      .def("outputs", [](const Census& self) { return self.plan().outputs; });
  module.def("outcome_as_json", bw::detail::outcome_as_json);
  module.def("with_second_plan", [](Callback first, Callback second) {
    const bw::detail::SecondPlan plan([&] {
      const nb::gil_scoped_acquire gil;
      try {
        second();
      } catch (const nb::python_error& error) {  // the launcher tells the kinds of failure apart
        const nb::module_ errors = nb::module_::import_("blockwork._errors");
        if (error.matches(errors.attr("BadInput"))) rethrow_for_engine(error);
        if (error.matches(errors.attr("JobFailed")))
          throw bw::JobFailed(nb::str(error.value()).c_str());
        throw;
      }
    });
    return first();
  });
}

}  // namespace engine
