#include "io/missing_values.hpp"

#include <algorithm>
#include <blockwork/io/description.hpp>
#include <cmath>
#include <sstream>

#include "io/data_type.hpp"
#include "io/units.hpp"

namespace bw::io {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

// The values that NetCDF's formats define for cells that were never written.
constexpr std::tuple<float, double, std::int8_t, std::uint8_t, std::int16_t, std::uint16_t,
                     std::int32_t, std::uint32_t, std::int64_t, std::uint64_t>
    default_fills{0x1.ep122F, 0x1.ep122,  -127,           255,           -32767, 65535,
                  -INT32_MAX, UINT32_MAX, -INT64_MAX + 1, UINT64_MAX - 1};

struct Range {
  double least = -infinity;
  double greatest = infinity;
};

// All that an integer variable can hold.
Range range_of_type(DataType type, bool is_unsigned) {
  return with_type(type, [&]<class T>(T) {
    if (is_unsigned) return Range{0, std::ldexp(1, 8 * sizeof(T)) - 1};
    return Range{static_cast<double>(std::numeric_limits<T>::lowest()),
                 static_cast<double>(std::numeric_limits<T>::max())};
  });
}

// Whether the variable's cells can hold the number as it is. With `_Unsigned`, a mark may be
// written with either sign.
bool fits(double number, const VariableInfo& variable) {
  if (variable.type <= DataType::float64) return true;
  const auto is_within = [&](Range range) {
    return range.least <= number && number <= range.greatest;
  };
  return number == std::trunc(number) &&
         (is_within(range_of_type(variable.type, false)) ||
          is_within(range_of_type(meant_type(variable), variable.is_marked_unsigned())));
}

Attribute marks_in(const VariableInfo& variable, const char* name) {
  const auto found = variable.attributes.find(name);
  return found == variable.attributes.end() ? Attribute() : as_numbers(found->second);
}

bool has_mark_that_fits(const VariableInfo& variable) {
  return std::ranges::any_of(std::array{"_FillValue", "missing_value"}, [&](const char* name) {
    return std::ranges::any_of(marks_in(variable, name).numbers,
                               [&](double number) { return fits(number, variable); });
  });
}

// An attribute's values, cast to the variable's type T by the rule of docs/spec/fields.md.
template <class T>
std::vector<T> values_as(const VariableInfo& variable, const char* name) {
  const bool must_fit = has_mark_that_fits(variable);
  const Attribute marks = marks_in(variable, name);
  std::vector<T> values;
  for (std::size_t i = 0; i < marks.numbers.size(); ++i) {
    const double number = marks.numbers[i];
    if (must_fit && !fits(number, variable)) continue;
    if constexpr (std::is_floating_point_v<T>) {
      values.push_back(static_cast<T>(number));
    } else if (i < marks.integers.size()) {
      values.push_back(static_cast<T>(marks.integers[i]));
    } else if (std::abs(number) < 0x1p63) {
      values.push_back(static_cast<T>(static_cast<std::int64_t>(number)));
    } else if (std::abs(number) > 0x1p64) {
      values.push_back(0);  // packed ROMS output has a fill of 1e37, and zeros on land
    } else if (number > 0 && number < 0x1p64) {
      values.push_back(static_cast<T>(static_cast<std::uint64_t>(number)));
    }
  }
  return values;
}

template <class T>
void set_marks(Storage& storage, const VariableInfo& variable) {
  std::vector<T> values = values_as<T>(variable, "_FillValue");
  const T fill = values.empty() ? std::get<T>(default_fills) : values[0];
  storage.fill = stored_form(fill, storage.encoding.swapped);
  // Flags and masks use all the values of a byte. Packed bytes are measurements, like any others.
  const bool may_mark = sizeof(T) > 1 || variable.attributes.contains("scale_factor");
  if (values.empty() && may_mark && storage.default_fill == DefaultFill::is_missing) {
    values.push_back(fill);
  }
  for (const T value : values_as<T>(variable, "missing_value")) {
    if (std::ranges::find(values, value) == values.end()) values.push_back(value);
  }
  std::erase_if(values, [](T value) { return std::isnan(static_cast<double>(value)); });
  storage.encoding.missing = std::move(values);
}

Range packed(Range range, const Encoding& encoding) {
  const double first = (range.least - encoding.offset) / encoding.scale;
  const double second = (range.greatest - encoding.offset) / encoding.scale;
  return encoding.scale < 0 ? Range{second, first} : Range{first, second};
}

// CF wants a range in the type and the units in which the cells are stored. Where an attribute has
// another type, that shows what its writer meant. Nothing if it cannot be meant for these cells.
std::optional<Range> as_stored(Range range, const Attribute& attribute, const Encoding& encoding) {
  const bool has_integer_cells = encoding.type() >= DataType::int8;
  if (!has_integer_cells) {
    // xarray keeps the range of packed cells when it saves them unpacked.
    const bool is_left_over = !attribute.integers.empty() && bytes_of(attribute.type) <= 2;
    return is_left_over ? std::nullopt : std::optional(range);
  }
  if (attribute.integers.empty()) return packed(range, encoding);  // as in NCEP's reanalyses
  const Range possible = range_of_type(encoding.type(), encoding.is_unsigned);
  for (double* bound : {&range.least, &range.greatest}) {
    if (std::isinf(*bound)) continue;
    if (encoding.is_unsigned && *bound < 0) *bound += possible.greatest + 1;
    if (*bound < possible.least || *bound > possible.greatest) return std::nullopt;
  }
  return range;
}

// `valid_range` goes before the other two, as in the netCDF4 package.
Range valid_range_of(const VariableInfo& variable, const Encoding& encoding) {
  const auto read = [&](const char* name, bool has_least, bool has_greatest) {
    const auto found = variable.attributes.find(name);
    if (found == variable.attributes.end()) return std::optional<Range>();
    const Attribute bounds = as_numbers(found->second);
    const std::vector<double>& numbers = bounds.numbers;
    if (numbers.size() != (has_least && has_greatest ? 2 : 1)) return std::optional<Range>();
    return as_stored(
        {has_least ? numbers.front() : -infinity, has_greatest ? numbers.back() : infinity}, bounds,
        encoding);
  };
  if (const std::optional<Range> both = read("valid_range", true, true)) return *both;
  const Range one = read("valid_min", true, false).value_or(Range());
  const Range other = read("valid_max", false, true).value_or(Range());
  return {std::fmax(one.least, other.least), std::fmin(one.greatest, other.greatest)};
}

// A script that writes valid_range=[-5, 5] beside a scale of 0.001 gets integers of 64 bits. As
// stored numbers, they would leave a finely packed variable a few values, within less than one
// unit.
bool is_meant_unpacked(Range range, const VariableInfo& variable, const Encoding& encoding) {
  const auto has_other_integers = [&](const char* name) {
    const auto found = variable.attributes.find(name);
    return found != variable.attributes.end() && !as_numbers(found->second).integers.empty() &&
           found->second.type != variable.type;
  };
  const double steps = range.greatest - range.least;
  return encoding.type() >= DataType::int16 && steps < 256 &&
         steps * std::abs(encoding.scale) < 0.9 &&
         (has_other_integers("valid_range") ||
          (has_other_integers("valid_min") && has_other_integers("valid_max")));
}

// Many files give the extremes of a coordinate as its range, and keep them when they are joined
// along time or their longitudes are moved by a turn.
void set_valid_range(Encoding& encoding, const VariableInfo& variable) {
  const bool is_date = variable.text("units").find(" since ") != std::string::npos;
  if (variable.dimensions == std::vector{variable.name} || (is_date && variable.shape.size() <= 1))
    return;
  Range range = valid_range_of(variable, encoding);
  if (!(range.least <= range.greatest)) return;
  if (is_meant_unpacked(range, variable, encoding)) range = packed(range, encoding);
  if (std::isinf(range.least) && std::isinf(range.greatest)) return;
  const double turn = angle_of(variable) == Angle::longitude ? 360 / std::abs(encoding.scale) : 0;
  encoding.valid_min = range.least - turn;
  encoding.valid_max = range.greatest + turn;
}

}  // namespace

