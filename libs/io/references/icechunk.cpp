#include "io/references/icechunk.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <zstd.h>

#include <memory>

#include "io/data_type.hpp"
#include "io/formats/zarr_json.hpp"

namespace bw::io {
namespace {

using zarr::require;

// A table of FlatBuffers. Its fields are numbered as in Icechunk's snapshot.fbs and manifest.fbs.
class Table {
 public:
  // `at` holds the distance to it.
  Table(std::string_view buffer, std::uint64_t at) : buffer_(buffer), start_(target(at)) {}

  bool has(int field) const { return place_of(field) != 0; }
  std::string_view fixed(int field, std::uint64_t bytes) const {
    return at(required(field), bytes);
  }
  std::uint64_t number(int field, std::uint64_t bytes) const {
    return has(field) ? little_endian(fixed(field, bytes)) : 0;
  }
  std::string_view vector(int field, std::uint64_t element_bytes = 1) const {
    const std::uint64_t start = target(required(field));
    return at(start + 4, little_endian(at(start, 4)) * element_bytes);
  }
  Table table(int field) const { return {buffer_, required(field)}; }
  void for_each_table(int field, const auto& visit) const {
    const std::string_view all = vector(field, 4);
    for (std::size_t i = 0; i < all.size(); i += 4)
      visit(Table(buffer_, all.data() - buffer_.data() + i));
  }

 private:
  std::string_view at(std::uint64_t offset, std::uint64_t bytes) const {
    require(offset <= buffer_.size() && bytes <= buffer_.size() - offset, "it is cut short");
    return buffer_.substr(offset, bytes);
  }
  std::uint64_t target(std::uint64_t from) const { return from + little_endian(at(from, 4)); }
  std::uint64_t place_of(int field) const {  // 0 if it is absent
    const std::uint64_t list = start_ - static_cast<std::int32_t>(little_endian(at(start_, 4)));
    const std::uint64_t entry = 4 + 2 * field;
    const std::uint64_t offset =
        entry < little_endian(at(list, 2)) ? little_endian(at(list + entry, 2)) : 0;
    return offset == 0 ? 0 : start_ + offset;
  }
  std::uint64_t required(int field) const {
    require(has(field), "it lacks a field");
    return place_of(field);
  }

  std::string_view buffer_;
  std::uint64_t start_;
};

// After the mark come the writer's name, the version, the kind of file and its compression.
std::string body_of(std::string_view file, char kind) {
  constexpr std::size_t header_bytes = 39;
  constexpr std::size_t max_growth = 1000;
  require(file.size() >= header_bytes &&
              file.starts_with("ICE\xf0\x9f\xa7\x8a"
                               "CHUNK") &&
              (file[36] == 1 || file[36] == 2) && file[37] == kind && (file[38] & ~1) == 0,
          "it is in an unknown format");
  if (file[38] == 0) return std::string(file.substr(header_bytes));
  const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(),
                                                                        ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  constexpr int max_window_log = 25;
  ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax, max_window_log);
  std::string body;
  ZSTD_inBuffer in{file.data(), file.size(), header_bytes};
  for (std::size_t left = 1; left != 0;) {
    const std::size_t before = body.size();
    body.resize(before + ZSTD_DStreamOutSize());
    ZSTD_outBuffer out{body.data(), body.size(), before};
    left = ZSTD_decompressStream(context.get(), &out, &in);
    require(ZSTD_isError(left) == 0 && (left == 0 || out.pos == out.size || in.pos < in.size) &&
                out.pos <= max_growth * file.size(),
            "it cannot be decompressed");
    body.resize(out.pos);
  }
  require(in.pos == in.size, "it goes on after its end");
  return body;
}

// The name of a file: 12 bytes in Crockford's base 32.
std::string name_of(std::string_view id) {
  __uint128_t bits = 0;
  for (const char byte : id) bits = bits << 8 | static_cast<std::uint8_t>(byte);
  std::string name;
  for (int shift = 95; shift >= 0; shift -= 5)
    name += "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[static_cast<int>(bits << 4 >> shift & 31)];
  return name;
}

std::string inlined(std::string_view bytes) {
  std::string text(sodium_base64_ENCODED_LEN(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return "base64:" + text;
}

// A manifest may still list chunks that a later one has taken over, so only those count that lie
// within the extents which the snapshot gives it.
void add_chunk(const Table& chunk, std::string_view extents, std::string key,
               const std::string& root, std::string& json) {
  enum Field : std::uint8_t { index, bytes, offset, length, chunk_id };
  const std::string_view position = chunk.vector(index, 4);
  require(extents.size() == 2 * position.size(), "a chunk does not have its array's axes");
  for (std::size_t at = 0; at < position.size(); at += 4) {
    const std::uint64_t along = little_endian(position.substr(at, 4));
    if (along < little_endian(extents.substr(2 * at, 4)) ||
        along >= little_endian(extents.substr(2 * at + 4, 4))) {
      return;
    }
    key += fmt::format("/{}", along);
  }
  const Json value = chunk.has(chunk_id)
                         ? Json::array({root + "/chunks/" + name_of(chunk.fixed(chunk_id, 12)),
                                        chunk.number(offset, 8), chunk.number(length, 8)})
                         : Json(inlined(chunk.vector(bytes)));
  json += fmt::format(",{}:{}", Json(key).dump(), value.dump());
}

}  // namespace

std::string references_of_icechunk(const std::string& root, const std::string& snapshot,
                                   std::string_view array, const ReadFromRepository& read) try {
  enum NodeField : std::uint8_t { id, path, document, kind, data };
  constexpr int nodes = 2;
  constexpr int manifests = 2;
  const std::string name(array.substr(array.rfind('/') + 1));
  const std::string body = body_of(read("snapshots/" + snapshot), 1);
  std::optional<Table> node;
  Table(body, 0).for_each_table(nodes, [&](const Table& one) {
    if (one.vector(path) == array) node = one;
  });
  if (!node || node->number(kind, 1) != 1) throw Malformed("it has no such array");
  std::string json =
      fmt::format("{{{}:\"{}\"", Json(name + "/zarr.json").dump(), inlined(node->vector(document)));
  std::size_t bytes_read = 0;
  node->table(data).for_each_table(manifests, [&](const Table& link) {
    const std::string manifest = body_of(read("manifests/" + name_of(link.fixed(0, 12))), 2);
    bytes_read += body.size() + manifest.size();
    Table(manifest, 0).for_each_table(1, [&](const Table& of_array) {
      if (of_array.fixed(0, 8) != node->fixed(id, 8)) return;
      of_array.for_each_table(1, [&](const Table& chunk) {
        add_chunk(chunk, link.vector(1, 8), name + "/c", root, json);
        require(json.size() < (root.size() + 8) * bytes_read, "its tables overlap");
      });
    });
  });
  return json + "}";
} catch (const Json::exception& error) {
  throw Malformed(error.what());
}

std::string storage_of_icechunk(std::string_view session) try {
  return Json::from_msgpack(session).at(2).dump();
} catch (const Json::exception&) {  // whose message may quote a key
  throw Malformed("the session is in an unknown format");
}

}  // namespace bw::io
