#pragma once

// One rule bounds every wait for input: a wait that makes no progress for input_timeout() fails,
// and names the file. Only the calls to storage apply it. Whoever waits for such a call, in the
// chunk cache or on another machine, needs no deadline of its own. See journal/input-deadline.md.

#include <chrono>
#include <functional>
#include <string>

namespace bw::io {

// BLOCKWORK_INPUT_TIMEOUT seconds, or 45. Throws BadInput if that is not a positive number.
std::chrono::milliseconds input_timeout();

// Calls `wait` until it returns true, and returns false if that takes input_timeout(). Each call
// should wait for as long as it is told. Time for which the process was paused does not count.
bool wait_for_input(const std::function<bool(std::chrono::milliseconds)>& wait);

// "no progress in 45 s", and how to allow more.
std::string describe_timeout();

// For a system call that cannot be interrupted, as on a hard mount whose server is gone. Runs it on
// another thread, and throws JobFailed if it does not return in time. It may then still be running,
// so it must own whatever it touches. What it throws is passed on.
void call_with_deadline(const std::string& path, std::function<void()> call);

// Says that another process keeps the deadline for this one, whose calls then need no threads.
void leave_deadline_to_parent();

}  // namespace bw::io
