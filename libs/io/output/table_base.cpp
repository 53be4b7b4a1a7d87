#include "io/output/table_base.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "objects/url.hpp"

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
  return with_succession(to_bytes(destination_.format(), columns));
}

void TableBase::for_each_batch(Values values, std::size_t count, std::size_t max_rows,
                               const std::function<void(Values, std::size_t)>& visit) const {
  if (values.size() != columns_.size()) throw std::logic_error("a row lacks some of the columns");
  std::vector<const void*> next(values.begin(), values.end());
  for (std::size_t batches = (count + max_rows - 1) / max_rows; batches > 0; --batches) {
    const std::size_t rows = (count + batches - 1) / batches;
    visit(next, rows);
    count -= rows;
    for (std::size_t i = 0; i < next.size(); ++i) {
      next[i] =
          static_cast<const std::byte*>(next[i]) + rows * element_type(columns_[i].type).bytes;
    }
  }
}

}  // namespace io

std::shared_ptr<TableFile> TableFile::make(const std::string& path, std::string dimension,
                                           Attributes attributes) {
  if (io::format_of(path) == io::Format::csv) {
    return objects::is_s3(path) ? io::make_bucket_csv(path) : io::make_csv_table(path);
  }
  if (io::format_of(path) == io::Format::parquet) {
    return io::make_parquet_table(path, std::move(attributes));
  }
  return io::make_array_table(path, std::move(dimension), std::move(attributes));
}

}  // namespace bw
