#include "io/output/piece.hpp"

#include <fmt/format.h>

#include <blockwork/detail/piece_lost.hpp>
#include <blockwork/errors.hpp>
#include <cinttypes>

#include "base/threads.hpp"

namespace bw::io {
namespace {

// What the log holds in place of the parts.
struct Receipt {
  PieceOrigin origin;
  std::string folder;
  std::uint64_t serial = 0;  // with the folder, it makes the piece's hash unlike any other's
  std::vector<std::pair<std::uint64_t, Hash>> parts;  // the size and the checksum of each
  Hash contents{};  // of a copy in a folder, since a checksum there cannot stand for the bytes
};

struct LoggedPiece {
  Bytes header;
  Use use = Use::copy;
  std::vector<Bytes> parts;
  std::optional<Receipt> receipt{};
};

// The name has the hash by which the log knows the piece, so the log's index alone tells which
// files it needs.
std::string name_of_file(const Receipt& receipt, Hash piece, std::size_t index) {
  return fmt::format("{}/{}-{}-{}-{:016x}{:016x}.{}", receipt.folder, receipt.origin.epoch.value,
                     receipt.origin.block.value, receipt.origin.window, piece.high, piece.low,
                     index);
}

std::string prefix_of_folders(RunId run) {
  return fmt::format("{}{:016x}-", pieces_prefix, run.value);
}

}  // namespace

std::optional<StagedPiece> piece_of_file(const std::string& file, RunId run) {
  if (!file.starts_with(prefix_of_folders(run))) return std::nullopt;
  std::uint64_t epoch = 0;
  std::uint64_t block = 0;
  std::int64_t window = 0;
  Hash hash;
  // NOLINTNEXTLINE(cert-err34-c): only our own names are in the area
  if (std::sscanf(file.c_str(),
                  "%*[^/]/%" SCNu64 "-%" SCNu64 "-%" SCNd64 "-%16" SCNx64 "%16" SCNx64, &epoch,
                  &block, &window, &hash.high, &hash.low) != 5) {
    return std::nullopt;
  }
  return StagedPiece{{Epoch(epoch), BlockId(block), window}, hash};
}

Bytes make_piece(Bytes header, std::vector<Bytes> parts, Use use) {
  return to_bytes(LoggedPiece{std::move(header), use, std::move(parts)});
}

Piece open_piece(const Bytes& piece) {
  auto logged = from_bytes<LoggedPiece>(piece);
  Piece opened{std::move(logged.header), {}};
  for (Bytes& part : logged.parts) opened.parts.push_back({std::move(part)});
  if (!logged.receipt) return opened;
  const Hash name = hash_of(piece);
  for (std::uint64_t offset = 0; const auto& [size, hash] : logged.receipt->parts) {
    const std::size_t file = logged.use == Use::adopt ? opened.parts.size() : 0;
    opened.parts.push_back({{}, name_of_file(*logged.receipt, name, file), offset, size, hash});
    if (logged.use == Use::copy) offset += size;
  }
  return opened;
}

std::optional<Hash> contents_of_staged(const Destination& destination, const Bytes& piece) {
  if (from_bytes<LoggedPiece>(piece).use == Use::adopt && !destination.is_in_bucket())
    return std::nullopt;
  return digest_of_staged(piece);
}

std::optional<Hash> digest_of_staged(const Bytes& piece) {
  const auto logged = from_bytes<LoggedPiece>(piece);
  if (!logged.receipt) return std::nullopt;
  return hash_of(to_bytes(logged.header, logged.receipt->parts, logged.receipt->contents));
}

Bytes read_part(const Destination& destination, const Part& part) {
  if (part.file.empty()) return part.bytes;
  Bytes bytes = destination.area().load(part.file, part.offset, part.size);
  if (destination.area().checksum(bytes) != part.hash)
    fail_for_bad_part(destination, part, bytes.size());
  destination.count_progress();
  return bytes;
}

Bytes read_slices(const Destination& destination, std::span<const Slice> slices) {
  constexpr std::size_t threads = 8;
  std::vector<std::uint64_t> offsets{0};
  for (const Slice& slice : slices) offsets.push_back(offsets.back() + slice.size);
  Bytes all(offsets.back());
  in_parallel(slices.size(), threads, [&](std::size_t i) {
    const auto& [part, offset, size] = slices[i];
    std::copy_n(read_part(destination, part).slice(offset, size).data(), size,
                all.data() + offsets[i]);
  });
  return all;
}

void fail_for_bad_part(const Destination& destination, const Part& part, std::size_t bytes_found) {
  throw detail::PieceLost(fmt::format(
      "cannot write {}: the piece {} in the staging area beside it is {}; to compute it again: "
      "blockwork resume --from-start",
      destination.path(), part.file, bytes_found == 0 ? "missing" : "damaged"));
}

Bytes PieceStager::stage(const Destination& destination, Bytes piece, const PieceOrigin& origin) {
  StagingArea& area = destination.area();
  if (!area.is_shared()) return piece;
  auto logged = from_bytes<LoggedPiece>(piece);
  if (logged.use == Use::copy && !area.is_worth_copying(piece.size())) return piece;
  if (folder_.empty()) folder_ = prefix_of_folders(destination.context().run) + random_word();
  Receipt& receipt = logged.receipt.emplace(Receipt{origin, folder_, pieces_++, {}});
  std::vector<Bytes> contents = std::exchange(logged.parts, {});
  for (const Bytes& part : contents) receipt.parts.emplace_back(part.size(), area.checksum(part));
  if (logged.use == Use::copy) {
    contents = {Bytes::joined(contents)};
    if (!destination.is_in_bucket()) receipt.contents = hash_of(contents.front());
  }

  Bytes for_the_log = to_bytes(logged);
  const Hash name = hash_of(for_the_log);
  std::vector<StagingArea::File> files;
  for (Bytes& one : contents) files.emplace_back(name_of_file(receipt, name, files.size()), one);
  try {
    area.store(files);
  } catch (const JobFailed&) {
    return piece;
  }
  return for_the_log;
}

}  // namespace bw::io
