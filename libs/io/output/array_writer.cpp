#include "io/output/array_writer.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cmath>
#include <set>

#include "io/output/compression.hpp"
#include "io/output/netcdf_writer.hpp"
#include "io/output/zarr_writer.hpp"

namespace bw {

ElementType element_type(DataType type) {
  using Kind = ElementType::Kind;
  if (!is_number(type)) throw BadInput("an output holds only numbers");
  if (type <= DataType::float64) return {Kind::real, type == DataType::float32 ? 4U : 8U};
  const int index = static_cast<int>(type) - static_cast<int>(DataType::int8);
  return {index % 2 == 0 ? Kind::integer : Kind::unsigned_integer, 1U << index / 2};
}

namespace io {
namespace {

// The nearest number that a real type of this size holds.
double rounded(double number, std::uint32_t bytes) {
  if (bytes == 8 || !std::isnormal(number)) return number;
  if (bytes == 4) return static_cast<float>(number);
  const int last_bit = std::max(std::ilogb(number) - 10, -24);  // of a float16
  return std::ldexp(std::nearbyint(std::ldexp(number, -last_bit)), last_bit);
}

// Readers compare these attributes with the cells, so 1e20 must become the float32 next to it.
void round_fill_values(ArrayDescription& array) {
  const bool is_complex = array.type.kind == ElementType::Kind::complex;
  if (!is_complex && array.type.kind != ElementType::Kind::real) return;
  for (auto& [name, attribute] : array.attributes) {
    if (name != "_FillValue" && name != "missing_value") continue;
    for (double& number : attribute.numbers) {
      number = rounded(number, array.type.bytes / (is_complex ? 2 : 1));
    }
  }
}

bool can_hold(ElementType type, double number) {
  using Kind = ElementType::Kind;
  if (type.kind == Kind::real || type.kind == Kind::complex) return true;
  if (type.kind == Kind::boolean || number != std::trunc(number)) return false;
  const bool is_signed = type.kind == Kind::integer;
  const double end = std::ldexp(1, static_cast<int>(8 * type.bytes) - (is_signed ? 1 : 0));
  // As a double, the greatest integers of 64 bits are rounded up.
  return number >= (is_signed ? -end : 0) && (number < end || (number == end && type.bytes == 8));
}

// One that the type cannot hold would be converted, and then mask other cells. A NaN among integers
// comes with the attributes of a real field, and masks nothing.
void check_fill_value(const Destination& destination, ArrayDescription& array) {
  const auto given = array.attributes.find("_FillValue");
  if (given == array.attributes.end() || array.type.is_string()) return;
  const std::vector<double>& numbers = given->second.numbers;
  if (numbers.size() == 1 && can_hold(array.type, numbers.front())) return;
  if (numbers.size() != 1 || !std::isnan(numbers.front())) {
    destination.fail(fmt::format(
        "the _FillValue of {} is not one number that its type can hold; change it, or leave it out",
        array.name));
  }
  array.attributes.erase(given);
}

// In Zarr a NaN is a text, and xarray would then take the numbers beside it for texts too.
void drop_nan_among_missing_values(ArrayDescription& array) {
  const auto given = array.attributes.find("missing_value");
  if (given == array.attributes.end()) return;
  const auto is_nan = [](double number) { return std::isnan(number); };
  std::vector<double>& numbers = given->second.numbers;
  if (!std::ranges::all_of(numbers, is_nan)) std::erase_if(numbers, is_nan);
}

// An infinity is a text too, but cannot be left out, since it does mask cells.
void refuse_infinity_among_missing_values(const Destination& destination,
                                          const Attributes& attributes) {
  const auto given = attributes.find("missing_value");
  if (given == attributes.end()) return;
  const std::vector<double>& numbers = given->second.numbers;
  if (std::ranges::any_of(numbers, [](double number) { return std::isinf(number); }) &&
      std::ranges::any_of(numbers, [](double number) { return std::isfinite(number); })) {
    throw BadInput(
        fmt::format("xarray would ignore a missing_value of {} that has an infinity beside other "
                    "numbers: leave the infinity out, or write NetCDF",
                    destination.path()));
  }
}

// Whether the attribute is a library's note on the layout of another file, such as h5py or a
// converted store shows. NetCDF reserves those names.
bool is_bookkeeping(const std::string& name, const Attributes& all) {
  static const std::set<std::string_view> names{"DIMENSION_LIST",
                                                "REFERENCE_LIST",
                                                "_ARRAY_DIMENSIONS",
                                                "_Codecs",
                                                "_Format",
                                                "_IsNetcdf4",
                                                "_NCProperties",
                                                "_NCZARR_ATTR",
                                                "_Netcdf4Coordinates",
                                                "_Netcdf4Dimid",
                                                "_SuperblockVersion",
                                                "_nc3_strict",
                                                "_nczarr_attr"};
  if (name != "CLASS" && name != "NAME") return names.contains(name);
  return all.contains("CLASS") && all.at("CLASS").text == "DIMENSION_SCALE";
}

void drop_bookkeeping(Attributes& attributes) {
  const Attributes all = attributes;
  std::erase_if(attributes, [&](const auto& entry) { return is_bookkeeping(entry.first, all); });
}

bool is_netcdf_name(const std::string& name) {
  const auto is_control = [](unsigned char letter) { return letter < ' '; };
  const bool starts_well =
      !name.empty() && (std::isalnum(static_cast<unsigned char>(name[0])) != 0 || name[0] == '_' ||
                        static_cast<unsigned char>(name[0]) >= 0x80);
  return starts_well && name.find('/') == std::string::npos &&
         std::ranges::none_of(name, is_control) && name.back() != ' ';
}

}  // namespace

std::unique_ptr<ArrayWriter> open_array_writer(const Destination& destination,
                                               const std::string& attempt,
                                               DatasetDescription description) {
  description.attributes = destination.with_provenance(std::move(description.attributes));
  for (ArrayDescription& array : description.arrays) check_fill_value(destination, array);
  std::ranges::for_each(description.arrays, round_fill_values);
  if (destination.format() == Format::zarr) {
    std::ranges::for_each(description.arrays, drop_nan_among_missing_values);
  } else {
    drop_bookkeeping(description.attributes);
    for (ArrayDescription& array : description.arrays) drop_bookkeeping(array.attributes);
  }
  const auto open = destination.format() == Format::zarr ? open_zarr_writer : open_netcdf_writer;
  return open(destination, attempt, std::move(description));
}

// A table's chunks are encoded by its one writer, which deflate would slow down tenfold.
Bytes encode_chunk(Format format, bool is_table, std::span<const std::byte> values,
                   ElementType type) {
  if (format == Format::zarr) return blosc_encode(values, type.bytes);
  if (!is_table) return shuffle_and_deflate(values, type.bytes);
  return Bytes::copy_of({reinterpret_cast<const char*>(values.data()), values.size()});
}

void check_name(const Destination& destination, const std::string& name) {
  if (is_netcdf_name(name) && name.size() <= 200 && name != "zarr.json") return;
  throw BadInput(
      fmt::format("'{}' cannot name a variable or a dimension of {}: begin with a "
                  "letter, and use no slash",
                  name, destination.path()));
}

void check_attributes(const Destination& destination, const Attributes& attributes) {
  if (destination.format() == Format::zarr)
    refuse_infinity_among_missing_values(destination, attributes);
  if (destination.format() != Format::netcdf) return;
  for (const auto& [name, value] : attributes) {
    const bool is_reserved = name == "CLASS" || name == "NAME";
    if (is_bookkeeping(name, attributes) || (is_netcdf_name(name) && !is_reserved)) continue;
    throw BadInput(
        fmt::format("NetCDF allows no attribute named '{}' in {}: rename it, or write Zarr", name,
                    destination.path()));
  }
}

void check_type(const Destination& destination, const std::string& name, ElementType type) {
  using Kind = ElementType::Kind;
  const bool is_netcdf = destination.format() == Format::netcdf;
  const bool is_exotic = type.kind == Kind::complex || (type.kind == Kind::real && type.bytes == 2);
  const std::uint32_t max_bytes = type.kind == Kind::complex ? 16 : 8;
  if (type.is_string() || (type.bytes <= max_bytes && !(is_netcdf && is_exotic))) return;
  throw BadInput(fmt::format("{} cannot hold the type of {}; convert it{}", destination.path(),
                             name, is_exotic ? ", or write Zarr" : ""));
}

}  // namespace io
}  // namespace bw
