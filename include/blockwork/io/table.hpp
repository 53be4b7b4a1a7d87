#pragma once

// A table that a job writes while it runs, as CSV, Parquet, NetCDF or Zarr. Link with
// Blockwork::io.
//
//   bw::TableOutput<Peak> peaks("peaks.csv", "peak");
//   peaks.column("id", &Peak::id);
//   peaks.column("height", &Peak::height, {.attributes = {{"units", bw::text_attribute("m")}}});
//   job.write_table(peaks, [](Tile& tile) { return find_peaks(tile.heights); });
//   job.run();

#include <blockwork/io/attributes.hpp>
#include <blockwork/output.hpp>
#include <functional>

namespace bw {

struct ColumnOptions {
  // CSV has no place for them. In Parquet, a column of 64-bit integers is one of timestamps if its
  // "units" are "milliseconds since 1970-01-01", or microseconds or nanoseconds.
  Attributes attributes{};
  // For a column of integers: CSV and Parquet get the label of each value in place of the value. A
  // value that has none fails the job.
  std::map<std::int64_t, std::string> labels{};
  // CSV gets a float64 in nine significant digits, like a float32. By default it gets as many as
  // are needed to read the same number back, which is several times slower.
  // It is off because the digits that it drops are lost. Turn it on for a large table that needs no
  // more, as the census does. Its gain was not measured by itself (journal/gather.md, on printing).
  bool nine_digits = false;
};

struct Column {
  std::string name;
  DataType type = DataType::float64;
  ColumnOptions options{};
};

// The file of a table whose columns are known only at run time. Most programs use TableOutput.
class TableFile : public Output {
 public:
  // The format follows from the end of `path`: .csv, .parquet, .nc or .zarr. The last two hold a
  // variable for each column, along `dimension`. Throws BadInput for another ending, or if it
  // cannot be written.
  static std::shared_ptr<TableFile> make(const std::string& path, std::string dimension,
                                         Attributes attributes = {});

  // Only before the job runs. Throws BadInput for a name that is taken or cannot be used.
  virtual void add_column(Column column) = 0;
  virtual const std::vector<Column>& columns() const = 0;

  // Formats and compresses `count` rows, and passes each piece of the result to `emit`. `columns`
  // points to `count` adjacent values for each column.
  virtual void encode(std::span<const void* const> columns, std::size_t count,
                      const EmitPiece& emit) const = 0;
  // The most rows that encode() should be given at once. It is only advice.
  virtual std::size_t rows_per_batch() const { return 16384; }  // these stay in the cache

  // How many rows the finished file has. It is known wherever Job::run's `finish` is called.
  virtual std::int64_t row_count() const = 0;
};

// A table with a row for each `Row`, for Job::write_table. Copies refer to the same table.
template <class Row>
class TableOutput {
 public:
  // As TableFile::make.
  explicit TableOutput(const std::string& path, std::string dimension = "row",
                       Attributes attributes = {})
      : file_(TableFile::make(path, std::move(dimension), std::move(attributes))) {}

  // Adds a column, whose type is that of `get`: a pointer to a member of Row, or a function of
  // `const Row&` that returns a number. Like a callback, it runs in the workers.
  template <class Get>
  void column(std::string name, Get get, ColumnOptions options = {}) {
    using Value = std::decay_t<std::invoke_result_t<Get, const Row&>>;
    file_->add_column({std::move(name), data_type_of<Value>(), std::move(options)});
    extractors_->push_back([get](std::span<const Row> rows) {
      Bytes bytes(rows.size() * sizeof(Value));
      auto* values = reinterpret_cast<Value*>(bytes.data());
      for (const Row& row : rows) *values++ = std::invoke(get, row);
      return bytes;
    });
  }

  std::int64_t row_count() const { return file_->row_count(); }  // see TableFile

  // These two are for Job::write_table.
  std::shared_ptr<Output> output() const { return file_; }
  void encode(std::span<const Row> rows, const EmitPiece& emit) const {
    // The batches are of one size, so that the last is no sliver.
    const std::size_t batches = 1 + (rows.empty() ? 0 : rows.size() - 1) / file_->rows_per_batch();
    const std::size_t rows_per_batch = (rows.size() + batches - 1) / batches;
    for (std::size_t first = 0; first < rows.size(); first += rows_per_batch) {
      const auto batch = rows.subspan(first, std::min(rows_per_batch, rows.size() - first));
      std::vector<Bytes> values;
      std::vector<const void*> columns;
      for (const Extractor& extract : *extractors_) {
        columns.push_back(values.emplace_back(extract(batch)).data());
      }
      file_->encode(columns, batch.size(), emit);
    }
  }

 private:
  using Extractor = std::function<Bytes(std::span<const Row>)>;

  std::shared_ptr<TableFile> file_;
  std::shared_ptr<std::vector<Extractor>> extractors_ = std::make_shared<std::vector<Extractor>>();
};

}  // namespace bw
