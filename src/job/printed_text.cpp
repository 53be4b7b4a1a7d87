#include "job/printed_text.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <blockwork/errors.hpp>
#include <iostream>

namespace bw {
namespace {

void flush_streams() {
  std::cout.flush();
  std::fflush(stdout);
}

}  // namespace

PrintedText::PrintedText() : output_(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 3)) {
  flush_streams();
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  pipe_ = Fd(ends[0]);
  const Fd input(ends[1]);
  checked(dup2(input.get(), STDOUT_FILENO), "copy standard output");
  copier_ = std::jthread([this](const std::stop_token& stop) { keep_copying(stop); });
}

// A child may keep the pipe open, so its end is not waited for.
void PrintedText::keep_copying(const std::stop_token& stop) {
  constexpr int poll_interval_ms = 50;
  std::vector<char> part(1 << 16);
  while (true) {
    const bool is_last = stop.stop_requested();
    pollfd readable{pipe_.get(), POLLIN, 0};
    const int ready = poll(&readable, 1, is_last ? 0 : poll_interval_ms);
    if (ready == 0 && is_last) return;
    if (ready <= 0) continue;
    const ssize_t count = read(pipe_.get(), part.data(), part.size());
    if (count == 0) return;
    if (count < 0) continue;
    text_.append(part.data(), count);
    for (ssize_t at = 0; is_whole_ && at < count;) {
      const ssize_t written = write(output_.get(), part.data() + at, count - at);
      is_whole_ = written > 0 || errno == EINTR;
      at += std::max<ssize_t>(written, 0);
    }
  }
}

void PrintedText::stop() {
  if (!copier_.joinable()) return;
  flush_streams();
  dup2(output_.get(), STDOUT_FILENO);
  copier_ = {};
}

std::string PrintedText::take() {
  stop();
  if (!is_whole_) throw JobFailed("the work is done, but standard output cannot be written");
  return std::move(text_);
}

}  // namespace bw
