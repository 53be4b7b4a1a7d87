// A table as NetCDF or Zarr, with an array for each column. Chunks are all of one length, and no
// block knows at which row its own begin. So the workers compress their columns for the way, and
// the writer's threads cut them into chunks.

#include "io/output/array_draft.hpp"
#include "io/output/compression.hpp"
#include "io/output/table_base.hpp"
#include "io/output/task_pool.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_chunk_rows = 1 << 18;
constexpr std::size_t max_piece_rows = 1 << 14;

struct ColumnsPiece {
  std::int64_t rows = 0;
  std::vector<Bytes> columns;  // by blosc_encode
};

class ArrayTableWriter final : public OutputWriter {
 public:
  ArrayTableWriter(TableBase& table, DatasetDescription description)
      : table_(table), description_(std::move(description)) {}

  void write(const Bytes& bytes) override {
    const auto piece = std::make_shared<const ColumnsPiece>(from_bytes<ColumnsPiece>(bytes));
    for (std::int64_t first = 0; first < piece->rows;) {
      const std::int64_t rows =
          std::min(piece->rows - first, max_chunk_rows - rows_ % max_chunk_rows);
      filling_.push_back({piece, first, rows});
      first += rows;
      rows_ += rows;
      if (rows_ % max_chunk_rows == 0) write_chunks();
    }
  }

  void publish() override {
    if (!filling_.empty()) write_chunks();
    if (!draft_) begin();
    pool_.wait_for_all();
    draft_->publish(rows_);
    table_.on_published(rows_);
  }

 private:
  struct Slice {
    std::shared_ptr<const ColumnsPiece> piece;
    std::int64_t first;
    std::int64_t rows;
  };

  // Not before the first chunk is known, so that a short table gets a short one.
  void begin() {
    for (ArrayDescription& column : description_.arrays) {
      column.chunk = {std::clamp<std::int64_t>(rows_, 1, max_chunk_rows)};
    }
    draft_ = open_draft(table_.destination(), description_);
  }

  void write_chunks() {
    if (!draft_) begin();
    const auto slices = std::make_shared<const std::vector<Slice>>(std::exchange(filling_, {}));
    const std::int64_t position = (rows_ - 1) / max_chunk_rows;
    for (std::size_t column = 0; column < description_.arrays.size(); ++column) {
      pool_.add([this, slices, column, position] {
        draft_->write_chunk(column, {position}, make_chunk(*slices, column));
      });
    }
  }

  Bytes make_chunk(std::span<const Slice> slices, std::size_t column) const {
    const ArrayDescription& array = description_.arrays[column];
    const std::size_t value_bytes = array.type.bytes;
    thread_local std::vector<std::byte> chunk;
    thread_local std::vector<std::byte> values;
    chunk.clear();
    for (const auto& [piece, first, rows] : slices) {
      values.resize(piece->rows * value_bytes);
      blosc_decode(piece->columns.at(column), values);
      const std::byte* const begin = values.data() + first * value_bytes;
      chunk.insert(chunk.end(), begin, begin + rows * value_bytes);
    }
    chunk.resize(array.chunk[0] * value_bytes);
    return encode_chunk(table_.destination().format(), true, chunk, array.type);
  }

  TableBase& table_;
  DatasetDescription description_;
  std::unique_ptr<ArrayDraft> draft_;
  std::vector<Slice> filling_;  // the rows of the next chunk so far
  std::int64_t rows_ = 0;
  TaskPool pool_;
};

class ArrayTable final : public TableBase {
 public:
  ArrayTable(Destination destination, std::string dimension, Attributes attributes)
      : TableBase(std::move(destination)),
        dimension_(std::move(dimension)),
        description_{std::move(attributes), {}, true} {
    check_name(this->destination(), dimension_);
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
      ColumnsPiece piece{static_cast<std::int64_t>(rows), {}};
      for (const void* column : from_row(values, first)) {
        const std::size_t value_bytes = description_.arrays[piece.columns.size()].type.bytes;
        piece.columns.push_back(
            blosc_encode({static_cast<const std::byte*>(column), rows * value_bytes}, value_bytes));
      }
      emit(to_bytes(piece));
    }
  }

  std::unique_ptr<OutputWriter> open() override {
    return std::make_unique<ArrayTableWriter>(*this, description_);
  }

 private:
  std::string dimension_;
  DatasetDescription description_;
};

}  // namespace

std::shared_ptr<TableFile> make_array_table(Destination destination, std::string dimension,
                                            Attributes attributes) {
  return std::make_shared<ArrayTable>(std::move(destination), std::move(dimension),
                                      std::move(attributes));
}

}  // namespace bw::io
