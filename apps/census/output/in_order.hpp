#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <future>
#include <thread>

namespace census {

// Makes the pieces of a file on several threads, and consumes them in order on the caller's.
template <class Piece>
class InOrder {
 public:
  explicit InOrder(std::function<void(Piece)> consume) : consume_(std::move(consume)) {}

  void add(auto make) {
    if (pending_.size() >= max_pending_) consume_oldest();
    const auto policy =
        max_pending_ > 1 ? std::launch::async | std::launch::deferred : std::launch::deferred;
    pending_.push_back(std::async(policy, std::move(make)));
  }

  void finish() {
    while (!pending_.empty()) consume_oldest();
  }

 private:
  void consume_oldest() {
    consume_(pending_.front().get());
    pending_.pop_front();
  }

  std::function<void(Piece)> consume_;
  std::size_t max_pending_ = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);
  std::deque<std::future<Piece>> pending_;
};

}  // namespace census
