#include "job/pool_dir.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "core/hash.hpp"
#include "job/lease_keeper.hpp"
#include "protocol/session/roster.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace {

constexpr std::string_view name_of_secret = "pool-secret";
constexpr std::string_view name_of_seat_locks = "seat-locks";
constexpr std::string_view name_of_format = "format";

Bytes bytes_of(const JobRequest& request) {
  return to_bytes(static_cast<const Program&>(request), request.server_key, request.machines,
                  request.serial, request.object_server, request.umask);
}

// It changes with the fields of what a client gives a machine, and of what that gives a program.
std::string own_format() {
  const Handover handover{.node = NodeOptions(), .pool = PoolPlace(), .ticket = Ticket()};
  return fmt::format("{:016x}", digest_of(to_bytes(bytes_of({}), handover.text())));
}

// Machines that were killed seem present until somebody has watched them fall silent.
bool has_live_machine(session::Roster& roster) {
  const Time deadline = lease_clock() + 3 * Timeouts::role_timeout;
  for (roster.refresh(); !roster.present().empty();
       std::this_thread::sleep_for(Timeouts::role_timeout / 50)) {
    if (roster.watch(0, lease_clock()) || lease_clock() > deadline) return true;
  }
  return false;
}

// A `count` of zero stands for all bytes from `first` on.
bool is_locked(const fs::path& path, off_t first, off_t count) {
  const storage::File file(path, O_RDONLY);
  struct flock lock = {.l_type = F_WRLCK, .l_start = first, .l_len = count};
  return file && fcntl(file.fd(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

PoolDir::PoolDir(const fs::path& path)
    : path_(JobDir(fs::absolute(path)).path()), held_(storage::hold_trusted(path_)) {
  if (!is_at(path_))
    throw BadInput(fmt::format("there is no pool in {}; {}", path_.string(), how_to_start()));
}

// Several commands may make one pool at once, and link(2) gives them all the first one's secret.
PoolDir PoolDir::make(const fs::path& path) {
  const HeldFolder held = storage::claim_directory(path);
  if (!held.is_own())
    throw BadInput(fmt::format("cannot use {}: {}", path.string(), std::strerror(errno)));
  for (const auto& entry : fs::directory_iterator(through_held(path))) {
    if (entry.path().filename().native().starts_with(name_of_secret) || is_at(path)) continue;
    throw BadInput(path.string() + " holds other files; give the pool a directory of its own");
  }
  if (!is_at(path)) {
    const fs::path draft = path / fmt::format("{}.{:016x}", name_of_secret, random_number());
    Secret::create(draft);
    std::error_code taken;
    fs::create_hard_link(through_held(draft), through_held(path / name_of_secret), taken);
    fs::remove(through_held(draft));
  }
  for (const char* folder : {"session", "seats", "requests", "publishers", "jobs"})
    storage::claim_directory(path / folder);
  PoolDir pool(path);
  if (read_file(path / name_of_format) == own_format()) return pool;
  const std::unique_ptr<Registers> registers = pool.seat_registers();
  session::Roster roster(*registers);
  // Another command of this version may have written the file since, and started its machines.
  if (has_live_machine(roster)) pool.check_format();
  replace_file(path / name_of_format, own_format(), Durable::yes);
  return pool;
}

void PoolDir::check_format() const {
  if (read_file(path_ / name_of_format) == own_format()) return;
  throw BadInput(
      fmt::format("the pool in {} has machines of another version of Blockwork; stop them and "
                  "start it with this one, or start a pool in another directory",
                  path_.string()));
}

bool PoolDir::is_at(const fs::path& path) {
  return storage::status_of(path / name_of_secret).has_value();
}

fs::path PoolDir::secret() const { return path_ / name_of_secret; }

fs::path PoolDir::file_of(int job, const std::string& machine, std::string_view kind) const {
  return this->job(job).logs() / fmt::format("{}.{}", machine, kind);
}

std::unique_ptr<Registers> PoolDir::job_registers() const {
  return storage::directory_registers(session());
}

std::unique_ptr<Registers> PoolDir::seat_registers() const {
  return storage::directory_registers(path_ / "seats");
}

int PoolDir::latest_job() const {
  const std::unique_ptr<Registers> registers = job_registers();
  session::LatestJob latest(*registers, "", 0);
  latest.catch_up({});
  return latest.log().job();
}

std::optional<bool> PoolDir::is_settled(int job) const {
  const std::unique_ptr<Registers> registers = job_registers();
  session::JobLog log(*registers, job, "", 0);
  if (!log.refresh({})) return std::nullopt;
  return log.verdict().has_value();
}

// This kind of lock does not pass to the machine's children, which may outlive it.
storage::File PoolDir::hold_seat(int seat) const {
  storage::File file(path_ / name_of_seat_locks, O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_RDLCK, .l_start = seat, .l_len = 1};
  fcntl(file.fd(), F_SETLK, &lock);
  return file;
}

bool PoolDir::is_held(std::optional<int> seat) const {
  return is_locked(path_ / name_of_seat_locks, seat.value_or(0), seat ? 1 : 0);
}

Resources PoolDir::resources() const {
  const std::unique_ptr<Registers> registers = seat_registers();
  session::Roster roster(*registers);
  roster.refresh();
  std::vector<int> present = roster.present();
  if (present.empty()) {
    for (int seat = 0; seat < std::ssize(roster.seats()); ++seat) {
      if (roster.sign_of(seat).presence != session::Sign::Presence::left && is_held(seat))
        present.push_back(seat);
    }
  }
  if (present.empty()) {
    throw BadInput(
        fmt::format("the pool in {} has no machines; {}", path_.string(), how_to_start()));
  }
  check_format();
  const session::Seat& first = roster.seats()[present.front()];
  Resources least{static_cast<int>(present.size()), first.workers, first.memory_bytes};
  for (const int number : present) {
    const session::Seat& seat = roster.seats()[number];
    least.workers = std::min(least.workers, seat.workers);
    least.memory_bytes = std::min(least.memory_bytes, seat.memory_bytes);
    least.over_network = least.over_network || seat.host != first.host;
  }
  return least;
}

std::string PoolDir::how_to_start() const {
  return "start it with: " + command_on("pool --dir", path_);
}

Hash PoolDir::write(const JobRequest& request, std::string_view payload) const {
  const Bytes bytes = bytes_of(request);
  const Hash hash = hash_of(bytes);
  if (!payload.empty()) replace_file(payload_of(hash), payload, Durable::no);
  replace_file(file_of(hash), bytes.text(), Durable::no);
  return hash;
}

JobRequest PoolDir::read(Hash request) const try {
  const Bytes bytes = Bytes::copy_of(read_file(file_of(request)).value_or(""));
  if (hash_of(bytes) != request)
    throw JobFailed(file_of(request).string() + " is damaged or gone; submit the job again");
  JobRequest found;
  Reader reader(bytes);
  reader(static_cast<Program&>(found), found.server_key, found.machines, found.serial,
         found.object_server, found.umask);
  return found;
} catch (const Malformed&) {  // It has its hash, so it is not damaged.
  throw JobFailed("the pool runs another version of Blockwork; start it again with the client's");
}

fs::path PoolDir::file_of(Hash request) const {
  return path_ / "requests" / fmt::format("{:016x}{:016x}", request.high, request.low);
}

fs::path PoolDir::payload_of(Hash request) const { return file_of(request) += ".payload"; }

void PoolDir::remove(Hash request) const {
  std::error_code ignored;
  for (const fs::path& file : {payload_of(request), file_of(request)})
    fs::remove(through_held(file), ignored);
}

storage::File PoolDir::await(Hash request) const {
  storage::File file(file_of(request), O_RDONLY);
  struct flock lock = {.l_type = F_RDLCK};
  fcntl(file.fd(), F_OFD_SETLK, &lock);
  return file;
}

bool PoolDir::is_awaited(Hash request) const { return is_locked(file_of(request), 0, 0); }

JobDir job_or_latest_of_pool(const fs::path& path) {
  if (!PoolDir::is_at(path)) return JobDir(path);
  const PoolDir pool(path);
  if (const int latest = pool.latest_job(); latest > 0) return pool.job(latest);
  throw BadInput(fmt::format("the pool in {} has had no job yet", path.string()));
}

}  // namespace bw
