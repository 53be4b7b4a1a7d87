#include "runtime/file_guard.hpp"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

namespace bw {
namespace {

pid_t guarded = 0;  // its own children inherit the filter and the handler
int nowhere = -1;

constexpr std::uint32_t mark_of_append = 1;  // the filter passes it to the handler

void on_forbidden_call(int /*signal*/) {
  kill(guarded, SIGKILL);
  _exit(1);
}

// A callback that keeps a log must still be tried, so it is given /dev/null in place of the file.
void on_trapped_call(int signal, siginfo_t* about, [[maybe_unused]] void* context) {
  if (about->si_errno != mark_of_append) on_forbidden_call(signal);
#if defined(__x86_64__)
  static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] = dup(nowhere);
#elif defined(__aarch64__)
  static_cast<ucontext_t*>(context)->uc_mcontext.regs[0] = dup(nowhere);
#else
  on_forbidden_call(signal);
#endif
}

// The first rule that matches a call decides. This is no defence against hostile code.
class Rules {
 public:
  void always(long call, std::uint32_t verdict) { add(call, 0, {BPF_JMP | BPF_JA}, verdict); }

  // If that argument, counted from 0, has any of these bits.
  void if_any(long call, std::size_t argument, std::uint32_t bits, std::uint32_t verdict) {
    add(call, argument, {BPF_JMP | BPF_JSET | BPF_K, 0, 1, bits}, verdict);
  }

  void if_equal(long call, std::size_t argument, std::uint32_t value, std::uint32_t verdict) {
    add(call, argument, {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, value}, verdict);
  }

  void install() {
    code_.push_back({BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW});
    const sock_fprog program{static_cast<std::uint16_t>(code_.size()), code_.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  }

 private:
  static sock_filter load(std::size_t offset) {
    return {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(offset)};
  }

  void add(long call, std::size_t argument, sock_filter test, std::uint32_t verdict) {
    code_.insert(code_.end(),
                 {load(offsetof(seccomp_data, nr)),
                  {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, static_cast<std::uint32_t>(call)},
                  load(offsetof(seccomp_data, args) + argument * sizeof(std::uint64_t)),
                  test,
                  {BPF_RET | BPF_K, 0, 0, verdict}});
  }

  std::vector<sock_filter> code_;
};

// A file that is open for reading too has been opened again without leave to write, unless it
// appends. The program's connections are dead already.
void divert_files_for_writing() {
  nowhere = open("/dev/null", O_WRONLY);
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int fd = std::stoi(entry.path().filename());
    const int flags = fcntl(fd, F_GETFL);
    if (flags >= 0 && ((flags & O_ACCMODE) == O_WRONLY || (flags & O_APPEND) != 0))
      dup2(nowhere, fd);
  }
}

// Shared memory that is in no file is listed as deleted.
void protect_shared_mappings(bool spares_memory) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    void* begin = nullptr;
    void* end = nullptr;
    char dash = 0;
    std::string access;
    std::istringstream(line) >> begin >> dash >> end >> access;
    if (access != "rw-s" || (spares_memory && line.ends_with("(deleted)"))) continue;
    mprotect(begin, static_cast<char*>(end) - static_cast<char*>(begin), PROT_READ);
    std::signal(SIGSEGV, on_forbidden_call);
  }
}

}  // namespace

void end_before_any_effect(const Leeway& leeway) {
  guarded = getpid();
  struct sigaction action {};
  action.sa_sigaction = on_trapped_call;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSYS, &action, nullptr);
  divert_files_for_writing();
  protect_shared_mappings(leeway.may_change_shared_memory);
  Rules rules;
  // The C library opens with no other call.
  rules.if_any(SYS_openat, 2, O_TRUNC | O_RDWR, SECCOMP_RET_TRAP);
  rules.if_any(SYS_openat, 2, O_APPEND, SECCOMP_RET_TRAP | mark_of_append);
  rules.if_any(SYS_openat, 2, O_ACCMODE | O_CREAT, SECCOMP_RET_TRAP);
  rules.if_equal(SYS_kill, 0, guarded, SECCOMP_RET_ALLOW);
  rules.always(SYS_kill, SECCOMP_RET_TRAP);
  for (const long call : {SYS_connect, SYS_sendto, SYS_sendmsg, SYS_sendmmsg}) {
    if (!leeway.may_use_network) rules.always(call, SECCOMP_RET_TRAP);
  }
  for (const long call : {SYS_pwrite64, SYS_pwritev, SYS_truncate, SYS_ftruncate, SYS_unlinkat,
                          SYS_renameat2, SYS_execve}) {
    rules.always(call, SECCOMP_RET_TRAP);
  }
#ifdef SYS_renameat
  rules.always(SYS_renameat, SECCOMP_RET_TRAP);
#endif
#ifdef __x86_64__
  for (const long call : {SYS_creat, SYS_unlink, SYS_rename, SYS_rmdir}) {
    rules.always(call, SECCOMP_RET_TRAP);
  }
#endif
  // The child of system() or popen() has no handler. It is started with all signals blocked, so
  // here the trap ends the process at once.
  rules.if_any(SYS_clone, 0, CLONE_VFORK, SECCOMP_RET_TRAP);
  constexpr long clone3_call = 435;  // on every processor; older headers lack the name
  rules.always(clone3_call, SECCOMP_RET_ERRNO | ENOSYS);  // a filter cannot see its flags
  prctl(PR_SET_DUMPABLE, 0);                              // that is no crash
  rules.install();
}

}  // namespace bw
