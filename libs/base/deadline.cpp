#include "base/deadline.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cmath>
#include <condition_variable>
#include <future>
#include <optional>
#include <thread>

namespace bw {

namespace {

using namespace std::chrono_literals;

std::atomic<std::uint64_t>* seen_by_parent = nullptr;

// A thread that makes another's calls, one at a time. It is started by the first.
class Helper {
 public:
  Helper() = default;
  Helper(const Helper&) = delete;
  ~Helper() {
    if (!thread_.joinable()) return;
    if (process_ == getpid()) {
      mailbox_->post({});
      thread_.join();
    } else {
      thread_.detach();  // A fork has left it behind.
    }
  }

  std::future<void> run(std::function<void()> call) {
    std::packaged_task<void()> task(std::move(call));
    std::future<void> result = task.get_future();
    thread_.joinable() || start() ? mailbox_->post(std::move(task)) : task();
    return result;
  }

  // It ends if its call ever does.
  void abandon() {
    mailbox_->post({});
    thread_.detach();
  }

 private:
  struct Mailbox {
    std::mutex mutex;
    std::condition_variable has_mail;
    std::optional<std::packaged_task<void()>> task;  // An empty task ends the thread.

    void post(std::packaged_task<void()> next) {
      std::unique_lock lock(mutex);
      task = std::move(next);
      lock.unlock();
      has_mail.notify_one();
    }
    std::packaged_task<void()> take() {
      std::unique_lock lock(mutex);
      has_mail.wait(lock, [&] { return task.has_value(); });
      std::packaged_task<void()> next = std::move(*task);
      task.reset();
      return next;
    }
  };

  bool start() try {
    process_ = getpid();
    mailbox_ = std::make_shared<Mailbox>();
    thread_ = std::thread([mailbox = mailbox_] {
      while (true) {
        std::packaged_task<void()> task = mailbox->take();
        if (!task.valid()) return;
        task();
      }
    });
    return true;
  } catch (const std::system_error&) {  // the limit on processes
    return false;
  }

  pid_t process_ = 0;
  std::shared_ptr<Mailbox> mailbox_;
  std::thread thread_;
};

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
  input_timeout();  // which must not throw while the call runs
  // The main thread keeps no helper, since the program may go on to fork.
  thread_local Helper kept;
  Helper passing;
  Helper& helper = syscall(SYS_gettid) == getpid() ? passing : kept;
  std::future<void> result = helper.run(std::move(call));
  if (!wait_for_input(
          [&](auto time) { return result.wait_for(time) == std::future_status::ready; })) {
    helper.abandon();
    return false;
  }
  result.get();
  return true;
}

bool call_within(std::chrono::steady_clock::duration time, std::function<void()> call) {
  Helper helper;
  std::future<void> result = helper.run(std::move(call));
  if (result.wait_for(time) != std::future_status::ready) {
    helper.abandon();
    return false;
  }
  result.get();
  return true;
}

}  // namespace bw
