#pragma once

#include <blockwork/array.hpp>
#include <blockwork/block.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/input.hpp>
#include <blockwork/io/encoding.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace bw {
namespace io {
struct VariableLayout;
}

// An attribute of a variable or a file. It holds either text or numbers.
struct Attribute {
  DataType type = DataType::other;
  std::string text;
  std::vector<double> numbers;
  std::vector<std::int64_t> integers;  // the same if they are whole, as a double may be inexact
  std::vector<std::string> words{};    // in place of `text`, for an output's list of texts
  friend bool operator==(const Attribute&, const Attribute&) = default;
};
using Attributes = std::map<std::string, Attribute>;

// What a file's header says about one of its variables.
struct VariableInfo {
  std::string name;
  std::vector<std::string> dimensions;  // the slowest first
  std::vector<std::int64_t> shape;
  DataType type = DataType::other;
  Attributes attributes;

  // The attribute's text, or "" if it is absent or holds numbers.
  std::string text(const std::string& attribute) const;
  // The attribute's first number, also if that is written as text; else `otherwise`.
  double number_or(const std::string& attribute, double otherwise) const;
  // Whether `_Unsigned` says that its signed type holds unsigned numbers.
  bool is_marked_unsigned() const;
};

// The stored cells of a box that lie in one chunk, seen without a copy. The cells and the encoding
// stay valid while any copy of the view exists, so do not keep one beyond a callback.
struct ChunkView {
  Box box;
  const std::byte* first = nullptr;  // the cell at `box.lower`, which need not be aligned
  // In bytes. Unless Variable::with_axes reordered the axes, cells along the last are adjacent.
  Coords strides;
  const Encoding* encoding = nullptr;
  std::shared_ptr<const void> pin;

  const std::byte* at(const Coords& cell) const {
    const std::byte* address = first;
    for (int axis = 0; axis < cell.size(); ++axis) {
      address += (cell[axis] - box.lower[axis]) * strides[axis];
    }
    return address;
  }
};

// An array of numbers in one or more files: see Dataset. It is an immutable handle that is cheap to
// copy, outlives its Dataset, and may be captured by callbacks and used from any thread.
//
// Calls that read throw BadInput, with one line that names the file, if it is damaged, has changed
// or uses an unknown codec, or if a value contradicts its valid range: see OutsideValidRange. A box
// that reaches outside the variable throws std::out_of_range.
class Variable {
 public:
  static constexpr int new_axis = -1;
  // Says whether a cell's value matters, as one on land does not. It is asked only about cells that
  // contradict the valid range, which are NaN if they do not matter. Without one, all cells matter.
  using CellFilter = std::function<bool(const Coords&, double value)>;

  explicit Variable(std::shared_ptr<const io::VariableLayout> layout);

  // Its header in the first of its files. For this view's axes see dimensions() and shape().
  const VariableInfo& info() const;
  const std::vector<std::string>& dimensions() const;
  const Coords& shape() const;  // a scalar has one axis, of length 1
  Box box() const;

  // The shape of the units in which the first of its files is read.
  Coords chunk_shape() const;
  // The first cell of every chunk but the first along an axis, over all files, as in
  // Grid::boundaries.
  std::vector<std::int64_t> chunk_boundaries(int axis) const;
  // Whether any file's chunks have to be decoded, so that they can only be read whole.
  bool is_compressed() const;
  bool is_remote() const;  // whether any of its files is in an object store or on a web server
  // The encoding and the path of the file that holds a cell. They live as long as the variable.
  const Encoding& encoding_at(const Coords& cell) const;
  const std::string& path_at(const Coords& cell) const;
  // Whether float holds the stored type of every file, and none has times that are converted.
  bool fits_float() const;
  // Throws BadInput unless a stored number means the same in every file.
  void check_stored_alike() const;
  // The stored size of the chunk that holds a cell, over its number of cells. It reads no cells.
  double stored_bytes_per_cell(const Coords& cell) const;

