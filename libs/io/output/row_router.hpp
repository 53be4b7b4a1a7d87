#pragma once

// The blocks' side of a table whose chunks have fixed lengths. Once a scan has numbered the
// rows, it brings those of each chunk to one block, which finishes it. Only the chunks at the two
// ends of a step are left to the writer (chunked_table_writer.hpp).

#include "io/output/table_chunks.hpp"

namespace bw::io {

class RowRouter final : public RowChunker {
 public:
  // Makes the piece for a whole chunk.
  using Finish = std::function<Bytes(std::span<const RowSlice>)>;

  // The writer itself gives the first `skipped` rows.
  RowRouter(ChunkCuts cuts, std::int64_t skipped, Finish finish)
      : cuts_(cuts), skipped_(skipped), finish_(std::move(finish)) {}

  std::int64_t count_rows(const Bytes& piece) const override;
  void send(std::span<const Bytes> pieces, const Place& place, std::uint32_t block_count,
            RoutedOutbox<Bytes>& outbox, const EmitPiece& emit) const override;
  void receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const override;

 private:
  ChunkCuts cuts_;
  std::int64_t skipped_;
  Finish finish_;
};

}  // namespace bw::io
