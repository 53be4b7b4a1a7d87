#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "base/fd.hpp"
#include "objects/client.hpp"
#include "storage_rig.hpp"

namespace bw::storage_rig {

// A real S3 server with the bucket s3://bucket, behind a proxy that injects faults. It sets the
// AWS_ variables of this process. See tests/cluster/object_store.py.
class ObjectStore {
 public:
  ObjectStore() {
    std::array<int, 2> ends{};
    BW_REQUIRE(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0);
    socket_ = Fd(ends[0]);
    const std::string folder = scratch_ / "s3";
    if (const Fd theirs(ends[1]); (child_ = ::fork()) == 0) {
      ::dup2(theirs.get(), STDIN_FILENO);
      ::dup2(theirs.get(), STDOUT_FILENO);
      ::execl("/usr/bin/python3", "/usr/bin/python3", OBJECT_STORE_SCRIPT, folder.c_str(), nullptr);
      ::_exit(1);
    }
    for (std::string line = read_line(); !line.empty(); line = read_line()) {
      const std::size_t equals = line.find('=');
      ::setenv(line.substr(0, equals).c_str(), line.substr(equals + 1).c_str(), 1);
      if (line.starts_with("AWS_ENDPOINT_URL=")) endpoint_ = line.substr(equals + 1);
    }
    if (is_running()) return;
    int status = -1;
    ::waitpid(child_, &status, 0);
    EXPECT_EQ(status, 0) << "the S3 server did not start";
  }
  ObjectStore(const ObjectStore&) = delete;
  ~ObjectStore() {
    if (is_running() && ::send(socket_.get(), "\n", 1, MSG_NOSIGNAL) == 1)
      ::waitpid(child_, nullptr, 0);
  }

  bool is_running() const { return !endpoint_.empty(); }  // False without Go; skip the test then.
  const std::string& endpoint() const { return endpoint_; }

  // Changes the proxy's settings, as in "reset=0.1&latency_ms=30". Returns its counts since the
  // last call.
  nlohmann::json faults(const std::string& settings = "") const {
    return nlohmann::json::parse(
        objects::send_one({"POST", endpoint_ + "/_proxy?" + settings}, {}).body);
  }

 private:
  std::string read_line() const {
    std::string line;
    for (char c = 0; ::read(socket_.get(), &c, 1) == 1 && c != '\n';) line += c;
    return line;
  }

  Scratch scratch_;
  Fd socket_;
  pid_t child_ = -1;
  std::string endpoint_;
};

}  // namespace bw::storage_rig
