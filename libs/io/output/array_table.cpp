// A table as NetCDF or Zarr, with an array for each column. Chunks are all of one length, so a
// block can make one only if it knows where its rows begin, and has the rows of its neighbors.
//
// For Zarr the blocks find that out, and finish every chunk that lies within the rows of one step.
// For NetCDF, which has one writer anyway and is not compressed, that writer makes all the chunks.

#include "io/output/array_writer.hpp"
#include "io/output/chunked_table_writer.hpp"
#include "io/output/compression.hpp"
#include "io/output/earlier_arrays.hpp"
#include "io/output/row_router.hpp"
#include "io/output/table_base.hpp"

namespace bw::io {
namespace {

constexpr std::size_t max_piece_rows = 1 << 14;
constexpr std::int64_t max_chunk_rows = 1 << 17;

// One column of a chunk of `length` rows, as ArrayWriter::write_chunk takes it.
Bytes make_chunk(Format format, std::span<const RowSlice> slices, std::size_t column,
                 ElementType type, std::int64_t length) {
  thread_local std::vector<std::byte> chunk;
  chunk.assign(length * type.bytes, {});
  fill_chunk(slices, column, type.bytes, blosc_decode, chunk.data());
  return encode_chunk(format, true, chunk, type);
}

class ColumnSink final : public ChunkSink {
 public:
  ColumnSink(TableBase& table, std::string attempt, DatasetDescription description,
             std::int64_t kept_chunks)
      : table_(table),
        attempt_(std::move(attempt)),
        description_(std::move(description)),
        kept_chunks_(kept_chunks) {}

  void begin(std::int64_t chunk_rows) override {
    for (ArrayDescription& column : description_.arrays) column.chunk = {chunk_rows};
    arrays_ = open_array_writer(table_.destination(), attempt_, description_);
    std::vector<std::pair<std::size_t, Shape>> kept;
    for (std::size_t column = 0; column < description_.arrays.size(); ++column) {
      for (std::int64_t chunk = 0; chunk < kept_chunks_; ++chunk)
        kept.emplace_back(column, Shape{chunk});
    }
    if (!kept.empty()) arrays_->keep_chunks(kept);
  }

  void take(const FinishedChunk& chunk, const std::vector<Part>& parts, TaskPool& pool) override {
    for (std::size_t column = 0; column < description_.arrays.size(); ++column) {
      pool.add([this, column, chunk, part = parts.at(column)] {
        arrays_->write_chunk(column, {chunk.index}, part);
      });
    }
  }

  void finish(const Slices& slices, TaskPool& pool) override {
    for (std::size_t column = 0; column < description_.arrays.size(); ++column) {
      pool.add([this, column, slices] {
        const ArrayDescription& array = description_.arrays[column];
        const Format format = table_.destination().format();
        arrays_->write_chunk(column, {slices->front().chunk},
                             {make_chunk(format, *slices, column, array.type, array.chunk[0])});
      });
    }
  }

  Draft& complete(std::int64_t rows) override {
    table_.on_complete(rows);
    return arrays_->complete(rows);
  }

 private:
  TableBase& table_;
  const std::string attempt_;
  DatasetDescription description_;
  const std::int64_t kept_chunks_;
  std::unique_ptr<ArrayWriter> arrays_;
};

class ArrayTable final : public TableBase {
 public:
  ArrayTable(const std::string& path, std::string dimension, Attributes attributes)
      : TableBase(path),
        dimension_(std::move(dimension)),
        description_{std::move(attributes), {}, true} {
    check_name(destination(), dimension_);
    check_attributes(destination(), description_.attributes);
  }

  void add_column(Column column) override {
    check_name(destination(), column.name);
    check_attributes(destination(), column.options.attributes);
    TableBase::add_column(column);
    description_.arrays.push_back({std::move(column.name),
                                   {dimension_},
                                   {0},
                                   element_type(column.type),
                                   std::move(column.options.attributes)});
  }

  void encode(std::span<const void* const> values, std::size_t count,
              const EmitPiece& emit) const override {
    for_each_batch(values, count, max_piece_rows, [&](Values batch, std::size_t rows) {
      PackedRows packed{static_cast<std::int64_t>(rows), {}};
      for (const void* column : batch) {
        const std::size_t value_bytes = description_.arrays[packed.columns.size()].type.bytes;
        packed.columns.push_back(blosc_encode(
            {static_cast<const std::byte*>(column), rows * value_bytes}, value_bytes, spare()));
      }
      emit(piece_of(std::move(packed)));
    });
  }

  const RowChunker* row_chunker() const override {
    return destination().format() == Format::zarr ? &router_ : nullptr;
  }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    if (destination().succession().kept == 0) return open_after(attempt, 0);
    std::unique_ptr<OutputWriter> writer;
    copy_earlier_output(destination(), [&] { writer = open_with_kept_rows(attempt); });
    return writer;
  }

 private:
  std::unique_ptr<OutputWriter> open_after(const std::string& attempt, std::int64_t kept_chunks) {
    return open_chunked_table_writer(
        destination(), max_chunk_rows,
        std::make_unique<ColumnSink>(*this, attempt, description_, kept_chunks), kept_chunks);
  }

  // A store keeps its full chunks as they are. The other rows are written like new ones.
  std::unique_ptr<OutputWriter> open_with_kept_rows(const std::string& attempt) {
    const EarlierArrays earlier(destination());
    const std::int64_t rows = destination().succession().kept;
    const bool keeps_chunks =
        destination().format() == Format::zarr &&
        std::ranges::none_of(description_.arrays,
                             std::bind_front(&EarlierArrays::is_recounted, &earlier));
    const std::int64_t chunks = keeps_chunks ? rows / max_chunk_rows : 0;
    std::unique_ptr<OutputWriter> writer = open_after(attempt, chunks);
    for (std::int64_t first = chunks * max_chunk_rows; first < rows; first += max_chunk_rows) {
      const std::int64_t end = std::min(rows, first + max_chunk_rows);
      std::vector<Bytes> values;
      std::vector<const void*> starts;
      for (const ArrayDescription& column : description_.arrays) {
        values.push_back(earlier.values(column, first, end));
        starts.push_back(values.back().data());
      }
      encode(starts, end - first, [&](const Bytes& piece) { writer->write(piece); });
    }
    writer->catch_up();
    return writer;
  }

  Bytes finish(std::span<const RowSlice> slices) const {
    std::vector<Bytes> chunks;
    for (const ArrayDescription& column : description_.arrays) {
      chunks.push_back(
          make_chunk(Format::zarr, slices, chunks.size(), column.type, max_chunk_rows));
    }
    return piece_of(slices, std::move(chunks));
  }

  std::string dimension_;
  DatasetDescription description_;
  RowRouter router_{max_chunk_rows, 0, std::bind_front(&ArrayTable::finish, this)};
};

}  // namespace

std::shared_ptr<TableFile> make_array_table(const std::string& path, std::string dimension,
                                            Attributes attributes) {
  return std::make_shared<ArrayTable>(path, std::move(dimension), std::move(attributes));
}

}  // namespace bw::io
