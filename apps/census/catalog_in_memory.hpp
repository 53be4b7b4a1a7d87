#pragma once

#include <blockwork/io/table.hpp>

#include "census/catalog.hpp"

namespace census {

// The columns of a catalog that has no file, and comes back with the job's result.
class CatalogInMemory {
 public:
  // Of one column, in some rows. The words for its values travel with them, since whoever gets the
  // result may have only a first plan, whose dates were presumed.
  struct Values {
    bw::Bytes bytes;
    std::map<std::int64_t, std::string> labels;
  };
  using Part = std::vector<Values>;

  // As bw::TableOutput::column.
  template <class Get>
  void column(std::string name, Get get, bw::ColumnOptions options = {}) {
    using Value = std::decay_t<std::invoke_result_t<Get, const Row&>>;
    extractors_.push_back([get, options](std::span<const Row> rows) {
      bw::Bytes bytes(rows.size() * sizeof(Value));
      const std::span values(reinterpret_cast<Value*>(bytes.data()), rows.size());
      std::ranges::transform(rows, values.begin(), get);
      if (std::is_floating_point_v<Value> && options.nine_digits)
        std::ranges::transform(values, values.begin(), to_nine_digits);
      Values all{bytes, {}};
      if (options.labels.empty()) return all;
      for (const Value value : values) all.labels.try_emplace(value, options.labels.at(value));
      return all;
    });
    columns_.push_back({std::move(name), bw::data_type_of<Value>()});
  }

  const std::vector<bw::Column>& columns() const { return columns_; }
  Part part_of(std::span<const Row> rows) const {
    Part part;
    for (const auto& extract : extractors_) part.push_back(extract(rows));
    return part;
  }
  static std::int64_t row_count(const Part& part) {
    return part.at(0).bytes.size() / sizeof(Row::id);
  }

 private:
  // As in a CSV. The last bits of a sum depend on the blocks, and so on the form of the input.
  static double to_nine_digits(double value) {
    if (value == 0 || !std::isfinite(value)) return value;
    const double places = std::min(8 - std::floor(std::log10(std::abs(value))), 300.0);
    const double power = std::pow(10, std::abs(places));
    return places < 0 ? std::nearbyint(value / power) * power
                      : std::nearbyint(value * power) / power;
  }

  std::vector<bw::Column> columns_;
  std::vector<std::function<Values(std::span<const Row>)>> extractors_;
};

}  // namespace census
