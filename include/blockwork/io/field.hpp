#pragma once

// Variables on a job's grid that its blocks write in parallel, compressed, as NetCDF or Zarr. The
// result opens in xarray with no special argument. Link with Blockwork::io.
//
//   bw::FieldOutput heat("heat.zarr", job.decomposition(), {"y", "x"});
//   heat.variable<float>("heat", {{"units", bw::text_attribute("K")}});
//   heat.coordinate("x", {"x"}, longitudes);
//   job.write_field(heat, [](Tile& tile) -> const bw::Array<float>& { return tile.heat; });

#include <blockwork/array.hpp>
#include <blockwork/io/attributes.hpp>
#include <blockwork/io/sparse_array.hpp>
#include <blockwork/links.hpp>
#include <blockwork/messages.hpp>
#include <blockwork/output.hpp>
#include <tuple>

namespace bw {
namespace io {
class FieldFile;
}

// A block's values of one variable, in C order. `box` contains the block's bounds.
struct FieldCells {
  Box box;
  ElementType type;
  const void* values = nullptr;
  // For a job that learns only as it runs which axis is which: the declared names of the
  // dimensions, with any that are of one length in another order. Empty for the order that was
  // declared.
  std::vector<std::string> dimensions{};
  // Set only for a SparseArray. `values` then has a value for each run.
  const void* background = nullptr;
  std::span<const CellRun> runs{};
};

// A whole chunk of a variable that has a shape of its own, in C order. One that reaches past the
// variable's end has values there too.
struct WholeChunk {
  std::uint32_t variable = 0;  // in the order in which they were added
  std::int64_t number = 0;     // in the C order of the chunks
  ElementType type;
  std::span<const std::byte> values;
};

// For Job::write_field. Copies refer to the same file. Declare everything before the job runs: a
// mistake in a declaration throws BadInput.
class FieldOutput {
 public:
  // The format follows from the end of `path`: .nc or .zarr. `dimensions` names each axis of the
  // grid. An empty name leaves out an axis of length 1. With no names at all, the variables do not
  // lie on the grid: see shaped_variable().
  FieldOutput(const std::string& path, const Decomposition& decomposition,
              std::vector<std::string> dimensions, Attributes attributes = {});

  // For a step inside Job::repeat(iterations), or inside Job::every(period) within that. It gives
  // every variable one more dimension, the first, with a position for each time that the step runs.
  void along_loop(const std::string& dimension, std::int64_t iterations, std::int64_t period = 1);

  // For a grid of tiles, whose rows are otherwise written one after another. The first gives every
  // variable one more dimension, before the rows and columns. The second gives it one in place of
  // those two, with the cells of HEALPix in nested order. Call them before adding any coordinate.
  void along_tiles(const std::string& dimension);
  void along_healpix(const std::string& dimension);

  // Asks for chunks of up to this many cells, which may span several blocks. Each is a file of a
  // Zarr store, so large ones suit a field that compresses well. Call it before Job::write_field.
  void chunk_cells(std::int64_t max_cells);
  // Or asks for chunks that are whole along each axis that the blocks leave whole, such as time
  // series. Otherwise a large block's chunks are divided along its first axes.
  void keep_axes_whole();

  // Lets the job read the earlier output of this name, as it must to write it anew with more in it.
  // Otherwise no output may replace an input.
  void may_replace_input();

  // Adds a variable with a value for every cell. Its attributes may include a `_FillValue`.
  template <class T>
  void variable(const std::string& name, Attributes attributes = {}) {
    variable(name, element_type(data_type_of<T>()), std::move(attributes));
  }
  // Without a type, it takes that of the cells that the blocks give, on which they must agree.
  void variable(const std::string& name, std::optional<ElementType> type, Attributes attributes);

  // For a result whose dimensions are not the grid's, such as a spectrum at each place. The blocks
  // give such a variable as WholeChunks, and together each chunk exactly once.
  void dimension(const std::string& name, std::int64_t length);
  void shaped_variable(const std::string& name, std::vector<std::string> dimensions,
                       std::vector<std::int64_t> chunk, Attributes attributes);

  // Adds a coordinate along some of the dimensions, or none, with its values in C order. Unless it
  // is named after its dimension, it is listed in the `coordinates` attribute of each variable that
  // was not given one.
  template <class T>
  void coordinate(const std::string& name, std::vector<std::string> dimensions,
                  const std::vector<T>& values, Attributes attributes = {}) {
    const std::string_view bytes(reinterpret_cast<const char*>(values.data()),
                                 values.size() * sizeof(T));
    coordinate(name, std::move(dimensions), element_type(data_type_of<T>()), Bytes::copy_of(bytes),
               std::move(attributes));
  }
  void coordinate(const std::string& name, std::vector<std::string> dimensions, ElementType type,
                  Bytes values, Attributes attributes);
  // For values that are costly to make. Only the machine that writes the file calls `values_of`, on
  // a thread of its own. Its throwing, or its giving the wrong number of values, fails the job.
  void deferred_coordinate(const std::string& name, std::vector<std::string> dimensions,
                           ElementType type, std::function<Bytes()> values_of,
                           Attributes attributes);

  // The rest is for Job::write_field. Chunks are all of one shape and blocks need not be, so a
  // chunk that several blocks share is put together by one of them, after an exchange.
  std::shared_ptr<Output> output() const;
  std::optional<Links> links() const;  // nothing if no chunk is shared
  // `outbox` is null if there are no links. `cells` has an entry for each variable.
  void send(std::span<const FieldCells> cells, const Block& block, Outbox<Bytes>* outbox,
            const EmitPiece& emit) const;
  void send(std::span<const WholeChunk> chunks, const Block& block, Outbox<Bytes>* outbox,
            const EmitPiece& emit) const;
  void receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const;

  template <class T>
  static std::vector<FieldCells> cells_of(const Array<T>& array) {
    return {{array.box(), element_type(data_type_of<T>()), array.values().data()}};
  }
  template <class T>
  static std::vector<FieldCells> cells_of(const SparseArray<T>& array) {
    if (array.values.size() != array.runs.size()) {
      throw std::logic_error("a SparseArray needs one value for each run");
    }
    return {{array.box,
             element_type(data_type_of<T>()),
             array.values.data(),
             {},
             &array.background,
             array.runs}};
  }
  template <class... Arrays>
  static std::vector<FieldCells> cells_of(const std::tuple<Arrays...>& arrays) {
    return std::apply([](auto&... array) { return std::vector{cells_of(array).front()...}; },
                      arrays);
  }

 private:
  std::shared_ptr<io::FieldFile> file_;
};

}  // namespace bw
