#include "core/buffer_cache.hpp"

#include "core/require.hpp"

namespace bw {

BufferCache::BufferCache() {
  BW_REQUIRE(current_ == nullptr);
  current_ = this;
}

BufferCache::~BufferCache() {
  for (Spare* top : shelves_) {
    while (top != nullptr) ::operator delete(std::exchange(top, top->below));
  }
  current_ = nullptr;
}

}  // namespace bw
