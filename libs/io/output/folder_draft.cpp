#include "io/output/folder_draft.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/detail/draft_withdrawn.hpp>
#include <mutex>
#include <set>

#include "base/task_pool.hpp"
#include "base/threads.hpp"
#include "io/output/file_checksum.hpp"
#include "io/output/files.hpp"
#include "io/output/folder_displaced.hpp"
#include "io/output/folder_loan.hpp"
#include "io/output/folder_rivals.hpp"
#include "io/output/folder_seal.hpp"
#include "io/output/piece.hpp"
#include "io/output/replacing.hpp"

namespace bw::io {
namespace {

// A smaller file is read as quickly as another machine is asked.
constexpr std::uint64_t min_bytes_for_an_errand = 256 << 10;

// Whether `input` is the file or folder `found`, or lies in it, under whatever name.
bool lies_in(const std::string& input, const struct stat& found) {
  struct stat about {};
  const auto is_it = [&](const fs::path& path) {
    return ::stat(path.c_str(), &about) == 0 && about.st_dev == found.st_dev &&
           about.st_ino == found.st_ino;
  };
  if (!S_ISDIR(found.st_mode)) return is_it(input);
  std::error_code absent;
  for (fs::path path = fs::canonical(input, absent); path.has_relative_path();
       path = path.parent_path()) {
    if (is_it(path)) return true;
  }
  return false;
}

class FolderDraft final : public Draft {
 public:
  FolderDraft(const Destination& destination, fs::path folder, fs::path target)
      : destination_(destination), folder_(std::move(folder)), target_(std::move(target)) {}

  ~FolderDraft() override {
    askers_.reset();
    if (!withdraw_draft(folder_) || !release_attempt(destination_, folder_, target_)) return;
    for (const std::string& name : names_in(folder_)) remove_tree(destination_, folder_ / name);
  }

  const fs::path& path() override { return output_; }
  void vouch_for(const CheckedFile& file) override { checked_[""] = file; }

  void put(const std::string& key, const Part& part) override {
    const fs::path place = make_place_for(key);
    // The staged file stays, since another writer may have to begin again. If it is gone, this job
    // may have published it already. Some file systems have no hard links.
    if (!part.file.empty() &&
        (::link((folder_.parent_path() / part.file).c_str(), place.c_str()) == 0 ||
         (errno == ENOENT && ::link((target_ / key).c_str(), place.c_str()) == 0))) {
      Linked linked{key, part};
      if (part.size >= min_bytes_for_an_errand && destination_.runners().are_there())
        return verify_by_errand(std::move(linked));
      verify(linked);
      const std::lock_guard lock(mutex_);
      return linked_.push_back(std::move(linked));
    }
    const Bytes contents = read_part(destination_, part);
    const OpenFile file(destination_, place, O_WRONLY | O_CREAT | O_EXCL);
    file.write(0, contents.text());
    file.sync();
    CheckedFile written{checksum_of(contents.text()), size_and_time(place)};
    const std::lock_guard lock(mutex_);
    checked_[key] = std::move(written);
  }

  void keep(std::span<const std::string> keys) override {
    std::optional<KeptFiles> kept = OutputListing(destination_, target_).keep(keys);
    if (!kept) destination_.fail("a file of it has vanished or cannot be read; start a new job");
    kept_ = std::move(*kept);
    in_parallel(keys.size(), destination_.area().threads(), [&](std::size_t i) {
      const fs::path earlier = target_ / keys[i];
      const fs::path place = make_place_for(keys[i]);
      destination_.count_progress();
      if (::link(earlier.c_str(), place.c_str()) == 0) return;
      const OpenFile copy(destination_, place, O_WRONLY | O_CREAT | O_EXCL);
      const std::uint64_t size = OpenFile(destination_, earlier, O_RDONLY).size();
      copy.write(0, read_range(destination_, earlier, 0, size).text());
      copy.sync();
      kept_.sizes_and_times.at(keys[i]) = size_and_time(place);
    });
  }

  void seal() override {
    if (stamp_.empty()) stamp_ = complete();
    destination_.set_stamp_of_draft(stamp_);
    replacement_.check();
    if (OutputListing(destination_, output_).stamp() == stamp_) return;
    fail_if_withdrawn();
    destination_.fail(output_.native() +
                      " has vanished or changed; to write it again: blockwork resume");
  }

  // A writer brings its label only once it is marked. So each that is listed here is of a draft
  // that is withdrawn below, or of an edition that is no newer than the one which is then checked.
  void reserve() override {
    if (stamp_.empty()) seal();
    if (!earlier_labels_) {
      earlier_labels_ = label_files_in(destination_, target_.parent_path());
      mark_and_withdraw_rivals(destination_, folder_, target_);
    }
    seal();
  }

