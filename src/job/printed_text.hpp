#pragma once

#include <string>
#include <thread>

#include "runtime/system.hpp"

namespace bw {

// Keeps a copy of all that this process and its children print, from now until take().
class PrintedText {
 public:
  PrintedText();
  PrintedText(const PrintedText&) = delete;
  ~PrintedText() { stop(); }

  std::string take();  // throws JobFailed if not all of it could be printed

 private:
  void stop();
  void keep_copying(const std::stop_token& stop);

  Fd output_;  // what standard output was
  Fd pipe_;
  std::string text_;
  bool is_whole_ = true;
  std::jthread copier_;
};

}  // namespace bw
