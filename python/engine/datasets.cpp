// Datasets, variables and the choice of blocks. A box is two lists: its lower and upper corner.

#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/detail/long_record.hpp>
#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/calendar.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/grid_like.hpp>

#include "base/deadline.hpp"
#include "engine.hpp"
#include "io/file_index.hpp"
#include "io/formats/chunk_listing.hpp"
#include "io/variable_layout.hpp"
#include "objects/versions.hpp"

namespace engine {
namespace {

using Numbers = std::vector<std::int64_t>;
using Names = std::vector<std::string>;
using Counts = std::map<std::string, std::int64_t>;
using Target = nb::ndarray<nb::c_contig, nb::device::cpu>;

Numbers numbers_of(const bw::Coords& coords) { return {coords.begin(), coords.end()}; }

bw::Box box_of(const Numbers& lower, const Numbers& upper) {
  return {bw::Coords(lower), bw::Coords(upper)};
}

// NumPy's names, in the order of bw::DataType.
const Names type_names{"float32", "float64", "int8",  "uint8",  "int16", "uint16",
                       "int32",   "uint32",  "int64", "uint64", "text",  "other"};

nb::str text_of(const std::string& text) {
  return nb::steal<nb::str>(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "replace"));
}

// For each name, its type and then its text or its numbers.
nb::dict to_python(const bw::Attributes& attributes) {
  nb::dict all;
  for (const auto& [name, attribute] : attributes) {
    const nb::object value = attribute.type == bw::DataType::text ? text_of(attribute.text)
                             : attribute.integers.empty()         ? nb::cast(attribute.numbers)
                                                                  : nb::cast(attribute.integers);
    all[text_of(name)] = nb::make_tuple(type_names[static_cast<int>(attribute.type)], value);
  }
  return all;
}

// `first` is the variable's cell at which the array begins. It may lie outside the variable.
bw::detail::Cells cells_of(const Target& array, const Numbers& first) {
  if (array.ndim() != first.size()) throw std::invalid_argument("the array has other axes");
  Numbers end = first;
  for (std::size_t axis = 0; axis < end.size(); ++axis) end[axis] += array.shape_ptr()[axis];
  return {box_of(first, end), array.itemsize(), static_cast<std::byte*>(array.data())};
}

// For each file: its path and the dimensions there, and the members of its Segment.
nb::list segments_of(const bw::Variable& variable) {
  nb::list all;
  for (const bw::io::Segment& segment : variable.layout().segments) {
    const bw::io::FileIndex& file = segment.array->file();
    all.append(nb::make_tuple(file.path, file.variables[segment.array->variable()].dimensions,
                              numbers_of(segment.box.lower), numbers_of(segment.box.upper),
                              numbers_of(segment.origin), numbers_of(segment.axes)));
  }
  return all;
}

void bind_variable(nb::module_& module) {
  using Self = bw::Variable;
  const auto without_gil = nb::call_guard<nb::gil_scoped_release>();
  nb::class_<Self>(module, "Variable")
      .def("name", [](const Self& self) { return self.info().name; })
      .def("type", [](const Self& self) { return type_names[static_cast<int>(self.info().type)]; })
      .def("is_marked_unsigned", [](const Self& self) { return self.info().is_marked_unsigned(); })
      .def("fits_float", &Self::fits_float)
      .def("check_stored_alike", &Self::check_stored_alike)
      .def("attributes", [](const Self& self) { return to_python(self.info().attributes); })
      .def("dimensions", &Self::dimensions)
      .def("shape", [](const Self& self) { return numbers_of(self.shape()); })
      .def("chunk_boundaries", &Self::chunk_boundaries)
      .def("is_compressed", &Self::is_compressed)
      .def("with_axes", &Self::with_axes)
      .def("slice", [](const Self& self, const Numbers& lower,
                       const Numbers& upper) { return self.slice(box_of(lower, upper)); })
      .def_static("join", &Self::join)
      .def("files",
           [](const Self& self) {
             nb::list files;
             for (const auto& [path, stamp] : self.files())
               files.append(nb::make_tuple(path, stamp.bytes, stamp.modified_ns));
             return files;
           })
      .def("segments", segments_of)
      .def("rereadable", &Self::rereadable, without_gil)
      .def("prefetch", [](const Self& self, const Numbers& lower,
                          const Numbers& upper) { self.prefetch(box_of(lower, upper)); })
      .def("read_unpacked",
           [](const Self& self, const Target& array, const Numbers& first, const Numbers& lower,
              const Numbers& upper) {
             const nb::gil_scoped_release reading;
             self.read_unpacked(cells_of(array, first), box_of(lower, upper));
           })
      .def("read_stored", [](const Self& self, const Target& array, const Numbers& first,
                             const Numbers& lower, const Numbers& upper) {
        const nb::gil_scoped_release reading;
        self.read_stored(cells_of(array, first), box_of(lower, upper), self.info().type);
      });
}

// Python has expanded any patterns.
bw::Dataset open_names(const Names& paths, bw::OutsideValidRange outside) {
  return bw::detail::open_paths(paths, bw::detail::Urls::names, outside);
}

void bind_dataset(nb::module_& module) {
  module.def("expand_urls", &bw::expand_urls, nb::call_guard<Interruptible>());
  module.def("expand_arguments", &bw::detail::expand_arguments, nb::call_guard<Interruptible>());
  module.def("set_bucket_alias", &bw::set_bucket_alias);
  nb::class_<bw::DataFile>(module, "DataFile")
      .def("attributes", [](const bw::DataFile& self) { return to_python(self.attributes()); })
      .def("etag",
           [](const bw::DataFile& self) { return bw::objects::etag_in_version(self.etag()); })
      .def("first_name", [](const bw::DataFile& self) { return self.variables().at(0).name; })
      .def("path", &bw::DataFile::path)
      .def("is_time", &bw::DataFile::is_time)
      .def("variable", &bw::DataFile::variable);
  nb::class_<bw::Dataset>(module, "Dataset")
      .def(
          "__init__",
          [](bw::Dataset* self, const Names& paths) {
            new (self) bw::Dataset(open_names(paths, bw::OutsideValidRange::refused));
          },
          nb::call_guard<Interruptible>())
      .def_static(
          "ignoring_valid_range",
          [](const Names& paths) { return open_names(paths, bw::OutsideValidRange::kept); },
          nb::call_guard<Interruptible>())
      .def_static(
          "applying_valid_range",
          [](const Names& paths) { return open_names(paths, bw::OutsideValidRange::missing); },
          nb::call_guard<Interruptible>())
      .def("files", [](const bw::Dataset& self) { return self.files(); })
      .def("variable_names", &bw::Dataset::variable_names)
      .def("variable",
           [](const bw::Dataset& self, const std::string& name, bool ignore_dates) {
             return self.variable(name, {.ignore_dates = ignore_dates});
           })
      .def("joined_times",
           [](const bw::Dataset& self, const std::string& name, const std::string& time) {
             std::vector<bw::Variable> parts;
             for (const bw::DataFile& file : self.files_with(name))
               parts.push_back(file.variable(time));
             return bw::Series(parts, 0, {.ignore_dates = true}).dates();
           })
      .def("first_with", [](const bw::Dataset& self,
                            const std::string& name) { return self.files_with(name).at(0); })
      .def("shape_in_first_file",
           [](const bw::Dataset& self, const std::string& name) {
             return self.files_with(name).at(0).find(name)->shape;
           })
      .def("rereadable", &bw::Dataset::rereadable);
  module.def("format_date", &bw::format_date);
  module.def("stamps_of", [](const Names& paths) {
    Numbers numbers;
    for (const bw::FileStamp& stamp : bw::FileStamp::of(paths))
      numbers.insert(numbers.end(),
                     {stamp.bytes, stamp.modified_ns, static_cast<std::int64_t>(stamp.version)});
    return numbers;
  });
  nb::class_<bw::Rereadable>(module, "Rereadable")
      .def("__init__",
           [](bw::Rereadable* self, const Names& files, const std::vector<bw::Rereadable>& parts) {
             bw::Rereadable all{files};
             for (const bw::Rereadable& part : parts) all = std::move(all) + part;
             new (self) bw::Rereadable(std::move(all));
           })
      .def_static("as_of_now",
                  [](const Names& paths) {
                    bw::Rereadable input;
                    const std::vector<bw::FileStamp> stamps = bw::FileStamp::of(paths);
                    for (std::size_t i = 0; i < paths.size(); ++i)
                      input.inspected.emplace_back(paths[i], stamps[i]);
                    return input;
                  })
      .def("check_unchanged", bw::detail::check_unchanged)
      .def("compare_in_this_worker",
           [](const bw::Rereadable& self) { bw::detail::further_input_of_worker() = self; })
      .def("paths",
           [](const bw::Rereadable& input) {
             Names paths = input.files;
             for (const auto& [path, stamp] : input.inspected) paths.push_back(path);
             return paths;
           })
      .def("stamps", [](const bw::Rereadable& self) {
        Numbers numbers;
        for (const auto& [path, stamp] : self.inspected)
          numbers.insert(numbers.end(),
                         {stamp.bytes, stamp.modified_ns, std::int64_t(stamp.version)});
        return numbers;
      });
}

nb::tuple grid_like(const Names& dimensions, const Numbers& shape,
                    const std::vector<Numbers>& boundaries, const bw::RunOptions& options,
                    const Counts& blocks, const Counts& ghost, const Names& periodic,
                    const std::string& windows, std::uint64_t max_worker_bytes,
                    const Names& whole) {
  bw::Resources resources =
      blocks.empty() || !windows.empty() ? options.resources() : bw::Resources();
  if (max_worker_bytes > 0) {
    resources.memory_bytes = std::min(resources.memory_bytes, max_worker_bytes * resources.workers);
  }
  const bw::Grid grid = bw::grid_like(dimensions, bw::Coords(shape), boundaries, resources,
                                      {blocks, ghost, periodic, windows, whole});
  return nb::make_tuple(numbers_of(grid.blocks), numbers_of(grid.ghost), grid.periodic,
                        grid.boundaries, grid.windows ? grid.windows->blocks : 0);
}

}  // namespace

void bind_datasets(nb::module_& module) {
  bind_variable(module);
  bind_dataset(module);
  module.def("grid_like", grid_like).def("describe_timeout", bw::describe_timeout);
  module.def("resources", [](const bw::RunOptions& options) {
    const bw::Resources resources = options.resources();
    return nb::make_tuple(resources.machines, resources.workers, resources.memory_bytes);
  });
  module.def("affordable_block_cells", [](const bw::RunOptions& options) {
    return bw::affordable_block_cells(options.resources());
  });
  module.def("is_listed", [](const std::string& directory, const std::string& key) {
    const auto latest = bw::io::ChunkListing::of(directory, 0);
    return latest != nullptr && latest->has(key);
  });
  module.def("listed_etag", [](const std::string& directory, const std::string& key) -> nb::object {
    const auto latest = bw::io::ChunkListing::of(directory, 0);
    if (latest == nullptr || !latest->has(key)) return nb::none();
    return nb::cast(bw::objects::etag_in_version(latest->etag_of(key)));
  });
  module.def("wait_for_input", [](nb::handle wait_seconds) {
    return bw::wait_for_input([&](std::chrono::duration<double> time) {
      return nb::cast<bool>(wait_seconds(time.count()));
    });
  });
}

}  // namespace engine
