#include "io/cache/chunk_reader.hpp"

namespace bw {

using io::ChunkReader;

std::vector<Piece> Variable::view(const Box& box) const {
  std::vector<Piece> pieces;
  const auto keep = [&](std::size_t position, Piece piece) {
    if (position >= pieces.size()) pieces.resize(position + 1);
    pieces[position] = std::move(piece);
  };
  ChunkReader::of_this_process().for_each_piece(*layout_, box, ChunkReader::Afterwards::keep, keep);
  return pieces;
}

void Variable::prefetch(const Box& box) const {
  ChunkReader::of_this_process().prefetch(*layout_, box);
}

void Variable::release(const Box& box) const {
  ChunkReader::of_this_process().release(*layout_, box);
}

}  // namespace bw
