#include "io/output/csv_chunks.hpp"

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

class TextSink final : public ChunkSink {
 public:
  TextSink(TableBase& table, const std::string& attempt)
      : table_(table), draft_(table.destination().area().open(attempt)) {}

  void begin(std::int64_t /*chunk_rows*/) override {}

  void take(const FinishedChunk& chunk, const std::vector<Part>& parts, TaskPool& pool) override {
    lines_ += chunk.lines;
    pool.add([this, chunk, text = parts.at(0)] { draft_->put_range(chunk.index, text); });
  }

  void finish(const Slices& slices, TaskPool& pool) override {
    lines_ += lines_that_begin_in(*slices);
    pool.add([this, slices] { draft_->put_range(slices->front().chunk, {text_of(*slices)}); });
  }

  Draft& complete(std::int64_t /*rows*/) override {
    table_.on_complete(lines_);
    return *draft_;
  }

 private:
  TableBase& table_;
  const std::unique_ptr<Draft> draft_;
  std::int64_t lines_ = 0;
};

}  // namespace

Bytes loose_text(std::string_view text, std::int64_t lines) {
  return piece_of(PackedRows{std::ssize(text), {compress_text(text)}, lines});
}

RowRouter make_text_router(const std::string& header) {
  return {Draft::range_bytes, std::ssize(header),
          [](std::span<const RowSlice> slices) { return piece_of(slices, {text_of(slices)}); }};
}

std::unique_ptr<OutputWriter> open_text_joiner(TableBase& table, const std::string& attempt,
                                               const std::string& header) {
  std::unique_ptr<OutputWriter> writer = open_chunked_table_writer(
      table.destination(), Draft::range_bytes, std::make_unique<TextSink>(table, attempt));
  writer->write(loose_text(header, 0));
  return writer;
}

}  // namespace bw::io
