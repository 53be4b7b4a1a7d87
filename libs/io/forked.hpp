#pragma once

#include <sys/types.h>

#include <atomic>
#include <blockwork/bytes.hpp>
#include <blockwork/errors.hpp>
#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/fd.hpp"

namespace bw::io {

// Runs a function in a child process, for work with libraries that allow no threads or may crash.
class Forked {
 public:
  using Send = std::function<void(const Bytes&)>;

  enum class Rights : std::uint8_t { all, reading };  // see confine.hpp

  struct Crashed : BadInput {
    using BadInput::BadInput;
  };
  // The child is of no use, through no fault of its file: it has inherited a lock that another
  // thread held, or was killed from outside.
  struct Lost : JobFailed {
    explicit Lost(const std::string& how)
        : JobFailed("the process that reads headers " + how + "; try again") {}
  };

  // `work` may send any number of results. Throws JobFailed if no process can be started.
  // With all rights it is run again if it is Lost, and must then send the same results. A
  // confined child that is given an `input` keeps no other descriptor.
  explicit Forked(std::function<void(const Send&)> work, Rights rights = Rights::all,
                  int input = -1);
  Forked(const Forked&) = delete;
  Forked& operator=(const Forked&) = delete;
  ~Forked();  // ends the child

  // Waits for the next result, but only for input_timeout() without a sign of the child.
  // Throws BadInput, naming the file that the child is at, if it is silent or has Crashed.
  Bytes receive_header_of(const std::string& path);

 private:
  using Count = std::atomic<std::uint64_t>;

  void start();
  void end() const;
  void start_again();
  bool was_killed() const;
  bool wait_for_result(std::chrono::milliseconds time);

  std::function<void(const Send&)> work_;
  Rights rights_;
  int input_;
  std::size_t results_received_ = 0;
  int restarts_ = 0;
  std::shared_ptr<Count> signs_of_progress_;  // in memory that is shared with the child
  pid_t child_ = -1;
  Fd from_child_;
};

}  // namespace bw::io
