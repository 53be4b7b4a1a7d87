#pragma once

#include <future>
#include <string_view>

#include "protocol/events.hpp"
#include "runtime/system.hpp"
#include "storage/io_thread.hpp"

namespace bw {

// Appends one line of JSON for each note: {"time": 1799076676.104, "by": "m0.3", "event": ...,
// "detail": ...}, with the time in seconds since 1970. A node and its workers share one file.
// A log that cannot be written is no reason to stop, so errors are ignored.
class EventLog {
 public:
  EventLog(fs::path path, std::string author);

  using Time = std::chrono::system_clock::time_point;
  void write(Event event, std::string_view detail, Time at = Time::clock::now());

  // A kill or a full disk can truncate an event, and the next one then follows on the same line.
  static std::string_view last_note_in(std::string_view line);

 private:
  fs::path path_;
  std::string author_;
  Fd file_;  // opened at the first event, since most workers log none
  std::uint64_t bytes_left_ = std::uint64_t{64} << 20;
};

// A log for a node, whose heartbeats must not wait for a disk. Unless the disk is slow, an event is
// written before `write` returns, so that the last events before a crash are not lost.
class BackgroundLog {
 public:
  BackgroundLog(fs::path path, std::string author);

  void write(Event event, std::string_view detail);

 private:
  std::shared_ptr<EventLog> log_;
  storage::IoThread thread_;
  std::future<void> last_written_;
};

}  // namespace bw
