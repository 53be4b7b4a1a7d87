#include "io/confine.hpp"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <vector>

namespace bw::io {
namespace {

void limit_memory() {
  constexpr rlim_t max_more_bytes = 768 << 20;  // The library follows a cycle of groups for ever.
  constexpr int data_field = 6;
  std::ifstream sizes("/proc/self/statm");
  rlim_t pages = 0;
  for (int field = 0; field < data_field; ++field) sizes >> pages;
  rlimit limit{};
  if (!sizes || getrlimit(RLIMIT_DATA, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max =
      std::min(limit.rlim_cur, pages * getpagesize() + max_more_bytes);
  setrlimit(RLIMIT_DATA, &limit);
}

// A worker's chunk cache is full of pointers that other processes follow.
void unmap_shared_memory(const void* kept) {
  std::vector<std::pair<std::uintptr_t, std::uintptr_t>> ranges;
  std::ifstream maps("/proc/self/maps");
  std::uintptr_t first = 0;
  std::uintptr_t end = 0;
  char dash = 0;
  for (std::string rest; maps >> std::hex >> first >> dash >> end && std::getline(maps, rest);) {
    if (rest.starts_with(" rw-s") && first != reinterpret_cast<std::uintptr_t>(kept))
      ranges.emplace_back(first, end - first);
  }
  for (const auto& [address, bytes] : ranges)
    munmap(reinterpret_cast<void*>(address), bytes);  // NOLINT(performance-no-int-to-ptr)
}

#if defined(__x86_64__) || defined(__aarch64__)

// A seccomp filter under which every call that is not allowed fails with EPERM.
class Filter {
 public:
  void allow(long call) { allow_if(call, 0, 0, 0); }

  // If the bits `mask` of that argument, counted from 0, have this value.
  void allow_if(long call, std::size_t argument, std::uint32_t mask, std::uint32_t value) {
    code_.insert(code_.end(),
                 {load(offsetof(seccomp_data, nr)),
                  skip_unless(call, 4),
                  load(offsetof(seccomp_data, args) + argument * sizeof(std::uint64_t)),
                  {BPF_ALU | BPF_AND | BPF_K, 0, 0, mask},
                  skip_unless(value, 1),
                  {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}});
  }

  void install() {
    code_.push_back(refusal);
    const sock_fprog program{static_cast<std::uint16_t>(code_.size()), code_.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
  }

 private:
#ifdef __x86_64__
  static constexpr std::uint32_t architecture = AUDIT_ARCH_X86_64;
#else
  static constexpr std::uint32_t architecture = AUDIT_ARCH_AARCH64;
#endif
  static constexpr sock_filter refusal{BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EPERM};

  static sock_filter load(std::size_t offset) {
    return {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(offset)};
  }
  static sock_filter skip_unless(long value, std::uint8_t instructions) {
    return {BPF_JMP | BPF_JEQ | BPF_K, 0, instructions, static_cast<std::uint32_t>(value)};
  }

  // The calls of a 32-bit program have other numbers.
  std::vector<sock_filter> code_{
      load(offsetof(seccomp_data, arch)), {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, architecture}, refusal};
};

void filter_calls(int output) {
  constexpr std::uint32_t all = ~0U;
  constexpr std::uint32_t changes_file = O_ACCMODE | O_CREAT | O_TRUNC;
  Filter filter;
  for (const long call : {SYS_read,
                          SYS_pread64,
                          SYS_lseek,
                          SYS_close,
                          SYS_fstat,
                          SYS_newfstatat,
                          SYS_statx,
                          SYS_faccessat,
                          SYS_readlinkat,
                          SYS_getdents64,
                          SYS_getcwd,
                          SYS_flock,
                          SYS_brk,
                          SYS_munmap,
                          SYS_mremap,
                          SYS_mprotect,
                          SYS_futex,
                          SYS_sched_yield,
                          SYS_getpid,
                          SYS_gettid,
                          SYS_getrandom,
                          SYS_clock_gettime,
                          SYS_gettimeofday,
                          SYS_rt_sigaction,
                          SYS_rt_sigprocmask,
                          SYS_rt_sigreturn,
                          SYS_sigaltstack,
                          SYS_restart_syscall,
                          SYS_exit,
                          SYS_exit_group}) {
    filter.allow(call);
  }
#ifdef __x86_64__
  for (const long call : {SYS_stat, SYS_lstat, SYS_access, SYS_readlink}) filter.allow(call);
  filter.allow_if(SYS_open, 1, changes_file, O_RDONLY);
#endif
  filter.allow_if(SYS_openat, 2, changes_file, O_RDONLY);
  // With no way to copy a descriptor, it cannot give this number to another.
  filter.allow_if(SYS_write, 0, all, output);
  filter.allow_if(SYS_mmap, 3, MAP_SHARED, 0);
  filter.allow_if(SYS_madvise, 2, all, MADV_DONTNEED);
  filter.allow_if(SYS_tgkill, 0, all, getpid());  // for abort()
  filter.install();
}

#else
void filter_calls(int /*output*/) {}
#endif

}  // namespace

void close_all_but(int input, int output) {
  std::vector<int> open;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored))
    open.push_back(std::stoi(entry.path().filename()));
  for (const int descriptor : open) {
    if (descriptor > STDERR_FILENO && descriptor != input && descriptor != output)
      close(descriptor);
  }
}

void confine_to_reading(int output, const void* kept) {
  if (!can_confine) return;
  unmap_shared_memory(kept);
  limit_memory();
  filter_calls(output);
}

}  // namespace bw::io
