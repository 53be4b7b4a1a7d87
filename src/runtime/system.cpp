#include "runtime/system.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <csignal>
#include <cstring>
#include <iostream>
#include <map>
#include <sstream>
#include <vector>

#include "core/linux.hpp"

namespace bw {
namespace {

const Clock::time_point process_start = Clock::now();

std::vector<int> inherited_files = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
using FileId = std::pair<dev_t, ino_t>;
std::map<int, std::pair<FileId, off_t>> inherited_offsets;  // of those that can be read
int hushes = 0;

FileId id_of(int fd) {
  struct stat about {};
  return fstat(fd, &about) == 0 ? FileId(about.st_dev, about.st_ino) : FileId();
}

// The kind of file, such as S_IFREG, that can be read through `fd`. It is 0 for an event loop's
// descriptors. Standard output and error do not count, under whatever number.
std::optional<mode_t> kind_of_readable(int fd) {
  struct stat about {};
  const int flags = fcntl(fd, F_GETFL);
  if ((flags & O_PATH) != 0 || (flags & O_ACCMODE) == O_WRONLY || fstat(fd, &about) != 0) return {};
  if (id_of(fd) == id_of(STDOUT_FILENO) || id_of(fd) == id_of(STDERR_FILENO)) return {};
  return about.st_mode & S_IFMT;
}

void replace_descriptor(int fd, const Fd& with) {
  dup3(with.get(), fd, (fcntl(fd, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0);
}

// A socket that was never connected looks hung up, so a library that pools its connections makes a
// new one, and any other use fails. Closing `fd` would let an unrelated file take its number.
void disconnect(int fd) {
  const std::optional<mode_t> kind = kind_of_readable(fd);
  if (fd == STDIN_FILENO || !(kind == S_IFSOCK || kind == S_IFIFO || kind == 0)) return;
  replace_descriptor(fd, Fd(checked(socket(AF_UNIX, SOCK_STREAM, 0), "make a socket")));
}

void close_all_but(std::vector<int> keep) {
  std::ranges::sort(keep);
  unsigned next = STDERR_FILENO + 1;
  for (const int fd : keep) {
    if (fd < static_cast<int>(next)) continue;
    close_descriptors(next, fd - 1);
    next = fd + 1;
  }
  close_descriptors(next);
}

void flush_streams() {
  std::cout.flush();
  std::fflush(nullptr);
}

}  // namespace

std::pair<Fd, Fd> socket_pair(int type) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()),
          "make a socket pair");
  return {Fd(ends[0]), Fd(ends[1])};
}

std::shared_ptr<void> map_shared(std::size_t bytes) {
  std::shared_ptr<void> memory = try_map_shared(bytes);
  if (!memory) throw_errno("map shared memory");
  return memory;
}

void occupy_standard_files() {
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(fd, F_GETFD) < 0) open("/dev/null", O_RDONLY);  // takes the lowest free number
  }
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw JobFailed("the work is done, but standard output cannot be written");
  }
}

void note_inherited_files() {
  std::vector<int> listed;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd", ignored)) {
    listed.push_back(std::stoi(entry.path().filename()));
  }
  std::erase_if(listed, [](int fd) { return fcntl(fd, F_GETFD) < 0; });  // the listing's own
  inherited_files = std::move(listed);
  inherited_offsets.clear();
  for (const int fd : inherited_files) {
    if (kind_of_readable(fd) == S_IFREG)
      inherited_offsets[fd] = {id_of(fd), lseek(fd, 0, SEEK_CUR)};
  }
}

void unshare_file_offsets() {
  for (const auto& [fd, noted] : inherited_offsets) {
    const auto& [id, offset] = noted;
    // The program may have closed it since, and a file of ours may then have taken its number.
    if (id_of(fd) != id) continue;
    const std::string path = fmt::format("/proc/self/fd/{}", fd);
    const bool appends = (fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND)) == (O_RDWR | O_APPEND);
    Fd own(open(path.c_str(), appends ? O_RDWR | O_APPEND : O_RDONLY));
    // One that we may not open is most likely here by accident. A read of it then fails.
    if (!own) own = Fd(checked(open("/", O_PATH), "open a file again"));
    lseek(own.get(), offset, SEEK_SET);
    replace_descriptor(fd, own);
  }
}

