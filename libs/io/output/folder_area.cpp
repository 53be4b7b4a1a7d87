#include "io/output/folder_area.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <chrono>
#include <mutex>
#include <set>

#include "base/held_folder.hpp"
#include "base/task_pool.hpp"
#include "base/threads.hpp"
#include "io/output/files.hpp"
#include "io/output/folder_displaced.hpp"
#include "io/output/folder_draft.hpp"
#include "io/output/folder_loan.hpp"
#include "io/output/folder_rivals.hpp"
#include "io/output/folder_seal.hpp"
#include "io/output/piece.hpp"

namespace bw::io {
namespace {

// The markers are looked for again at this interval, since a machine that starts late adds its
// marker late.
constexpr auto marker_check_interval = std::chrono::seconds(1);

// Making and syncing a file costs more than sending this much to the replicas.
constexpr std::uint64_t min_bytes_to_stage_a_copy = 16 << 10;

// On a disk with less room than this, the copies could be what keeps the output from fitting.
constexpr std::uint64_t min_free_bytes_for_copies = 1 << 30;

constexpr std::string_view attempt_prefix = "attempt-";

// A marker's name says on what its launcher has found the area.
constexpr std::string_view on_network = "network-";
constexpr std::string_view on_own_disk = "local-";

std::string name_of_marker(std::string_view kind, std::uint64_t instance) {
  return fmt::format("{}{:016x}", kind, instance);
}

// FUSE is left out, since it may just as well keep its files on this machine.
bool is_on_network(const fs::path& folder) {
  constexpr std::array<std::uint32_t, 8> kinds{
      0x6969,      // NFS
      0x0bd00bd0,  // Lustre
      0x47504653,  // GPFS
      0x19830326,  // BeeGFS
      0x00c36400,  // Ceph
      0xff534d42,  // CIFS
      0xfe534d42,  // SMB2
      0xaad7aaea,  // PanFS
  };
  const Fd opened(::open(folder.c_str(), O_PATH | O_CLOEXEC));
  struct statfs about {};
  return opened && ::fstatfs(opened.get(), &about) == 0 &&
         std::ranges::count(kinds, static_cast<std::uint32_t>(about.f_type)) > 0;
}

// Linux refuses the same links, but only if fs.protected_symlinks is set. Elsewhere than in a
// folder with the sticky bit, a colleague's link to a project's folder is nothing unusual.
void refuse_planted_links(const std::string& output, const fs::path& folder, int links_left = 8) {
  for (fs::path step = folder; step.has_relative_path(); step = step.parent_path()) {
    struct stat link {};
    struct stat around {};
    if (::lstat(step.c_str(), &link) != 0 || !S_ISLNK(link.st_mode)) continue;
    if (::stat(step.parent_path().c_str(), &around) == 0 && (around.st_mode & S_ISVTX) != 0 &&
        link.st_uid != ::geteuid() && link.st_uid != 0 && link.st_uid != around.st_uid) {
      throw BadInput(fmt::format(
          "cannot write {}: another account (uid {}) made the link {}; choose another path", output,
          link.st_uid, step.native()));
    }
    std::error_code gone;
    if (links_left == 0) return;
    const fs::path behind = step.parent_path() / read_symlink(step, gone);
    refuse_planted_links(output, behind, links_left - 1);
  }
}

class FolderArea final : public StagingArea {
 public:
  explicit FolderArea(const Destination& destination)
      : destination_(destination), target_(fs::absolute(behind_links(destination.path()))) {
    refuse_planted_links(destination.path(), target_.parent_path());
    std::error_code absent;
    destination.refuse_if_in_store(fs::canonical(target_.parent_path(), absent));
    const auto is_seal = [](const std::string& name) { return name.starts_with(seal_file_prefix); };
    if (target_.parent_path().extension() == ".parquet" &&
        std::ranges::any_of(names_in(target_.parent_path()), is_seal)) {
      throw BadInput(
          fmt::format("cannot write {}: it lies in a table of Parquet; put it beside that",
                      destination.path()));
    }
    const std::optional<Ownership> ownership = Ownership::in(target_.parent_path());
    if (!ownership) {
      throw BadInput(fmt::format("cannot write {}: {}; choose another path", destination.path(),
                                 std::generic_category().message(errno)));
    }
    ownership_ = *ownership;
  }

  std::string output_name() const override { return target_.filename(); }
  std::size_t threads() const override { return TaskPool::threads_for_a_disk(); }
  Hash checksum(const Bytes& bytes) const override { return checksum_of(bytes.text()).crcs; }

  bool has_errands() const override {
    return destination_.format() == Format::zarr && marker_name_.starts_with(on_network);
  }
  Bytes run_errand(const Bytes& errand) const override {
    const auto [file, max_bytes] = from_bytes<ChecksumErrand>(errand);
    return to_bytes(checksum_of(load(file, 0, max_bytes).text()));
  }

  std::optional<Occupant> occupant() const override {
    return occupant_of(destination_, target_, ownership_.owner);
  }

