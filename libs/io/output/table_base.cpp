#include "io/output/table_base.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

namespace bw {
namespace io {

void TableBase::check_for(const Provenance& provenance) {
  if (columns_.empty()) throw BadInput(fmt::format("the table {} has no columns", path()));
  StagedOutput::check_for(provenance);
}

void TableBase::add_column(Column column) {
  const auto refuse = [&](std::string_view why) {
    throw BadInput(fmt::format("the column '{}' of {} {}", column.name, path(), why));
  };
  if (std::ranges::count(columns_, column.name, &Column::name) > 0) refuse("is declared twice");
  if (!is_number(column.type)) refuse("must hold numbers");
  if (column.type <= DataType::float64 && !column.options.labels.empty()) {
    refuse("has labels, so it must hold integers");
  }
  columns_.push_back(std::move(column));
}

Bytes TableBase::description() const {
  std::vector<Column> columns = columns_;
  for (Column& one : columns) one.options.attributes = without_remarks(one.options.attributes);
  return to_bytes(destination_.format(), columns);
}

std::vector<const void*> TableBase::from_row(std::span<const void* const> values,
                                             std::size_t row) const {
  if (values.size() != columns_.size()) throw std::logic_error("a row lacks some of the columns");
  std::vector<const void*> moved;
  for (std::size_t i = 0; i < values.size(); ++i) {
    const std::size_t offset = row * element_type(columns_[i].type).bytes;
    moved.push_back(static_cast<const std::byte*>(values[i]) + offset);
  }
  return moved;
}

}  // namespace io

std::shared_ptr<TableFile> TableFile::make(const std::string& path, std::string dimension,
                                           Attributes attributes) {
  if (io::format_of(path) == io::Format::csv) return io::make_csv_table(path);
  return io::make_array_table(path, std::move(dimension), std::move(attributes));
}

}  // namespace bw
