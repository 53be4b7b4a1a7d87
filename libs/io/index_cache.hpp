#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "io/lru_map.hpp"

namespace bw::io {

// The pages of chunk indexes that this process read last. It is bounded for the whole process, so
// that memory does not grow with the number of files. Any thread may use it.
template <class Page>
class IndexCache {
 public:
  explicit IndexCache(std::size_t max_pages) : max_pages_(max_pages) {}

  // `read` makes the page at this place of this array, unless it is known.
  std::shared_ptr<const Page> get(std::uint64_t array, std::uint64_t place, auto read) {
    std::shared_ptr<Entry> entry;
    {
      const std::lock_guard lock(mutex_);
      entry = entries_.insert({array, place}, std::make_shared<Entry>());
      entries_.trim(max_pages_);
    }
    const std::lock_guard lock(entry->mutex);
    if (!entry->page) entry->page = std::make_shared<const Page>(read());
    entry->is_read = true;
    return entry->page;
  }

  // Null unless it has been read. It never waits for that.
  std::shared_ptr<const Page> find(std::uint64_t array, std::uint64_t place) {
    const std::lock_guard lock(mutex_);
    const auto* entry = entries_.find({array, place});
    return entry != nullptr && (*entry)->is_read ? (*entry)->page : nullptr;
  }

  void forget(std::uint64_t array, std::uint64_t place) {
    const std::lock_guard lock(mutex_);
    entries_.erase({array, place});
  }

 private:
  struct Entry {
    std::mutex mutex;
    std::shared_ptr<const Page> page;
    std::atomic<bool> is_read = false;
  };

  std::size_t max_pages_;
  std::mutex mutex_;
  LruMap<std::pair<std::uint64_t, std::uint64_t>, std::shared_ptr<Entry>> entries_;
};

}  // namespace bw::io
