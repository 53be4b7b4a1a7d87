#include "runtime/machine/prefaulter.hpp"

#include <sys/mman.h>

#include <utility>

namespace bw {

Prefaulter::Prefaulter() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Prefaulter::request(std::span<char> pages) {
  const std::lock_guard lock(mutex_);
  wanted_ = pages;
  changed_.notify_one();
}

// Errors are ignored, since this only makes the worker faster.
void Prefaulter::run(const std::stop_token& stop) {
  constexpr int populate_write = 23;  // MADV_POPULATE_WRITE, which Linux has from 5.14 on
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !wanted_.empty(); })) {
    const std::span<char> pages = std::exchange(wanted_, {});
    lock.unlock();
    madvise(pages.data(), pages.size(), populate_write);
    lock.lock();
  }
}

}  // namespace bw
