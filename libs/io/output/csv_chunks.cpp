#include "io/output/csv_chunks.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "io/output/files.hpp"
#include "io/output/chunked_table_writer.hpp"
#include "io/output/compression.hpp"

namespace bw::io {
namespace {

Bytes text_of(std::span<const RowSlice> slices) {
  std::size_t bytes = 0;
  for (const RowSlice& slice : slices) bytes += slice.end() - slice.begin();
  Bytes text(bytes);
  fill_chunk(slices, 0, 1, decompress_text, text.data());
  return text;
}

fs::path shared_text(const Destination& destination) {
  return fs::path(destination.path()).parent_path() / destination.name_of_area() / "text";
}

class TextSink final : public ChunkSink {
 public:
  TextSink(TableBase& table, const std::string& attempt)
      : table_(table), draft_(table.destination().area().open(attempt)) {
    if (table.destination().is_in_bucket()) return;
    file_.emplace(table.destination(), is_trial("in-place") ? shared_text(table.destination()) : draft_->path(), O_RDWR | O_CREAT);
  }

  void put_range(std::int64_t index, const Part& part, bool is_finished) {
    if (!file_) return draft_->put_range(index, part);
    const Destination& destination = table_.destination();
    off_t offset = index * Draft::range_bytes;
    if (is_finished && is_trial("in-place")) {
      thread_local const Bytes room(Draft::range_bytes);
      destination.check(::pread(file_->fd(), room.data(), room.size(), offset) == Draft::range_bytes &&
                        hash_of(room) == from_bytes<Hash>(part.bytes));
      return;
    }
    if (part.file.empty()) return file_->write(offset, part.bytes.text());
    thread_local const Bytes room(Draft::range_bytes);
    const OpenFile from(destination, shared_text(destination).parent_path() / part.file, O_RDONLY);
    destination.check(::pread(from.fd(), room.data(), room.size(), 0) == Draft::range_bytes && hash_of(room) == part.hash);
    off_t to = offset;
    destination.check(::copy_file_range(from.fd(), nullptr, file_->fd(), &to, Draft::range_bytes, 0) == Draft::range_bytes);
    ::sync_file_range(file_->fd(), offset, Draft::range_bytes, SYNC_FILE_RANGE_WRITE);
    file_->keep_disk_near(offset, 64 << 20);
  }

  void begin(std::int64_t /*chunk_rows*/) override {}

  void take(const FinishedChunk& chunk, const std::vector<Part>& parts, TaskPool& pool) override {
    lines_ += chunk.lines;
    pool.add([this, chunk, text = parts.at(0)] { put_range(chunk.index, text, true); });
  }

  void finish(const Slices& slices, TaskPool& pool) override {
    lines_ += lines_that_begin_in(*slices);
    pool.add([this, slices] { put_range(slices->front().chunk, {text_of(*slices)}, false); });
  }

  void publish(std::int64_t /*rows*/) override {
    if (is_trial("in-place")) fs::rename(shared_text(table_.destination()), draft_->path());
    draft_->publish();
    table_.on_published(lines_);
  }

 private:
  TableBase& table_;
  const std::unique_ptr<Draft> draft_;
  std::optional<OpenFile> file_;
  std::int64_t lines_ = 0;
};

}  // namespace

Bytes loose_text(std::string_view text, std::int64_t lines) {
  return piece_of(PackedRows{std::ssize(text), {compress_text(text)}, lines});
}

RowRouter make_text_router(const std::string& header, const Destination* destination) {
  return {Draft::range_bytes, std::ssize(header), [destination](std::span<const RowSlice> slices) {
    const Bytes text = text_of(slices);
    if (!is_trial("in-place")) return piece_of(slices, {text});
    const OpenFile file(*destination, shared_text(*destination), O_WRONLY | O_CREAT);
    file.write(slices.front().chunk * Draft::range_bytes, text.text());
    file.sync();
    const FinishedChunk chunk{slices.front().chunk, lines_that_begin_in(slices)};
    return make_piece(to_bytes(TableHeader(chunk)), {to_bytes(hash_of(text))}, Use::copy);
  }};
}

std::unique_ptr<OutputWriter> open_text_joiner(TableBase& table, const std::string& attempt,
                                               const std::string& header) {
  std::unique_ptr<OutputWriter> writer = open_chunked_table_writer(
      table.destination(), Draft::range_bytes, std::make_unique<TextSink>(table, attempt));
  writer->write(loose_text(header, 0));
  return writer;
}

}  // namespace bw::io