  // A label that is a file gets there first, and the earlier ones go last. They all move by way of
  // the attempt's folder, so a fenced writer moves none.
  void publish() override {
    reserve();
    note_expendable(destination_, folder_, stamp_, replacement_);
    const fs::path around = target_.parent_path();
    const std::vector<std::string> labels = label_files_in(destination_, folder_);
    for (const std::string& label : labels) {
      destination_.check(::rename((folder_ / label).c_str(), (around / label).c_str()) == 0);
      sync_directory(destination_, around);
    }
    try {
      destination_.has_many_files() ? take_name_of_store() : take_name_of_file();
    } catch (const JobFailed&) {
      if (OutputListing(destination_, target_).stamp() != stamp_ && has_withdrawn_draft(folder_))
        remove_labels(labels);
      fail_if_withdrawn();
      throw;
    }
    spare_what_is_unchecked();
    remove_note(folder_);
    destination_.set_stamp(stamp_);
    end_loan(target_);
    sync_directory(destination_, around);
    for (const std::string& label : labels) std::erase(*earlier_labels_, label);
    remove_labels(*earlier_labels_);
  }

 private:
  void remove_labels(const std::vector<std::string>& labels) const {
    for (const std::string& label : labels) {
      // Anyone here can give a folder of ours such a name, but none can be renamed over a file.
      const fs::path aside = folder_ / label;
      if (Fd(::open(aside.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)))
        ::rename((target_.parent_path() / label).c_str(), aside.c_str());
    }
  }

  void fail_if_withdrawn() {
    if (!has_withdrawn_draft(folder_)) return;
    replacement_.check();  // The other job may have published by now.
    throw detail::DraftWithdrawn(fmt::format(
        "cannot write {}: another job was about to publish it too; to try again: blockwork resume",
        destination_.path()));
  }

  // Returns the stamp.
  std::string complete() {
    askers_->wait_for_all();
    TaskPool pool;
    for (Linked& linked : linked_) pool.add([&] { verify(linked); });
    for (const fs::path& dir : directories_) pool.add([&] { sync_directory(destination_, dir); });
    pool.wait_for_all();
    if (destination_.has_many_files()) sync_directory(destination_, output_);
    for (const Linked& linked : linked_) {
      checked_[linked.key] = {{linked.part.size, linked.part.hash}, linked.verified};
    }
    OutputListing draft(destination_, output_);
    std::string stamp = draft.seal(checked_, kept_);
    const std::string id = draft.sealed_as();
    if (id.empty())
      destination_.fail("it cannot be read back; to write it again: blockwork resume");
    destination_.add_draft(id);
    return stamp;
  }

  // A file of the store that is also a staged file.
  struct Linked {
    std::string key;
    Part part;
    std::string verified{};  // its size and time when its checksum was right
  };

  // Reads the file unless it still has the size and the time with which it was verified.
  void verify(Linked& linked) const {
    const fs::path place = output_ / linked.key;
    const std::string now = size_and_time(place);
    destination_.check(!now.empty());
    destination_.count_progress();
    if (std::exchange(linked.verified, now) == now) return;
    const Bytes found = read_range(destination_, place, 0, linked.part.size + 1);
    if (checksum_of(found.text()) == Checksum{linked.part.size, linked.part.hash}) return;
    const bool is_staged = !destination_.area().load(linked.part.file, 0, 1).empty();
    fail_for_bad_part(destination_, linked.part, is_staged ? 1 : 0);
  }

  // Whatever the other machine does not confirm, complete() reads itself.
  void verify_by_errand(Linked linked) {
    const std::lock_guard adding(askers_mutex_);
    askers_->add([this, linked = std::move(linked)]() mutable {
      const std::string before = size_and_time(output_ / linked.key);
      const Part& part = linked.part;
      const ChecksumErrand errand{folder_.filename() / name_in_attempt / linked.key, part.size + 1};
      const std::optional<Bytes> found = destination_.runners().ask(to_bytes(errand), part.size);
      if (found && from_bytes<Checksum>(*found) == Checksum{part.size, part.hash})
        linked.verified = before;
      destination_.count_progress();
      const std::lock_guard lock(mutex_);
      linked_.push_back(std::move(linked));
    });
  }

  // No folder is made twice: if another writer has taken the store away, this one must fail, since
  // Zarr reads a missing chunk as fill values without any error.
  fs::path make_place_for(const std::string& key) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(has_root_, true)) destination_.check(::mkdir(output_.c_str(), 0777) == 0);
    fs::path place = output_ / key;
    if (place.parent_path() != output_ && directories_.insert(place.parent_path()).second) {
      destination_.check(::mkdir(place.parent_path().c_str(), 0777) == 0);
    }
    return place;
  }

  // With both of these, an earlier output ends up in the attempt's folder.
  void take_name_of_file() const {
    const auto rename_with = [&](unsigned flags) {
      return ::renameat2(AT_FDCWD, output_.c_str(), AT_FDCWD, target_.c_str(), flags) == 0;
    };
    if (rename_with(RENAME_NOREPLACE) || (errno == EEXIST && rename_with(RENAME_EXCHANGE))) return;
    // The file system has neither, as NFS. A plain rename would destroy what has been saved since
    // the check, so the name is vacated first.
    constexpr int max_tries = 10;
    fs::path aside;
    for (int tries = 1; !take_vacant_name(output_, target_); ++tries) {
      if (errno == EEXIST && tries < max_tries && ::access(output_.c_str(), F_OK) == 0) {
        aside = folder_ / fmt::format("{}-{}", aside_prefix, tries);
        if (::rename(target_.c_str(), aside.c_str()) == 0 || errno == ENOENT) continue;
      }
      const int reason = errno;
      std::ignore = ::link(aside.c_str(), target_.c_str());
      destination_.fail(std::generic_category().message(reason));
    }
    ::unlink(output_.c_str());  // so that nobody takes this for a writer that has yet to publish
  }

