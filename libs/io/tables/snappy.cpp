#include "io/tables/snappy.hpp"

#include "io/data_type.hpp"
#include "io/tables/thrift_cursor.hpp"

namespace bw::io::parquet {

// The two low bits of each tag tell a literal from the three kinds of copy.
std::string decode_snappy(std::string_view compressed, std::size_t bytes) {
  constexpr const char* otherwise = "a page cannot be decompressed";
  Cursor in(compressed);
  expect(in.varint() == bytes, otherwise);
  std::string out(bytes, '\0');
  std::size_t at = 0;
  while (!in.rest().empty()) {
    const std::size_t tag = in.byte();
    std::size_t length = tag / 4 + 1;
    if (tag % 4 == 0) {
      if (length > 60) length = little_endian(in.take(length - 60)) + 1;
      expect(length <= bytes - at, otherwise);
      at += in.take(length).copy(&out[at], length);
      continue;
    }
    const std::size_t distance =
        tag % 4 == 1 ? tag / 32 * 256 + in.byte() : little_endian(in.take(tag % 4 == 2 ? 2 : 4));
    if (tag % 4 == 1) length = tag / 4 % 8 + 4;
    expect(distance > 0 && distance <= at && length <= bytes - at, otherwise);
    for (const std::size_t end = at + length; at < end; ++at) out[at] = out[at - distance];
  }
  expect(at == bytes, otherwise);
  return out;
}

}  // namespace bw::io::parquet
