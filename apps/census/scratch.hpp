#pragma once

#include <blockwork/bytes.hpp>
#include <type_traits>

namespace census {

// Room for values that are written before they are read. A worker keeps the buffers of Bytes for
// their next use, so unlike a vector's memory, this is usually in the processor's cache.
template <class T>
class Scratch {
 public:
  static_assert(std::is_trivially_copyable_v<T>);

  explicit Scratch(std::size_t count = 0) { make_room(count); }

  // The present values may be lost.
  T* make_room(std::size_t count) {
    if (count > size()) bytes_ = bw::Bytes(count * sizeof(T));
    return data();
  }

  std::size_t size() const { return bytes_.size() / sizeof(T); }
  T* data() const { return reinterpret_cast<T*>(bytes_.data()); }
  T& operator[](std::size_t index) const { return data()[index]; }

 private:
  bw::Bytes bytes_;
};

}  // namespace census
