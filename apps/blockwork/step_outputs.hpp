#pragma once

// What the steps of an allocation print. srun does not tell if it cannot write to a file, so each
// prints to a pipe, which is copied to its log here. What a log refuses is kept in memory.

#include <mutex>
#include <thread>

#include "runtime/system.hpp"
#include "storage/file.hpp"

namespace command {

class StepOutputs {
 public:
  StepOutputs();

  // Returns the pipe to which the next step is to print. Steps are numbered from 0.
  bw::Fd add(const bw::fs::path& log);
  void start_copying();  // on a thread, so call it once all steps have been forked

  // Prints all that a step has printed, once it has exited. Throws JobFailed unless that is whole.
  void relay(std::size_t step);

 private:
  struct Stream {
    bw::fs::path log;
    bw::Fd pipe;
    std::uint64_t logged_bytes = 0;
    std::string refused{};
    bool is_whole = true;
  };

  void keep_copying(const std::stop_token& stop);
  bool copy_some(Stream& stream);  // false if the pipe has nothing for now
  void keep(Stream& stream, std::string_view text);

  std::mutex mutex_;
  std::vector<Stream> streams_;
  std::uint64_t refused_bytes_ = 0;
  std::jthread copier_;
};

}  // namespace command
