#pragma once

// The input of the analysis library's algorithms: real numbers on a job's grid, in which NaN means
// that a cell is absent. Link with Blockwork::algorithms.

#include <blockwork/detail/plan.hpp>
#include <blockwork/io/attributes.hpp>
#include <blockwork/io/variable.hpp>
#include <functional>

namespace bw {

// The types in which algorithms compute. Every other real type fits one of them exactly.
template <class T>
concept ValueType = std::same_as<T, float> || std::same_as<T, double> ||
    std::same_as<T, std::int64_t> || std::same_as<T, std::uint64_t>;

// The values of a box of cells in C order, which can only be read. It is cheap to copy.
class Values {
 public:
  // `owner` keeps the memory alive. Without one, the memory must outlive every copy.
  template <ValueType T>
  Values(const Box& box, const T* data, std::shared_ptr<const void> owner = nullptr)
      : box_(box), data_(data), owner_(std::move(owner)) {}

  // A view of an array, or a copy in a type that holds its numbers exactly.
  template <class T>
  static Values of(const Array<T>& array) {
    if constexpr (ValueType<T>) {
      return {array.box(), array.values().data()};
    } else {
      using Integer = std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>;
      Array<std::conditional_t<std::is_integral_v<T> && sizeof(T) == 8, Integer, double>> copy(
          array.box());
      std::ranges::copy(array.values(), copy.values().begin());
      return of(std::move(copy));
    }
  }
  // Takes over an array.
  template <class T>
  static Values of(Array<T>&& array) {
    auto owner = std::make_shared<const Array<T>>(std::move(array));
    Values values = of(*owner);
    if (!values.owner_) values.owner_ = std::move(owner);
    return values;
  }
  // Copies a temporary that cannot be taken over, since a view of it would dangle.
  template <class T>
  static Values of(const Array<T>&& array) {
    return of(Array<T>(array));
  }
  static Values of(Values values) { return values; }

  const Box& box() const { return box_; }

  // Returns `visitor(std::span<const T>)` for the type T that the values have.
  decltype(auto) visit(const auto& visitor) const {
    const auto count = static_cast<std::size_t>(box_.cells());
    return std::visit([&](const auto* data) { return visitor(std::span(data, count)); }, data_);
  }
  DataType type() const {
    return visit([]<class T>(std::span<const T>) { return data_type_of<T>(); });
  }

  // Calls `visitor(const Coords& first_cell, std::span<const T> row)` for each row of `part` along
  // the last axis, in C order. Throws std::out_of_range unless box() contains `part`.
  void for_each_row(const Box& part, const auto& visitor) const {
    if (part.cells() == 0) return;
    check_contains(part);
    const int last = part.lower.size() - 1;
    const auto length = static_cast<std::size_t>(part.upper[last] - part.lower[last]);
    visit([&](auto all) {
      Coords cell = part.lower;
      do {
        visitor(std::as_const(cell), all.subspan(offset_in(box_, cell), length));
      } while (next_row(part, cell));
    });
  }

  // Converts the cells of `part` to T, and writes them to the same cells of `array`.
  template <class T>
  void copy_to(Array<T>& array, const Box& part) const {
    for_each_row(part, [&](const Coords& cell, auto row) {
      std::ranges::transform(row, &array[cell], [](auto value) { return static_cast<T>(value); });
    });
  }
  template <class T>
  Array<T> to_array(const Box& part) const {
    Array<T> array(part);
    copy_to(array, part);
    return array;
  }

  // The position of a cell in the C order of a box.
  static std::int64_t offset_in(const Box& box, const Coords& cell) {
    std::int64_t offset = 0;
    for (int axis = 0; axis < cell.size(); ++axis) {
      offset = offset * (box.upper[axis] - box.lower[axis]) + cell[axis] - box.lower[axis];
    }
    return offset;
  }

 private:
  void check_contains(const Box& part) const;
  static bool next_row(const Box& box, Coords& cell) {
    for (int axis = cell.size() - 2; axis >= 0; --axis) {
      if (++cell[axis] < box.upper[axis]) return true;
      cell[axis] = box.lower[axis];
    }
    return false;
  }

  Box box_;
  std::variant<const float*, const double*, const std::int64_t*, const std::uint64_t*> data_;
  std::shared_ptr<const void> owner_;
};

// Values that can be read a box at a time, from files or from a formula, and so need not fit in
// memory. It is immutable and cheap to copy, and callbacks may capture it.
class Field {
 public:
  struct Reader {
    // Gives the same values whenever it is asked for the same cells, always in the field's type.
    std::function<Values(const Box&)> read;
    // If set, it is told of a box whose parts are about to be read.
    std::function<void(const Box&)> prefetch{};
  };

