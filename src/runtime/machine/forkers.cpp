#include "runtime/machine/forkers.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "runtime/descendants.hpp"

namespace bw {

// Time is counted in forks. The first forker begins after one, the second after two, and so on.
// Each needs one more to exit.
std::vector<int> shares_of_forkers(int workers, int cores) {
  constexpr int min_share = 3;
  for (int time = 1;; ++time) {
    std::vector<int> shares;
    int started = time;
    for (int share = time - 2; share >= min_share && std::ssize(shares) + 1 < cores; --share) {
      if (started >= workers) break;
      shares.push_back(share);
      started += share - 1;
    }
    if (started >= workers) return shares;
  }
}

Forkers::Forkers(std::size_t count, std::uint64_t launch_tag)
    : forked_(count), launch_tag_(launch_tag), gate_(socket_pair(SOCK_STREAM)) {}

Forkers::~Forkers() { prctl(PR_SET_CHILD_SUBREAPER, 0); }

void Forkers::start(std::span<const Child> children) {
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return;
  std::vector<int> keep{gate_.second.get()};
  for (const Child& child : children) keep.insert(keep.end(), child.keep.begin(), child.keep.end());
  const pid_t adopter = getpid();
  const auto fork_children = [&] {
    mark_with_descendants(launch_tag_, adopter);  // so that the launcher reaps them if that dies
    for (const Child& child : children) {
      const auto await_adoption = [&] {
        pollfd gate{gate_.second.get(), POLLIN, 0};
        while (poll(&gate, 1, -1) < 0 && errno == EINTR) continue;
        if (forked_[child.number] != getpid()) _exit(1);  // Its forker died before noting it.
        return adopter;
      };
      forked_[child.number] = spawn_for(await_adoption, child.keep, child.body);
    }
  };
  forkers_.push_back(spawn(keep, fork_children));
}

void Forkers::adopt(std::span<std::atomic<pid_t>> ids, Clock::duration patience) {
  const Clock::time_point deadline = Clock::now() + patience;
  for (const pid_t forker : std::exchange(forkers_, {})) {
    while (waitpid(forker, nullptr, WNOHANG) == 0) {
      if (Clock::now() > deadline) kill(forker, SIGKILL);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }
  prctl(PR_SET_CHILD_SUBREAPER, 0);
  for (std::size_t number = 0; number < ids.size(); ++number) {
    if (const pid_t id = forked_[number]; id != 0) ids[number] = id;
  }
  shutdown(gate_.first.get(), SHUT_WR);
}

}  // namespace bw
