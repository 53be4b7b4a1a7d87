#pragma once

// The few things that the runtime needs of Linux, with errors turned into exceptions.

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/shared_memory.hpp"
#include "base/threads.hpp"
#include "core/system_error.hpp"
#include "storage/file.hpp"

namespace bw {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;
using storage::Durable;
using storage::Readers;

std::pair<Fd, Fd> socket_pair(int type);

// As try_map_shared, but it throws JobFailed.
std::shared_ptr<void> map_shared(std::size_t bytes);

template <class T>
class SharedArray {
 public:
  explicit SharedArray(std::size_t count) : memory_(map_shared(count * sizeof(T))), count_(count) {
    std::uninitialized_value_construct_n(all().data(), count);
  }
  std::span<T> all() const { return {static_cast<T*>(memory_.get()), count_}; }
  T& operator[](std::size_t index) const { return all()[index]; }

 private:
  std::shared_ptr<void> memory_;
  std::size_t count_;
};

// Forks a child that dies with the calling thread. Of the parent's sockets, pipes and locks it has
// only `keep`. It runs `body`, and then ends without running the parent's exit handlers. The
// child stores its id in `note`, if given, before it closes anything.
pid_t spawn(const std::vector<int>& keep, const std::function<void()>& body,
            std::atomic<pid_t>* note = nullptr);

// As spawn(), but the child first calls `await_parent`, and dies with the process that this
// returns, which must be its parent by then.
pid_t spawn_for(const std::function<pid_t()>& await_parent, const std::vector<int>& keep,
                const std::function<void()>& body);

// Records the files that are open now as the program's own. spawn() leaves them open, since
// callbacks may use them, but puts a dead socket in place of each connection, event loop, and pipe
// that is read. Processes that shared one of those would take each other's replies.
void note_inherited_files();

// If standard output or error is closed, the next file to be opened takes its number, and with it
// all that is printed. After this, printing there fails.
void occupy_standard_files();
void flush_standard_output();  // throws JobFailed if anything that was printed has been lost

// Forked processes share a file's offset, so one's seek would misdirect another's read. This opens
// again, under the same descriptor, each of the program's files that is open for reading. It can
// then be written only if it appends, since workers would overwrite each other.
void unshare_file_offsets();

// The envelope that /proc gives for a thread: R, S, D, T, Z and so on. X if it is gone.
char thread_state(pid_t process, pid_t thread);
// The processor time that the thread has used, in clock ticks. 0 if there is no such thread.
std::uint64_t thread_clock_ticks(pid_t process, pid_t thread);

std::optional<std::string> read_file(const fs::path& path);
// For a file that may be another account's. Throws BadInput if it is absurdly large.
std::optional<std::string> read_anyones_file(const fs::path& path);

// The file appears whole or not at all. Throws JobFailed.
void replace_file(const fs::path& path, std::string_view text, Durable durable,
                  Readers readers = Readers::owner);

std::string host_name();
double seconds_since_process_start();
std::chrono::nanoseconds thread_processor_time();
// Of all its threads. Nothing if the process has gone.
std::optional<std::chrono::nanoseconds> processor_time_of(pid_t process);

// One line on standard error.
void say(std::string_view line);

// Silences say() for as long as it lives.
struct Hush {
  Hush();
  Hush(const Hush&) = delete;
  ~Hush();
};

}  // namespace bw
