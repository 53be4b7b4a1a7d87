#include "io/deadline.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <future>
#include <thread>

namespace bw::io {

namespace {

using namespace std::chrono_literals;

bool is_watched_by_parent = false;

}  // namespace

void leave_deadline_to_parent() { is_watched_by_parent = true; }

std::chrono::milliseconds input_timeout() {
  const char* text = std::getenv("BLOCKWORK_INPUT_TIMEOUT");
  if (text == nullptr || *text == '\0') return 45s;
  char* end = nullptr;
  const double seconds = std::strtod(text, &end);
  if (*end != '\0' || !(seconds >= 0.001 && seconds <= 1e9)) {
    throw BadInput(fmt::format("BLOCKWORK_INPUT_TIMEOUT is '{}'; give a number of seconds", text));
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

void call_with_deadline(const std::string& path, std::function<void()> call) {
  if (is_watched_by_parent) return call();
  input_timeout();  // which must not throw while the thread runs
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(call));
  std::future<void> result = task->get_future();
  std::thread thread;
  try {
    thread = std::thread([task] { (*task)(); });
  } catch (const std::system_error&) {  // the limit on processes
    (*task)();
    return result.get();
  }
  if (!wait_for_input(
          [&](auto time) { return result.wait_for(time) == std::future_status::ready; })) {
    thread.detach();
    throw JobFailed(fmt::format("{}: its storage does not answer: {}; try again when it does", path,
                                describe_timeout()));
  }
  thread.join();
  result.get();
}

}  // namespace bw::io
