#include "launcher/etcd_supervisor/member_process.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <blockwork/errors.hpp>
#include <csignal>
#include <random>
#include <sstream>

#include "base/require.hpp"
#include "core/linux.hpp"

namespace bw::storage {
namespace {

// Runs between fork and exec, so it allocates nothing.
[[noreturn]] void become(char* const* arguments, const char* dir, const char* log, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent || ::chdir(dir) != 0) ::_exit(1);
  ::umask(0077);
  ::setpgid(0, 0);  // Ctrl-C must spare it, since the job then makes one more commit
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  const int nothing = ::open("/dev/null", O_RDWR);
  const int output = ::open(log, O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::dup2(nothing, STDIN_FILENO);
  for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output >= 0 ? output : nothing, fd);
  close_descriptors(STDERR_FILENO + 1);
  // The user's environment is left out: etcd obeys ETCD_* and proxy variables.
  const std::array<const char*, 3> environment = {"GOMAXPROCS=4", "ETCD_UNSUPPORTED_ARCH=arm64"};
  ::execve(arguments[0], arguments, const_cast<char* const*>(environment.data()));
  ::_exit(127);
}

}  // namespace

Path find_etcd() {
  std::error_code error;
  const Path beside = std::filesystem::read_symlink("/proc/self/exe", error).parent_path();
  const char* path = std::getenv("PATH");
  std::istringstream folders(beside.native() + ":" + (path != nullptr ? path : "/usr/bin"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    Path etcd = Path(folder) / "etcd";
    const bool runs =
        std::filesystem::is_regular_file(etcd, error) && !::access(etcd.c_str(), X_OK);
    if (runs && etcd.is_absolute()) return etcd;
  }
  throw BadInput("cannot find etcd: install etcd-server, or put etcd beside this program");
}

bool loopback_port_is_free(std::uint16_t port) {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);  // as etcd will
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int failed =
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return failed == 0 || errno != EADDRINUSE;  // any other trouble is etcd's to report
}

std::uint16_t pick_loopback_port() {
  std::random_device random;
  for (;;) {
    const auto port = std::uniform_int_distribution<std::uint16_t>(10'000, 32'767)(random);
    if (loopback_port_is_free(port)) return port;
  }
}

void MemberProcess::start(const std::vector<std::string>& command, const Path& log) {
  BW_REQUIRE(!running());
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const auto& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  const pid_t parent = ::getpid();
  const HeldPath dir = through_held(log.parent_path());
  const Path log_name = log.filename();
  const pid_t child = ::fork();
  if (child == 0) become(arguments.data(), dir.c_str(), log_name.c_str(), parent);
  pid_ = std::max(child, 0);
}

void MemberProcess::poll() {
  if (!running()) return;
  int status = 0;
  // An error means that the child has been reaped elsewhere, or that this process is a fork of its
  // parent.
  if (::waitpid(pid_, &status, WNOHANG) == 0) return;
  gave_up_ = !WIFSIGNALED(status) || (WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM);
  pid_ = 0;
}

void MemberProcess::kill() {
  poll();
  if (!running()) return;
  ::kill(pid_, SIGKILL);  // it has synced all that it acknowledged
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
  pid_ = 0;
}

}  // namespace bw::storage
