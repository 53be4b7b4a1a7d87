#include "storage/lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <sstream>

#include "storage/mounts.hpp"

namespace bw::storage {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::string_view given_up = "given up";

std::string first_line_of(const Path& path) {
  std::string line;
  std::getline(std::ifstream(through_held(path).path()), line);
  return line;
}

// Identifies this machine. It is equal for two processes only if a pid means the same to both.
std::string this_machine() {
  std::error_code ignored;
  return first_line_of("/proc/sys/kernel/random/boot_id") +
         std::filesystem::read_symlink("/proc/self/ns/pid", ignored).native();
}

// Tells a process from a later one with the same pid. Empty if it has ended.
std::string start_time_of(const std::string& pid) {
  constexpr int fields_from_state_to_start_time = 20;
  const std::string line = first_line_of(Path("/proc") / pid / "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  for (int i = 0; i < fields_from_state_to_start_time; ++i) {
    if (!(fields >> field) || (i == 0 && field == "Z")) return "";
  }
  return field;
}

// A lease's file holds one line: the machine, the pid, its start time and a count of renewals.
enum class Holder : std::uint8_t { gone, here, elsewhere };

Holder holder_in(const std::string& line) {
  if (line.starts_with(given_up)) return Holder::gone;
  std::string machine;
  std::string pid;
  std::string start_time;
  std::istringstream(line) >> machine >> pid >> start_time;
  if (start_time.empty() || machine != this_machine()) return Holder::elsewhere;
  return start_time_of(pid) == start_time ? Holder::here : Holder::gone;
}

std::string prefix_of(const Path& path) { return path.filename().native() + '-'; }

Path lease_file(const Path& path, std::uint64_t number) {
  return path.parent_path() / numbered_name(prefix_of(path), number);
}

// The number of the newest file of the lease, or 0 if there is none.
std::uint64_t newest_lease(const Path& path) {
  std::uint64_t newest = 0;
  for (const std::string& name :
       names_in(path.parent_path()).value_or(std::vector<std::string>())) {
    newest = std::max(newest, number_in(name, prefix_of(path)).value_or(0));
  }
  while (is_name_taken(lease_file(path, newest + 1)) == true) ++newest;
  return newest;
}

bool waits_out_holder(const Path& file, Duration expiry) {
  const Clock::time_point start = Clock::now();
  std::string first;  // it is empty while its maker has yet to write it
  for (;; std::this_thread::sleep_for(Timeouts::tick)) {
    const std::string line = first_line_of(file);
    const Holder holder = holder_in(line);
    const Duration waited = Clock::now() - start;
    if (first.empty()) first = line;
    if (holder == Holder::gone) return true;
    if (holder == Holder::here && waited > Timeouts::process_exits) return false;
    if (holder == Holder::elsewhere && (line != first || waited > expiry)) return line == first;
  }
}

}  // namespace

std::unique_ptr<Lease> Lease::acquire(const Path& path, Duration expiry) {
  const std::uint64_t last = newest_lease(path);
  const bool is_free = last == 0 || waits_out_holder(lease_file(path, last), expiry);
  File file;
  if (is_free) file = File(lease_file(path, last + 1), O_WRONLY | O_CREAT | O_EXCL);
  if (!is_free || (!file && errno == EEXIST)) errno = EBUSY;
  if (!file) return nullptr;
  return std::unique_ptr<Lease>(new Lease(path, last + 1, std::move(file), expiry / 6));
}

bool Lease::is_held_here(const Path& path) {
  return holder_in(first_line_of(lease_file(path, newest_lease(path)))) == Holder::here;
}

bool Lease::is_held_elsewhere(const Path& path) {
  const std::uint64_t last = newest_lease(path);
  const Path file = lease_file(path, last);
  return last > 0 && holder_in(first_line_of(file)) == Holder::elsewhere &&
         !waits_out_holder(file, Timeouts::lease_expiry / 2);
}

// The files of earlier holders are never removed, so that a process that was paused cannot create
// one of them and think that it holds the lease.
Lease::Lease(Path path, std::uint64_t number, File file, Duration renewal_interval)
    : path_(std::move(path)), number_(number), file_(std::move(file)) {
  const std::string pid = std::to_string(::getpid());
  const std::string holder = fmt::format("{} {} {}", this_machine(), pid, start_time_of(pid));
  // Other machines see a write only once it has been synced.
  const auto renew = [this, holder](std::uint64_t count) {
    if (file_.write(0, fmt::format("{} {:012}\n", holder, count))) file_.sync();
  };
  renew(0);
  renewer_ = std::jthread([renew, renewal_interval](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any woken;
    const auto is_over = [&] { return stop.stop_requested(); };
    for (std::uint64_t count = 1; !woken.wait_for(lock, stop, renewal_interval, is_over); ++count) {
      renew(count);
    }
  });
}

Lease::~Lease() {
  renewer_ = {};
  file_.write(0, given_up);
}

bool Lease::is_held() const { return is_name_taken(lease_file(path_, number_ + 1)) == false; }

Lock::Lock(const Path& path) : path_(path), file_(path, O_RDWR | O_CREAT) {
  if (!file_) return;
  // Not flock(2): that would pass to forked children, and outlive a killed parent.
  const struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const Clock::time_point deadline = Clock::now() + Timeouts::process_exits;
  bool has_locks = true;
  while (::fcntl(file_.fd(), F_SETLK, &whole) != 0) {
    has_locks = errno == EAGAIN || errno == EACCES;
    if (!has_locks) break;
    if (Clock::now() > deadline) {
      errno = EBUSY;
      file_ = {};
      return;
    }
    std::this_thread::sleep_for(Timeouts::lock_poll);
  }
  if (has_locks && !has_only_local_locks(file_.fd())) return;
  lease_ = Lease::acquire(path);
  if (!lease_) file_ = {};
}

bool Lock::is_held() const {
  const auto held = file_.status();
  const auto found = status_of(path_);
  return held && found && held->same_file(*found) && (!lease_ || lease_->is_held());
}

}  // namespace bw::storage
