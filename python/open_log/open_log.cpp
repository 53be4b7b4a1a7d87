// These would turn the functions that are defined here into others.
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS

#include "open_log.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <initializer_list>
#include <string_view>

namespace bw::open_log {
namespace {

// The first byte of an entry. An absolute path and a zero follow. If the file was read by way of a
// link, a byte of 1 and its real path come before the zero. For a variable of the environment there
// are its name and, if it is set, a byte of 1, an equals sign and its value.
enum class Use : char { read = 'r', write = 'w', either = 'e', variable = 'v' };

// A call may come before this library's constructors have run, so there are no strings here.
char log_path[64];
char log_name[64];

// The code whose reading of a variable counts. Libraries read many that describe the machine.
struct Code {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
};
Code programs_code;
Code fortran_runtime;  // which reads them for a program

decltype(execve)* real_execve;  // a child of vfork must not look it up
decltype(getenv)* real_getenv;  // nor must an allocator as it starts

iovec part(const char* text, std::size_t bytes) { return {const_cast<char*>(text), bytes}; }

// The name is checked since mpirun takes the environment to hosts where the path is another file.
void append(std::initializer_list<iovec> entry) {
  char name[sizeof log_name] = {};
  if (readlink(log_path, name, sizeof name - 1) < 0 || std::strcmp(name, log_name) != 0) return;
  const long log = syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (log < 0) return;
  rlimit limit{};  // a write beyond it would kill the program
  getrlimit(RLIMIT_FSIZE, &limit);
  const auto size = static_cast<rlim_t>(syscall(SYS_lseek, log, 0, SEEK_END));
  if (size <= limit.rlim_cur / 2 && limit.rlim_cur > 0)
    syscall(SYS_writev, log, entry.begin(), entry.size());
  syscall(SYS_close, log);
}

bool describes_machine(const char* path) {
  for (const char* folder : {"/proc/", "/sys/", "/etc/", "/lib/", "/usr/lib/", "/usr/share/"}) {
    if (std::strncmp(path, folder, std::strlen(folder)) == 0) return true;
  }
  return false;
}

// The link may be gone by the time that the worker reads the log. Returns the entry's new size.
std::size_t add_real_path(std::span<char> entry, std::size_t bytes, int file) {
  char link[32];
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const std::size_t room = entry.size() - bytes;
  const ssize_t added = readlink(link, &entry[bytes], room);
  if (added <= 0 || static_cast<std::size_t>(added) == room || entry[bytes] != '/') return bytes;
  entry[bytes + added] = 0;
  if (std::strcmp(&entry[1], &entry[bytes]) == 0) return bytes;
  entry[bytes - 1] = 1;
  return bytes + added + 1;
}

void note(Use use, int folder, const char* path, int file = -1) {
  if (log_path[0] == 0 || describes_machine(path)) return;
  const int error = errno;
  char entry[PATH_MAX] = {static_cast<char>(use)};
  ssize_t used = 0;
  if (path[0] != '/') {
    char link[32] = "/proc/self/cwd";
    if (folder != AT_FDCWD) std::snprintf(link, sizeof link, "/proc/self/fd/%d", folder);
    used = readlink(link, entry + 1, sizeof entry - 3);
    if (used > 0) entry[++used] = '/';
  }
  if (const std::size_t bytes = std::strlen(path) + 1;
      used >= 0 && 1 + used + bytes < sizeof entry) {
    std::memcpy(entry + 1 + used, path, bytes);
    const std::size_t size = 1 + used + bytes;
    append({part(entry, use != Use::write && file >= 0 ? add_real_path(entry, size, file) : size)});
  }
  errno = error;
}

// A program may ask in its inner loop. A new value has a new address.
bool is_first_reading(std::string_view name, const char* value) {
  static std::uint64_t seen[1024];
  auto hash = static_cast<std::uint64_t>(reinterpret_cast<std::uintptr_t>(value)) + 1;
  for (const char letter : name) hash = hash * 1'000'003 + letter;
  for (std::size_t step = 0; step < std::size(seen); ++step) {
    std::uint64_t& slot = seen[(hash + step) % std::size(seen)];
    const std::uint64_t found = __atomic_load_n(&slot, __ATOMIC_RELAXED);
    if (found == hash) return false;
    if (found != 0) continue;
    __atomic_store_n(&slot, hash, __ATOMIC_RELAXED);
    break;
  }
  return true;
}

// It copies nothing, since the caller may be on a small stack.
void note_variable(std::string_view name, const char* value) {
  constexpr std::size_t max_bytes = 128 << 10;  // Linux gives a program no larger one
  if (!is_first_reading(name, value)) return;
  const int error = errno;
  const char use = static_cast<char>(Use::variable);
  const std::string_view text = value != nullptr ? value : "";
  if (name.size() + text.size() < max_bytes) {
    append({part(&use, 1), part(name.data(), name.size()), part("\1=", value != nullptr ? 2 : 0),
            part(text.data(), text.size() + 1)});
  }
  errno = error;
}

char* find_variable(const char* name) {
  const std::size_t length = std::strlen(name);
  for (char** entry = environ; entry != nullptr && *entry != nullptr && length > 0; ++entry) {
    if (std::strncmp(*entry, name, length) == 0 && (*entry)[length] == '=')
      return *entry + length + 1;
  }
  return nullptr;
}

bool is_in(const Code& code, const void* address) {
  return reinterpret_cast<std::uintptr_t>(address) - code.begin < code.end - code.begin;
}

Code code_of(const dl_phdr_info& object) {
  Code code{UINTPTR_MAX, 0};
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    if (code.end == 0) code.begin = object.dlpi_addr + segment.p_vaddr;
    code.end = object.dlpi_addr + segment.p_vaddr + segment.p_memsz;
  }
  return code;
}

bool is_of_system(const char* program) {
  for (const char* folder : {"/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/", "/usr/libexec/"}) {
    if (std::strncmp(program, folder, std::strlen(folder)) == 0) return true;
  }
  return describes_machine(program);
}

// Not inlined, since it needs more room than a signal handler's own stack may have.
[[gnu::noinline]] void note_program(const char* path) {
  if (char program[PATH_MAX];
      access(path, X_OK) == 0 && realpath(path, program) != nullptr && !is_of_system(program)) {
    note(Use::read, AT_FDCWD, program);
  }
}

template <class Function>
Function* real(const char* name) {
  for (Hook& hook : hooks()) {
    if (hook.real != nullptr && std::strcmp(hook.name, name) == 0) {
      return reinterpret_cast<Function*>(hook.real);
    }
  }
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int opened(int file, int folder, const char* path, int flags) {
  if (file < 0 || (flags & (O_DIRECTORY | O_PATH)) != 0) return file;
  const bool writes = (flags & (O_WRONLY | O_TRUNC | O_APPEND | O_EXCL)) != 0;
  note(writes ? Use::write : (flags & O_RDWR) != 0 ? Use::either : Use::read, folder, path, file);
  return file;
}

std::FILE* open_stream(const char* name, const char* path, const char* mode) {
  std::FILE* stream = real<decltype(fopen)>(name)(path, mode);
  if (stream == nullptr) return stream;
  const Use use = std::strchr(mode, '+') != nullptr ? Use::either : Use::read;
  note(mode[0] == 'r' ? use : Use::write, AT_FDCWD, path, fileno(stream));
  return stream;
}

int changed(int result, int folder, const char* path) {
  if (result == 0) note(Use::write, folder, path);
  return result;
}

mode_t mode_in(std::va_list rest, int flags) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
}

// The program and its libraries count too.
__attribute__((constructor)) void start() {
  const int error = errno;
  use_log(std::getenv("BLOCKWORK_OPEN_LOG"));
  for (Hook& hook : hooks()) hook.real = dlsym(RTLD_NEXT, hook.name);
  real_execve = reinterpret_cast<decltype(execve)*>(dlsym(RTLD_NEXT, "execve"));
  real_getenv = reinterpret_cast<decltype(getenv)*>(dlsym(RTLD_NEXT, "getenv"));
  char program[PATH_MAX] = {};
  if (programs_symbol("blockwork_redirect_opens") != nullptr &&  // it was preloaded
      readlink("/proc/self/exe", program, sizeof program - 1) > 0) {
    note(Use::read, AT_FDCWD, program);
    const auto note_each = [](dl_phdr_info* library, std::size_t, void* path) {
      note_library(library->dlpi_name);
      if (is_of_system(static_cast<const char*>(path))) return 0;
      if (programs_code.end == 0) programs_code = code_of(*library);  // it comes first
      if (std::strstr(library->dlpi_name, "/libgfortran") != nullptr)
        fortran_runtime = code_of(*library);
      return 0;
    };
    dl_iterate_phdr(note_each, program);
  }
  dlerror();
  errno = error;
}

}  // namespace
}  // namespace bw::open_log

