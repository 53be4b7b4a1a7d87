#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <new>
#include <set>
#include <span>
#include <utility>

namespace bw {

// Lets standard containers live in memory that forked processes share at the same address. It has
// no virtual functions, since those may lie at different addresses. The caller does the locking.
class NodePool {
 public:
  static constexpr std::size_t max_node_bytes = 1024;

  explicit NodePool(std::span<std::byte> memory) : unused_(memory) {}

  void* allocate(std::size_t bytes) {
    const std::size_t size = size_class(bytes);
    if (Free*& top = free_.at(size); top != nullptr) return std::exchange(top, top->next);
    if (unused_.size() < size * alignment) throw std::bad_alloc();
    return std::exchange(unused_, unused_.subspan(size * alignment)).data();
  }

  void deallocate(void* node, std::size_t bytes) {
    Free*& top = free_[size_class(bytes)];
    top = new (node) Free{top};
  }

 private:
  static constexpr std::size_t alignment = 16;
  struct Free {
    Free* next;
  };
  static std::size_t size_class(std::size_t bytes) { return (bytes + alignment - 1) / alignment; }

  std::span<std::byte> unused_;
  std::array<Free*, max_node_bytes / alignment + 1> free_{};
};

// Without a pool, it uses the heap.
template <class T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator(NodePool* from) : pool(from) {}  // NOLINT(google-explicit-constructor)
  template <class U>
  PoolAllocator(const PoolAllocator<U>& other)
      : pool(other.pool) {}  // NOLINT(google-explicit-constructor)

  T* allocate(std::size_t count) {
    const std::size_t bytes = count * sizeof(T);
    return static_cast<T*>(pool != nullptr ? pool->allocate(bytes) : ::operator new(bytes));
  }
  void deallocate(T* node, std::size_t count) {
    pool != nullptr ? pool->deallocate(node, count * sizeof(T)) : ::operator delete(node);
  }
  friend bool operator==(const PoolAllocator&, const PoolAllocator&) = default;

  NodePool* pool;
};

template <class Key, class Value>
using PoolMap = std::map<Key, Value, std::less<>, PoolAllocator<std::pair<const Key, Value>>>;
template <class Key>
using PoolSet = std::set<Key, std::less<>, PoolAllocator<Key>>;

}  // namespace bw
