#include "census/output/catalog_tail.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/io/dataset.hpp>
#include <blockwork/io/excerpt.hpp>
#include <charconv>
#include <cmath>
#include <sstream>

namespace census {
namespace {

std::vector<std::string_view> fields_of(std::string_view line) {
  std::vector<std::string_view> fields;
  for (std::size_t start = 0; start <= line.size(); start += fields.back().size() + 1) {
    fields.push_back(line.substr(start, line.find(',', start) - start));
  }
  return fields;
}

std::vector<MappedEddy> read_csv(const std::string& path, std::int64_t max_rows) {
  constexpr std::int64_t max_row_bytes = 256;
  const auto read = [&](std::int64_t offset, std::int64_t max_bytes) {
    if (std::optional<bw::Excerpt> excerpt = bw::read_excerpt(path, offset, max_bytes))
      return *excerpt;
    throw bw::JobFailed(fmt::format("cannot read {}", path));
  };
  const bw::Excerpt head = read(0, max_row_bytes);
  std::string line(head.bytes.text().substr(0, head.bytes.text().find('\n')));
  std::vector<std::size_t> places;
  const std::vector<std::string_view> header = fields_of(line);
  places.reserve(mapped_columns.size());
  for (const char* name : mapped_columns) {
    places.push_back(std::ranges::find(header, name) - header.begin());
  }

  const std::int64_t tail_bytes = std::min(head.file_bytes, (max_rows + 1) * max_row_bytes);
  std::istringstream file(std::string(read(head.file_bytes - tail_bytes, tail_bytes).bytes.text()));
  std::getline(file, line);  // the header, or the rest of a row
  std::vector<MappedEddy> rows;
  while (std::getline(file, line)) {
    const std::vector<std::string_view> fields = fields_of(line);
    MappedEddy& row = rows.emplace_back();
    row.fill(NAN);
    for (std::size_t i = 0; i < row.size(); ++i) {
      const std::string_view field = fields.at(places[i]);
      std::from_chars(field.data(), field.data() + field.size(), row[i]);
    }
  }
  rows.erase(rows.begin(), rows.end() - std::min(max_rows, std::ssize(rows)));
  return rows;
}

std::vector<MappedEddy> read_variables(const std::string& path, std::int64_t max_rows) {
  const bw::Dataset catalog({path});
  std::vector<MappedEddy> rows;
  for (std::size_t i = 0; i < mapped_columns.size(); ++i) {
    const bw::Variable column = catalog.variable(mapped_columns[i]);
    const std::int64_t end = column.shape()[0];
    rows.resize(std::min(end, max_rows));
    if (rows.empty()) break;
    const bw::Array<double> values = column.read<double>(bw::Box{end - std::ssize(rows), end});
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row][i] = values.values()[row];
  }
  return rows;
}

}  // namespace

std::vector<MappedEddy> read_catalog_tail(const std::string& path, std::int64_t max_rows) {
  return (path.ends_with(".csv") ? read_csv : read_variables)(path, max_rows);
}

}  // namespace census
