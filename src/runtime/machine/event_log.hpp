#pragma once

#include <string_view>

#include "runtime/system.hpp"

namespace bw {

// Appends one line of JSON for each note: {"time": 1799076676.104, "by": "m0.3", "event": ...,
// "detail": ...}, with the time in seconds since 1970. A node and its workers share one file.
// A log that cannot be written is no reason to stop, so errors are ignored.
class EventLog {
 public:
  EventLog(fs::path path, std::string author);

  void write(std::string_view event, std::string_view detail);

 private:
  fs::path path_;
  std::string author_;
  Fd file_;  // opened by the first note, since most workers make none
  std::uint64_t bytes_left_ = std::uint64_t{64} << 20;
};

}  // namespace bw
