#include "session/fork_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "objects/access.hpp"

namespace bw::session {

void become(const Program& program, const Task& task) {
  for (const auto& [path, stream] :
       {std::pair(task.out, STDOUT_FILENO), {task.err, STDERR_FILENO}}) {
    const storage::File file(path, O_WRONLY | O_CREAT | O_APPEND);
    checked(dup2(file.fd(), stream), "write a log");
  }
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setenv(handover_variable, task.handover.c_str(), 1);
  setenv(objects::server_of_client_variable, task.object_server.c_str(), 1);
  umask(task.umask);
  setenv(hash_seed_variable, program.hash_seed.c_str(), 1);
  setenv("PWD", program.cwd.c_str(), 1);
  std::vector<std::string> words = program.command;
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  const bool is_there = chdir(program.cwd.c_str()) == 0;
  if (is_there) execv(program.executable.c_str(), argv.data());
  say(fmt::format("cannot use {} on {}: {}. The pool's machines must see it under that name",
                  is_there ? program.executable : program.cwd, host_name(), std::strerror(errno)));
  _exit(2);
}

std::optional<int> reap(pid_t child) {
  int status = 0;
  if (waitpid(child, &status, WNOHANG) == 0) return std::nullopt;
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

ForkServer::ForkServer(const JobRequest& request, const Task& first)
    : key_(request.server_key), hash_seed_(request.hash_seed) {
  Fd theirs;
  std::tie(socket_, theirs) = socket_pair(SOCK_SEQPACKET);
  server_ = spawn({theirs.get()}, [&] {
    checked(dup2(theirs.get(), STDIN_FILENO), "start a program");
    checked(fcntl(STDIN_FILENO, F_SETFL, 0), "start a program");
    become(request, first);
  });
}

ForkServer::~ForkServer() {
  if (server_status_) return;
  kill(server_, SIGKILL);
  waitpid(server_, nullptr, 0);
}

bool ForkServer::serves(const JobRequest& request) {
  if (!server_status_) server_status_ = reap(server_);
  return !server_status_ && request.server_key == key_ && request.hash_seed == hash_seed_;
}

void ForkServer::start(const Task& task) {
  std::string packet = task.handover;
  for (const fs::path& path : {task.out, task.err, task.payload, task.result})
    packet += '\0' + path.string();
  packet += '\0' + task.object_server + '\0' + std::to_string(task.umask);
  child_ = 0;
  send(socket_.get(), packet.data(), packet.size(), MSG_NOSIGNAL);  // fails only if it has died
}

std::optional<int> ForkServer::exit_status() {
  for (int number = 0; recv(socket_.get(), &number, sizeof number, MSG_DONTWAIT) > 0;) {
    if (child_ != 0) return number;
    child_ = std::max(-number, 0);  // It may still be the last job's status.
  }
  if (!server_status_) server_status_ = reap(server_);
  return server_status_ ? std::optional(std::max(*server_status_, 1)) : std::nullopt;
}

// A server that has not forked yet is still starting, and can only be killed.
void ForkServer::signal(int number) {
  if (server_status_) return;
  child_ != 0 ? kill(child_, number) : kill(server_, SIGKILL);
}

}  // namespace bw::session
