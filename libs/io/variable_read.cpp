// Copies a variable's cells out of the chunks that the chunk reader gives.

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/detail/worker_context.hpp>
#include <blockwork/io/description.hpp>
#include <cmath>
#include <mutex>

#include "base/threads.hpp"
#include "io/cache/chunk_reader.hpp"
#include "io/file_index.hpp"
#include "io/peek.hpp"
#include "io/reorder.hpp"
#include "io/supplied_file.hpp"
#include "io/variable_layout.hpp"

namespace bw {
namespace {

// Calls `convert(encoding, stored, first, count, out)` for each row of the view, with adjacent
// cells.
void convert_rows(const ChunkView& view, const detail::Cells& values, auto convert) {
  const int last = view.box.lower.size() - 1;
  const ChunkView target{
      values.box, values.data,
      io::c_strides(values.box.shape(), static_cast<std::int64_t>(values.cell_bytes))};
  const std::int64_t count = view.box.shape()[last];
  const std::int64_t cell_bytes = view.encoding->cell_bytes();
  std::vector<std::byte> gathered(view.strides[last] != cell_bytes ? count * cell_bytes : 0);
  io::for_each_row(view.box, [&](const Coords& cell) {
    const std::byte* stored = view.at(cell);
    if (!gathered.empty()) {
      io::gather_cells(stored, view.strides[last], count, cell_bytes, gathered.data());
      stored = gathered.data();
    }
    convert(*view.encoding, stored, cell, count, values.data + (target.at(cell) - target.first));
  });
}

// Nothing tells when a Zarr array's cells are written again, and outside a job nobody checks them
// afterwards. So no chunk of an earlier read may be used.
io::VariableLayout without_known_chunks(const io::VariableLayout& all, const Box& box) {
  io::VariableLayout part{all.info, all.first_file, all.dimensions, all.shape, {}, all.join_axis};
  for (io::Segment segment : all.segments_in(box)) {
    if (!segment.array->is_in_one_file()) {
      segment.array = segment.array->afresh();
      io::ChunkReader::offer(segment.array);
    }
    part.segments.push_back(std::move(segment));
  }
  return part;
}

void read_rows(const Variable& variable, const detail::Cells& values, const Box& box,
               auto convert) {
  if (variable.layout().segments_in(box).empty()) return;
  if (values.box.lower.size() != box.lower.size() || values.box.intersect(box) != box) {
    throw std::out_of_range("the box to be read is not within the array that is to hold it");
  }
  if (io::is_supplied(variable.layout())) {
    for (const ChunkView& view : variable.view(box)) convert_rows(view, values, convert);
    return variable.release(box);
  }
  const auto read = [&](const io::VariableLayout& layout) {
    io::ChunkReader::of_this_process().for_each_view(
        layout, box, io::ChunkReader::Afterwards::release,
        [&](std::size_t, const ChunkView& view) { convert_rows(view, values, convert); });
  };
  // A job checks its input before it gives an answer.
  if (detail::running_job != 0) return read(variable.layout());
  const auto check_unchanged = [&] {
    for (const io::Segment& segment : variable.layout().segments_in(box))
      segment.array->check_unchanged(segment.to_array(segment.box.intersect(box)));
  };
  try {
    const bool is_in_worker = detail::WorkerContext::current() != nullptr;
    is_in_worker ? read(variable.layout()) : read(without_known_chunks(variable.layout(), box));
  } catch (const BadInput&) {  // a chunk of a new array looks damaged
    check_unchanged();
    throw;
  }
  check_unchanged();
}

// Requests to a store go out side by side, as far as their chunks fit in a little memory.
std::size_t threads_to_sample(std::span<const io::ChunkPart> parts) {
  if (parts.empty() || !parts[0].chunk.array->is_remote()) return 1;
  return std::clamp<std::int64_t>((64 << 20) / parts[0].chunk.decoded_bytes(), 1, 32);
}

// Gives `read` the function that unpacks a row, which it may call from several threads. A filter
// may read other variables, so it is asked only when no chunk is held any more.
template <class Real>
void unpack_rows(const Variable& variable, const Variable::CellFilter& matters, const auto& read) {
  struct Row {
    Encoding encoding;
    std::vector<std::byte> stored;
    Coords first;
    std::int64_t count;
  };
  std::mutex mutex;
  std::vector<Row> doubtful;
  read([&](const Encoding& encoding, const std::byte* stored, const Coords& first,
           std::int64_t count, void* out) {
    if (!encoding.unpack(stored, count, static_cast<Real*>(out))) return;
    if (!matters) return variable.check_valid_range(encoding, stored, first, count);
    const std::scoped_lock lock(mutex);
    doubtful.push_back({encoding, {stored, stored + count * encoding.cell_bytes()}, first, count});
  });
  for (const Row& row : doubtful)
    variable.check_valid_range(row.encoding, row.stored.data(), row.first, row.count, matters);
}

// Whether a value outside its range is what models write for land that they left out. The range of
// a longitude has been widened by a turn, and so holds all true ones.
bool is_no_position(std::optional<Angle> angle, double value) {
  return angle == Angle::longitude ||
         (angle && (std::abs(value) > 90.001 || value == 0 || value == -1));
}

template <class Word>
void swap_bytes(const std::byte* stored, std::int64_t count, std::byte* out) {
  for (std::int64_t i = 0; i < count; ++i) {
    std::reverse_copy(stored + i * sizeof(Word), stored + (i + 1) * sizeof(Word),
                      out + i * sizeof(Word));
  }
}

}  // namespace

void Variable::check_valid_range(const Encoding& encoding, const std::byte* stored,
                                 const Coords& first, std::int64_t count,
                                 const CellFilter& matters) const {
  const std::optional<Angle> angle =
      written_units(info()).empty() ? std::nullopt : angle_of(info());
  for (const auto& [index, value] : encoding.contradictions(stored, count)) {
    Coords cell = first;
    cell[cell.size() - 1] += index;
    if (is_no_position(angle, value) || (matters && !matters(cell, value))) continue;
    const double one = encoding.valid_min * encoding.scale + encoding.offset;
    const double other = encoding.valid_max * encoding.scale + encoding.offset;
    io::refuse(
        path_at(cell),
        fmt::format("'{}' holds {:.8g}, which is outside its valid range of {:.8g} to {:.8g}; "
                    "give --ignore-valid-range if the range is wrong, as it may be after files "
                    "were joined, or "
                    "--apply-valid-range if such values are missing (ignore_valid_range and "
                    "apply_valid_range in Python, OutsideValidRange in C++)",
                    info().name, value, std::min(one, other), std::max(one, other)));
  }
}

void Variable::read_unpacked(const detail::Cells& values, const Box& box,
                             const CellFilter& matters) const {
  const auto read = [&](const auto& unpack) { read_rows(*this, values, box, unpack); };
  if (values.cell_bytes == sizeof(float)) return unpack_rows<float>(*this, matters, read);
  if (values.cell_bytes == sizeof(double)) return unpack_rows<double>(*this, matters, read);
  throw std::invalid_argument("values are unpacked to float or double");
}

template <std::floating_point T>
Array<T> Variable::sample(const Box& box, const CellFilter& matters) const {
  Array<T> values(box);
  if (io::is_supplied(*layout_)) {
    read_unpacked(values.cells(), box, matters);
    return values;
  }
  const std::vector<io::ChunkPart> parts = layout_->chunks_in(box);
  unpack_rows<T>(*this, matters, [&](const auto& unpack) {
    in_parallel(parts.size(), threads_to_sample(parts), [&](std::size_t i) {
      const io::ChunkPart& part = parts[i];
      const io::StoredArray& array = *part.chunk.array;
      const Bytes stored(part.span_bytes());
      array.load_range(part.chunk.index, part.offset, {stored.data(), stored.size()});
      convert_rows({part.box, stored.data(), part.strides, &array.encoding_of(part.chunk.index)},
                   values.cells(), unpack);
    });
  });
  return values;
}

template Array<float> Variable::sample(const Box&, const CellFilter&) const;
template Array<double> Variable::sample(const Box&, const CellFilter&) const;

Array<double> io::peek(const Variable& variable, const Box& box,
                       const Variable::CellFilter& matters) {
  const detail::WorkerContext* worker = detail::WorkerContext::current();
  if (worker == nullptr || !worker->running_block() || is_supplied(variable.layout()))
    return variable.sample<double>(box, matters);
  Array<double> values(box);
  unpack_rows<double>(variable, matters, [&](const auto& unpack) {
    ChunkReader::of_this_process().for_each_view(
        variable.layout(), box, ChunkReader::Afterwards::peek,
        [&](std::size_t, const ChunkView& view) { convert_rows(view, values.cells(), unpack); });
  });
  return values;
}

void Variable::read_stored(const detail::Cells& values, const Box& box, DataType type) const {
  const std::int64_t cell_bytes = io::bytes_of(type);
  if (values.cell_bytes != static_cast<std::size_t>(cell_bytes)) {
    throw std::invalid_argument("the array's cells do not have the size of that type");
  }
  for (const io::Segment& segment : layout_->segments_in(box)) {
    const Encoding& encoding = segment.array->encoding();
    // In DataType, each signed type is followed by the unsigned one.
    const auto meant = static_cast<int>(encoding.type()) + (encoding.is_unsigned ? 1 : 0);
    if (type == encoding.type() || type == static_cast<DataType>(meant)) continue;
    io::refuse(segment.array->file().path,
               fmt::format("'{}' is stored in another type than was asked for; read it as double",
                           info().name));
  }
  const auto swap = cell_bytes == 2   ? swap_bytes<std::uint16_t>
                    : cell_bytes == 4 ? swap_bytes<std::uint32_t>
                                      : swap_bytes<std::uint64_t>;
  read_rows(*this, values, box,
            [&](const Encoding& encoding, const std::byte* stored, const Coords& /*first*/,
                std::int64_t count, std::byte* out) {
              if (encoding.swapped && cell_bytes > 1) {
                swap(stored, count, out);
              } else {
                std::memcpy(out, stored, count * cell_bytes);
              }
            });
}

}  // namespace bw
