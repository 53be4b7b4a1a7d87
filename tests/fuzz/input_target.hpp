#pragma once

// For the targets that parse an analyst's files.

#include <sys/mman.h>
#include <unistd.h>

#include "io/file_index.hpp"
#include "io/stored_array.hpp"
#include "target.hpp"

namespace bw::fuzz {

// The path of a file with this content. The next call replaces it.
inline std::string file_with(std::string_view content) {
  static const int file = ::memfd_create("input", 0);
  BW_REQUIRE(::ftruncate(file, 0) == 0 &&
             ::pwrite(file, content.data(), content.size(), 0) == std::ssize(content));
  return "/proc/self/fd/" + std::to_string(file);
}

inline std::string little_endian_bytes(std::uint64_t value, int bytes) {
  std::string text;
  for (; bytes > 0; --bytes, value >>= 8) text += static_cast<char>(value);
  return text;
}

// Loads the first and the last few chunks of each variable. Throws BadInput.
inline void load_some_chunks(io::FileIndex index) {
  constexpr std::int64_t max_chunk_bytes = 4 << 20;
  const auto file = std::make_shared<const io::FileIndex>(std::move(index));
  for (std::size_t variable = 0; variable < file->variables.size(); ++variable) {
    if (!file->storage[variable].unreadable.empty()) continue;
    const io::StoredArray array(file, variable);
    if (array.decoded_bytes() > max_chunk_bytes) continue;
    std::vector<std::byte> cells(array.decoded_bytes());
    const std::int64_t count = array.chunk_counts().product();
    for (const std::int64_t chunk : {std::int64_t{0}, std::int64_t{1}, count / 2, count - 1}) {
      if (chunk >= 0 && chunk < count) array.load(chunk, cells);
    }
  }
}

// Whether `read` took its input. A refusal must be one line.
bool is_taken(const auto& read) {
  try {
    read();
    return true;
  } catch (const BadInput& error) {
    BW_REQUIRE(std::string_view(error.what()).find('\n') == std::string_view::npos);
    return false;
  }
}

}  // namespace bw::fuzz