using namespace bw::open_log;

// `checked` is what a program calls in place of `name` if it was built with _FORTIFY_SOURCE.
#define BW_HOOK_OPEN(name, checked)                                                       \
  int name(const char* path, int flags, ...) {                                            \
    std::va_list rest;                                                                    \
    va_start(rest, flags);                                                                \
    const mode_t mode = mode_in(rest, flags);                                             \
    va_end(rest);                                                                         \
    return opened(real<decltype(name)>(#name)(path, flags, mode), AT_FDCWD, path, flags); \
  }                                                                                       \
  int checked(const char* path, int flags) {                                              \
    return opened(real<decltype(checked)>(#checked)(path, flags), AT_FDCWD, path, flags); \
  }

#define BW_HOOK_OPENAT(name, checked)                                                           \
  int name(int folder, const char* path, int flags, ...) {                                      \
    std::va_list rest;                                                                          \
    va_start(rest, flags);                                                                      \
    const mode_t mode = mode_in(rest, flags);                                                   \
    va_end(rest);                                                                               \
    return opened(real<decltype(name)>(#name)(folder, path, flags, mode), folder, path, flags); \
  }                                                                                             \
  int checked(int folder, const char* path, int flags) {                                        \
    return opened(real<decltype(checked)>(#checked)(folder, path, flags), folder, path, flags); \
  }

#pragma GCC visibility push(default)
extern "C" {

BW_HOOK_OPEN(open, __open_2)
BW_HOOK_OPEN(open64, __open64_2)
BW_HOOK_OPENAT(openat, __openat_2)
BW_HOOK_OPENAT(openat64, __openat64_2)

std::FILE* fopen(const char* path, const char* mode) { return open_stream("fopen", path, mode); }
std::FILE* fopen64(const char* path, const char* mode) {
  return open_stream("fopen64", path, mode);
}

char* getenv(const char* name) noexcept {
  char* value = real_getenv != nullptr ? real_getenv(name) : find_variable(name);
  const void* caller = __builtin_return_address(0);
  if (log_path[0] != 0 && (is_in(programs_code, caller) || is_in(fortran_runtime, caller)))
    note_variable(name, value);
  return value;
}

// A shell starts programs by this. A static one cannot report itself.
int execve(const char* path, char* const* arguments, char* const* environment) noexcept {
  if (stack_t stack{}; sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_ONSTACK) == 0)
    note_program(path);
  if (real_execve != nullptr) return real_execve(path, arguments, environment);
  return static_cast<int>(syscall(SYS_execve, path, arguments, environment));
}

int rename(const char* from, const char* to) noexcept {
  return changed(real<decltype(rename)>("rename")(from, to), AT_FDCWD, to);
}

int renameat(int from_folder, const char* from, int folder, const char* to) noexcept {
  return changed(real<decltype(renameat)>("renameat")(from_folder, from, folder, to), folder, to);
}

int renameat2(int from_folder, const char* from, int folder, const char* to,
              unsigned flags) noexcept {
  return changed(real<decltype(renameat2)>("renameat2")(from_folder, from, folder, to, flags),
                 folder, to);
}

int unlink(const char* path) noexcept {
  return changed(real<decltype(unlink)>("unlink")(path), AT_FDCWD, path);
}

int unlinkat(int folder, const char* path, int flags) noexcept {
  return changed(real<decltype(unlinkat)>("unlinkat")(folder, path, flags), folder, path);
}
}
#pragma GCC visibility pop

void bw::open_log::use_log(const char* text) {
  log_path[0] = 0;
  const char* space = text != nullptr ? std::strchr(text, ' ') : nullptr;
  if (space == nullptr) return;
  std::snprintf(log_name, sizeof log_name, "%s", space + 1);
  std::snprintf(log_path, sizeof log_path, "%.*s", static_cast<int>(space - text), text);
}

void bw::open_log::note_library(const char* path) {
  if (std::strchr(path, '/') != nullptr) note(Use::read, AT_FDCWD, path);
}

void* bw::open_log::programs_symbol(const char* name) {
  return dlsym(dlopen(nullptr, RTLD_LAZY), name);
}

std::span<Hook> bw::open_log::hooks() {
#define BW_HOOK(name) \
  Hook { #name, reinterpret_cast < void*>(&(name)) }
  static Hook all[] = {BW_HOOK(open),       BW_HOOK(__open_2),     BW_HOOK(open64),
                       BW_HOOK(__open64_2), BW_HOOK(openat),       BW_HOOK(__openat_2),
                       BW_HOOK(openat64),   BW_HOOK(__openat64_2), BW_HOOK(fopen),
                       BW_HOOK(fopen64),    BW_HOOK(rename),       BW_HOOK(renameat),
                       BW_HOOK(renameat2),  BW_HOOK(unlink),       BW_HOOK(unlinkat)};
  return all;
}
