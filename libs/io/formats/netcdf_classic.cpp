// Follows the grammar in the "File Format Specifications" of the NetCDF guide. We do not use the
// library, because it does not tell where a variable lies, and it reads the missing part of a
// truncated file as zeros.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <set>

#include "base/arithmetic.hpp"
#include "io/data_type.hpp"
#include "io/formats/formats.hpp"

namespace bw::io {
namespace {

constexpr bool swapped = std::endian::native != std::endian::big;
constexpr std::int64_t max_bytes = std::int64_t{1} << 60;
constexpr std::int64_t header_step_bytes = 2 << 10;

std::int64_t padded(std::int64_t bytes) { return (bytes + 3) / 4 * 4; }

class Parser {
 public:
  explicit Parser(const InputFile& file) : file_(file) {}

  FileIndex parse() {
    version_ = number(4) & 0xff;
    if (version_ != 1 && version_ != 2 && version_ != 5) damaged();
    records_ = count();
    for (std::int64_t left = list(dimension_tag); left > 0; --left) {
      std::string name = text();
      dimensions_.push_back({std::move(name), count()});
      if (dimensions_.back().length == 0) {
        index_.unlimited_dimensions.push_back(dimensions_.back().name);
      }
    }
    index_.attributes = attributes();
    for (std::int64_t left = list(variable_tag); left > 0; --left) add_variable();
    place_variables();
    return std::move(index_);
  }

 private:
  enum Tag : std::uint64_t { dimension_tag = 10, variable_tag = 11, attribute_tag = 12 };
  struct Dimension {
    std::string name;
    std::int64_t length = 0;  // 0 for the record dimension
  };
  struct Place {
    std::int64_t offset = 0;
    std::int64_t bytes = 1;  // of one record, if it has records
    bool has_records = false;
  };

  [[noreturn]] void damaged() const {
    refuse(file_.path(), "truncated or damaged in its header; copy it again");
  }

  // Valid until the next call.
  std::string_view take(std::int64_t bytes) {
    if (bytes > file_.size() - position_) damaged();
    if (const std::int64_t have = std::ssize(header_); position_ + bytes > have) {
      const std::int64_t wanted =
          divide_up(position_ + bytes, header_step_bytes) * header_step_bytes;
      header_ += file_.read(have, std::min(wanted, file_.size()) - have);
    }
    position_ += bytes;
    return std::string_view(header_).substr(position_ - bytes, bytes);
  }
  std::string_view take_padded(std::int64_t bytes) { return take(padded(bytes)).substr(0, bytes); }
  std::int64_t number(int bytes) {
    const std::uint64_t value = big_endian(take(bytes));
    if (value > max_bytes) damaged();
    return static_cast<std::int64_t>(value);
  }
  std::int64_t count() { return number(version_ == 5 ? 8 : 4); }
  std::int64_t list(Tag expected) {
    const std::uint64_t tag = number(4);
    const std::int64_t length = count();
    if (tag != expected && length != 0) damaged();
    return length;
  }
  // A name ends at its first NUL, as it does for the NetCDF library.
  std::string text() {
    const std::string_view stored = take_padded(count());
    return std::string(stored.substr(0, stored.find('\0')));
  }
  std::int64_t product(std::int64_t a, std::int64_t b) const {
    if (b != 0 && a > max_bytes / b) damaged();
    return a * b;
  }

  DataType type() {
    constexpr std::int64_t last_classic_type = 11;
    const std::int64_t code = number(4);
    if (code == 0 || code > last_classic_type) damaged();
    return netcdf_type(code);
  }

  Attributes attributes() {
    Attributes all;
    for (std::int64_t left = list(attribute_tag); left > 0; --left) {
      const auto [entry, is_new] = all.try_emplace(text());
      if (!is_new) damaged();  // other programs would take either
      Attribute& attribute = entry->second;
      const DataType its_type = type();
      const std::string_view stored = take_padded(product(count(), bytes_of(its_type)));
      attribute = is_number(its_type) ? numeric_attribute(its_type, stored, swapped)
                                      : Attribute{its_type, std::string(stored)};
      std::erase(attribute.text, '\0');
    }
    return all;
  }

