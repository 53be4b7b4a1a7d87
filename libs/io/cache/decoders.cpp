#include "io/cache/decoders.hpp"

#include <system_error>

namespace bw::io {

Decoders::~Decoders() {
  is_stopping_ = true;
  if (!threads_.empty()) cache_.wake_decoders();
  for (std::thread& thread : threads_) thread.join();
}

void Decoders::start() {
  std::call_once(started_, [this] {
    try {
      while (std::ssize(threads_) < wanted_threads_)
        threads_.emplace_back([this] { run_thread(); });
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the limit on processes
    }
    are_running_ = !threads_.empty();
  });
}

void Decoders::run_thread() {
  while (true) {
    const std::uint64_t arrivals = cache_.arrivals();
    if (is_stopping_) return;
    if (!cache_.decode_next()) cache_.wait_for_arrival(arrivals);
  }
}

}  // namespace bw::io
