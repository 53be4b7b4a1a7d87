#pragma once

#include <blockwork/io/table.hpp>

#include "io/output/compression.hpp"
#include "io/output/staged_output.hpp"

namespace bw::io {

// What a table has in every format.
class TableBase : public StagedOutput<TableFile> {
 public:
  using StagedOutput::StagedOutput;

  Bytes description() const override;
  void check_for(const Provenance& provenance) final;

  void add_column(Column column) override;
  const std::vector<Column>& columns() const final { return columns_; }
  std::int64_t row_count() const final { return row_count_; }

  void on_complete(std::int64_t rows) { row_count_ = rows; }

 protected:
  // In a worker. Rows that go to a RowChunker become messages, which must not depend on the
  // machine.
  Spare spare() const {
    return row_chunker() == nullptr && destination_.area().is_shared() ? Spare::time : Spare::bytes;
  }

  // Divides the rows evenly among as few batches as have at most `max_rows` each.
  using Values = std::span<const void* const>;  // where those of each column begin
  void for_each_batch(Values values, std::size_t count, std::size_t max_rows,
                      const std::function<void(Values, std::size_t count)>& visit) const;

 private:
  std::vector<Column> columns_;
};

std::shared_ptr<TableFile> make_csv_table(const std::string& path);
std::shared_ptr<TableFile> make_bucket_csv(const std::string& path);
std::shared_ptr<TableFile> make_parquet_table(const std::string& path, Attributes attributes);
std::shared_ptr<TableFile> make_array_table(const std::string& path, std::string dimension,
                                            Attributes attributes);

}  // namespace bw::io