pid_t spawn(const std::vector<int>& keep, const std::function<void()>& body,
            std::atomic<pid_t>* note) {
  const auto leave_note = [note, parent = getpid()] {
    if (note != nullptr) *note = getpid();
    return parent;
  };
  return spawn_for(leave_note, keep, body);
}

pid_t spawn_for(const std::function<pid_t()>& await_parent, const std::vector<int>& keep,
                const std::function<void()>& body) {
  flush_streams();
  const pid_t child = checked(fork(), "start a process");
  if (child != 0) return child;

  const pid_t parent = await_parent();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  int status = 0;
  try {
    std::vector<int> kept = inherited_files;
    kept.insert(kept.end(), keep.begin(), keep.end());
    std::ranges::copy(held_descriptors(), std::back_inserter(kept));
    close_all_but(std::move(kept));
    // These are ours, even one that has both the number and the inode of a file that was deleted.
    for (const int fd : keep) inherited_offsets.erase(fd);
    for (const int fd : inherited_files) {
      if (std::ranges::find(keep, fd) == keep.end()) disconnect(fd);
    }
    body();
  } catch (const std::exception& error) {
    say(error.what());
    status = 1;
  } catch (...) {
    status = 1;
  }
  flush_streams();
  _exit(status);
}

// The fields of /proc/PID/task/TID/stat from the third on, or nothing if there is no such thread.
static std::string thread_stat(pid_t process, pid_t thread) {
  const auto stat = read_file(fmt::format("/proc/{}/task/{}/stat", process, thread)).value_or("");
  const std::size_t name_end = stat.rfind(") ");
  return name_end == std::string::npos ? "" : stat.substr(name_end + 2);
}

char thread_state(pid_t process, pid_t thread) {
  const std::string stat = thread_stat(process, thread);
  return stat.empty() ? 'X' : stat.front();
}

std::uint64_t thread_clock_ticks(pid_t process, pid_t thread) {
  constexpr int user_time_field = 14;  // the system time follows it
  std::istringstream fields(thread_stat(process, thread));
  std::string skipped;
  for (int field = 3; field < user_time_field; ++field) fields >> skipped;
  std::uint64_t user = 0;
  std::uint64_t system = 0;
  fields >> user >> system;
  return user + system;
}

static std::optional<std::string> read_up_to(std::uint64_t max_bytes, const fs::path& path) {
  const storage::File file(path, O_RDONLY);
  const std::optional<storage::FileStatus> status = file.status();
  if (!status || !status->regular) return std::nullopt;  // a pipe or a device may never end
  std::string text;
  std::array<char, 1 << 14> part;  // the files of /proc do not tell their size
  for (ssize_t count = 0; (count = read(file.fd(), part.data(), part.size())) != 0;) {
    if (count < 0 && errno != EINTR) return std::nullopt;
    if (count > 0) text.append(part.data(), count);
    if (std::max<std::uint64_t>(status->bytes, text.size()) > max_bytes) {
      throw BadInput(path.string() + " is too large to be a job's; move it away");
    }
  }
  return text;
}

std::optional<std::string> read_file(const fs::path& path) { return read_up_to(UINT64_MAX, path); }

std::optional<std::string> read_anyones_file(const fs::path& path) {
  constexpr std::uint64_t max_bytes = 1 << 30;
  return read_up_to(max_bytes, path);
}

void replace_file(const fs::path& path, std::string_view text, Durable durable, Readers readers) {
  if (!storage::try_replace_file(path, text, durable, readers))
    throw_errno("write " + path.string());
}

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::optional<std::chrono::nanoseconds> processor_time_of(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds thread_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

double seconds_since_process_start() {
  return std::chrono::duration<double>(Clock::now() - process_start).count();
}

Hush::Hush() { ++hushes; }
Hush::~Hush() { --hushes; }

void say(std::string_view line) {
  if (hushes > 0) return;
  std::fputs(fmt::format("blockwork: {}\n", line).c_str(), stderr);
}

}  // namespace bw
