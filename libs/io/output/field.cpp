// The workers' side of a field: they cut their cells into chunks, and compress those.

#include <fmt/format.h>

#include <map>

#include "base/arithmetic.hpp"
#include "io/input_packings.hpp"
#include "io/output/compression.hpp"
#include "io/output/field_file.hpp"
#include "io/output/sparse_chunk.hpp"

namespace bw {
namespace io {
namespace {

// A block's cells of a chunk that it shares with others, on their way to its owner.
struct ChunkCells {
  std::uint32_t variable = 0;
  CellLayout layout;
  std::int64_t record = 0;
  std::int64_t chunk = 0;
  Box box;
  Bytes values;
  SparseChunk runs{};  // in place of `values`, if the layout has a background
};

CellLayout layout_of(const FieldCells& array) {
  CellLayout layout{array.type, array.dimensions};
  if (array.background != nullptr) {
    layout.background.assign(static_cast<const char*>(array.background), array.type.bytes);
  }
  return layout;
}

// Gathers the chunks of one callback into pieces.
class ChunkEmitter {
 public:
  ChunkEmitter(FieldFile& file, std::int64_t record, const EmitPiece& emit)
      : file_(file), record_(record), emit_(emit) {}

  std::int64_t record() const { return record_; }

  // `fill` is given room for the chunk's whole extent, and sets the cells that the grid has.
  void add(std::uint32_t variable, const CellLayout& layout, std::int64_t chunk,
           const std::function<void(const Box&, std::byte*)>& fill) {
    const Box extent = file_.chunks().extent(chunk);
    thread_local std::vector<std::byte> values;
    if (extent != file_.chunks().bounds(chunk)) values.clear();  // zeros past the end
    values.resize(extent.cells() * layout.type.bytes);
    fill(extent, values.data());
    add(variable, layout, chunk, values);
  }

  void add(std::uint32_t variable, const CellLayout& layout, std::int64_t chunk,
           std::span<const std::byte> values) {
    const Format format = file_.destination().format();
    std::vector<std::byte> nested(file_.nested() != nullptr ? values.size() : 0);
    if (const TileAxes* tiles = file_.nested()) {
      TileAxes::nest(values, file_.chunks().chunk_shape(), nested.data());
      values = nested;
      chunk = tiles->number_in_file(file_.chunks(), chunk);
    }
    add_encoded(variable, layout, chunk,
                format == Format::zarr && !layout.background.empty()
                    ? blosc_encode_runs(values, layout.type.bytes)
                    : encode_chunk(format, false, values, layout.type));
  }

  void add_sparse(std::uint32_t variable, const CellLayout& layout, std::int64_t chunk,
                  SparseChunk& runs) {
    const Coords& shape = file_.chunks().chunk_shape();
    const std::int64_t cells = shape.product();
    const std::size_t value_bytes = layout.type.bytes;
    if (file_.destination().format() == Format::zarr && file_.nested() == nullptr) {
      std::optional<Bytes> encoded =
          compress_runs(runs.cover(cells, layout.background), shape[shape.size() - 1], value_bytes);
      if (encoded) return add_encoded(variable, layout, chunk, std::move(*encoded));
    }
    // The buffer is left with only the background in it, which spares the next chunk filling it.
    thread_local std::vector<std::byte> values;
    thread_local std::string filled_with;
    if (std::exchange(filled_with, {}) != layout.background ||
        values.size() != cells * value_bytes) {
      values.resize(cells * value_bytes);
      fill_cells(values.data(), cells, layout.background.data(), value_bytes);
    }
    runs.paint(values.data(), value_bytes);
    add(variable, layout, chunk, values);
    runs.erase(values.data(), layout.background.data(), value_bytes);
    filled_with = layout.background;
  }

  void flush() {
    if (chunks_.empty()) return;
    const Use use = file_.destination().format() == Format::zarr ? Use::adopt : Use::copy;
    emit_(make_piece(to_bytes(std::exchange(chunks_, {})), std::exchange(encoded_, {}), use));
    bytes_ = 0;
  }

 private:
  static constexpr std::size_t piece_bytes = 4 << 20;
  static constexpr std::size_t max_piece_chunks = 64;  // staging holds a file open for each

  void add_encoded(std::uint32_t variable, const CellLayout& layout, std::int64_t chunk,
                   Bytes encoded) {
    bytes_ += encoded.size();
    chunks_.push_back({variable, layout, record_, chunk});
    encoded_.push_back(std::move(encoded));
    if (bytes_ >= piece_bytes || chunks_.size() == max_piece_chunks) flush();
  }

