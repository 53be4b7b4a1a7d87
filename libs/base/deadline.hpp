#pragma once

// One rule bounds every wait for input: a wait that makes no progress for input_timeout() fails,
// and names the file. Only the calls to storage apply it. Whoever waits for such a call, in the
// chunk cache or on another machine, needs no deadline of its own. See journal/input-deadline.md.

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace bw {

// BLOCKWORK_INPUT_TIMEOUT seconds, or 45. Throws std::invalid_argument if that is not a number.
std::chrono::milliseconds input_timeout();

// Calls `wait` until it returns true, and returns false if that takes input_timeout(). Each call
// should wait for as long as it is told. Time for which the process was paused does not count.
bool wait_for_input(const std::function<bool(std::chrono::milliseconds)>& wait);

// "no progress in 45 s", and how to allow more.
std::string describe_timeout();

// For a system call that cannot be interrupted, as on a hard mount whose server is gone. Runs it on
// another thread, and returns false if it does not end in time. It may then still be running, so it
// must own whatever it touches. What it throws is passed on.
[[nodiscard]] bool call_with_deadline(std::function<void()> call);

// For a call that can be done without. It has only the given time, pauses included.
[[nodiscard]] bool call_within(std::chrono::steady_clock::duration time,
                               std::function<void()> call);

// As call_with_deadline, but it throws an Error that names the file.
template <class Error>
void wait_for_storage(const std::string& path, std::function<void()> call) {
  if (call_with_deadline(std::move(call))) return;
  throw Error(path + ": its storage does not answer: " + describe_timeout() +
              "; try again when it does");
}

// A child process may leave the deadline to its parent, and its calls then need no threads. While
// it waits under a deadline of its own, it raises that count to keep the parent waiting.
void leave_deadline_to_parent(std::atomic<std::uint64_t>& signs_of_progress);
void keep_parent_waiting();

}  // namespace bw
