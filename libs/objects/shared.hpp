#pragma once

#include <mutex>

#include "base/fork_guard.hpp"

namespace bw::objects {

// Calls `use` with the process's only T, under a lock that no fork can catch held. The T is never
// destroyed, as other threads may still make requests at exit. `use` must not block.
template <class T>
struct Shared {
  static auto with(auto use) {
    const ForkGuard guard;
    const std::lock_guard lock(mutex);
    if (value == nullptr) value = new T();
    return use(*value);
  }

  static inline std::mutex mutex;
  static inline T* value = nullptr;
};

}  // namespace bw::objects
