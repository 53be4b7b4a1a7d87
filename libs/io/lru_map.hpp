#pragma once

#include <list>
#include <map>

namespace bw::io {

// A map that knows which of its entries were used least recently. It is not thread-safe.
template <class Key, class Value>
class LruMap {
 public:
  // Null if there is none. The pointer is valid until the next trim.
  Value* find(const Key& key) {
    const auto found = positions_.find(key);
    if (found == positions_.end()) return nullptr;
    newest_first_.splice(newest_first_.begin(), newest_first_, found->second);
    return &found->second->second;
  }

  // An entry that is already there stays as it is.
  Value& insert(const Key& key, Value value) {
    if (Value* known = find(key)) return *known;
    newest_first_.emplace_front(key, std::move(value));
    positions_[key] = newest_first_.begin();
    return newest_first_.front().second;
  }

  void erase(const Key& key) {
    if (const auto node = positions_.extract(key)) newest_first_.erase(node.mapped());
  }

  // Drops the least recently used entries, until at most `size` are left.
  void trim(std::size_t size) {
    for (; positions_.size() > size; newest_first_.pop_back()) {
      positions_.erase(newest_first_.back().first);
    }
  }

 private:
  using Entries = std::list<std::pair<Key, Value>>;
  Entries newest_first_;
  std::map<Key, typename Entries::iterator> positions_;
};

}  // namespace bw::io
