#include "io/output/row_router.hpp"

#include <numeric>

namespace bw::io {

std::int64_t RowRouter::count_rows(const Bytes& piece) const { return count_rows_in(piece); }

void RowRouter::send(std::span<const Bytes> pieces, const Place& place, std::uint32_t block_count,
                     RoutedOutbox<Bytes>& outbox, const EmitPiece& emit) const {
  const std::int64_t step_begin = skipped_ + place.step_begin;
  const std::int64_t step_end = skipped_ + place.step_end;
  const std::int64_t own_begin = skipped_ + place.first;
  std::int64_t own_end = own_begin;
  std::map<std::int64_t, std::vector<RowSlice>> chunks;
  for (const Bytes& piece : pieces) {
    for (const PackedRows& rows : rows_in(piece)) {
      for (RowSlice& slice : slices_of(rows, own_end, chunk_rows_)) {
        chunks[slice.chunk].push_back(std::move(slice));
      }
      own_end += rows.count;
    }
  }
  for (const auto& [chunk, slices] : chunks) {
    const std::int64_t begin = chunk * chunk_rows_;
    const std::int64_t end = begin + chunk_rows_;
    if (begin >= own_begin && end <= own_end) {
      emit(finish_(slices));
    } else if (begin >= step_begin && end <= step_end) {
      // The chunks of a step are spread evenly over the blocks, and so over the machines.
      const auto share = static_cast<double>(std::midpoint(begin, end) - step_begin) /
                         static_cast<double>(step_end - step_begin);
      const BlockId owner(static_cast<std::uint32_t>(share * block_count));
      for (const RowSlice& slice : slices) outbox.send(owner, to_bytes(slice));
    } else {
      for (const RowSlice& slice : slices) emit(piece_of(slice));
    }
  }
}

void RowRouter::receive(Inbox<Bytes>& inbox, const EmitPiece& emit) const {
  std::map<std::int64_t, std::vector<RowSlice>> chunks;
  for (const auto& [from, bytes] : inbox) {
    auto slice = from_bytes<RowSlice>(bytes);
    chunks[slice.chunk].push_back(std::move(slice));
  }
  for (const auto& [chunk, slices] : chunks) emit(finish_(slices));
}

}  // namespace bw::io
