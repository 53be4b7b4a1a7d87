#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/algorithms/field.hpp>
#include <blockwork/io/alignment.hpp>

namespace bw {
namespace {

// A batch and the temporary arrays of a formula should stay in a core's own cache, and yet hide the
// cost of a call into Python.
constexpr std::int64_t max_batch_cells = 1 << 18;

bool contains(const Box& box, const Box& part) {
  return box.lower.size() == part.lower.size() && box.intersect(part) == part;
}

template <class T>
Field field_of(const Variable& variable) {
  return Field(variable.shape(), data_type_of<T>(),
               {.read = [variable](const Box& box) { return Values::of(variable.read<T>(box)); },
                .prefetch = [variable](const Box& box) { variable.prefetch(box); }});
}

// Divides a box along its slowest axes, into batches of near equal size.
void divide(const Box& box, int axis, std::vector<Box>& batches) {
  if (box.cells() <= max_batch_cells) return batches.push_back(box);
  const std::int64_t length = box.upper[axis] - box.lower[axis];
  const std::int64_t step = std::max<std::int64_t>(max_batch_cells / (box.cells() / length), 1);
  const std::int64_t count = (length + step - 1) / step;
  for (std::int64_t i = 0; i < count; ++i) {
    Box part = box;
    part.lower[axis] = box.lower[axis] + length * i / count;
    part.upper[axis] = box.lower[axis] + length * (i + 1) / count;
    divide(part, axis + 1, batches);
  }
}

}  // namespace

void Values::check_contains(const Box& part) const {
  if (contains(box_, part)) return;
  throw std::out_of_range(fmt::format(
      "an array covers the cells from ({}) to ({}), but those from ({}) to ({}) are needed: make "
      "it over the block's bounds",
      fmt::join(box_.lower, ", "), fmt::join(box_.upper, ", "), fmt::join(part.lower, ", "),
      fmt::join(part.upper, ", ")));
}

Field::Field(const Coords& shape, DataType type, Reader reader)
    : shape_(shape),
      type_(type),
      reader_(std::make_shared<const Reader>(std::move(reader))),
      origin_(reader_->read.target_type().name()) {}

Field::Field(const Variable& variable)
    : Field(variable.fits_float() ? field_of<float>(variable) : field_of<double>(variable)) {
  origin_ = variable.info().name;
  variable_ = variable;
}

void Field::check_matches(const Field& other) const {
  if (variable_ && other.variable_) check_same_order(*variable_, *other.variable_);
}

Values Field::read(const Box& box) const {
  const Box whole{Coords(std::vector<std::int64_t>(shape_.size())), shape_};
  if (box.cells() > 0 && !contains(whole, box)) {
    throw std::out_of_range("the box to be read reaches outside the field");
  }
  Values values = reader_->read(box);
  if (values.type() != type_ || values.box() != box) {
    throw std::logic_error("a field's reader gave other cells, or another type, than was declared");
  }
  return values;
}

void Field::for_each_batch(const Box& box, const std::function<void(const Values&)>& visit) const {
  // Reading ahead lets workers that share chunks decode different ones, and hides the storage's
  // latency. It is limited because the box may be larger than memory.
  constexpr std::size_t batches_ahead = 16;

  if (box.cells() == 0) return;
  std::vector<Box> batches;
  divide(box, 0, batches);
  std::size_t prefetched = 1;
  for (std::size_t i = 0; i < batches.size(); ++i) {
    const std::size_t end = reader_->prefetch ? std::min(i + batches_ahead, batches.size()) : 0;
    for (; prefetched < end; ++prefetched) reader_->prefetch(batches[prefetched]);
    visit(read(batches[i]));
  }
}

Field Field::prefetching(std::vector<Field> others) const {
  others.insert(others.begin(), *this);
  std::erase_if(others,
                [&](const Field& one) { return one.shape_ != shape_ || !one.reader_->prefetch; });
  const auto prefetch = [others](const Box& box) {
    for (const Field& one : others) one.reader_->prefetch(box);
  };
  return {shape_, type_, {reader_->read, prefetch}};
}

void detail::check_field_fits(const Field& field, const Decomposition& decomposition) {
  if (field.shape() == decomposition.grid().cells) return;
  throw BadInput(fmt::format("the field has shape ({}), but the job's grid has ({})",
                             fmt::join(field.shape(), ", "),
                             fmt::join(decomposition.grid().cells, ", ")));
}

Box detail::bounds_to_read(const Block& block) {
  if (block.decomposition().is_outside_windows()) {
    throw BadInput("the grid has windows, so read a block's cells in a step inside each_window");
  }
  return block.bounds();
}

}  // namespace bw
