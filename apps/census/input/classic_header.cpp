#include "census/input/classic_header.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <filesystem>
#include <fstream>

namespace census {
namespace {

std::uint64_t padded(std::uint64_t bytes) { return (bytes + 3) / 4 * 4; }

// Follows the grammar in the "File Format Specifications" of the NetCDF guide.
class Parser {
 public:
  Parser(const std::string& path, std::uint64_t file_bytes)
      : path_(path), file_(path, std::ios::binary), file_bytes_(file_bytes) {
    if (!file_)
      throw bw::BadInput(fmt::format("{}: cannot be opened; check its permissions", path));
  }

  std::optional<ClassicHeader> parse() {
    const std::uint64_t magic = number(4);
    version_ = magic & 0xff;
    if (magic >> 8 != 0x434446 /* "CDF" */) return std::nullopt;
    const std::uint64_t records = count();
    for (std::uint64_t left = list(); left > 0; --left) {
      skip(count());
      dimensions_.push_back(count());
    }
    skip_attributes();
    ClassicHeader header;
    for (std::uint64_t left = list(); left > 0; --left) header.variables.push_back(variable());
    header.record_bytes = record_bytes(header.variables);
    check_length(header, records);
    return header;
  }

 private:
  [[noreturn]] void damaged() const {
    throw bw::BadInput(fmt::format("{}: truncated or damaged in its header; copy it again", path_));
  }

  std::uint64_t number(int bytes) {
    std::uint64_t value = 0;
    for (; bytes > 0; --bytes) value = value << 8 | static_cast<std::uint8_t>(file_.get());
    if (!file_) damaged();
    return value;
  }
  std::uint64_t count() { return number(version_ == 5 ? 8 : 4); }
  std::uint64_t list() {
    number(4);  // what it is a list of
    return count();
  }
  void skip(std::uint64_t bytes) {
    if (bytes > file_bytes_) damaged();
    file_.ignore(static_cast<std::streamsize>(padded(bytes)));
  }

  std::uint64_t type_bytes() {
    constexpr std::array<std::uint64_t, 12> sizes{0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};
    const std::uint64_t type = number(4);
    if (type >= sizes.size()) damaged();
    return sizes[type];
  }

  void skip_attributes() {
    for (std::uint64_t left = list(); left > 0; --left) {
      skip(count());
      const std::uint64_t each = type_bytes();
      skip(each * count());
    }
  }

  ClassicHeader::Variable variable() {
    ClassicHeader::Variable variable{.bytes = 1};
    skip(count());
    for (std::uint64_t left = count(); left > 0; --left) {
      const std::uint64_t dimension = count();
      if (dimension >= dimensions_.size()) damaged();
      variable.has_records |= dimensions_[dimension] == 0;
      variable.bytes *= std::max<std::uint64_t>(dimensions_[dimension], 1);
    }
    skip_attributes();
    variable.bytes *= type_bytes();
    count();  // its size again, which overflows for a large variable
    variable.offset = number(version_ == 1 ? 4 : 8);
    return variable;
  }

  static std::uint64_t record_bytes(std::vector<ClassicHeader::Variable> variables) {
    std::erase_if(variables, [](const auto& variable) { return !variable.has_records; });
    if (variables.size() == 1) return variables[0].bytes;  // a lone one is not padded
    std::uint64_t bytes = 0;
    for (const auto& variable : variables) bytes += padded(variable.bytes);
    return bytes;
  }

  void check_length(const ClassicHeader& header, std::uint64_t records) const {
    std::uint64_t needed = 0;
    for (const auto& variable : header.variables) {
      if (variable.has_records && records == 0) continue;
      const std::uint64_t last = variable.has_records ? (records - 1) * header.record_bytes : 0;
      needed = std::max(needed, variable.offset + last + variable.bytes);
    }
    if (file_bytes_ < needed) {
      throw bw::BadInput(
          fmt::format("{}: truncated: it has {} bytes and its header calls for {}; copy it again",
                      path_, file_bytes_, needed));
    }
  }

  const std::string& path_;
  std::ifstream file_;
  std::uint64_t file_bytes_;
  std::uint64_t version_ = 0;
  std::vector<std::uint64_t> dimensions_;  // 0 for the record dimension
};

}  // namespace

std::optional<ClassicHeader> ClassicHeader::read(const std::string& path) {
  std::error_code error;
  const std::uint64_t file_bytes = std::filesystem::file_size(path, error);
  if (error) throw bw::BadInput(fmt::format("{}: {}", path, error.message()));
  return Parser(path, file_bytes).parse();
}

}  // namespace census
