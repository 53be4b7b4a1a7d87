#include "io/output/bucket_parts.hpp"

#include "io/output/bucket.hpp"
#include "io/output/piece.hpp"

namespace bw::io {
namespace {

struct Errand {
  objects::Upload upload;
  int number = 0;
  std::vector<Slice> slices;
};

}  // namespace

StoredPart store_part(const objects::Upload& upload, int number, const Bytes& bytes) {
  return {objects::Client().put_part(upload, number, bytes.text()), bytes.size(), md5_of(bytes)};
}

std::optional<StoredPart> store_part_by_errand(const Destination& destination,
                                               const objects::Upload& upload, int number,
                                               std::span<const Slice> slices) {
  Errand errand{upload, number, {slices.begin(), slices.end()}};
  std::uint64_t bytes = 0;
  for (auto& [part, offset, size] : errand.slices) {
    if (part.file.empty()) part.bytes = part.bytes.slice(std::exchange(offset, 0), size);
    bytes += size;
  }
  const std::optional<Bytes> result = destination.runners().ask(to_bytes(errand), bytes);
  if (!result) return std::nullopt;
  return from_bytes<StoredPart>(*result);
}

Bytes run_errand_for_part(const Destination& destination, const Bytes& errand) {
  const auto [upload, number, slices] = from_bytes<Errand>(errand);
  return to_bytes(store_part(upload, number, read_slices(destination, slices)));
}

}  // namespace bw::io
