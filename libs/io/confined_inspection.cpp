#include "io/confined_inspection.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/errors.hpp>
#include <blockwork/serialize.hpp>
#include <condition_variable>
#include <future>

#include "base/deadlock.hpp"
#include "base/fd.hpp"
#include "io/forked.hpp"
#include "io/told_index.hpp"
#include "objects/shared.hpp"
#include "objects/url.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_read_bytes = 64 << 20;

struct ReadRequest {
  std::int64_t offset = 0;
  std::int64_t bytes = 0;
};
struct Refusal {
  std::string message;
};
using Message = std::variant<ReadRequest, Refusal, FileIndex>;
using Inspect = FileIndex (*)(const InputFile&);

// For the confined process, which ends when its parent has no more to say.
void receive(int descriptor, std::span<std::byte> out) {
  while (!out.empty()) {
    const ssize_t count = ::read(descriptor, out.data(), out.size());
    if (count == 0 || (count < 0 && errno != EINTR)) _exit(1);
    out = out.subspan(std::max<ssize_t>(count, 0));
  }
}

// The file as the confined process sees it. If a read fails, that process is ended.
class RelayedFile final : public InputFile {
 public:
  RelayedFile(std::string path, FileVersion version, const Forked::Send& send, int replies)
      : InputFile(std::move(path), std::move(version)), send_(send), replies_(replies) {}

  bool is_on_shared_file_system() const override { return false; }

 private:
  void read_cells(std::int64_t offset, Buffers outs) const override {
    for (std::span<std::byte> out : outs) {
      send_(to_bytes(Message(ReadRequest{offset, std::ssize(out)})));
      offset += std::ssize(out);
      receive(replies_, out);
    }
  }

  const Forked::Send& send_;
  const int replies_;
};

[[noreturn]] void serve(Inspect inspect, int requests, const Forked::Send& send) {
  while (true) {
    std::size_t size = 0;
    receive(requests, std::as_writable_bytes(std::span(&size, 1)));
    const Bytes request(size);
    receive(requests, {request.data(), size});
    const auto [path, version] = from_bytes<std::pair<std::string, FileVersion>>(request);
    try {
      send(to_bytes(Message(inspect(RelayedFile(path, version, send, requests)))));
    } catch (const BadInput& error) {
      send(to_bytes(Message(Refusal{error.what()})));
    }
  }
}

// One confined process.
class Inspector {
 public:
  // A child is killed when the thread that forked it ends. So unless that would be the main thread,
  // it is one that lasts as long as this object.
  explicit Inspector(Inspect inspect) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      throw JobFailed("cannot make a socket to read the input; raise ulimit -n");
    }
    to_child_ = Fd(ends[0]);
    const Fd theirs(ends[1]);
    std::packaged_task<void()> fork([&] {
      child_.emplace(std::bind_front(serve, inspect, ends[1]), Forked::Rights::reading, ends[1]);
    });
    std::future<void> forked = fork.get_future();
    if (syscall(SYS_gettid) == getpid()) {
      fork();
    } else {
      std::thread([fork = std::move(fork), end = end_.get_future()]() mutable {
        fork();
        end.wait();
      }).detach();
    }
    forked.get();
  }

  std::size_t files() const { return files_; }

  // Gives an index or a refusal.
  Message ask(const InputFile& file) {
    ++files_;
    const Bytes request = to_bytes(std::pair(file.path(), file.version()));
    const std::size_t size = request.size();
    send({reinterpret_cast<const char*>(&size), sizeof size});
    send(request.text());
    while (true) {
      auto message = from_bytes<Message>(child_.value().receive_header_of(file.path()));
      const auto* read = std::get_if<ReadRequest>(&message);
      if (auto* index = std::get_if<FileIndex>(&message))
        return checked_index(std::move(*index), file);
      if (read == nullptr) return message;
      if (read->bytes > max_read_bytes) throw Malformed("its index contradicts itself");
      send(file.read(read->offset, read->bytes));
    }
  }

 private:
  // If the child is gone, the wait for its answer says so.
  void send(std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = ::send(to_child_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (count <= 0 && errno != EINTR) return;
      bytes.remove_prefix(std::max<ssize_t>(count, 0));
    }
  }

  std::promise<void> end_;
  Fd to_child_;
  std::optional<Forked> child_;
  std::size_t files_ = 0;
};

// The confined processes that one process has for one function.
class Inspectors {
 public:
  // A forked child leaves those of its parent alone.
  static Inspectors& of(Inspect inspect) {
    using All = objects::Shared<std::map<std::pair<pid_t, Inspect>, Inspectors>>;
    return *All::with([&](auto& all) { return &all[{getpid(), inspect}]; });
  }

  // One thread's right to a process. `inspector` is null if it has to start one.
  struct Turn {
    Turn(Inspectors& of, std::size_t max_busy) : all(of) {
      std::unique_lock lock(all.mutex_);
      all.has_room_.wait(lock, [&] { return all.busy_ < max_busy; });
      ++all.busy_;
      if (all.idle_.empty()) return;
      inspector = std::move(all.idle_.back());
      all.idle_.pop_back();
    }
    Turn(const Turn&) = delete;
    ~Turn() {
      const std::lock_guard lock(all.mutex_);
      --all.busy_;
      if (inspector) all.idle_.push_back(std::move(inspector));
      all.has_room_.notify_all();
    }

    Inspectors& all;
    std::unique_ptr<Inspector> inspector;
  };

 private:
  std::mutex mutex_;
  std::condition_variable has_room_;
  std::size_t busy_ = 0;
  std::vector<std::unique_ptr<Inspector>> idle_;
};

// Only a fresh process can show that a file is at fault, since an earlier file may have harmed it.
Message ask_an_inspector(const InputFile& file, Inspect inspect) {
  constexpr std::size_t max_files_of_a_process = 1024;  // The libraries leak a little with each.
  // With a store, a process mostly waits.
  Inspectors::Turn turn(Inspectors::of(inspect), file.is_on_shared_file_system() ? 8 : 1);
  for (int losses = 0;;) {
    std::unique_ptr<Inspector> inspector = std::move(turn.inspector);
    const bool is_fresh = !inspector;
    if (is_fresh) inspector = std::make_unique<Inspector>(inspect);
    try {
      Message message = inspector->ask(file);
      const bool is_sound = std::holds_alternative<FileIndex>(message);
      if (is_sound && inspector->files() < max_files_of_a_process)
        turn.inspector = std::move(inspector);
      if (is_sound || is_fresh) return message;
    } catch (const Forked::Crashed&) {
      if (is_fresh) throw;
    } catch (const Forked::Lost&) {
      if (++losses > max_deadlocked_forks) throw;
    }
  }
}

}  // namespace

FileIndex inspect_confined(const InputFile& file, Inspect inspect) try {
  Message message = ask_an_inspector(file, inspect);
  if (auto* index = std::get_if<FileIndex>(&message)) return std::move(*index);
  file.check_unchanged();
  const std::string& refusal = std::get<Refusal>(message).message;
  refuse(file.path(),
         refusal.substr(refusal.starts_with(file.path() + ": ") ? file.path().size() + 2 : 0));
} catch (const Malformed& error) {
  file.damaged(error.what());
}

}  // namespace bw::io
