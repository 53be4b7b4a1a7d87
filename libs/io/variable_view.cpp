// Gives a variable's chunks from a cache that each process has for itself.

#include <deque>
#include <map>
#include <mutex>

#include "io/variable_layout.hpp"

namespace bw {
namespace {

class ProcessCache {
 public:
  std::shared_ptr<const std::byte> get(const io::Chunk& chunk) {
    const Key key{chunk.array->id(), chunk.index};
    const std::lock_guard lock(mutex_);
    if (!chunks_.contains(key)) {
      const Bytes cells(chunk.array->decoded_bytes());
      chunk.array->load(chunk.index, {cells.data(), cells.size()});
      for (; bytes_ > max_bytes; oldest_first_.pop_front()) {
        bytes_ -= chunks_.extract(oldest_first_.front()).mapped().size();
      }
      chunks_[key] = cells;
      oldest_first_.push_back(key);
      bytes_ += cells.size();
    }
    const auto owner = std::make_shared<const Bytes>(chunks_[key]);
    return {owner, owner->data()};
  }

 private:
  using Key = std::pair<std::uint64_t, std::int64_t>;
  static constexpr std::size_t max_bytes = 256 << 20;

  std::mutex mutex_;
  std::map<Key, Bytes> chunks_;
  std::deque<Key> oldest_first_;
  std::size_t bytes_ = 0;
};

}  // namespace

std::vector<Piece> Variable::view(const Box& box) const {
  static auto& cache = *new ProcessCache;
  std::vector<Piece> pieces;
  for (const io::ChunkPart& part : layout_->chunks_in(box)) {
    pieces.push_back(part.piece(cache.get(part.chunk)));
  }
  return pieces;
}

void Variable::prefetch(const Box& /*box*/) const {}
void Variable::release(const Box& /*box*/) const {}

}  // namespace bw
