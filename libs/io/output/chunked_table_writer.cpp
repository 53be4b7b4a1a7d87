#include "io/output/chunked_table_writer.hpp"

#include "base/threads.hpp"
#include "io/output/draft_writer.hpp"

namespace bw::io {
namespace {

class ChunkedTableWriter final : public DraftWriter {
 public:
  ChunkedTableWriter(const Destination& destination, std::int64_t chunk_rows,
                     std::unique_ptr<ChunkSink> sink, std::int64_t kept_chunks)
      : destination_(destination),
        chunk_rows_(chunk_rows),
        sink_(std::move(sink)),
        pool_(destination.writing_threads()) {
    count(0, kept_chunks * chunk_rows);
    if (kept_chunks > 0) begun(chunk_rows);
  }

  void write(const Bytes& bytes) override {
    Piece piece = open_piece(bytes);
    if (const auto chunk = from_bytes<TableHeader>(piece.header).chunk) {
      if (pool_.threads() == 1) read_rows();  // so that catch_up() cannot change the chunks' order
      count(chunk->index * chunk_rows_, (chunk->index + 1) * chunk_rows_);
      return begun(chunk_rows_).take(*chunk, piece.parts, pool_);
    }
    const bool is_here = piece.parts.at(0).file.empty();
    unread_.push_back(std::move(piece.parts[0]));
    if ((is_here && unread_.size() == 1) || unread_.size() == 4 * readers_) read_rows();
  }

  void catch_up() override {
    read_rows();
    pool_.wait_for_all();
  }

  // Only the last chunk may be left unfinished, and it must reach to the last row.
  Draft& complete() override {
    read_rows();
    const bool is_whole = end_ == rows_ &&
                          unfinished_.size() == (rows_ % chunk_rows_ > 0 ? 1 : 0) &&
                          (unfinished_.empty() || unfinished_.contains(rows_ / chunk_rows_));
    if (!is_whole) destination_.fail("some of its rows are missing");
    begun(std::max<std::int64_t>(rows_, 1));
    if (!unfinished_.empty()) finish(unfinished_.begin()->first);
    pool_.wait_for_all();
    return sink_->complete(rows_);
  }

 private:
  struct Unfinished {
    std::vector<RowSlice> slices;
    std::int64_t rows = 0;
  };

  // Several staged pieces are read at once, since shared storage is slow to answer.
  void read_rows() {
    std::vector<LooseRows> all(unread_.size());
    in_parallel(all.size(), readers_, [&](std::size_t i) {
      all[i] = from_bytes<LooseRows>(read_part(destination_, unread_[i]));
    });
    unread_.clear();
    for (const LooseRows& loose : all) std::visit([&](const auto& rows) { take(rows); }, loose);
  }

  void take(const PackedRows& rows) {
    for (const RowSlice& slice : slices_of(rows, rows_, chunk_rows_)) take(slice);
  }

  void take(const RowSlice& slice) {
    Unfinished& chunk = unfinished_[slice.chunk];
    chunk.slices.push_back(slice);
    chunk.rows += slice.end() - slice.begin();
    count(slice.begin(), slice.end());
    if (chunk.rows == chunk_rows_) finish(slice.chunk);
  }

  void finish(std::int64_t chunk) {
    std::vector<RowSlice> slices = std::move(unfinished_.extract(chunk).mapped().slices);
    begun(chunk_rows_).finish(std::make_shared<std::vector<RowSlice>>(std::move(slices)), pool_);
  }

  void count(std::int64_t begin, std::int64_t end) {
    rows_ += end - begin;
    end_ = std::max(end_, end);
  }

  ChunkSink& begun(std::int64_t chunk_rows) {
    if (!std::exchange(has_begun_, true)) sink_->begin(chunk_rows);
    return *sink_;
  }

  const Destination& destination_;
  const std::int64_t chunk_rows_;
  const std::unique_ptr<ChunkSink> sink_;
  bool has_begun_ = false;
  std::vector<Part> unread_;
  std::map<std::int64_t, Unfinished> unfinished_;
  std::int64_t rows_ = 0;  // that have come
  std::int64_t end_ = 0;   // of the last of those
  const std::size_t readers_ = destination_.area().threads();
  TaskPool pool_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_chunked_table_writer(const Destination& destination,
                                                        std::int64_t chunk_rows,
                                                        std::unique_ptr<ChunkSink> sink,
                                                        std::int64_t kept_chunks) {
  return std::make_unique<ChunkedTableWriter>(destination, chunk_rows, std::move(sink),
                                              kept_chunks);
}

}  // namespace bw::io
