#include "io/local_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/detail/worker_context.hpp>
#include <blockwork/errors.hpp>
#include <climits>
#include <csignal>
#include <cstring>
#include <mutex>

#include "base/deadline.hpp"
#include "io/lru_map.hpp"

namespace bw::io {
namespace {

[[noreturn]] void cannot_read(const std::string& path, int error) {
  refuse(path, fmt::format("cannot be read: {}", std::strerror(error)));
}

FileVersion version_of(const std::string& path, const LocalFile::Opened& opened) {
  const FileStamp inode = detail::stamp_of_inode(opened.status, opened.file_system);
  const bool counts_contents = opened.may_be_a_copy && S_ISREG(opened.status.st_mode);
  return {.stamp = counts_contents ? detail::stamp_of_contents(path, inode) : inode,
          .inode = inode};
}

// Negative if there is no such file.
int open_descriptor(const std::string& path) {
  ++detail::input_counters().opens;
  // Without O_NONBLOCK, opening a named pipe would wait for ever.
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0 && errno != ENOENT && errno != ENOTDIR) cannot_read(path, errno);
  return descriptor;
}

// What is left of the buffers once this many bytes have been put in them.
std::span<iovec> after(std::span<iovec> buffers, std::size_t bytes) {
  for (; !buffers.empty() && bytes >= buffers[0].iov_len; buffers = buffers.subspan(1)) {
    bytes -= buffers[0].iov_len;
  }
  if (bytes > 0)
    buffers[0] = {static_cast<std::byte*>(buffers[0].iov_base) + bytes, buffers[0].iov_len - bytes};
  return buffers;
}

// Most descriptors are left to the job's connections.
std::size_t max_open_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / 4, 1, 4096);
}

// The files that this process keeps open. A forked child starts with none, since it may go on to
// close the descriptors that it inherited.
struct OpenFiles {
  // Threads that want the same file wait for one of them to open it.
  struct Entry {
    std::mutex mutex;
    std::shared_ptr<const LocalFile> file;
    // The openings that the file is known to serve. Earlier ones saw another under its name.
    std::uint64_t first_opening = 0;
    std::uint64_t last_opening = 0;
  };

  std::mutex mutex;
  LruMap<std::string, std::shared_ptr<Entry>> entries;
  std::atomic<bool> has_met_any = false;
  std::atomic<bool> has_met_shared = false;

  // A local disk reports its own failures, so a process that has met no other kind is spared the
  // cost of a deadline.
  bool may_wait_for_ever() const { return !has_met_any || has_met_shared; }

  static OpenFiles& of_process() {
    static OpenFiles& files = *[] {
      pthread_atfork([] { of_process().mutex.lock(); }, [] { of_process().mutex.unlock(); },
                     [] {
                       of_process().entries.trim(0);
                       of_process().mutex.unlock();
                     });
      return new OpenFiles;  // never destroyed, as other threads may still read at exit
    }();
    return files;
  }

  std::shared_ptr<Entry> entry(const std::string& path) {
    const std::lock_guard lock(mutex);
    if (const auto* known = entries.find(path)) return *known;
    entries.trim(max_open_files() - 1);
    return entries.insert(path, std::make_shared<Entry>());
  }
};

}  // namespace

std::shared_ptr<const LocalFile> LocalFile::open_if_present(const std::string& path) {
  const auto opened = std::make_shared<Opened>();
  const auto open = [opened, path] {
    opened->fd = Fd(open_descriptor(path));
    if (!opened->fd) return;
    if (fstat(opened->fd.get(), &opened->status) != 0) cannot_read(path, errno);
    opened->file_system = detail::file_system_of(opened->fd.get(), opened->status);
    opened->may_be_a_copy = detail::may_be_a_copy(path, opened->file_system);
  };
  OpenFiles& files = OpenFiles::of_process();
  files.may_wait_for_ever() ? wait_for_storage<JobFailed>(path, open) : open();
  if (!opened->fd) return nullptr;
  if (opened->file_system.is_shared) files.has_met_shared = true;
  files.has_met_any = true;
  return std::make_shared<LocalFile>(path, std::move(*opened));
}

std::shared_ptr<const LocalFile> LocalFile::open_cached(const std::string& path, FileStamp stamp,
                                                        std::uint64_t opening) {
  const auto entry = OpenFiles::of_process().entry(path);
  const std::lock_guard lock(entry->mutex);
  if (!entry->file || entry->file->stamp() != stamp || opening > entry->last_opening) {
    const std::shared_ptr<const LocalFile> present = open_if_present(path);
    if (!present) cannot_read(path, ENOENT);
    const std::shared_ptr<const LocalFile> old = std::exchange(entry->file, present);
    if (old && old->inode_ != entry->file->inode_) entry->first_opening = opening;
    entry->last_opening = std::max(entry->last_opening, opening);
  }
  if (entry->file->stamp() != stamp || opening < entry->first_opening)
    detail::refuse_change(path, stamp, entry->file->stamp());
  return entry->file;
}

std::shared_ptr<const LocalFile> LocalFile::open_and_cache(const std::string& path) {
  const auto entry = OpenFiles::of_process().entry(path);
  const std::lock_guard lock(entry->mutex);
  entry->first_opening = entry->last_opening = 0;
  return entry->file = open_if_present(path);
}

