#pragma once

// What lies behind a FieldOutput. A piece is some whole chunks, which the workers have compressed
// as the format stores them, so all that is left for the writer is to put them in their places.

#include <blockwork/io/field.hpp>
#include <map>
#include <numeric>

#include "io/output/array_writer.hpp"
#include "io/output/chunk_grid.hpp"
#include "io/output/staged_output.hpp"
#include "io/output/tile_axes.hpp"

namespace bw::io {

// What the blocks must agree on about a variable.
struct CellLayout {
  ElementType type;
  std::vector<std::string> dimensions;  // see FieldCells
  std::string background{};             // its bytes, if the cells are a SparseArray

  friend bool operator==(const CellLayout&, const CellLayout&) = default;
};

struct FieldChunk {
  std::uint32_t variable = 0;
  CellLayout layout;
  std::int64_t record = 0;  // its position along the dimension of a loop
  std::int64_t number = 0;
};
using FieldChunks = std::vector<FieldChunk>;  // the header of a piece, which has a part for each

inline std::int64_t product(const Shape& shape) {
  return std::accumulate(shape.begin(), shape.end(), std::int64_t{1}, std::multiplies());
}

class FieldFile final : public StagedOutput<Output> {
 public:
  struct Variable {
    std::string name;
    std::optional<ElementType> type;
    Attributes attributes;
    std::vector<std::string> dimensions{};  // these two only if it does not lie on the grid
    Shape chunk{};
  };

  // The dimension that FieldOutput::along_loop adds. Without it there is one record, and no name.
  struct Records {
    std::string dimension;
    std::int64_t count = 1;
    std::int64_t period = 1;  // in iterations
  };

  FieldFile(const std::string& path, const Decomposition& decomposition,
            std::vector<std::string> dimensions, Attributes attributes);

  void set_records(Records records);
  void set_tile_axes(const std::string& dimension, bool is_nested);
  void set_chunk_cells(std::int64_t max_cells);
  void keep_axes_whole();
  void may_replace_input() { may_replace_input_ = true; }
  void add_dimension(const std::string& name, std::int64_t length);
  void add_variable(Variable variable);
  // Fills in its shape. Its values are made by `values_of`, if that is given, when they are needed.
  void add_coordinate(ArrayDescription coordinate, std::function<Bytes()> values_of = {});

  void set_succession(detail::Succession succession) override;
  Bytes description() const override;
  void check_for(const Provenance& provenance) override;
  std::unique_ptr<OutputWriter> open(const std::string& attempt) override;

  bool is_on_grid() const { return !dimensions_.empty(); }
  // How many chunks a variable has in the file, along each of its dimensions there.
  Shape chunk_counts(std::size_t variable) const;
  const ChunkGrid& chunks() const { return chunks_; }
  const TileAxes* nested() const { return tiles_ && tiles_->is_nested() ? &*tiles_ : nullptr; }
  const std::vector<Variable>& variables() const { return variables_; }

  // The variables come first, with these layouts, and then the coordinates.
  DatasetDescription describe(std::span<const CellLayout> layouts) const;
  const Records& records() const { return records_; }
  std::int64_t record_of(const Block& block) const;
  // Leaves out the axes that have no name, and puts `along_records` first if there is a loop.
  Shape in_file(std::int64_t along_records, const Coords& coords) const;

 private:
  void check_new_name(const std::string& name) const;
  Shape shape_along(const std::vector<std::string>& dimensions, const std::string& name) const;
  void fit_chunks_to_tiles();
  Shape cells_in_file(std::int64_t along_records, const Coords& cells) const;
  void check_size(const ArrayDescription& coordinate) const;

  Coords cells_;
  ChunkGrid chunks_;
  std::vector<std::string> dimensions_;          // for each axis; empty for one that is left out
  std::map<std::string, std::int64_t> lengths_;  // of all dimensions, by name
  Records records_;
  std::optional<TileAxes> tiles_;
  std::vector<std::string> tile_dimensions_;  // which then take the place of the last two
  bool may_replace_input_ = false;
  Attributes attributes_;
  std::vector<Variable> variables_;
  std::vector<ArrayDescription> coordinates_;
  std::vector<std::function<Bytes()>> deferred_values_;  // for each coordinate; most are empty
};

std::unique_ptr<OutputWriter> open_field_writer(FieldFile& file, const std::string& attempt);

}  // namespace bw::io