  FieldFile& file_;
  std::int64_t record_;
  const EmitPiece& emit_;
  FieldChunks chunks_;
  std::vector<Bytes> encoded_;
  std::size_t bytes_ = 0;
};

void check_cells(const FieldFile& file, std::span<const FieldCells> cells, const Box& bounds) {
  if (cells.size() != file.variables().size()) {
    throw std::logic_error(fmt::format("{} has {} variables, but was given {} arrays", file.path(),
                                       file.variables().size(), cells.size()));
  }
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const FieldFile::Variable& variable = file.variables()[i];
    const Box& box = cells[i].box;
    if (box.lower.size() != bounds.lower.size() || box.intersect(bounds) != bounds) {
      throw std::logic_error(
          fmt::format("the array for {} does not cover the block's bounds", variable.name));
    }
    if (variable.type.value_or(cells[i].type) != cells[i].type) {
      throw std::logic_error(
          fmt::format("the array for {} is not of the type that was declared", variable.name));
    }
    check_type(file.destination(), variable.name, cells[i].type);
  }
}

// Whether the cells of `part` lie one after another in an array that covers `box`; if so, where.
std::optional<std::int64_t> offset_if_adjacent(const Box& part, const Box& box) {
  std::int64_t offset = 0;
  bool is_thick = false;
  for (int axis = 0; axis < box.lower.size(); ++axis) {
    const std::int64_t length = box.upper[axis] - box.lower[axis];
    if (is_thick && part.upper[axis] - part.lower[axis] != length) return std::nullopt;
    is_thick = is_thick || part.upper[axis] - part.lower[axis] > 1;
    offset = offset * length + part.lower[axis] - box.lower[axis];
  }
  return offset;
}

void send_sparse(std::uint32_t variable, const FieldCells& array, const Box& bounds,
                 const ChunkGrid& chunks, Outbox<Bytes>* outbox, ChunkEmitter& emitter) {
  const CellLayout layout = layout_of(array);
  std::map<std::int64_t, SparseChunk> parts = SparseChunk::split(array, bounds, chunks);
  chunks.for_each_chunk_in(bounds, [&](std::int64_t chunk) {
    const Box part = chunks.bounds(chunk).intersect(bounds);
    SparseChunk runs = std::move(parts[chunk]);
    if (part != chunks.bounds(chunk)) {
      outbox->send(chunks.owner(chunk),
                   to_bytes(ChunkCells{
                       variable, layout, emitter.record(), chunk, part, {}, std::move(runs)}));
    } else {
      emitter.add_sparse(variable, layout, chunk, runs);
    }
  });
}

}  // namespace
}  // namespace io

FieldOutput::FieldOutput(const std::string& path, const Decomposition& decomposition,
                         std::vector<std::string> dimensions, Attributes attributes)
    : file_(std::make_shared<io::FieldFile>(path, decomposition, std::move(dimensions),
                                            std::move(attributes))) {}

void FieldOutput::along_tiles(const std::string& dimension) {
  file_->set_tile_axes(dimension, /*is_nested=*/false);
}

void FieldOutput::along_healpix(const std::string& dimension) {
  file_->set_tile_axes(dimension, /*is_nested=*/true);
}

void FieldOutput::chunk_cells(std::int64_t max_cells) { file_->set_chunk_cells(max_cells); }

void FieldOutput::keep_axes_whole() { file_->keep_axes_whole(); }

void FieldOutput::may_replace_input() { file_->may_replace_input(); }

void FieldOutput::along_loop(const std::string& dimension, std::int64_t iterations,
                             std::int64_t period) {
  if (iterations < 1 || period < 1) {
    throw BadInput(fmt::format("{} would have no positions along {}", file_->path(), dimension));
  }
  file_->set_records({dimension, divide_up(iterations, period), period});
}

void FieldOutput::variable(const std::string& name, std::optional<ElementType> type,
                           Attributes attributes) {
  // A Variable unpacks what it reads as float or double, but its info() is the file's header.
  VariableInfo given;
  given.attributes = attributes;
  if (type && type->kind == ElementType::Kind::real && io::has_packing_of_an_input(given)) {
    throw BadInput(fmt::format(
        "{} in {} holds real numbers, which readers would unpack again by an input's scale_factor "
        "and "
        "add_offset: write the unpacked values, and leave out those, _FillValue and valid_range",
        name, file_->path()));
  }
  file_->add_variable({name, type, std::move(attributes)});
}

void FieldOutput::dimension(const std::string& name, std::int64_t length) {
  file_->add_dimension(name, length);
}

void FieldOutput::shaped_variable(const std::string& name, std::vector<std::string> dimensions,
                                  std::vector<std::int64_t> chunk, Attributes attributes) {
  file_->add_variable(
      {name, std::nullopt, std::move(attributes), std::move(dimensions), std::move(chunk)});
}

void FieldOutput::coordinate(const std::string& name, std::vector<std::string> dimensions,
                             ElementType type, Bytes values, Attributes attributes) {
  file_->add_coordinate(
      {name, std::move(dimensions), {}, type, std::move(attributes), {}, std::move(values)});
}

