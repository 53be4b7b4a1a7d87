// A Parquet table: one file, or a folder of numbered ones.

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/threads.hpp"
#include "io/output/parquet/footer.hpp"
#include "io/tables/parquet_pages.hpp"
#include "io/tables/stored_table.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::io {
namespace parquet {
namespace {

struct MissingInteger {
  std::string column;
};

// `all` is the footer's "blockwork_columns".
Attributes attributes_of(const StoredColumn& column, const nlohmann::json& all) {
  Attributes attributes;
  if (all.contains(column.name)) {
    for (const auto& [key, value] : all.at(column.name).items()) {
      if (value.is_string()) attributes[key] = text_attribute(value);
      if (value.is_number()) attributes[key] = number_attribute({value.get<double>()});
    }
  }
  if (column.counts_days) attributes["units"] = text_attribute("days since 1970-01-01");
  if (column.time_unit != TimeUnit::none) {
    constexpr std::array prefixes{"", "milli", "micro", "nano"};
    attributes["units"] = text_attribute(
        fmt::format("{}seconds since 1970-01-01", prefixes[static_cast<int>(column.time_unit)]));
  }
  return attributes;
}

void append(const DecodedValues& decoded, const StoredColumn& /*column*/,
            std::vector<std::string>& out) {
  for (const std::int64_t index : decoded.values)
    out.push_back(index < 0 ? "" : decoded.words[index]);
}

template <class Number>
void append_numbers(const DecodedValues& decoded, const StoredColumn& column,
                    std::vector<Number>& out) {
  const auto add_as = [&]<class Stored>(Stored /*zero*/) {
    using Bits = std::conditional_t<sizeof(Stored) == 4, std::int32_t, std::int64_t>;
    for (const std::int64_t value : decoded.values) {
      out.push_back(static_cast<Number>(std::bit_cast<Stored>(static_cast<Bits>(value))));
    }
  };
  if (column.type == DataType::float32) return add_as(float{});
  if (column.type == DataType::float64) return add_as(double{});
  if (column.type == DataType::uint32) return add_as(std::uint32_t{});
  if (column.type == DataType::uint64) return add_as(std::uint64_t{});
  column.physical == Physical::int32 ? add_as(std::int32_t{}) : add_as(std::int64_t{});
}

// A missing date is the least integer, as in NumPy, and any other missing number is NaN.
template <class Number>
void append(const DecodedValues& decoded, const StoredColumn& column, std::vector<Number>& out) {
  const std::size_t start = out.size();
  append_numbers(decoded, column, out);
  if (!column.is_nullable || column.time_unit != TimeUnit::none) return;
  for (std::size_t i = 0; i < decoded.is_null.size(); ++i) {
    if (!decoded.is_null[i]) continue;
    if (std::is_integral_v<Number>) throw MissingInteger{column.name};
    out[start + i] = std::numeric_limits<Number>::quiet_NaN();
  }
}

class StoredParquet final : public StoredTable {
 public:
  explicit StoredParquet(const std::string& its_path) : StoredTable(its_path) {
    for (std::string& file : files_of_parquet(path))
      files_.emplace_back(std::move(file), FileVersion());
    std::vector<StoredFooter> footers(files_.size());
    in_parallel(files_.size(), usable_cores(), [&](std::size_t i) {
      // This process may still hold the part as it was before an append gave it another link.
      auto file = InputFile::open_and_cache(files_[i].first);
      if (!file) file = InputFile::open(files_[i].first);  // which says that it is absent
      files_[i].second = file->version();
      footers[i] = read_footer(*file);
    });
    describe(footers.front());
    for (std::size_t i = 0; i < footers.size(); ++i) {
      if (footers[i].columns != stored_) refuse(files_[i].first, "belongs to another table");
      for (StoredGroup& group : footers[i].groups) {
        groups_.push_back({i, rows, rows + group.rows, std::move(group.chunks)});
        rows += group.rows;
      }
    }
  }

  void read(std::int64_t first, std::int64_t count, std::span<const Wanted> all) const override {
    for (auto group = std::ranges::upper_bound(groups_, first, {}, &Group::end); count > 0;
         ++group) {
      const std::int64_t taken = std::min(count, group->end - first);
      read_group(*group, first - group->first, taken, all);
      first += taken;
      count -= taken;
    }
  }

  Rereadable rereadable() const override {
    Rereadable input;
    for (const auto& [file, version] : files_) input.inspected.emplace_back(file, version.stamp);
    return input;
  }

 private:
  struct Group {
    std::size_t file;
    std::int64_t first;
    std::int64_t end;
    std::vector<StoredGroup::Chunk> chunks;
  };

  void describe(StoredFooter& footer) {
    stored_ = footer.columns;
    const auto of_columns =
        nlohmann::json::parse(footer.key_values["blockwork_columns"], nullptr, false);
    footer.key_values.erase("blockwork_columns");
    for (const auto& [key, value] : footer.key_values) attributes[key] = text_attribute(value);
    for (const StoredColumn& column : stored_) {
      columns.push_back({column.name, column.type, {attributes_of(column, of_columns)}});
    }
  }

  void read_group(const Group& group, std::int64_t first, std::int64_t count,
                  std::span<const Wanted> all) const {
    const auto file = InputFile::open_cached(files_[group.file].first, files_[group.file].second);
    std::vector<Bytes> chunks;
    std::vector<InputFile::Range> ranges;
    for (const Wanted& wanted : all) {
      const StoredGroup::Chunk& place = group.chunks[wanted.column];
      Bytes& chunk = chunks.emplace_back(place.bytes);
      ranges.push_back({file.get(), place.offset, {{chunk.data(), chunk.size()}}});
    }
    InputFile::read_all(ranges);
    file->check_unchanged();
    try {
      for (std::size_t i = 0; i < all.size(); ++i) {
        const StoredColumn& column = stored_[all[i].column];
        const DecodedValues decoded =
            decode_pages(chunks[i].text(), column, group.chunks[all[i].column], first, count);
        std::visit([&](auto* out) { append(decoded, column, *out); }, all[i].values);
      }
    } catch (const Damaged& damage) {
      file->damaged(damage.what());
    } catch (const MissingInteger& missing) {
      refuse(file->path(),
             fmt::format("'{}' lacks a value in some rows; fill or drop those", missing.column));
    }
  }

  std::vector<std::pair<std::string, FileVersion>> files_;
  std::vector<StoredColumn> stored_;
  std::vector<Group> groups_;
};

}  // namespace
}  // namespace parquet

std::vector<std::string> files_of_parquet(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_directory(path, error)) return {path};
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with('_') && !name.starts_with('.')) names.push_back(name);
  }
  if (error) refuse(path, "cannot be read: " + error.message());
  std::ranges::sort(names);
  if (names.empty()) names.emplace_back();
  for (std::int64_t number = 0; std::string & name : names) {
    const std::string expected = parquet::name_of_part(number++);
    if (name != expected) {
      refuse(path, fmt::format("lacks {}, so it is not a whole table of Blockwork's", expected));
    }
    name = std::filesystem::path(path) / name;
  }
  return names;
}

std::shared_ptr<const StoredTable> open_parquet(const std::string& path) {
  return std::make_shared<parquet::StoredParquet>(path);
}

}  // namespace bw::io
