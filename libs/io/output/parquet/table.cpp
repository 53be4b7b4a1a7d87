// The workers' side of a Parquet table. See writer.hpp.

#include <fmt/format.h>

#include "io/output/parquet/footer.hpp"
#include "io/output/parquet/writer.hpp"

namespace bw::io {
namespace parquet {
namespace {

class Table final : public TableBase {
 public:
  Table(const std::string& path, Attributes attributes)
      : TableBase(path), attributes_(std::move(attributes)) {}

  void add_column(Column column) override {
    TableBase::add_column(std::move(column));
    schema_.emplace_back(columns().back());
  }

  std::size_t rows_per_batch() const override { return RowLimits(schema_).max_in_piece; }

  void encode(std::span<const void* const> values, std::size_t count,
              const EmitPiece& emit) const override {
    const RowLimits limits(schema_);
    for_each_batch(values, count, limits.max_in_piece, [&](auto columns, std::size_t rows) {
      if (rows < RowLimits::min_for_pages) return emit(piece_of_values(columns, rows));
      const EncodedRows encoded = encode_rows(schema_, columns, rows);
      if (rows >= limits.min_for_group) return emit(piece_of_group(encoded));
      emit(make_piece(to_bytes(PieceHeader{Form::pages, encoded.summary}), {encoded.pages},
                      Use::copy));
    });
  }

  std::unique_ptr<OutputWriter> open(const std::string& attempt) override {
    return open_writer(*this, schema_, attributes_, attempt);
  }

 private:
  Bytes piece_of_values(std::span<const void* const> columns, std::size_t rows) const {
    std::vector<Bytes> copies;
    for (const ColumnSchema& column : schema_) {
      const auto* const values = static_cast<const char*>(columns[copies.size()]);
      copies.push_back(Bytes::copy_of({values, rows * column.given.bytes}));
    }
    const PieceHeader header{Form::values, {static_cast<std::int64_t>(rows)}};
    return make_piece(to_bytes(header), {to_bytes(copies)}, Use::copy);
  }

  Bytes piece_of_group(const EncodedRows& rows) const {
    const EncodedRows group = join_into_group(schema_, {&rows, 1});
    const Bytes header = to_bytes(PieceHeader{Form::group, group.summary});
    if (destination().is_in_bucket()) return make_piece(header, {group.pages}, Use::copy);
    return make_piece(header, {file_of_one_group(schema_, group)}, Use::adopt);
  }

  const Attributes attributes_;
  Schema schema_;
};

}  // namespace
}  // namespace parquet

std::shared_ptr<TableFile> make_parquet_table(const std::string& path, Attributes attributes) {
  return std::make_shared<parquet::Table>(path, std::move(attributes));
}

}  // namespace bw::io
