#pragma once

// What the tests of stores and ledgers share.

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "base/require.hpp"
#include "storage/storage.hpp"
#include "storage/store/store_reader.hpp"

namespace bw::storage_rig {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

inline std::optional<Bytes> read_one(const fs::path& store, Hash hash) {
  return StoreReader({store}).read(hash);
}

class Scratch {
 public:
  Scratch() {
    std::string name = fs::temp_directory_path() / "blockwork-storage-XXXXXX";
    BW_REQUIRE(::mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  fs::path operator/(const fs::path& name) const { return path_ / name; }

 private:
  fs::path path_;
};

// Stands for the protocol's thread.
class Loop {
 public:
  Post post() {
    return [this](std::function<void()> completion) {
      const std::lock_guard lock(mutex_);
      completions_.push_back(std::move(completion));
      arrived_.notify_one();
    };
  }

  void run_until(const std::function<bool()>& finished) {
    while (!finished()) {
      std::unique_lock lock(mutex_);
      BW_REQUIRE(arrived_.wait_for(lock, 300s, [&] { return !completions_.empty(); }));
      const auto completion = std::move(completions_.front());
      completions_.pop_front();
      lock.unlock();
      completion();
    }
  }

  // Makes one call, to which `start` passes the completion, and waits for its result.
  template <class Result>
  Result await(auto start) {
    std::optional<Result> result;
    start([&](Result given) { result.emplace(std::move(given)); });
    run_until([&] { return result.has_value(); });
    return std::move(*result);
  }

 private:
  std::mutex mutex_;
  std::condition_variable arrived_;
  std::deque<std::function<void()>> completions_;
};

// A forked process, which exits with 0 if `body` returns true. Fork before starting any thread.
class Child {
 public:
  explicit Child(const std::function<bool()>& body) : pid_(::fork()) {
    BW_REQUIRE(pid_ >= 0);
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      ::_exit(body() ? 0 : 1);
    } catch (...) {
      ::_exit(2);
    }
  }
  Child(const Child&) = delete;
  ~Child() { kill(); }

  void stop() const {
    ::kill(pid_, SIGSTOP);
    siginfo_t ignored;
    ::waitid(P_PID, pid_, &ignored, WSTOPPED | WEXITED | WNOWAIT);
  }
  void resume() const { ::kill(pid_, SIGCONT); }
  void kill() {
    if (pid_ > 0 && ::kill(pid_, SIGKILL) == 0) succeeded();
  }
  bool succeeded() {
    int status = -1;
    ::waitpid(std::exchange(pid_, -1), &status, 0);
    return status == 0;
  }

 private:
  pid_t pid_;
};

inline bool eventually(const std::function<bool()>& holds) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

inline Bytes random_bytes(std::uint64_t seed, std::size_t size) {
  std::mt19937_64 random(seed);
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; at += 8) {
    const std::uint64_t word = random();
    std::memcpy(bytes.data() + at, &word, std::min<std::size_t>(8, size - at));
  }
  return bytes;
}

inline std::string content_of(const fs::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return content.str();
}

// In place: the file keeps its inode.
inline void overwrite(const fs::path& path, std::string_view content) {
  std::ofstream(path, std::ios::binary) << content;
}

}  // namespace bw::storage_rig
