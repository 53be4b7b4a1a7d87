// Tables and fields. blockwork/_writing/_outputs.py makes their values into contiguous arrays.

#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <blockwork/detail/appending.hpp>
#include <blockwork/io/excerpt.hpp>
#include <blockwork/io/field.hpp>
#include <blockwork/io/table.hpp>
#include <blockwork/io/whole_file.hpp>

#include "attributes.hpp"
#include "io/output/read_back.hpp"
#include "loan.hpp"

namespace engine {
namespace {

// What Job::write_table asks of a table. Its rows are a count, and an array for each column.
struct Table {
  std::shared_ptr<bw::TableFile> file;

  std::shared_ptr<bw::Output> output() const { return file; }
  void encode(const nb::object& rows, const bw::EmitPiece& emit) const {
    const Parts parts = parts_from(rows[1]);
    std::vector<const void*> columns;
    for (const Part& part : parts) columns.push_back(part.data());
    if (!parts.empty()) file->encode(columns, nb::cast<std::size_t>(rows[0]), emit);
  }
};

struct Arrays {
  Parts parts;
  std::vector<bw::FieldCells> cells;
};

// What Job::write_field asks of a field whose variables are NumPy arrays.
struct NumpyField : bw::FieldOutput {
  static const std::vector<bw::FieldCells>& cells_of(const Arrays& arrays) { return arrays.cells; }
};

using Field = bw::FieldOutput;

// `arrays_of` is given the shapes without and with ghosts. It returns the names of the axes, and
// for each variable its bytes, its type, and whether it has ghosts.
void write_field(Job& job, const Field& field, Callback arrays_of) {
  job.write_field(NumpyField{field}, [arrays_of](State& state, const bw::Block& block) {
    const auto shape_of = [](const bw::Box& box) {
      const bw::Coords shape = box.shape();
      return std::vector(shape.begin(), shape.end());
    };
    const nb::object found = call_for(block, arrays_of, state.object(), shape_of(block.bounds()),
                                      shape_of(block.ghost_bounds()));
    Arrays arrays;
    for (const nb::handle array : found[1]) {
      arrays.cells.push_back({nb::cast<bool>(array[2]) ? block.ghost_bounds() : block.bounds(),
                              element_type(nb::cast<Dtype>(array[1])),
                              arrays.parts.emplace_back(array[0]).data(),
                              nb::cast<Names>(found[0])});
    }
    return arrays;
  });
}

// What Job::write_field asks of a field whose chunks come from an iterable. Each item has the
// number of a variable, that of a chunk, the type and the bytes. They are copies, so few are held
// at once.
struct ChunkedField : bw::FieldOutput {
  static const nb::object& cells_of(const nb::object& chunks) { return chunks; }
  void send(const nb::object& chunks, const bw::Block& block, bw::Outbox<bw::Bytes>* outbox,
            const bw::EmitPiece& emit) const {
    constexpr std::size_t max_held_bytes = 4 << 20;
    Parts parts;
    std::vector<bw::WholeChunk> whole;
    std::size_t held_bytes = 0;
    for (const nb::handle chunk : chunks) {
      const Part& part = parts.emplace_back(chunk[3]);
      whole.push_back({nb::cast<std::uint32_t>(chunk[0]),
                       nb::cast<std::int64_t>(chunk[1]),
                       element_type(nb::cast<Dtype>(chunk[2])),
                       {static_cast<const std::byte*>(part.data()), part.size()}});
      if ((held_bytes += part.size()) < max_held_bytes) continue;
      FieldOutput::send(std::exchange(whole, {}), block, outbox, emit);
      parts.clear();
      held_bytes = 0;
    }
    FieldOutput::send(whole, block, outbox, emit);
  }
};

void write_chunks(Job& job, const Field& field, Callback chunks_of) {
  job.write_field(ChunkedField{field}, [chunks_of](State& state, const bw::Block& block) {
    return call_for(block, chunks_of, state.object());
  });
}

void bind_table(nb::module_& module) {
  nb::class_<Table>(module, "Table")
      .def("__init__",
           [](Table* self, const std::string& path, const std::string& dimension,
              const Attributes& attributes) {
             new (self) Table{bw::TableFile::make(path, dimension, converted(attributes))};
           })
      .def("column",
           [](Table& table, const std::string& name, const Dtype& dtype,
              const Attributes& attributes, const std::map<std::int64_t, std::string>& labels) {
             table.file->add_column({name, data_type(dtype), {converted(attributes), labels}});
           })
      .def("row_count", [](const Table& table) { return table.file->row_count(); });
}

void bind_field(nb::module_& module) {
  nb::class_<Field>(module, "Field")
      .def("__init__",
           [](Field* self, const std::string& path, const bw::Decomposition& decomposition,
              const Names& dimensions, const Attributes& attributes) {
             new (self) Field(path, decomposition, dimensions, converted(attributes));
           })
      .def("keep_axes_whole", &Field::keep_axes_whole)
      .def("dimension", &Field::dimension)
      .def("shaped_variable",
           [](Field& field, const std::string& name, const Names& dimensions,
              const std::vector<std::int64_t>& chunk, const Attributes& attributes) {
             field.shaped_variable(name, dimensions, chunk, converted(attributes));
           })
      .def("may_replace_input", &Field::may_replace_input)
      .def("succeed",
           [](Field& field, const std::string& stamp, const std::string& note) {
             bw::detail::set_succession(*field.output(), {note, stamp});
           })
      .def("along_loop", &Field::along_loop)
      .def("is_published",
           [](const Field& field) {
             return field.output()->is_published(field.output()->summary());
           })
      .def("variable",
           [](Field& field, const std::string& name, const Attributes& attributes) {
             field.variable(name, std::nullopt, converted(attributes));
           })
      .def("coordinate",
           [](Field& field, const std::string& name, const Names& dimensions, const Dtype& dtype,
              const nb::bytes& values, const Attributes& attributes) {
             field.coordinate(name, dimensions, element_type(dtype),
                              bw::Bytes::copy_of({values.c_str(), values.size()}),
                              converted(attributes));
           });
}

nb::object read_excerpt(const std::string& path, std::uint64_t offset, std::uint64_t max_bytes) {
  std::optional<bw::Excerpt> excerpt;
  {
    const Interruptible interruptible;
    const nb::gil_scoped_release waiting;
    excerpt = bw::read_excerpt(path, offset, max_bytes);
  }
  if (!excerpt) return nb::none();
  return nb::make_tuple(nb::bytes(excerpt->bytes.data(), excerpt->bytes.size()),
                        excerpt->file_bytes, excerpt->etag);
}

bool is_as_published(const std::string& path, int held, const nb::bytes& summary) {
  const bw::Bytes copy = bw::Bytes::copy_of({summary.c_str(), summary.size()});
  const Interruptible interruptible;
  const nb::gil_scoped_release waiting;
  return bw::io::is_as_published(path, held, copy);
}

std::string stamp_of_earlier_output(const std::string& path) {
  const Interruptible interruptible;
  const nb::gil_scoped_release waiting;
  return bw::detail::find_earlier_output(path).stamp;
}

void bind_whole_file(nb::module_& module) {
  nb::class_<bw::WholeFile>(module, "WholeFile")
      .def(
          "__init__",
          [](bw::WholeFile* self, const std::string& path, Job& job) {
            new (self) bw::WholeFile(path, job.provenance());
          },
          nb::call_guard<Interruptible>())
      .def("attributes",
           [](const bw::WholeFile& file) {
             std::map<std::string, std::string> texts;
             for (const auto& [name, value] : file.attributes()) texts[name] = value.text;
             return texts;
           })
      .def("write", [](const bw::WholeFile& file, const nb::callable& fill) {
        file.write([&](const std::string& temporary) { fill(temporary); });
      });
}

}  // namespace

void bind_outputs(nb::module_& module, nb::class_<Job>& job_class) {
  bind_table(module);
  bind_field(module);
  bind_whole_file(module);
  module.def("stamp_of_earlier_output", stamp_of_earlier_output);
  module.def("write_by_rename", [](const std::string& path, const nb::callable& write) {
    bw::write_by_rename(path, [&](const std::string& temporary) { write(temporary); });
  });
  module.def("read_excerpt", read_excerpt);
  module.def("least_age_seconds", [](const std::vector<std::string>& urls) {
    const Interruptible interruptible;
    const nb::gil_scoped_release waiting;
    return bw::least_age_seconds(urls);
  });
  module.def("is_as_published", is_as_published);
  job_class.def("set_provenance",
                [](Job& job, const Names& command,
                   const std::map<std::string, std::string>& settings, const Names& inputs) {
                  if (job.plan().stands_in) return;  // Its only input is its record.
                  bw::Provenance all = job.adopted.value_or(bw::Provenance());
                  all.command = command;
                  all.settings.insert(settings.begin(), settings.end());
                  all.inputs.insert(all.inputs.end(), inputs.begin(), inputs.end());
                  job.plan().provenance = std::move(all);
                });
  job_class.def("write_windows", [](Job& job, const Table& table, Callback rows_of) {
    job.joined.value().write_table(table, [rows_of](Value& joined, const bw::Block& block) {
      return call_for(block, rows_of, joined.object);
    });
  });
  job_class.def("write_field", write_field)
      .def("write_chunks", write_chunks)
      .def("write_table", [](Job& job, const Table& table, Callback rows_of) {
        job.write_table(table, [rows_of](State& state, const bw::Block& block) {
          return call_for(block, rows_of, state.object());
        });
      });
}

}  // namespace engine
