#pragma once

// A node's side of detail/errands.hpp. It has no thread until the first errand comes.

#include <asio/thread_pool.hpp>
#include <blockwork/detail/plan.hpp>

#include "protocol/messages/node.hpp"

namespace bw {

class ErrandRunner {
 public:
  explicit ErrandRunner(const detail::Plan& plan) : plan_(plan) {}

  // `on_done` may be called on any thread. It gets nothing if the errand has failed.
  void run(ErrandWanted wanted, std::function<void(std::optional<Bytes>)> on_done);

 private:
  const detail::Plan& plan_;
  std::optional<asio::thread_pool> threads_;
};

}  // namespace bw
