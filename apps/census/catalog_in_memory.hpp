#pragma once

#include <blockwork/io/table.hpp>

#include "census/catalog.hpp"

namespace census {

// The columns of a catalog that has no file, and comes back with the job's result.
class CatalogInMemory {
 public:
  using Part = std::vector<bw::Bytes>;  // for each column, the values of some rows

  // As bw::TableOutput::column.
  template <class Get>
  void column(std::string name, Get get, bw::ColumnOptions options = {}) {
    using Value = std::decay_t<std::invoke_result_t<Get, const Row&>>;
    columns_.push_back({std::move(name), bw::data_type_of<Value>(), std::move(options)});
    extractors_.push_back([get](std::span<const Row> rows) {
      bw::Bytes bytes(rows.size() * sizeof(Value));
      std::ranges::transform(rows, reinterpret_cast<Value*>(bytes.data()), get);
      return bytes;
    });
  }

  const std::vector<bw::Column>& columns() const { return columns_; }
  Part part_of(std::span<const Row> rows) const {
    Part part;
    for (const auto& extract : extractors_) part.push_back(extract(rows));
    return part;
  }
  static std::int64_t row_count(const Part& part) { return part.at(0).size() / sizeof(Row::id); }

 private:
  std::vector<bw::Column> columns_;
  std::vector<std::function<bw::Bytes(std::span<const Row>)>> extractors_;
};

}  // namespace census
