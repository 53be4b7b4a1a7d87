#pragma once

// Speaks HTTP to the JSON gateway of an etcd cluster.

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "storage/io_thread.hpp"

namespace bw::storage {

// Keeps its connections open, and stays with one member until that one fails it. For one thread
// at a time. It starts no thread, except to look up a host's name.
class Gateway {
 public:
  struct Answer {
    std::optional<std::string> body;
    bool repeated = false;  // an earlier try may have taken effect, or may still
  };

  explicit Gateway(LedgerPlace place, Clock::duration first_timeout = {});
  ~Gateway();

  // Tries the members in turn until one answers or time is up. Every request must therefore be one
  // that is safe to repeat.
  Answer call(std::string_view path, const std::string& request, Clock::time_point deadline);

  // One try, with time for the slowest network. If it fails, the next goes to another member.
  bool ping(std::string_view path, const std::string& request);

  void turn_to_next_member();

  // Ends the call that is under way, and makes all later ones fail. Any thread may call it.
  void abandon() { abandoned_ = true; }

 private:
  enum class Outcome : std::uint8_t { answered, not_sent, failed, timed_out };
  struct Curl;

  Outcome attempt(std::string_view path, const std::string& request, Clock::time_point deadline);

  const LedgerPlace place_;
  std::unique_ptr<Curl> curl_;  // made on first use
  std::size_t member_ = 0;
  Clock::duration timeout_;  // with one try
  std::atomic<bool> abandoned_ = false;
};

}  // namespace bw::storage
