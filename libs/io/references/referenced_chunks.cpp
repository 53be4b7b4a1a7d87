#include <algorithm>
#include <cstring>

#include "io/references/references.hpp"

namespace bw::io {
namespace {

// The chunks of one array that are written in the references themselves.
class InlinedChunks final : public InputFile {
 public:
  InlinedChunks(const std::string& path, Bytes bytes)
      : InputFile(path, {{.bytes = static_cast<std::int64_t>(bytes.size())}}),
        bytes_(std::move(bytes)) {}

  bool is_on_shared_file_system() const override { return false; }

 private:
  void read_cells(std::int64_t offset, Buffers outs) const override {
    for (const std::span<std::byte> out : outs) {
      std::copy_n(bytes_.data() + offset, out.size(), out.data());
      offset += std::ssize(out);
    }
  }

  Bytes bytes_;
};

}  // namespace

ChunkLocation locate_referenced_chunk(const Storage& storage, std::int64_t chunk,
                                      std::uint64_t opening) {
  const auto& chunks = std::get<ReferencedChunks>(storage.chunks);
  const auto found =
      std::ranges::lower_bound(chunks.entries, chunk, {}, &ReferencedChunks::Entry::chunk);
  if (found == chunks.entries.end() || found->chunk != chunk) return {};
  const auto [number, offset, bytes] = found->place;
  if (number == ReferencedChunks::Place::no_file)
    return {std::make_shared<InlinedChunks>(storage.directory, chunks.inlined), offset, bytes};
  const ReferencedChunks::File& file = chunks.files[number];
  return {InputFile::open_cached(file.path, file.version, opening), offset, bytes};
}

}  // namespace bw::io