  // A view whose axis i is this variable's axis `axes[i]`, or a new one of length 1. An axis that
  // is left out must have length 1. For example, {new_axis, new_axis, 0, 1} makes a map 4-D.
  Variable with_axes(const std::vector<int>& axes) const;
  // The same by name: a name that the variable lacks gives a new axis.
  Variable with_dimensions(const std::vector<std::string>& names) const;
  // A view of the cells in a box, counted from the box's lower corner.
  Variable slice(const Box& box) const;
  // The variables one after another along an axis. Throws BadInput if their other axes differ
  // in length, and compares nothing else: files are joined by Series.
  static Variable join(const std::vector<Variable>& variables, int axis);

  // The values in a box. As float or double they are unpacked, with NaN where they are missing. An
  // integer type must be the stored one, and gives the stored values, if all the files pack them
  // alike. For a variable that is marked unsigned, it may also be the unsigned type of that size.
  template <class T = float>
  Array<T> read(const Box& box) const {
    Array<T> values(box);
    read_into(values, box);
    return values;
  }
  // The block's values, in an array that has room for its ghosts. These are zero until they are
  // swapped.
  template <class T = float>
  Array<T> read(const Block& block) const {
    if (block.decomposition().is_outside_windows()) {
      throw BadInput("the grid has windows, so read a block's cells in a step inside each_window");
    }
    Array<T> values(block.ghost_bounds());
    read_into(values, block.bounds());
    return values;
  }
  // Overwrites the cells of `box`, which lies within the array.
  template <class T>
  void read_into(Array<T>& values, const Box& box) const {
    if constexpr (std::is_floating_point_v<T>) {
      read_unpacked(values.cells(), box);
    } else {
      check_stored_alike();
      read_stored(values.cells(), box, integer_type<T>());
    }
  }
  // The same for an array of any origin, of floats or doubles as its `cell_bytes` say.
  void read_unpacked(const detail::Cells& values, const Box& box,
                     const CellFilter& matters = {}) const;
  // The stored values in this processor's byte order. Throws BadInput unless they have this type.
  void read_stored(const detail::Cells& values, const Box& box, DataType type) const;

  // The same values as read(), for a small box that is read once, such as a row. Of a variable that
  // is not compressed it reads little more than these cells, and it leaves nothing in any cache.
  template <std::floating_point T = float>
  Array<T> sample(const Box& box, const CellFilter& matters = {}) const;

  // The stored cells of a box, as views that cover it once.
  std::vector<ChunkView> view(const Box& box) const;
  // For `count` adjacent cells of a view, from the cell `first` on, for which Encoding::unpack has
  // returned true. Throws BadInput as read() would.
  void check_valid_range(const Encoding& encoding, const std::byte* stored, const Coords& first,
                         std::int64_t count, const CellFilter& matters = {}) const;
  // Hints that the box will be read soon, so that other threads read its chunks meanwhile; and that
  // the calling block has finished with it. A chunk's memory is used for another once every block
  // has released its own cells of it. The read() calls release what they read; view() does not.
  void prefetch(const Box& box) const;
  void release(const Box& box) const;
  // Hints that every block will soon read its cells of this box. This machine's share of them is
  // then asked for at once, which lets a store be read in long ranges.
  void prefetch_for_all(const Box& box) const;
  // Whether reading this box would only wait for what has been prefetched. If so, it first waits a
  // few milliseconds for that.
  bool is_on_its_way(const Box& box) const;

  // Its files, in the order in which they are joined, as they were when they were opened.
  std::vector<std::pair<std::string, FileStamp>> files() const;
  // For Job::load. In an object store, the second lists them all at once.
  Rereadable rereadable() const;
  static Rereadable rereadable_of(const std::vector<Variable>& variables);

  const io::VariableLayout& layout() const { return *layout_; }  // for the library's own use

 private:
  template <std::integral T>
  static constexpr DataType integer_type() {
    constexpr int width = sizeof(T) == 1 ? 0 : sizeof(T) == 2 ? 1 : sizeof(T) == 4 ? 2 : 3;
    return static_cast<DataType>(static_cast<int>(DataType::int8) + 2 * width +
                                 (std::is_unsigned_v<T> ? 1 : 0));
  }

  std::shared_ptr<const io::VariableLayout> layout_;
};

}  // namespace bw
