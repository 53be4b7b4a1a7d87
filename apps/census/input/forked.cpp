#include "census/input/forked.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

namespace census {
namespace {

// Calls `read` or `write` until all the bytes have passed.
bool transfer(auto call, int descriptor, void* data, std::size_t bytes) {
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t count = call(descriptor, static_cast<char*>(data) + done, bytes - done);
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) return false;
    done += count;
  }
  return true;
}

[[noreturn]] void serve(const std::function<bw::Bytes()>& work, int to_parent) {
  try {
    const bw::Bytes result = work();
    std::size_t size = result.size();
    const bool sent = transfer(write, to_parent, &size, sizeof size) &&
                      transfer(write, to_parent, result.data(), size);
    _exit(sent ? 0 : 1);
  } catch (...) {
    _exit(1);
  }
}

}  // namespace

Forked::Forked(const std::function<bw::Bytes()>& work) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const pid_t parent = getpid();
  child_ = fork();
  if (child_ == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(1);
    serve(work, ends[1]);
  }
  close(ends[1]);
  from_child_ = ends[0];
}

Forked::~Forked() {
  // The pid is still the child's as long as it can be waited for.
  if (child_ > 0 && waitpid(child_, nullptr, WNOHANG) == 0) {
    kill(child_, SIGKILL);
    waitpid(child_, nullptr, 0);
  }
  if (from_child_ >= 0) close(from_child_);
}

std::optional<bw::Bytes> Forked::result() const {
  std::size_t size = 0;
  if (!transfer(read, from_child_, &size, sizeof size)) return std::nullopt;
  bw::Bytes bytes(size);
  if (!transfer(read, from_child_, bytes.data(), size)) return std::nullopt;
  return bytes;
}

}  // namespace census