bool LocalFile::has_opened_any() { return OpenFiles::of_process().has_met_any; }
bool LocalFile::are_all_on_own_disks() { return !OpenFiles::of_process().may_wait_for_ever(); }

LocalFile::LocalFile(const std::string& path, Opened opened)
    : InputFile(path, version_of(path, opened)),
      fd_(std::move(opened.fd)),
      inode_(opened.status.st_ino),
      file_system_(opened.file_system),
      is_directory_(S_ISDIR(opened.status.st_mode)),
      may_be_a_copy_(opened.may_be_a_copy) {}

void LocalFile::read_cells(std::int64_t offset, Buffers outs) const {
  std::vector<iovec> buffers;
  for (const std::span<std::byte> out : outs) {
    if (!out.empty()) buffers.push_back({out.data(), out.size()});
  }
  for (std::span rest(buffers); !rest.empty();) {
    const std::int64_t count =
        read_some(offset, rest.first(std::min<std::size_t>(rest.size(), IOV_MAX)));
    if (count == 0) refuse_as_changed(path());
    ++detail::input_counters().reads;
    detail::input_counters().bytes_read += count;
    offset += count;
    rest = after(rest, count);
  }
  if (may_be_a_copy_) check_unchanged();
}

// A read that misses its deadline may still write to its buffer, so it gets one of its own.
std::int64_t LocalFile::read_some(std::int64_t offset, std::span<const iovec> buffers) const {
  const auto read_into = [offset](const LocalFile& file, std::span<const iovec> into) {
    while (true) {
      const ssize_t count = preadv(file.descriptor(), into.data(), int(into.size()), offset);
      if (count >= 0) return count;
      if (errno != EINTR) cannot_read(file.path(), errno);
    }
  };
  if (!file_system_.is_shared) return read_into(*this, buffers);
  struct Request {
    std::array<std::byte, 4 << 20> bytes;
    std::size_t count;
  };
  thread_local std::shared_ptr<Request> spare;
  std::shared_ptr<Request> request = std::exchange(spare, nullptr);
  if (!request) request.reset(new Request);  // whose pages stay untouched
  request->count = 0;
  for (const iovec& buffer : buffers) request->count += buffer.iov_len;
  wait_for_storage<JobFailed>(path(), [request, read_into, file = shared_from_this()] {
    const iovec all{request->bytes.data(), std::min(request->count, request->bytes.size())};
    request->count = read_into(*file, {&all, 1});
  });
  std::span rest(request->bytes.data(), request->count);
  for (const iovec& buffer : buffers) {
    const std::size_t bytes = std::min(buffer.iov_len, rest.size());
    std::memcpy(buffer.iov_base, rest.data(), bytes);
    rest = rest.subspan(bytes);
  }
  spare = std::move(request);
  return static_cast<std::int64_t>(spare->count);
}

bool LocalFile::is_cached(std::int64_t offset) const {
  char byte = 0;
  const iovec buffer{&byte, 1};
  return preadv2(descriptor(), &buffer, 1, offset, RWF_NOWAIT) == 1;
}

// Linux cuts each piece of advice down to what the disk reads ahead, which is often 128 KB.
void LocalFile::will_read(std::int64_t offset, std::int64_t bytes) const {
  constexpr std::int64_t step_bytes = 128 << 10;
  const std::int64_t end = offset + bytes;
  if (is_cached(offset + bytes / 2)) return;  // its ends may have come along with its neighbors
  for (; offset < end; offset += step_bytes)
    posix_fadvise(descriptor(), offset, std::min(step_bytes, end - offset), POSIX_FADV_WILLNEED);
}

bool LocalFile::has_changed() const {
  struct stat status {};
  return fstat(descriptor(), &status) == 0 &&
         detail::stamp_of_inode(status, file_system_) != version().inode;
}

FileStamp LocalFile::present_stamp() const {
  const auto status = std::make_shared<struct stat>();
  const auto look = [status, file = shared_from_this()] {
    if (fstat(file->descriptor(), status.get()) != 0) cannot_read(file->path(), errno);
  };
  file_system_.is_shared ? wait_for_storage<JobFailed>(path(), look) : look();
  return detail::stamp_of_inode(*status, file_system_);
}

void LocalFile::check_unchanged() const {
  if (present_stamp() != version().inode) refuse_as_changed(path());
}

// HDF5 locks a file that it writes. Any other writer on this host shows by the refusal of a lease,
// which only the file's owner may ask for.
void LocalFile::check_not_being_written() const {
  const bool is_locked = flock(descriptor(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  flock(descriptor(), LOCK_UN);
  fcntl(descriptor(), F_SETSIG, SIGURG);  // A broken lease would otherwise end this process.
  const bool has_writer =
      !file_system_.is_shared && fcntl(descriptor(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
  fcntl(descriptor(), F_SETLEASE, F_UNLCK);
  if (is_locked || has_writer) {
    refuse(path(), "cannot be read while a program has it open for writing; close it there first");
  }
}

}  // namespace bw::io
