// Version n of the record is the file record-n. A writer syncs it under a scratch name, then links
// it to that name: link(2) fails if the name is taken, and that is the compare-and-swap. No lock is
// held, so a paused writer delays nobody. Old files are emptied but never removed, so a paused
// writer cannot win an old version when it wakes.
//
// On a shared file system, a client may remember that a name was absent after another has made it.
// That can never let a compare-and-swap win, but it must not hide a record for long, or pass for a
// lost one.

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <blockwork/errors.hpp>

#include "storage/file.hpp"
#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/checked_value.hpp"
#include "storage/permissions.hpp"

namespace bw::storage {
namespace {

constexpr std::string_view record_prefix = "record-";
constexpr std::uint64_t max_file_bytes = 256 << 20;
constexpr std::uint64_t versions_kept = 16;  // older ones keep only their name

class DirectoryLedger final : public BlockingLedger {
 public:
  explicit DirectoryLedger(Path dir) : dir_(std::move(dir)) {}

  std::optional<Ledger::Entry> read(std::uint64_t known_version) override {
    for (auto version = find_newest(known_version); version;) {
      const bool wanted = *version != known_version && *version != 0;
      const auto record = wanted ? read_file(path_of(*version), *version) : Bytes();
      if (record) {
        if (!make_durable(*version)) break;
        const auto coordinator_status = read_file(dir_ / "coordinator-status", status_version);
        return Ledger::Entry{*version, *record, coordinator_status.value_or(Bytes())};
      }
      // Either a newer version has come and this file was emptied while we read it, or the newest
      // record is damaged.
      refresh_directory(dir_);
      if (const auto tried = std::exchange(version, find_newest(*version)); tried == version) break;
    }
    return std::nullopt;
  }

  Ledger::CasResult compare_and_swap(std::uint64_t expected_version, const Bytes& record) override {
    if (expected_version < durable_version_) return Ledger::CasResult::lost;
    if (expected_version == 0 && !(make_private_directory(dir_) && sync_ancestors(dir_))) {
      return Ledger::CasResult::unknown;
    }
    const std::uint64_t version = expected_version + 1;
    const Path scratch = scratch_name(path_of(version));
    const Ledger::CasResult outcome = publish(scratch, version, record);
    ::unlink(through_held(scratch).c_str());
    if (outcome != Ledger::CasResult::won) return outcome;
    if (!make_durable(version)) return Ledger::CasResult::unknown;
    if (version > versions_kept) File(path_of(version - versions_kept), O_WRONLY).truncate(0);
    return outcome;
  }

  void write_status(const Bytes& coordinator_status) override {
    if (durable_version_ == 0) make_private_directory(dir_);
    try_replace_file(dir_ / "coordinator-status",
                     wrap_checked(status_version, coordinator_status).text(), Durable::no,
                     Readers::as_directory);
  }

 private:
  Path path_of(std::uint64_t version) const { return dir_ / numbered_name(record_prefix, version); }

  static std::optional<Bytes> read_file(const Path& path, std::uint64_t version) {
    const auto checked = File(path, O_RDONLY).read_whole(max_file_bytes);
    return checked ? unwrap_checked(version, *checked) : std::nullopt;
  }

  // Nothing if the file system does not say.
  std::optional<bool> exists(std::uint64_t version) const {
    return is_name_taken(path_of(version));
  }

  // Finds the newest version. It lists the directory only at first, or when a version that is known
  // to have been made seems to be absent. If it really is absent, an older version is returned, and
  // the protocol then refuses the ledger as having lost writes.
  std::optional<std::uint64_t> find_newest(std::uint64_t known_version) const {
    // Opening the directory makes an NFS client revalidate its cache of names, unless it is mounted
    // with `nocto`.
    if (!File(dir_, O_RDONLY | O_DIRECTORY)) {
      const bool is_absent = errno == ENOENT && is_name_taken(dir_) == false;
      return is_absent ? std::optional<std::uint64_t>(0) : std::nullopt;
    }
    std::uint64_t newest = std::max<std::uint64_t>(durable_version_, known_version);
    if (newest == 0 || exists(newest) == false) {
      refresh_directory(dir_);
      const auto names = names_in(dir_);
      if (!names) return std::nullopt;
      newest = 0;
      for (const auto& name : *names) {
        newest = std::max(newest, number_in(name, record_prefix).value_or(0));
      }
    }
    for (;; ++newest) {
      const auto newer = exists(newest + 1);
      if (!newer) return std::nullopt;
      if (!*newer) return newest;
    }
  }

