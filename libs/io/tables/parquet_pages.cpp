#include "io/tables/parquet_pages.hpp"

#include <libdeflate.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "io/codecs.hpp"
#include "io/data_type.hpp"
#include "io/lz4_block.hpp"
#include "io/tables/snappy.hpp"

namespace bw::io::parquet {
namespace {

// A page may be larger than these only in proportion to its stored size.
constexpr std::int64_t max_page_values = 1 << 20;
constexpr std::int64_t max_page_bytes = 48 << 20;

std::string decompressed(std::string_view stored, Compression compression, std::size_t bytes) try {
  if (compression == Compression::snappy) return decode_snappy(stored, bytes);
  if (compression == Compression::none) {
    expect(stored.size() == bytes, "a page has an impossible size");
    return std::string(stored);
  }
  std::string text(bytes, '\0');
  const auto in = std::as_bytes(std::span(stored));
  const auto out = std::as_writable_bytes(std::span(text));
  if (compression == Compression::gzip || compression == Compression::zstd) {
    const Codec codec{compression == Compression::gzip ? Codec::Kind::gzip : Codec::Kind::zstd};
    decode_chunk({&codec, 1}, 0, {std::ssize(text)}, in, out);
  } else {
    expect(decode_lz4(in, out), "a page cannot be decompressed");
  }
  return text;
} catch (const Malformed&) {
  throw Damaged("a page cannot be decompressed");
}

// The ids of the fields are those of parquet.thrift.
struct Page {
  enum Kind : std::uint8_t { data, index, dictionary, data_version2 };

  explicit Page(Cursor& in) {
    std::int64_t stored_bytes = 0;
    const auto read_own_header = [&](std::uint64_t id, bool is_version2) {
      if (id == 1) count = in.integer();
      if (id == (is_version2 ? 4 : 2)) encoding = in.integer();
      if (id == 3 && kind == data) level_encoding = in.integer();
      if (id == 5 && is_version2) level_bytes = in.integer();
      if (id == 7 && is_version2) is_compressed = in.boolean();
    };
    in.fields([&](auto id) {
      if (id == 1) kind = in.integer();
      if (id == 2) bytes = in.integer();
      if (id == 3) stored_bytes = in.integer();
      if (id == 4) crc = static_cast<std::uint32_t>(in.integer());
      if (id == 5 || id == 7 || id == 8) in.fields([&](auto of) { read_own_header(of, id == 8); });
    });
    stored = in.take(stored_bytes);
    expect(kind == data || kind == dictionary || kind == data_version2,
           "a page is of no known kind");
    expect(count >= 0 && count <= std::max(max_page_values, 256 * stored_bytes) && bytes >= 0 &&
               bytes <= std::max(max_page_bytes, 2048 * stored_bytes) && level_bytes >= 0 &&
               level_bytes <= std::min(bytes, stored_bytes),
           "a page has an impossible size");
  }

  // In version 2, the marks of nulls come before this, and are not compressed.
  std::string body(const StoredGroup::Chunk& chunk) const {
    expect(crc ? libdeflate_crc32(0, stored.data(), stored.size()) == *crc : !chunk.is_ours,
           "a page does not match its checksum");
    if (bytes == level_bytes) return "";
    return decompressed(stored.substr(level_bytes),
                        is_compressed ? chunk.compression : Compression::none, bytes - level_bytes);
  }

  std::int64_t kind = data;
  std::int64_t count = 0;
  std::int64_t bytes = 0;
  std::int64_t encoding = 0;
  std::int64_t level_encoding = 0;
  std::int64_t level_bytes = 0;
  bool is_compressed = true;
  std::optional<std::uint32_t> crc;
  std::string_view stored;
};

// No checksum covers the header of a page, so that of our own must say what we always write.
PageEncoding our_encoding(Physical physical) {
  if (physical == Physical::boolean) return PageEncoding::plain;
  if (physical == Physical::text) return PageEncoding::dictionary;
  return physical <= Physical::int64 ? PageEncoding::deltas : PageEncoding::byte_planes;
}

// Whether each value is there, as 1 or 0. It takes them off the page's body, if they are in that.
Values read_presence(const Page& page, Cursor& body) {
  if (page.kind == Page::data_version2)
    return read_runs(Cursor(page.stored.substr(0, page.level_bytes)), 1, page.count);
  expect(page.level_encoding == static_cast<int>(PageEncoding::runs),
         "a page has an unknown encoding");
  return read_runs(Cursor(body.take(little_endian(body.take(4)))), 1, page.count);
}

}  // namespace

DecodedValues decode_pages(std::string_view pages, const StoredColumn& column,
                           const StoredGroup::Chunk& chunk, std::int64_t first,
                           std::int64_t count) {
  DecodedValues decoded;
  Values dictionary;
  for (Cursor in(pages); std::ssize(decoded.values) < count;) {
    const Page page(in);
    if (page.kind != Page::dictionary && first >= page.count) {
      first -= page.count;
      continue;
    }
    const std::string text = page.body(chunk);
    Cursor body(text);
    if (page.kind == Page::dictionary) {
      dictionary = read_values(body, 0, column, page.count, {}, decoded.words);
      continue;
    }
    expect(!chunk.is_ours || page.encoding == static_cast<int>(our_encoding(column.physical)),
           "a page has an unknown encoding");
    const Values presence = column.is_nullable ? read_presence(page, body) : Values();
    const Values present =
        read_values(body, page.encoding, column, page.count - std::ranges::count(presence, 0),
                    dictionary, decoded.words);
    const std::int64_t end = std::min(page.count, first + count - std::ssize(decoded.values));
    decoded.is_null.resize(decoded.values.size() + end - first);
    if (std::ssize(present) == page.count) {
      decoded.values.insert(decoded.values.end(), present.begin() + first, present.begin() + end);
    } else {
      auto next =
          present.begin() + (first - std::count(presence.begin(), presence.begin() + first, 0));
      for (std::int64_t i = first; i < end; ++i) {
        decoded.is_null[decoded.values.size()] = presence[i] == 0;
        decoded.values.push_back(presence[i] == 0 ? INT64_MIN : *next++);
      }
    }
    first = 0;
  }
  return decoded;
}

}  // namespace bw::io::parquet