DataType meant_type(const VariableInfo& variable) {
  using enum DataType;
  const DataType type = variable.type;
  const bool is_unsigned = type == uint8 || type == uint16 || type == uint32 || type == uint64;
  // In DataType, each signed type is followed by the unsigned one.
  const bool is_marked_signed = is_unsigned && said_to_be_unsigned(variable) == false;
  return is_marked_signed ? static_cast<DataType>(static_cast<int>(type) - 1) : type;
}

std::optional<bool> said_to_be_unsigned(const VariableInfo& variable) {
  const std::string word = lowered(variable.text("_Unsigned"));
  const double number = variable.number_or("_Unsigned", NAN);  // as for a boolean of JSON
  if (word == "true" || number == 1) return true;
  return word == "false" || number == 0 ? std::optional(false) : std::nullopt;
}

bool has_lost_its_fill(const VariableInfo& variable) {
  return variable.attributes.contains("scale_factor") &&
         std::isnan(variable.number_or("_FillValue", 0)) && !has_mark_that_fits(variable);
}

void set_missing_values(Storage& storage, const VariableInfo& variable) {
  with_type(meant_type(variable), [&]<class T>(T) { set_marks<T>(storage, variable); });
  set_valid_range(storage.encoding, variable);
}

void settle_valid_ranges(FileIndex& file, OutsideValidRange outside) {
  for (Storage& storage : file.storage) {
    storage.encoding.is_range_trusted = outside == OutsideValidRange::missing;
    if (outside != OutsideValidRange::kept) continue;
    storage.encoding.valid_min = -infinity;
    storage.encoding.valid_max = infinity;
  }
}

Attribute as_numbers(const Attribute& attribute) {
  if (attribute.text.empty()) return attribute;
  std::string text = attribute.text;
  // A comma alone may be a decimal point.
  for (std::size_t at = text.find(", "); at != std::string::npos; at = text.find(", ", at))
    text[at] = ' ';
  std::istringstream words(text);
  Attribute found;
  for (std::string word; words >> word;) {
    char* end = nullptr;
    found.numbers.push_back(std::strtod(word.c_str(), &end));
    if (*end != '\0') return attribute;
    errno = 0;
    const std::int64_t whole = std::strtoll(word.c_str(), &end, 10);
    if (*end == '\0' && errno == 0) found.integers.push_back(whole);
  }
  if (found.integers.size() != found.numbers.size()) found.integers.clear();
  found.type = found.integers.empty() ? DataType::float64 : DataType::int64;
  return found;
}

bool is_no_number(const Attribute& attribute) {
  return attribute.type == DataType::other || !as_numbers(attribute).text.empty();
}

}  // namespace bw::io