  void take_name_of_store() const {
    if (::rename(output_.c_str(), target_.c_str()) == 0) return;
    destination_.check(errno == ENOTEMPTY || errno == EEXIST);
    if (::renameat2(AT_FDCWD, output_.c_str(), AT_FDCWD, target_.c_str(), RENAME_EXCHANGE) == 0) {
      return;
    }
    // The file system cannot exchange two names. Another job may put the earlier store back.
    constexpr int max_tries = 10;
    const fs::path aside = folder_ / aside_prefix;
    for (int tries = 0; tries < max_tries; ++tries) {
      destination_.check(::access(output_.c_str(), F_OK) == 0 &&
                         ::rename(target_.c_str(), aside.c_str()) == 0);
      if (::rename(output_.c_str(), target_.c_str()) == 0) return;
      if (errno != ENOTEMPTY && errno != EEXIST) break;
    }
    const int reason = errno;
    ::rename(aside.c_str(), target_.c_str());
    destination_.fail(std::generic_category().message(reason));
  }

  // Something may have been edited, or given the output's name, just after the check.
  void spare_what_is_unchecked() const {
    const auto [kept, error] = spare_displaced(destination_, folder_, target_);
    // If it has vanished, this writer has been fenced, and its successor keeps it.
    if (error && error != std::errc::no_such_file_or_directory) {
      destination_.fail(fmt::format("what had its name is in {} ({}); to finish: blockwork resume",
                                    folder_.native(), error.message()));
    }
    if (kept.empty()) return;
    const std::string names =
        fmt::format("{}", fmt::join(std::vector<std::string>(kept.begin(), kept.end()), " and "));
    if (replacement_.is_lent()) {
      return fmt::print(stderr,
                        "blockwork: {} was changed during or after a `finish`; "
                        "that version is kept as {}\n",
                        destination_.path(), names);
    }
    destination_.fail("what had its name was changed at the last moment, and is now " + names +
                      "; to finish: blockwork resume");
  }

  const Destination& destination_;
  const fs::path folder_;
  const fs::path target_;
  const fs::path output_ = folder_ / name_in_attempt;
  Replacement replacement_{destination_};
  std::string stamp_;                                       // once it is sealed
  std::optional<std::vector<std::string>> earlier_labels_;  // once it is reserved
  KeptFiles kept_;
  std::mutex askers_mutex_;
  std::optional<TaskPool> askers_{std::in_place, 64};  // each only waits for another machine

  std::mutex mutex_;  // guards the rest
  bool has_root_ = false;
  std::set<fs::path> directories_;  // inside the store
  std::vector<Linked> linked_;
  CheckedFiles checked_;
};

}  // namespace

std::unique_ptr<Draft> make_folder_draft(const Destination& destination, fs::path folder,
                                         fs::path target) {
  return std::make_unique<FolderDraft>(destination, std::move(folder), std::move(target));
}

std::optional<Occupant> occupant_of(const Destination& destination, const fs::path& target,
                                    uid_t owner) {
  struct stat found {};
  if (::lstat(target.c_str(), &found) != 0) {
    if (errno == ENOENT) return std::nullopt;
    return Occupant{std::generic_category().message(errno)};
  }
  const bool is_store = destination.has_many_files();
  if (S_ISLNK(found.st_mode)) return Occupant{"it has become a symbolic link"};
  if (found.st_uid != owner) {
    return Occupant{fmt::format("it belongs to another account (uid {})", found.st_uid)};
  }
  if (is_store && !S_ISDIR(found.st_mode)) return Occupant{"it is not a folder"};
  if (!is_store && !S_ISREG(found.st_mode)) return Occupant{"it is not a plain file"};
  const auto listing = std::make_shared<OutputListing>(destination, target);
  if ((found.st_mode & S_IWUSR) == 0) {  // a resume may still keep it
    return Occupant{.obstacle = "it is write-protected", .stamp = listing->stamp()};
  }
  std::error_code unreadable;
  return Occupant{.is_empty = fs::is_empty(target, unreadable),
                  .holds = [found](const std::string& input) { return lies_in(input, found); },
                  .is_intact = std::bind_front(&OutputListing::is_intact, listing),
                  .stamp = listing->stamp(),
                  .version = listing->version(),
                  .is_lent = is_lent(target, owner, listing->stamp()),
                  .recorded_seal = std::bind_front(&OutputListing::recorded_seal, listing),
                  .note = std::bind_front(&OutputListing::note, listing),
                  .sealed_as = std::bind_front(&OutputListing::sealed_as, listing)};
}

}  // namespace bw::io
