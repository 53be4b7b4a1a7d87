#include "io/output/array_table_writer.hpp"

#include "base/task_pool.hpp"
#include "io/output/table_chunks.hpp"

namespace bw::io {
namespace {

class ArrayTableWriter final : public OutputWriter {
 public:
  ArrayTableWriter(TableBase& table, std::string attempt, DatasetDescription description)
      : table_(table), attempt_(std::move(attempt)), description_(std::move(description)) {}

  void write(const Bytes& bytes) override {
    const Piece piece = open_piece(bytes);
    if (const auto chunk = from_bytes<FinishedChunk>(piece.header))
      return take(*chunk, piece.parts);
    std::visit([&](const auto& rows) { take(rows); },
               from_bytes<LooseRows>(read_part(table_.destination(), piece.parts.at(0))));
  }

  // Only the last chunk may be left unfinished, and it must reach to the last row.
  void publish() override {
    const bool is_whole = chunks_ == rows_ / max_chunk_rows && unfinished_.size() <= 1 &&
                          (unfinished_.empty() || unfinished_.contains(chunks_)) && end_ == rows_;
    if (!is_whole) table_.destination().fail("some of its rows are missing");
    if (!arrays_) begin(std::max<std::int64_t>(rows_, 1));
    if (!unfinished_.empty()) finish(unfinished_.begin()->first);
    pool_.wait_for_all();
    arrays_->publish(rows_);
    table_.on_published(rows_);
  }

 private:
  struct Unfinished {
    std::vector<RowSlice> slices;
    std::int64_t rows = 0;
  };

  void take(const PackedRows& rows) {
    for (const RowSlice& slice : slices_of(rows, rows_)) take(slice);
  }

  void take(const RowSlice& slice) {
    Unfinished& chunk = unfinished_[slice.chunk];
    chunk.slices.push_back(slice);
    chunk.rows += slice.end() - slice.begin();
    count(slice.begin(), slice.end());
    if (chunk.rows == max_chunk_rows) finish(slice.chunk);
  }

  void take(std::int64_t chunk, const std::vector<Part>& columns) {
    count(chunk * max_chunk_rows, (chunk + 1) * max_chunk_rows);
    for_each_column([this, chunk, columns](std::size_t column) {
      arrays_->write_chunk(column, {chunk}, columns.at(column));
    });
  }

  void finish(std::int64_t chunk) {
    const auto slices = std::make_shared<const std::vector<RowSlice>>(
        std::move(unfinished_.extract(chunk).mapped().slices));
    for_each_column([this, slices, chunk](std::size_t column) {
      const ArrayDescription& array = description_.arrays[column];
      arrays_->write_chunk(
          column, {chunk},
          {make_chunk(table_.destination().format(), *slices, column, array.type, array.chunk[0])});
    });
  }

  void count(std::int64_t begin, std::int64_t end) {
    rows_ += end - begin;
    end_ = std::max(end_, end);
  }

  // Writes one more chunk of each.
  void for_each_column(const std::function<void(std::size_t)>& write_column) {
    if (!arrays_) begin(max_chunk_rows);
    ++chunks_;
    for (std::size_t column = 0; column < description_.arrays.size(); ++column) {
      pool_.add([write_column, column] { write_column(column); });
    }
  }

  // Creates the arrays. That waits until a chunk is whole or the table ends, so that a short table
  // gets a short chunk.
  void begin(std::int64_t chunk_rows) {
    for (ArrayDescription& column : description_.arrays) column.chunk = {chunk_rows};
    arrays_ = open_array_writer(table_.destination(), attempt_, description_);
  }

  TableBase& table_;
  const std::string attempt_;
  DatasetDescription description_;
  std::unique_ptr<ArrayWriter> arrays_;
  std::map<std::int64_t, Unfinished> unfinished_;
  std::int64_t chunks_ = 0;  // that have been written
  std::int64_t rows_ = 0;    // that have come
  std::int64_t end_ = 0;     // of the last of those
  TaskPool pool_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_array_table_writer(TableBase& table, const std::string& attempt,
                                                      DatasetDescription description) {
  return std::make_unique<ArrayTableWriter>(table, attempt, std::move(description));
}

}  // namespace bw::io
