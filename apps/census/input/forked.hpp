#pragma once

#include <sys/types.h>

#include <blockwork/bytes.hpp>
#include <functional>
#include <optional>

namespace census {

// Runs a function in a child process, for work on libraries that allow no threads.
class Forked {
 public:
  explicit Forked(const std::function<bw::Bytes()>& work);
  Forked(const Forked&) = delete;
  Forked& operator=(const Forked&) = delete;
  ~Forked();  // ends the child

  // Waits. Nothing if the work threw or the child failed in any way: do it again here to see why.
  std::optional<bw::Bytes> result() const;

 private:
  pid_t child_ = -1;
  int from_child_ = -1;
};

}  // namespace census