  void add_variable() {
    VariableInfo& variable = index_.variables.emplace_back();
    Place& place = places_.emplace_back();
    variable.name = text();
    if (!variable_names_.insert(variable.name).second) damaged();
    for (std::int64_t left = count(); left > 0; --left) {
      const std::int64_t id = count();
      if (id >= std::ssize(dimensions_)) damaged();
      const auto& [name, length] = dimensions_[id];
      if (length == 0 && !variable.shape.empty()) damaged();
      place.has_records |= length == 0;
      place.bytes = product(place.bytes, std::max<std::int64_t>(length, 1));
      variable.dimensions.push_back(name);
      variable.shape.push_back(length == 0 ? records_ : length);
    }
    variable.attributes = attributes();
    variable.type = type();
    place.bytes = product(place.bytes, bytes_of(variable.type));
    take(version_ == 5 ? 8 : 4);  // its size again, which overflows for a large variable
    place.offset = number(version_ == 1 ? 4 : 8);
  }

  std::int64_t record_bytes() const {
    const bool is_lone = std::ranges::count_if(places_, &Place::has_records) == 1;
    std::int64_t bytes = 0;
    for (const Place& place : places_) {
      if (place.has_records) bytes += is_lone ? place.bytes : padded(place.bytes);
      if (bytes > max_bytes) damaged();
    }
    return bytes;
  }

  // The fixed variables must lie apart, and so must the variables of one record, after them.
  void check_no_overlap(std::int64_t stride) const {
    std::vector<Place> places = places_;
    if (records_ == 0) std::erase_if(places, [](const Place& place) { return place.has_records; });
    std::ranges::sort(places, {}, &Place::offset);
    std::int64_t end = position_;
    std::optional<std::int64_t> record_end;
    for (const Place& place : places) {
      if (place.offset < end || (record_end && !place.has_records)) damaged();
      end = place.offset + place.bytes;
      if (place.has_records && !record_end) record_end = place.offset + stride;
      if (record_end && end > *record_end) damaged();
    }
  }

  void place_variables() {
    const std::int64_t stride = record_bytes();
    check_no_overlap(stride);
    std::int64_t needed = 0;
    for (std::size_t i = 0; i < places_.size(); ++i) {
      const Place& place = places_[i];
      Storage& storage = index_.storage.emplace_back(storage_for(index_.variables[i], swapped));
      storage.chunks = Contiguous{place.offset, stride};
      if (place.has_records && records_ != 1 && place.bytes != stride) storage.chunk_shape[0] = 1;
      if (place.has_records && records_ == 0) continue;
      const std::int64_t last = place.has_records ? product(records_ - 1, stride) : 0;
      needed = std::max(needed, place.offset + last + place.bytes);
    }
    if (file_.size() < needed) {
      refuse(file_.path(),
             fmt::format("truncated: it has {} bytes and its header calls for {}; copy it again",
                         file_.size(), needed));
    }
  }

  const InputFile& file_;
  std::string header_;  // as much of it as has been read
  std::int64_t position_ = 0;
  std::int64_t version_ = 0;
  std::int64_t records_ = 0;
  std::vector<Dimension> dimensions_;
  std::vector<Place> places_;
  std::set<std::string> variable_names_;
  FileIndex index_{file_.path(), file_.version()};
};

}  // namespace

DataType netcdf_type(std::uint64_t number) {
  using enum DataType;
  constexpr std::array types{other, int8,   text,   int16, int32,  float32, float64,
                             uint8, uint16, uint32, int64, uint64, text};
  return number < types.size() ? types[number] : other;
}

FileIndex inspect_netcdf_classic(const InputFile& file) { return Parser(file).parse(); }

std::optional<std::int64_t> classic_header_bytes(const FileIndex& file) {
  std::int64_t first_cell = file.version.stamp.bytes;
  for (const Storage& storage : file.storage) {
    if (std::holds_alternative<InMemory>(storage.chunks)) continue;
    const auto* place = std::get_if<Contiguous>(&storage.chunks);
    if (place == nullptr || storage.encoding.swapped != swapped) return std::nullopt;
    const bool is_field = storage.shape.size() > 1;
    if (is_field) first_cell = std::min(first_cell, place->offset);
  }
  return divide_up(std::max(first_cell, header_step_bytes), header_step_bytes) * header_step_bytes;
}

}  // namespace bw::io
