#pragma once

// Files store tiles in many ways. This folder restates each file so that its fields have the axes
// (..., rows, i), with the rows of all tiles one after another as in blockwork/tiles.hpp. The cells
// are still read from the file, through the cache of chunks.

#include "io/file_index.hpp"
#include "io/supplied_file.hpp"

namespace bw::io {

struct TiledFiles {
  std::vector<DataFile> files;
  std::int64_t tiles = 0;
};

// The restated header of one file, while its variables are being added.
class RestatedFile {
 public:
  explicit RestatedFile(const DataFile& file);

  void keep(const VariableInfo& variable);  // one of the file's own, as it is
  // Gives one of the file's own other axes. `chunk` is the shape of what can only be read whole.
  void restate(const VariableInfo& variable, VariableInfo restated, Supplier supplier,
               const std::optional<Coords>& chunk = {});
  // A variable that the file lacks. Its cells are float64.
  void add(VariableInfo info, Supplier supplier);
  void add_list(const std::string& name, const std::string& dimension,
                const std::vector<double>& values, Attributes attributes = {});

  DataFile finish() &&;

 private:
  const Storage& storage_of(const VariableInfo& variable) const;

  DataFile file_;
  FileIndex header_;
  std::vector<Supplier> suppliers_;
};

// The boxes of a stored variable that hold a box of a restated one; or if `finished`, those that no
// block needs any more once it has read that box.
using StoredBoxes = std::function<std::vector<Box>(const Box& box, bool finished)>;

// All of a supplier but its `view`.
Supplier supplier_from(const Variable& stored, const StoredBoxes& boxes_of);

// A view of cells that were put together in `cells`, in C order.
ChunkView view_of(const Bytes& cells, const Box& box, std::int64_t cell_bytes);

// Calls `visit(tile, part)` for the part of a box in each tile, whose rows count from its first.
void for_each_tile(const Box& box, std::int64_t tile_rows, const auto& visit) {
  const int y = box.lower.size() - 2;
  for (std::int64_t row = box.lower[y]; box.cells() > 0 && row < box.upper[y];) {
    const std::int64_t tile = row / tile_rows;
    Box part = box;
    part.lower[y] = row - tile * tile_rows;
    part.upper[y] = std::min(box.upper[y] - tile * tile_rows, tile_rows);
    visit(tile, part);
    row = (tile + 1) * tile_rows;
  }
}

}  // namespace bw::io
