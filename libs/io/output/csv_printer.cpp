#include "io/output/csv_printer.hpp"

#include <fmt/format.h>

#include <charconv>

#include "io/output/decimal.hpp"

namespace bw::io {
namespace {

// Quotes a field as RFC 4180 requires, and a blank one too, since readers skip a blank line.
std::string quoted_if_needed(const std::string& text) {
  const bool is_blank = text.find_first_not_of(" \t") == std::string::npos;
  if (!is_blank && text.find_first_of(",\"\r\n") == std::string::npos) return text;
  std::string quoted = "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

// Calls `take` with each of some values of a column, and its index among them.
void for_each_value(DataType type, const void* column, std::size_t first, std::size_t count,
                    const auto& take) {
  const auto as = [&]<class T>(T /*example*/) {
    for (std::size_t i = 0; i < count; ++i) take(i, static_cast<const T*>(column)[first + i]);
  };
  [&]<class... Numbers>(const Encoding::ListOfOne<Numbers...>* /*types*/) {
    ((type == data_type_of<Numbers>() ? as(Numbers()) : void()), ...);
  }(static_cast<const decltype(Encoding::missing)*>(nullptr));
}

char* print_integer(std::int64_t number, char* out) {
  *out = '-';
  const auto bits = static_cast<std::uint64_t>(number);
  return number < 0 ? print_whole(-bits, out + 1) : print_whole(bits, out);
}

}  // namespace

// A few rows of one column, widened, and rounded side by side.
struct CsvPrinter::Batch {
  std::array<std::int64_t, Decimals::count> integers;
  Decimals reals;
};

void CsvPrinter::add_column(const Column& column) {
  Field field{column.name, column.type, Style::integer, {}, {}};
  if (column.type == DataType::uint64) field.style = Style::natural;
  if (column.type <= DataType::float64) {
    const bool is_short = column.type == DataType::float32 || column.options.nine_digits;
    field.style = is_short ? Style::nine_digits : Style::shortest;
  }
  std::size_t max_chars = max_decimal_chars;
  for (const auto& [value, label] : column.options.labels) {
    field.style = Style::label;
    field.values.push_back(value);
    max_chars = std::max(max_chars, field.labels.emplace_back(quoted_if_needed(label)).size());
  }
  if (!fields_.empty()) header_ += ',';
  header_ += quoted_if_needed(column.name);
  max_row_chars_ += max_chars + 1;
  fields_.push_back(std::move(field));
}

char* CsvPrinter::print(std::span<const void* const> columns, std::size_t count, char* out) const {
  std::vector<Batch> batches(fields_.size());
  for (std::size_t first = 0; first < count; first += Decimals::count) {
    const std::size_t rows = std::min(Decimals::count, count - first);
    for (std::size_t column = 0; column < fields_.size(); ++column) {
      Batch& batch = batches[column];
      for_each_value(fields_[column].type, columns[column], first, rows,
                     [&](std::size_t row, auto value) {
                       if constexpr (std::is_integral_v<decltype(value)>) {
                         batch.integers[row] = static_cast<std::int64_t>(+value);
                       } else {
                         batch.reals.set(row, value);
                       }
                     });
      if (fields_[column].style == Style::nine_digits) batch.reals.round();
    }
    for (std::size_t row = 0; row < rows; ++row) {
      const Batch* batch = batches.data();
      for (const Field& field : fields_) {
        if (field.style == Style::nine_digits) {
          out = batch->reals.print(row, out);
        } else if (field.style == Style::integer) {
          out = print_integer(batch->integers[row], out);
        } else if (field.style == Style::label) {
          out = print_label(field, batch->integers[row], out);
        } else if (field.style == Style::natural) {
          out = print_whole(batch->integers[row], out);
        } else {
          out = std::to_chars(out, out + max_decimal_chars, batch->reals.get(row)).ptr;
        }
        *out++ = ',';
        ++batch;
      }
      out[-1] = '\n';
    }
  }
  return out;
}

char* CsvPrinter::print_label(const Field& field, std::int64_t value, char* out) {
  const auto found = std::ranges::lower_bound(field.values, value);
  if (found == field.values.end() || *found != value) {
    throw std::out_of_range(fmt::format("the column {} has no label for {}", field.name, value));
  }
  const std::string& label = field.labels[found - field.values.begin()];
  return out + label.copy(out, label.size());
}

}  // namespace bw::io