  // `type` is that of a ValueType.
  Field(const Coords& shape, DataType type, Reader reader);
  // Unpacked, as float if that holds the stored type exactly, and otherwise as double.
  Field(const Variable& variable);  // NOLINT(google-explicit-constructor)

  const Coords& shape() const { return shape_; }
  DataType type() const { return type_; }
  const std::optional<Variable>& variable() const { return variable_; }   // if it was made of one
  Bytes description() const { return to_bytes(shape_, type_, origin_); }  // for a fingerprint
  // Throws BadInput if both are variables, and one is transposed or reversed against the other.
  void check_matches(const Field& other) const;

  // Throws std::out_of_range if the box reaches outside the field, and whatever the reader throws.
  Values read(const Box& box) const;

  // Reads a box in batches that fit a processor's cache, and calls `visit` with each. The batches
  // are consecutive in the C order of the box.
  void for_each_batch(const Box& box, const std::function<void(const Values&)>& visit) const;
  // The same field, whose batches are also prefetched from those of `others` that have its shape.
  Field prefetching(std::vector<Field> others) const;

 private:
  Coords shape_;
  DataType type_;
  std::shared_ptr<const Reader> reader_;
  std::string origin_;  // the name of its variable, or the type of its reader
  std::optional<Variable> variable_;
};

// Where an algorithm finds a block's cells. Any of these converts to it:
//
//   sst                                    a Variable or a Field, which the step reads itself
//   &Tile::speed                           an Array in the block's state, with or without ghosts
//   [](Tile& tile) { return ...; }         a callback that returns an Array, or a reference to one
//
// If the grid has windows, it gives the cells of the present window.
template <class State>
class CellSource {
 public:
  using Callback = std::function<Values(State&, const Block&)>;

  // NOLINTBEGIN(google-explicit-constructor)
  CellSource(Field field) : field_(std::move(field)) {}
  CellSource(const Variable& variable) : field_(variable) {}
  template <std::invocable<State&> Find>
  CellSource(Find find)
      : find_([find](State& state, const Block&) { return Values::of(std::invoke(find, state)); }),
        offset_(detail::offset_of(find)) {}
  template <std::invocable<State&, const Block&> Find>
  CellSource(Find find)
      : find_([find](State& state, const Block& block) { return Values::of(find(state, block)); }) {
  }
  // NOLINTEND(google-explicit-constructor)

  // Null if the cells are in the blocks' states.
  const Field* field() const { return field_ ? &*field_ : nullptr; }

  // For a fingerprint.
  Bytes description() const {
    return field_ ? field_->description()
                  : to_bytes(std::string(find_.target_type().name()), offset_);
  }

  // Throws BadInput if this is a field of another shape than the grid. Algorithms call it when they
  // are declared.
  void check_fits(const Decomposition& decomposition) const;

  // Values that cover the block's bounds, and perhaps its ghosts. They may refer to the state.
  Values read(State& state, const Block& block) const;

  // Calls `visit(values, box)` for boxes that cover the block's bounds once, in C order. A field is
  // read in batches, so that a block may be larger than memory. In a step outside Job::each_window,
  // a field's batches cover the block's bounds in every window.
  void for_each_batch(State& state, const Block& block,
                      const std::function<void(const Values&, const Box&)>& visit) const;

 private:
  std::optional<Field> field_;
  Callback find_;
  std::ptrdiff_t offset_ = -1;  // of a member of the state
};

// For the parameter of an algorithm, so that the State is deduced from the job alone.
template <class State>
using SourceFor = std::type_identity_t<CellSource<State>>;

namespace detail {
void check_field_fits(const Field& field, const Decomposition& decomposition);
// The block's bounds. Throws BadInput in a step outside the loop over the grid's windows.
Box bounds_to_read(const Block& block);
}  // namespace detail

template <class State>
void CellSource<State>::check_fits(const Decomposition& decomposition) const {
  if (field_) detail::check_field_fits(*field_, decomposition);
}

template <class State>
Values CellSource<State>::read(State& state, const Block& block) const {
  return field_ ? field_->read(detail::bounds_to_read(block)) : find_(state, block);
}

template <class State>
void CellSource<State>::for_each_batch(
    State& state, const Block& block,
    const std::function<void(const Values&, const Box&)>& visit) const {
  const Decomposition& decomposition = block.decomposition();
  const auto visit_batch = [&](const Values& batch) { visit(batch, batch.box()); };
  if (field_ && decomposition.is_outside_windows()) {
    for (std::int64_t window = 0; window < decomposition.window_count(); ++window) {
      field_->for_each_batch(decomposition.in_window(window).bounds(block.id()), visit_batch);
    }
  } else if (const Box bounds = detail::bounds_to_read(block); bounds.cells() > 0) {
    field_ ? field_->for_each_batch(bounds, visit_batch) : visit(find_(state, block), bounds);
  }
}

}  // namespace bw
