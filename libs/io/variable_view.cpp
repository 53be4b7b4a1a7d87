#include "io/cache/chunk_reader.hpp"
#include "io/supplied_file.hpp"

namespace bw {

using io::ChunkReader;
using Hint = io::Supplier::Hint;

std::vector<ChunkView> Variable::view(const Box& box) const {
  if (io::is_supplied(*layout_)) return io::supplied_views(*layout_, box);
  std::vector<ChunkView> views;
  const auto keep = [&](std::size_t position, ChunkView view) {
    if (position >= views.size()) views.resize(position + 1);
    views[position] = std::move(view);
  };
  ChunkReader::of_this_process().for_each_view(*layout_, box, ChunkReader::Afterwards::keep, keep);
  return views;
}

void Variable::prefetch(const Box& box) const {
  if (io::is_supplied(*layout_)) return io::hint_supplier(*layout_, Hint::prefetch, box);
  ChunkReader::of_this_process().prefetch(*layout_, box);
}

void Variable::prefetch_for_all(const Box& box) const {
  if (io::is_supplied(*layout_)) return io::hint_supplier(*layout_, Hint::prefetch_for_all, box);
  ChunkReader::of_this_process().prefetch_for_all(*layout_, box);
}

bool Variable::is_on_its_way(const Box& box) const {
  if (io::is_supplied(*layout_)) return io::is_supplied_box_on_its_way(*layout_, box);
  return ChunkReader::of_this_process().is_on_its_way(*layout_, box);
}

void Variable::release(const Box& box) const {
  if (io::is_supplied(*layout_)) return io::hint_supplier(*layout_, Hint::release, box);
  ChunkReader::of_this_process().release(*layout_, box);
}

}  // namespace bw
