// A table as NetCDF or Zarr, with an array for each column. Chunks are all of one length, so a
// block can make one only if it knows where its rows begin, and has the rows of its neighbors.
//
// For Zarr the blocks find that out, and finish every chunk that lies within the rows of one step.
// For NetCDF, which has one writer anyway and is not compressed, that writer makes all the chunks.

#include <numeric>

#include "io/output/array_table_writer.hpp"
#include "io/output/compression.hpp"
#include "io/output/table_chunks.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_piece_rows = 1 << 14;

Bytes piece_of(const LooseRows& rows) {
  return make_piece(to_bytes(FinishedChunk()), {to_bytes(rows)}, Use::copy);
}

class ArrayTable final : public TableBase, private RowChunker {
 public:
  ArrayTable(const std::string& path, std::string dimension, Attributes attributes)
      : TableBase(path),
        dimension_(std::move(dimension)),
        description_{std::move(attributes), {}, true} {
    check_name(destination(), dimension_);
  }

  void add_column(Column column) override {
    check_name(destination(), column.name);
    TableBase::add_column(column);
    description_.arrays.push_back({std::move(column.name),
                                   {dimension_},
                                   {0},
                                   element_type(column.type),
                                   std::move(column.options.attributes)});
  }

  void encode(std::span<const void* const> values, std::size_t count,
              const EmitPiece& emit) const override {
    for (std::size_t first = 0; first < count; first += max_piece_rows) {
      const std::size_t rows = std::min(max_piece_rows, count - first);
      PackedRows packed{static_cast<std::int64_t>(rows), {}};
      for (const void* column : from_row(values, first)) {
        const std::size_t value_bytes = description_.arrays[packed.columns.size()].type.bytes;
        packed.columns.push_back(
            blosc_encode({static_cast<const std::byte*>(column), rows * value_bytes}, value_bytes));
      }
      emit(piece_of(std::move(packed)));
    }
  }

  const RowChunker* row_chunker() const override {
    return destination().format() == Format::zarr ? this : nullptr;
  }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    return open_array_table_writer(*this, attempt, description_);
  }

 private:
  static PackedRows rows_in(const Bytes& piece) {
    return std::get<PackedRows>(from_bytes<LooseRows>(open_piece(piece).parts.at(0).bytes));
  }

  std::int64_t count_rows(const Bytes& piece) const override { return rows_in(piece).count; }

  void send(std::span<const Bytes> pieces, const Place& place, std::uint32_t block_count,
            RoutedOutbox<Bytes>& outbox, const EmitPiece& emit) const override {
    std::map<std::int64_t, std::vector<RowSlice>> chunks;
    std::int64_t own_end = place.first;
    for (const Bytes& piece : pieces) {
      const PackedRows rows = rows_in(piece);
      for (RowSlice& slice : slices_of(rows, own_end))
        chunks[slice.chunk].push_back(std::move(slice));
      own_end += rows.count;
    }
    for (const auto& [chunk, slices] : chunks) {
      const std::int64_t begin = chunk * max_chunk_rows;
      const std::int64_t end = begin + max_chunk_rows;
      if (begin >= place.first && end <= own_end) {
        finish(slices, emit);
      } else if (begin >= place.step_begin && end <= place.step_end) {
        // The chunks of a step are spread evenly over the blocks, and so over the machines.
        const auto share = static_cast<double>(std::midpoint(begin, end) - place.step_begin) /
                           static_cast<double>(place.step_end - place.step_begin);
        const BlockId owner(static_cast<std::uint32_t>(share * block_count));
        for (const RowSlice& slice : slices) outbox.send(owner, to_bytes(slice));
      } else {
        for (const RowSlice& slice : slices) emit(piece_of(slice));
      }
    }
  }

  void receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const override {
    std::map<std::int64_t, std::vector<RowSlice>> chunks;
    for (const auto& [from, bytes] : inbox) {
      auto slice = from_bytes<RowSlice>(bytes);
      chunks[slice.chunk].push_back(std::move(slice));
    }
    for (const auto& [chunk, slices] : chunks) finish(slices, emit);
  }

  void finish(std::span<const RowSlice> slices, const EmitPiece& emit) const {
    std::vector<Bytes> chunks;
    for (const ArrayDescription& column : description_.arrays) {
      chunks.push_back(
          make_chunk(Format::zarr, slices, chunks.size(), column.type, max_chunk_rows));
    }
    emit(make_piece(to_bytes(FinishedChunk(slices.front().chunk)), std::move(chunks), Use::adopt));
  }

  std::string dimension_;
  DatasetDescription description_;
};

}  // namespace

std::shared_ptr<TableFile> make_array_table(const std::string& path, std::string dimension,
                                            Attributes attributes) {
  return std::make_shared<ArrayTable>(path, std::move(dimension), std::move(attributes));
}

}  // namespace bw::io
