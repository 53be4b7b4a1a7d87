#include "step_outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <csignal>

namespace command {
namespace {

constexpr std::uint64_t max_refused_bytes = 1 << 30;
constexpr std::uint64_t part_bytes = 1 << 16;

// A shared file system may report a full disk only when the file is closed.
bool append(const bw::fs::path& log, std::string_view text, std::uint64_t offset) {
  const int file = open(bw::through_held(log).c_str(), O_WRONLY | O_CLOEXEC);
  if (file < 0) return false;
  const ssize_t written = pwrite(file, text.data(), text.size(), static_cast<off_t>(offset));
  return close(file) == 0 && std::cmp_equal(written, text.size());
}

}  // namespace

StepOutputs::StepOutputs() {
  std::signal(SIGXFSZ, [](int) {});  // the write is to fail, as on a full disk
  rlimit files{};                    // there may be thousands of pipes
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

bw::Fd StepOutputs::add(const bw::fs::path& log) {
  const bw::storage::File emptied(log, O_WRONLY | O_CREAT | O_TRUNC, bw::Readers::as_directory);
  std::array<int, 2> ends{};
  bw::checked(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
  streams_.push_back({log, bw::Fd(ends[0])});
  return bw::Fd(ends[1]);
}

void StepOutputs::start_copying() {
  copier_ = std::jthread([this](const std::stop_token& stop) { keep_copying(stop); });
}

void StepOutputs::keep_copying(const std::stop_token& stop) {
  constexpr int poll_interval_ms = 50;
  std::vector<pollfd> pipes;
  pipes.reserve(streams_.size());
  for (const Stream& stream : streams_) pipes.push_back({stream.pipe.get(), POLLIN, 0});
  while (!stop.stop_requested()) {
    if (poll(pipes.data(), pipes.size(), poll_interval_ms) <= 0) continue;
    for (std::size_t i = 0; i < pipes.size(); ++i) {
      if (pipes[i].revents == 0) continue;
      const std::lock_guard lock(mutex_);
      if (!copy_some(streams_[i]) && (pipes[i].revents & POLLHUP) != 0) pipes[i].fd = -1;
    }
  }
}

bool StepOutputs::copy_some(Stream& stream) {
  std::string part(part_bytes, '\0');
  const ssize_t count = read(stream.pipe.get(), part.data(), part.size());
  if (count <= 0) return count < 0 && errno == EINTR;
  part.resize(count);
  keep(stream, part);
  return true;
}

void StepOutputs::keep(Stream& stream, std::string_view text) {
  if (!stream.is_whole) return;
  if (stream.refused.empty() && append(stream.log, text, stream.logged_bytes)) {
    stream.logged_bytes += text.size();
  } else if (refused_bytes_ + text.size() <= max_refused_bytes) {
    refused_bytes_ += text.size();
    stream.refused += text;
  } else {
    stream.is_whole = false;
  }
}

void StepOutputs::relay(std::size_t step) {
  const std::lock_guard lock(mutex_);
  Stream& stream = streams_.at(step);
  while (copy_some(stream)) {
  }
  const bw::storage::File log(stream.log, O_RDONLY);
  for (std::uint64_t at = 0; stream.is_whole && at < stream.logged_bytes; at += part_bytes) {
    const auto part = log.read(at, std::min(part_bytes, stream.logged_bytes - at));
    stream.is_whole = part.has_value();
    if (part) std::fwrite(part->data(), 1, part->size(), stdout);
  }
  if (!stream.is_whole) {
    throw bw::JobFailed(
        fmt::format("{} has not kept all that the program printed", stream.log.string()));
  }
  std::fwrite(stream.refused.data(), 1, stream.refused.size(), stdout);
  bw::flush_standard_output();
}

}  // namespace command
