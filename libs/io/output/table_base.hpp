#pragma once

#include <blockwork/io/table.hpp>

#include "io/output/files.hpp"

namespace bw::io {

// What a table has in every format.
class TableBase : public TableFile {
 public:
  explicit TableBase(Destination destination) : destination_(std::move(destination)) {}

  const std::string& path() const final { return destination_.path(); }
  void prepare(const OutputContext& context) override;
  std::uint64_t progress() const final { return destination_.progress(); }
  void clean_up(bool is_over) noexcept override;
  Bytes summary() const final { return to_bytes(row_count_); }
  void set_summary(const Bytes& summary) final { row_count_ = from_bytes<std::int64_t>(summary); }

  void add_column(Column column) override;
  const std::vector<Column>& columns() const final { return columns_; }
  std::int64_t row_count() const final { return row_count_; }

  const Destination& destination() const { return destination_; }
  void on_published(std::int64_t rows) { row_count_ = rows; }

 protected:
  // Where each column's value for this row is.
  std::vector<const void*> from_row(std::span<const void* const> values, std::size_t row) const;

 private:
  Destination destination_;
  std::vector<Column> columns_;
  std::int64_t row_count_ = 0;
};

std::shared_ptr<TableFile> make_csv_table(Destination destination);
std::shared_ptr<TableFile> make_array_table(Destination destination, std::string dimension,
                                            Attributes attributes);

}  // namespace bw::io