  // Machines that were made from one image have equal inodes on their own disks.
  Edition place() const override {
    const fs::path folder = target_.parent_path();
    struct stat about {};
    destination_.check(::stat(folder.c_str(), &about) == 0);
    std::array<char, 256> host{};
    if (!is_on_network(folder)) ::gethostname(host.data(), host.size() - 1);
    return {target_, fmt::format("{}:{}/{}", host.data(), about.st_ino, output_name())};
  }

  void restore_occupant() const override {
    restore_what_is_set_aside(destination_, target_, ownership_);
  }

  // If the marker cannot be made, nothing is staged.
  void enter() override {
    if (is_anothers()) throw BadInput(distrust());
    const std::uint64_t instance = destination_.context().instance;
    const bool is_safe = instance != 0 && is_on_network(target_.parent_path());
    const std::string machine = fmt::format("-{}", short_hash(destination_.context().machine));
    marker_name_ = name_of_marker(is_safe ? on_network : on_own_disk, instance) + machine;
    has_entered_ = make_inside([&] {
      ::mkdir(marker().parent_path().c_str(), 0777);
      return !!Fd(::open(marker().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
    });
    if (!has_entered_) return;
    const fs::path markers = marker().parent_path();
    for (const std::string& name : names_in(markers)) {  // those of launchers that were killed
      if (name.ends_with(machine) && name != marker_name_) ::unlink((markers / name).c_str());
    }
  }

  void leave(bool is_over) noexcept override {
    if (!is_own()) return;
    const fs::path markers = marker().parent_path();
    ::unlink(marker().c_str());
    if (is_over) {  // Only what we would make, since any folder of ours can be given this name.
      for (const std::string& name : names_in(markers)) {
        if (name.starts_with(on_network) || name.starts_with(on_own_disk)) {
          ::unlink((markers / name).c_str());
        }
      }
      for (const std::string& name : names_in(root())) {
        if (name.starts_with(pieces_prefix)) ::rmdir((root() / name).c_str());
      }
    }
    ::rmdir(markers.c_str());
    if (::rmdir(name_of_root().c_str()) != 0) return;
    // Or a loss of power could bring the area back, when nobody is left to remove it.
    const Fd folder(::open(target_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (folder) ::fsync(folder.get());
  }

  void begin_attempt(const std::string& name) override {
    if (is_anothers()) throw JobFailed(distrust());
    destination_.check(make_inside([&] { return ::mkdir((root() / name).c_str(), 0777) == 0; }));
  }

  std::unique_ptr<Draft> open(const std::string& attempt) override {
    return make_folder_draft(destination_, root() / attempt, target_);
  }

  std::vector<std::string> attempts() const override {
    if (is_anothers()) throw JobFailed(distrust());
    std::error_code error;
    std::vector<std::string> names = names_in(root(), error);
    if (error && error != std::errc::no_such_file_or_directory) destination_.fail(error.message());
    std::erase_if(names, [](const std::string& name) { return !name.starts_with(attempt_prefix); });
    return names;
  }

  // The draft is renamed as well as its folder, because a client of NFS goes on using a folder that
  // another has renamed.
  std::string fence(const std::string& attempt) override {
    std::string fenced = attempt.ends_with(".fenced") ? attempt : attempt + ".fenced";
    if (is_anothers()) return fenced;
    destination_.check(::rename((root() / attempt).c_str(), (root() / fenced).c_str()) == 0 ||
                       errno == ENOENT);
    destination_.check(withdraw_draft(root() / fenced));
    return fenced;
  }

  void erase(const std::string& fenced) noexcept override {
    if (is_own() && release_attempt(destination_, root() / fenced, target_)) {
      remove_tree(destination_, root() / fenced);
    }
  }

  void lend() override { lend_output(destination_, target_); }

  std::optional<std::string> take_back(const std::function<void()>& confirm) override {
    return take_output_back(destination_, target_, confirm);
  }

  Bytes load(const std::string& file, std::uint64_t offset, std::uint64_t size) const override {
    return read_range(destination_, root() / file, offset, size);
  }

  // A single file goes in one step, so it needs no other name first.
  void remove_files_if(const std::function<bool(const std::string&)>& is_garbage) override {
    if (!is_own()) return;
    std::vector<fs::path> garbage;
    for (const std::string& folder : names_in(root())) {
      if (folder.starts_with(attempt_prefix)) continue;
      for (const std::string& name : names_in(root() / folder)) {
        const fs::path file = fs::path(folder) / name;
        if (is_garbage(file)) garbage.push_back(root() / file);
      }
    }
    constexpr std::size_t threads = 16;  // each mostly waits for the disk, or for a server
    in_parallel(garbage.size(), threads, [&](std::size_t i) { ::unlink(garbage[i].c_str()); });
  }

  void on_members(const std::vector<std::uint64_t>& members) override {
    members_ = members;
    is_shared_ = false;
    next_look_ = {};
  }

  // A machine that exports the folder finds it on its own disk. Its marker counts against the
  // folder also while that machine is no member.
  bool is_shared() override {
    const auto now = std::chrono::steady_clock::now();
    if (is_shared_ || !has_entered_ || members_.empty() || now < next_look_) return is_shared_;
    next_look_ = now + marker_check_interval;
    std::set<std::string> names;  // without their machines
    for (const std::string& name : names_in(marker().parent_path()))
      names.insert(name.substr(0, name.rfind('-')));
    const auto is_local = [](const std::string& name) { return name.starts_with(on_own_disk); };
    const auto sees_it = [&](std::uint64_t member) {
      return names.contains(name_of_marker(on_network, member));
    };
    is_shared_ = std::ranges::none_of(names, is_local) && std::ranges::all_of(members_, sees_it);
    return is_shared_;
  }

  bool is_worth_copying(std::uint64_t bytes) const override {
    struct statvfs disk {};
    return bytes >= min_bytes_to_stage_a_copy && ::statvfs(root().c_str(), &disk) == 0 &&
           disk.f_bavail * disk.f_frsize >= min_free_bytes_for_copies;
  }

  void store(std::span<const File> files) override {
    if (files.empty()) return;
    const fs::path folder = (root() / files.front().first).parent_path();
    if (!folders_.contains(folder)) make_folder_for_pieces(folder);
    try {
      std::vector<OpenFile> opened;
      for (const auto& [name, contents] : files) {
        opened.emplace_back(destination_, root() / name, O_WRONLY | O_CREAT | O_EXCL)
            .write(0, contents.text());
      }
      // A commit may follow, and then the block that made them never runs this step again.
      for (const OpenFile& file : opened) file.sync();
      sync_directory(destination_, folder);
    } catch (const JobFailed&) {
      for (const auto& [name, contents] : files) ::unlink((root() / name).c_str());
      folders_.erase(folder);
      throw;
    }
  }

 private:
  fs::path name_of_root() const { return target_.parent_path() / destination_.name_of_area(); }

  // The area gets its name only when the job is prepared, and another in the next job.
  HeldFolder held() const {
    const std::scoped_lock lock(mutex_);
    if (fs::path name = name_of_root(); name != held_name_) {
      held_ = HeldFolder::temporary(name, ownership_);
      held_name_ = std::move(name);
    }
    return held_;
  }

  // This leads into our own area or nowhere, whatever a colleague has put in its place.
  fs::path root() const {
    const HeldFolder area = held();
    return through_held(name_of_root());
  }

  fs::path marker() const { return root() / "markers" / marker_name_; }

  // Whether the area is there, and nobody else can write to it.
  bool is_own() const { return held().is_own() && !is_anothers(); }

  // Whether something else has the area's name. Safety does not rest on this look, but the job's
  // other processes would not find the area that this one holds.
  bool is_anothers() const {
    struct stat found {};
    return ::lstat(name_of_root().c_str(), &found) == 0 &&
           !(S_ISDIR(found.st_mode) && objection_to(found, "", ownership_).empty());
  }

  std::string distrust() const {
    return fmt::format(
        "cannot write {}: another account has made {}, or can write to it; remove it, or choose "
        "another path",
        destination_.path(), name_of_root().native());
  }

  // Makes the area if need be, and calls `make`. Meanwhile a launcher that leaves may find the area
  // empty and remove it. On failure errno says why.
  bool make_inside(const std::function<bool()>& make) const {
    constexpr int max_tries = 100;
    for (int tries = 0; tries < max_tries; ++tries) {
      if (::mkdir(name_of_root().c_str(), 0700) != 0 && errno != EEXIST) return false;
      if (!is_own()) {
        errno = is_anothers() ? EPERM : ENOENT;
      } else if (make()) {
        return true;
      }
      if (errno != ENOENT && errno != ESTALE) return false;
    }
    return false;
  }

  // A worker never makes the area itself: if that is gone, the job is over.
  void make_folder_for_pieces(const fs::path& folder) {
    if (!is_own()) destination_.fail("its staging area is gone");
    destination_.check(::mkdir(folder.c_str(), 0777) == 0 || errno == EEXIST);
    sync_directory(destination_, root());
    sync_directory(destination_, target_.parent_path());
    folders_.insert(folder);
  }

  const Destination& destination_;
  const fs::path target_;  // the output, behind the user's own links
  Ownership ownership_;
  mutable std::mutex mutex_;  // guards the next two
  mutable HeldFolder held_;
  mutable fs::path held_name_;
  std::string marker_name_ = "none";  // until it has entered
  bool has_entered_ = false;
  std::vector<std::uint64_t> members_;
  bool is_shared_ = false;
  std::chrono::steady_clock::time_point next_look_{};
  std::set<fs::path> folders_;  // that this worker has made
};

}  // namespace

std::unique_ptr<StagingArea> make_folder_area(const Destination& destination) {
  return std::make_unique<FolderArea>(destination);
}

}  // namespace bw::io
