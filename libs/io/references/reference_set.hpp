#pragma once

// Kerchunk's references as they are written: the keys of a Zarr store, each with its bytes or with
// the place of those in another file. See journal/references.md.

#include <map>
#include <unordered_map>

#include "io/formats/zarr_json.hpp"

namespace bw::io {

// Its functions throw Malformed.
class ReferenceSet {
 public:
  using Place = ReferencedChunks::Place;
  struct Array {
    std::vector<std::pair<std::string, Place>> places;  // by key within the array
    std::string inlined;
  };

  // `value` is the bytes as text, a document, [URL] or [URL, OFFSET, BYTES].
  void add(std::string_view key, const Json& value);
  Place place_in_file(const std::string& url, std::int64_t offset, std::int64_t bytes);
  // Appends the bytes, which may be in base64, to `inlined`.
  static Place place_inline(std::string_view text, std::string& inlined);

  // By the key's part before its first slash. The store's own documents are under "".
  std::map<std::string, Array, std::less<>> arrays;
  std::vector<std::string> urls;  // by Place::file

 private:
  std::unordered_map<std::string, std::int64_t> numbers_of_urls_;
};

// Of version 0 or 1. A few bytes of generators can stand for any number of references, hence the
// limit. Throws Malformed or a nlohmann::json::exception.
ReferenceSet parse_references(std::string json, std::int64_t max_generated = 1 << 24);

}  // namespace bw::io