void FieldOutput::deferred_coordinate(const std::string& name, std::vector<std::string> dimensions,
                                      ElementType type, std::function<Bytes()> values_of,
                                      Attributes attributes) {
  file_->add_coordinate({name, std::move(dimensions), {}, type, std::move(attributes)},
                        std::move(values_of));
}

std::shared_ptr<Output> FieldOutput::output() const { return file_; }

std::optional<Links> FieldOutput::links() const {
  return file_->is_on_grid() ? file_->chunks().links() : std::nullopt;
}

void FieldOutput::send(std::span<const FieldCells> cells, const Block& block, Outbox<Bytes>* outbox,
                       const EmitPiece& emit) const {
  BW_REQUIRE(file_->is_on_grid());
  const Box bounds = block.bounds();
  io::check_cells(*file_, cells, bounds);
  const io::ChunkGrid& chunks = file_->chunks();
  io::ChunkEmitter emitter(*file_, file_->record_of(block), emit);
  chunks.for_each_chunk_in(bounds, [&](std::int64_t chunk) {
    const Box part = chunks.bounds(chunk).intersect(bounds);
    for (std::uint32_t variable = 0; variable < cells.size(); ++variable) {
      const FieldCells& array = cells[variable];
      if (array.background != nullptr) continue;
      const io::CellLayout layout = io::layout_of(array);
      const auto* values = static_cast<const std::byte*>(array.values);
      const std::size_t bytes = part.cells() * array.type.bytes;
      const auto copy = [&](const Box& to_box, std::byte* to) {
        io::copy_cells(part, array.box, values, to_box, to, array.type.bytes);
      };
      const std::optional<std::int64_t> offset = io::offset_if_adjacent(part, array.box);
      if (part != chunks.bounds(chunk)) {
        const io::ChunkCells sent{variable, layout, emitter.record(), chunk, part, Bytes(bytes)};
        copy(part, sent.values.data());
        outbox->send(chunks.owner(chunk), to_bytes(sent));
      } else if (offset && part == chunks.extent(chunk)) {
        emitter.add(variable, layout, chunk, {values + *offset * array.type.bytes, bytes});
      } else {
        emitter.add(variable, layout, chunk, copy);
      }
    }
  });
  for (std::uint32_t variable = 0; variable < cells.size(); ++variable) {
    if (cells[variable].background == nullptr) continue;
    io::send_sparse(variable, cells[variable], bounds, chunks, outbox, emitter);
  }
  emitter.flush();
}

void FieldOutput::send(std::span<const WholeChunk> chunks, const Block&, Outbox<Bytes>*,
                       const EmitPiece& emit) const {
  BW_REQUIRE(!file_->is_on_grid());
  io::ChunkEmitter emitter(*file_, 0, emit);
  for (const WholeChunk& chunk : chunks) {
    const io::FieldFile::Variable& variable = file_->variables().at(chunk.variable);
    io::check_type(file_->destination(), variable.name, chunk.type);
    if (std::ssize(chunk.values) != io::product(variable.chunk) * chunk.type.bytes) {
      throw std::logic_error(fmt::format("a chunk of {} has the wrong size", variable.name));
    }
    emitter.add(chunk.variable, {chunk.type, {}}, chunk.number, chunk.values);
  }
  emitter.flush();
}

void FieldOutput::receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const {
  std::map<std::pair<std::int64_t, std::uint32_t>, std::vector<io::ChunkCells>> chunks;
  for (const auto& [from, bytes] : inbox) {
    auto sent = from_bytes<io::ChunkCells>(bytes);
    chunks[{sent.chunk, sent.variable}].push_back(std::move(sent));
  }
  if (chunks.empty()) return;
  io::ChunkEmitter emitter(*file_, chunks.begin()->second.front().record, emit);
  for (const auto& entry : chunks) {
    const std::vector<io::ChunkCells>& arrivals = entry.second;
    const io::ChunkCells& first = arrivals.front();
    io::SparseChunk runs;
    for (const io::ChunkCells& sent : arrivals) {
      if (sent.layout != first.layout) {
        throw std::logic_error(
            fmt::format("blocks give cells of different types, axes or backgrounds for {}",
                        file_->variables()[first.variable].name));
      }
      runs.add(sent.runs);
    }
    if (!first.layout.background.empty()) {
      emitter.add_sparse(first.variable, first.layout, first.chunk, runs);
      continue;
    }
    emitter.add(first.variable, first.layout, first.chunk, [&](const Box& extent, std::byte* to) {
      for (const io::ChunkCells& sent : arrivals) {
        io::copy_cells(sent.box, sent.box, sent.values.data(), extent, to, first.layout.type.bytes);
      }
    });
  }
  emitter.flush();
}

}  // namespace bw
