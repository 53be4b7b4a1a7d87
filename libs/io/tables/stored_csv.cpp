// A CSV is read once to note where some of its lines begin. Any rows are then read from there.

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "io/input_file.hpp"
#include "io/tables/stored_table.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t scan_bytes = 32 << 20;
constexpr std::int64_t bytes_between_marks = 256 << 10;
constexpr std::int64_t max_line_bytes = 16 << 20;

// A line of nothing else is no row, unless the table has only one column.
constexpr std::string_view of_blank_lines = " ,\t\r\n";

std::string_view trimmed(std::string_view field) {
  field.remove_prefix(std::min(field.find_first_not_of(' '), field.size()));
  return field.substr(0, field.find_last_not_of(" \r") + 1);
}

// Removes the first line from `text`, and gives its fields with their quotes.
void take_line(std::string_view& text, std::vector<std::string_view>& fields) {
  fields.clear();
  bool is_quoted = false;
  std::size_t start = 0;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '"') is_quoted = !is_quoted;
    if (is_quoted || (text[i] != ',' && text[i] != '\n')) continue;
    fields.push_back(text.substr(start, i - start));
    start = i + 1;
    if (text[i] == '\n') break;
  }
  if (!fields.empty() && fields.back().ends_with('\r')) fields.back().remove_suffix(1);
  text.remove_prefix(start);
}

std::string_view unquoted(std::string_view field) {
  return field.size() >= 2 && field.front() == '"' ? field.substr(1, field.size() - 2) : field;
}

bool parse(std::string_view field, std::string& word) {
  field = unquoted(field);
  for (std::size_t i = 0; i < field.size(); i += field[i] == '"' ? 2 : 1) word += field[i];
  return true;
}

template <class Number>
bool parse(std::string_view field, Number& number) {
  field = unquoted(trimmed(field));
  if (std::is_integral_v<Number> && field.ends_with(".0")) field.remove_suffix(2);  // after `where`
  if (std::is_floating_point_v<Number> && field.empty()) field = "nan";  // as pandas saves it
  const char* const end = field.data() + field.size();
  const auto [stop, error] = std::from_chars(field.data(), end, number);
  return error == std::errc() && stop == end;
}

class StoredCsv final : public StoredTable {
 public:
  explicit StoredCsv(const std::string& its_path) : StoredTable(its_path) {
    const auto file = InputFile::open(path);
    if (file->is_directory()) refuse(path, "is a folder, and not a CSV");
    version_ = file->version();
    find_lines(*file);
    const std::string header = file->read(0, marks_.front().offset);
    std::string_view rest = header;
    if (rest.starts_with("\xEF\xBB\xBF")) rest.remove_prefix(3);  // a spreadsheet's byte-order mark
    std::vector<std::string_view> names;
    take_line(rest, names);
    for (const std::string_view name : names) {
      parse(trimmed(name), columns.emplace_back(Column{"", DataType::text}).name);
    }
  }

  void read(std::int64_t first, std::int64_t count, std::span<const Wanted> all) const override {
    read_rows(first, first + count, all);
  }

  // Returns the offset at which the rows end.
  std::int64_t read_rows(std::int64_t first, std::int64_t end, std::span<const Wanted> all) const {
    const Mark& from = *std::prev(std::ranges::upper_bound(marks_, first, {}, &Mark::row));
    const Mark& to = *std::ranges::lower_bound(marks_, end, {}, &Mark::row);
    const auto file = InputFile::open_cached(path, version_);
    Bytes bytes(to.offset - from.offset);
    file->read(from.offset, {bytes.data(), bytes.size()});
    file->check_unchanged();
    std::string_view text = bytes.text();
    std::vector<std::string_view> fields;
    for (std::int64_t row = from.row; row < end; ++row) {
      const std::string_view blank = text.substr(0, text.find_first_not_of(of_blank_lines));
      if (skips_blank_lines_) text.remove_prefix(blank.rfind('\n') + 1);
      take_line(text, fields);
      if (row >= first) add_row(row, fields, all);
    }
    return to.offset - std::ssize(text);
  }

  Rereadable rereadable() const override { return {.inspected = {{path, version_.stamp}}}; }

 private:
  struct Mark {
    std::int64_t row;
    std::int64_t offset;
  };

  void add_row(std::int64_t row, std::span<const std::string_view> fields,
               std::span<const Wanted> all) const {
    if (fields.size() != columns.size()) {
      refuse(path, fmt::format("row {} has {} fields, and the header has {}", row + 1,
                               fields.size(), columns.size()));
    }
    for (const Wanted& wanted : all) {
      const std::string_view field = fields[wanted.column];
      const auto add = [&](auto* values) { return parse(field, values->emplace_back()); };
      if (std::visit(add, wanted.values)) continue;
      refuse(path, fmt::format("the {} of row {} is '{}', which is not {}",
                               columns[wanted.column].name, row + 1, field.substr(0, 40),
                               wanted.values.index() == 0 ? "a whole number" : "a number"));
    }
  }

  void find_lines(const InputFile& file) {
    Bytes room(std::min(scan_bytes, file.size()));
    Mark next{-1, 0};  // the line that has not ended yet; the header comes before row 0
    bool is_quoted = false;
    bool is_blank = true;  // so far
    for (std::int64_t offset = 0; offset < file.size(); offset += scan_bytes) {
      const std::size_t size = std::min(scan_bytes, file.size() - offset);
      file.read(offset, {room.data(), size});
      const std::string_view text = room.text().substr(0, size);
      std::size_t quote = text.find('"');
      for (std::size_t end = text.find('\n');; end = text.find('\n', end + 1)) {
        for (; quote < end; quote = text.find('"', quote + 1)) is_quoted = !is_quoted;
        const std::int64_t after = offset + static_cast<std::int64_t>(std::min(end, size)) + 1;
        if (after - next.offset > max_line_bytes) refuse(path, "is not a CSV: a line has no end");
        const std::size_t start = std::max<std::int64_t>(next.offset - offset, 0);
        const std::string_view line = text.substr(0, end).substr(start);
        is_blank = is_blank && line.find_first_not_of(of_blank_lines) == line.npos;
        skips_blank_lines_ |= next.row < 0 && line.find(',') != line.npos;
        if (end == std::string_view::npos) break;
        if (is_quoted) continue;
        const bool is_skipped =
            std::exchange(is_blank, true) && skips_blank_lines_ && next.row >= 0;
        next = {next.row + (is_skipped ? 0 : 1), after};
        if (marks_.empty() || after - marks_.back().offset >= bytes_between_marks) {
          marks_.push_back(next);
        }
      }
    }
    if (marks_.empty() || next.offset != file.size()) file.damaged("its last line is cut short");
    marks_.push_back(next);
    rows = next.row;
  }

  FileVersion version_;
  bool skips_blank_lines_ = false;
  std::vector<Mark> marks_;  // from the first row to the end of the last
};

}  // namespace

std::int64_t bytes_of_csv_rows(const std::string& path, std::int64_t rows) {
  const StoredCsv table(path);
  if (rows < 1 || rows > table.rows) refuse(path, fmt::format("has no row {}", rows));
  return table.read_rows(rows - 1, rows, {});
}

std::shared_ptr<const StoredTable> open_csv(const std::string& path) {
  return std::make_shared<StoredCsv>(path);
}

}  // namespace bw::io