  // A record must be durable before anyone acts on it. Its writer synced the content, but may have
  // stopped before it synced the name.
  bool make_durable(std::uint64_t version) {
    std::uint64_t known = durable_version_;
    if (version > known && !sync_directory(dir_)) return false;
    while (version > known && !durable_version_.compare_exchange_weak(known, version)) {
    }
    return true;
  }

  Ledger::CasResult publish(const Path& scratch, std::uint64_t version, const Bytes& record) const {
    const File file(scratch, O_WRONLY | O_CREAT | O_EXCL, Readers::as_directory);
    if (!file.write(0, wrap_checked(version, record).text()) || !file.sync())
      return Ledger::CasResult::unknown;
    // A version is made only if the one before it exists, even if the caller expects one that this
    // directory never had.
    const std::optional<bool> follows = version > 1 ? exists(version - 1) : true;
    if (follows != true)
      return follows.has_value() ? Ledger::CasResult::lost : Ledger::CasResult::unknown;
    if (::link(through_held(scratch).c_str(), through_held(path_of(version)).c_str()) == 0)
      return Ledger::CasResult::won;
    // NFS may repeat a link whose reply was lost, and report that its own first try is in the way.
    const auto ours = file.status();
    const auto winner = File(path_of(version), O_RDONLY).status();
    if (!ours || !winner) return Ledger::CasResult::unknown;
    return winner->same_file(*ours) ? Ledger::CasResult::won : Ledger::CasResult::lost;
  }

  const Path dir_;
  std::atomic<std::uint64_t> durable_version_ = 0;  // the newest that this process has seen
};

// Does what a compare-and-swap does, under names of its own. Returns 0, or the errno of the step
// that failed.
int try_to_link_in(const Path& dir) {
  if (!make_private_directory(dir)) return errno;
  const Path first = scratch_name(dir / "trial");
  const Path second = scratch_name(dir / "trial");
  const bool linked = File(first, O_WRONLY | O_CREAT | O_EXCL) &&
                      ::link(through_held(first).c_str(), through_held(second).c_str()) == 0;
  const int reason = linked ? 0 : errno;
  ::unlink(through_held(first).c_str());
  ::unlink(through_held(second).c_str());
  return reason;
}

// Such a ledger would pass for a damaged one, and be waited for. Of its files, these two have fixed
// names and are never emptied.
void check_version(const Path& dir) {
  for (const char* name : {"registers/resources-0", "coordinator-status"}) {
    const std::optional<Bytes> checked = File(dir / name, O_RDONLY).read_whole(max_file_bytes);
    if (!checked || !is_of_earlier_version(*checked)) continue;
    throw BadInput(fmt::format(
        "the ledger in {} was written by an earlier version of Blockwork, and only that can resume "
        "its job; for a new job, use another --ledger",
        dir.native()));
  }
}

}  // namespace

void check_ledger_directory(const std::filesystem::path& dir) {
  check_version(dir);
  if (status_of(dir / numbered_name(record_prefix, 1))) return;
  // These errors are permanent. Any other may be temporary, as a full disk is.
  constexpr std::array lasting = {EACCES, EEXIST, ENOENT, ENOSYS, ENOTDIR, ENOTSUP, EPERM, EROFS};
  const int reason = try_to_link_in(dir);
  if (std::ranges::count(lasting, reason) == 0) return;
  throw BadInput(
      fmt::format("cannot keep a ledger in {} ({}): it must be a directory with hard links",
                  dir.native(), std::generic_category().message(reason)));
}

std::shared_ptr<BlockingLedger> directory_ledger(const std::filesystem::path& dir) {
  return std::make_shared<DirectoryLedger>(dir);
}

}  // namespace bw::storage
