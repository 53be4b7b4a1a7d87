#include "io/output/parquet/schema.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <nlohmann/json.hpp>
#include <set>

namespace bw::io::parquet {
namespace {

std::string text_of(const Attributes& attributes, const std::string& name) {
  const auto found = attributes.find(name);
  return found == attributes.end() ? "" : found->second.text;
}

TimeUnit time_unit_of(const Attributes& attributes) {
  static const std::map<std::string, TimeUnit> units{
      {"milliseconds since 1970-01-01", TimeUnit::milliseconds},
      {"microseconds since 1970-01-01", TimeUnit::microseconds},
      {"nanoseconds since 1970-01-01", TimeUnit::nanoseconds}};
  static const std::set<std::string> calendars{"", "standard", "gregorian", "proleptic_gregorian"};
  const auto found = units.find(text_of(attributes, "units"));
  const bool is_real = calendars.contains(text_of(attributes, "calendar"));
  return is_real && found != units.end() ? found->second : TimeUnit::none;
}

// Readers refuse a whole file for one such text.
void require_utf8(const std::string& column, const std::string& text) try {
  std::ignore = nlohmann::json(text).dump();
} catch (const nlohmann::json::type_error&) {
  throw BadInput(fmt::format("Parquet needs the name and the words of '{}' in UTF-8", column));
}

}  // namespace

ColumnSchema::ColumnSchema(const Column& column)
    : name(column.name), given(element_type(column.type)), attributes(column.options.attributes) {
  require_utf8(name, name);
  if (given.kind == ElementType::Kind::real) {
    physical = given.bytes == 4 ? Physical::float32 : Physical::float64;
  } else if (given.bytes == 1 && text_of(attributes, "dtype") == "bool") {  // as xarray marks them
    physical = Physical::boolean;
    attributes.erase("dtype");
  } else if (!column.options.labels.empty()) {
    physical = Physical::text;
    for (const char* key : {"flag_values", "flag_meanings"}) attributes.erase(key);
    std::set<std::string> distinct;
    for (const auto& [value, label] : column.options.labels) distinct.insert(label);
    words.assign(distinct.begin(), distinct.end());
    for (const auto& [value, label] : column.options.labels) {
      require_utf8(name, label);
      values.push_back(value);
      word_of_value.push_back(std::ranges::lower_bound(words, label) - words.begin());
    }
  } else if (given.bytes < 8) {
    physical = Physical::int32;
  } else if (column.type == DataType::int64) {
    time_unit = time_unit_of(attributes);
  }
  if (time_unit == TimeUnit::none) return;
  for (const char* key : {"units", "calendar"}) attributes.erase(key);
}

PageEncoding ColumnSchema::encoding() const {
  if (physical == Physical::boolean) return PageEncoding::plain;
  if (physical == Physical::text) return PageEncoding::dictionary;
  return physical <= Physical::int64 ? PageEncoding::deltas : PageEncoding::byte_planes;
}

}  // namespace bw::io::parquet
