#include "io/output/array_writer.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cmath>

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

}  // namespace

std::unique_ptr<ArrayWriter> open_array_writer(const Destination& destination,
                                               const std::string& attempt,
                                               DatasetDescription description) {
  description.attributes = destination.with_provenance(std::move(description.attributes));
  for (ArrayDescription& array : description.arrays) check_fill_value(destination, array);
  std::ranges::for_each(description.arrays, round_fill_values);
  const auto open = destination.format() == Format::zarr ? open_zarr_writer : open_netcdf_writer;
  return open(destination, attempt, std::move(description));
}

// A table's chunks are encoded by its one writer, which deflate would slow down tenfold.
Bytes encode_chunk(Format format, std::span<const std::byte> values, ElementType type) {
  if (format == Format::zarr) return blosc_encode(values, type.bytes);
  return shuffle_and_deflate(values, type.bytes);
}

void check_name(const Destination& destination, const std::string& name) {
  const auto is_control = [](unsigned char letter) { return letter < ' '; };
  const bool starts_well =
      !name.empty() && (std::isalnum(static_cast<unsigned char>(name[0])) != 0 || name[0] == '_' ||
                        static_cast<unsigned char>(name[0]) >= 0x80);
  if (starts_well && name.find('/') == std::string::npos && name.size() <= 200 &&
      std::ranges::none_of(name, is_control) && name.back() != ' ' && name != "zarr.json") {
    return;
  }
  throw BadInput(
      fmt::format("'{}' cannot name a variable or a dimension of {}: begin with a "
                  "letter, and use no slash",
                  name, destination.path()));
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
