#pragma once

#include "io/data_type.hpp"
#include "io/input_file.hpp"

namespace bw::io {

inline constexpr std::uint64_t hdf5_no_address = UINT64_MAX;
inline constexpr std::int64_t hdf5_address_bytes = 8;

[[noreturn]] inline void damaged_index(const InputFile& file) {
  file.damaged("its index of chunks is damaged");
}

// Reads little-endian fields from bytes of an HDF5 file, which must outlive it.
class Hdf5Fields {
 public:
  Hdf5Fields(const InputFile& file, std::string_view bytes) : file_(file), rest_(bytes) {}

  std::size_t left() const { return rest_.size(); }
  std::string_view take(std::size_t bytes) {
    if (bytes > left()) damaged_index(file_);
    return std::exchange(rest_, rest_.substr(bytes)).substr(0, bytes);
  }
  std::uint64_t number(std::size_t bytes) { return little_endian(take(bytes)); }
  std::uint64_t address() { return number(hdf5_address_bytes); }

 private:
  const InputFile& file_;
  std::string_view rest_;
};

// How many of these bytes lie before the end of the file. All addresses count from `base`.
inline std::uint64_t hdf5_bytes_within(const InputFile& file, std::int64_t base,
                                       std::uint64_t address, std::uint64_t bytes) {
  const auto size = static_cast<std::uint64_t>(std::max<std::int64_t>(file.size() - base, 0));
  if (address >= size) damaged_index(file);
  return std::min(bytes, size - address);
}

// For the headers, which lie together, so that what is fetched around one piece serves the next.
inline std::string read_hdf5_bytes(const InputFile& file, std::int64_t base, std::uint64_t address,
                                   std::uint64_t bytes) {
  return file.read(base + address, hdf5_bytes_within(file, base, address, bytes));
}

// For a node of an index. It lies among the chunks, so nothing is fetched around it.
inline std::string read_hdf5_node(const InputFile& file, std::int64_t base, std::uint64_t address,
                                  std::uint64_t bytes) {
  std::string node(hdf5_bytes_within(file, base, address, bytes), '\0');
  file.read(base + address, std::as_writable_bytes(std::span(node)));
  return node;
}

}  // namespace bw::io
