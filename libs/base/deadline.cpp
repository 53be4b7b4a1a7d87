#include "base/deadline.hpp"

#include <fmt/format.h>

#include <cmath>
#include <future>
#include <thread>

namespace bw {

namespace {

using namespace std::chrono_literals;

std::atomic<std::uint64_t>* seen_by_parent = nullptr;

}  // namespace

void leave_deadline_to_parent(std::atomic<std::uint64_t>& signs_of_progress) {
  seen_by_parent = &signs_of_progress;
}

void keep_parent_waiting() {
  if (seen_by_parent != nullptr) ++*seen_by_parent;
}

std::chrono::milliseconds input_timeout() {
  const char* text = std::getenv("BLOCKWORK_INPUT_TIMEOUT");
  if (text == nullptr || *text == '\0') return 45s;
  char* end = nullptr;
  const double seconds = std::strtod(text, &end);
  if (*end != '\0' || !(seconds >= 0.001 && seconds <= 1e9)) {
    throw std::invalid_argument(
        fmt::format("BLOCKWORK_INPUT_TIMEOUT is '{}'; give a number of seconds", text));
  }
  return std::chrono::milliseconds(std::llround(seconds * 1000));
}

// It counts calls instead of reading a clock, so a pause of any length uses up only one of them.
bool wait_for_input(const std::function<bool(std::chrono::milliseconds)>& wait) {
  constexpr int calls = 50;
  const std::chrono::milliseconds each = std::max(input_timeout() / calls, 1ms);
  for (int call = 0; call < calls; ++call) {
    if (wait(each)) return true;
  }
  return false;
}

std::string describe_timeout() {
  return fmt::format("no progress in {:g} s (BLOCKWORK_INPUT_TIMEOUT)",
                     std::chrono::duration<double>(input_timeout()).count());
}

bool call_with_deadline(std::function<void()> call) {
  if (seen_by_parent != nullptr) {
    call();
    return true;
  }
  input_timeout();  // which must not throw while the thread runs
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(call));
  std::future<void> result = task->get_future();
  std::thread thread;
  try {
    thread = std::thread([task] { (*task)(); });
  } catch (const std::system_error&) {  // the limit on processes
    (*task)();
    result.get();
    return true;
  }
  if (!wait_for_input(
          [&](auto time) { return result.wait_for(time) == std::future_status::ready; })) {
    thread.detach();
    return false;
  }
  thread.join();
  result.get();
  return true;
}

}  // namespace bw
