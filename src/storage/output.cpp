#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <blockwork/detail/publisher_role.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/output.hpp>
#include <cstring>
#include <mutex>
#include <random>

#include "storage/file.hpp"

namespace bw {
namespace {

using storage::File;
using storage::Path;

[[noreturn]] void fail(const std::string& path, const std::string& reason) {
  throw JobFailed(fmt::format("cannot write {}: {}", path, reason));
}

// A new, empty file, which is removed unless it is published. Its writer opens it again by name, so
// it lies in a private folder beside `path`, where nobody can put a link in its place.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::string& path) : path_(path), target_(behind_links(path)) {
    std::error_code error;
    const std::filesystem::file_status status = symlink_status(target_, error);
    if (path.empty()) fail(path, "the name is empty");
    if (!status_known(status)) fail(path, error.message());
    if (exists(status) && !is_regular_file(status)) fail(path, "it is not a plain file");
    const std::optional<Ownership> ownership = Ownership::in(folder_.parent_path());
    if (!ownership || ::mkdir(folder_.c_str(), 0700) != 0) fail(path, std::strerror(errno));
    ownership_ = *ownership;
    held_ = HeldFolder::temporary(folder_, ownership_);
    if (!File(name_, O_WRONLY | O_CREAT | O_EXCL, storage::Readers::by_umask)) {
      const std::string reason = std::strerror(errno);
      ::rmdir(folder_.c_str());
      fail(path, reason);
    }
  }
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile() {
    ::unlink(through_held(name_).c_str());
    ::rmdir(folder_.c_str());
  }

  Path name() const { return for_children(through_held(name_)); }

  void publish() const {
    const File file(name_, O_WRONLY);  // anew, since some writers replace the file they are given
    if (!file || !file.sync()) fail(path_, std::strerror(errno));
    refuse_file_of_another_name(file);
    fence_predecessors();
    // A folder that may be written but not read cannot be synced.
    if (::rename(through_held(name_).c_str(), target_.c_str()) != 0 ||
        (!storage::sync_directory(absolute(target_).parent_path()) && errno != EACCES)) {
      fail(path_, std::strerror(errno));
    }
  }

 private:
  // Some libraries add a suffix to the name that they are given, as numpy.save does.
  void refuse_file_of_another_name(const File& file) const {
    if (const auto status = file.status(); !status || status->bytes > 0) return;
    for (const std::string& name :
         storage::names_in(folder_).value_or(std::vector<std::string>())) {
      if (name == name_.filename()) continue;
      ::unlink(through_held(folder_ / name).c_str());
      fail(path_, fmt::format("the function wrote {} in its place; ask for that name", name));
    }
  }

  // See publisher_role.hpp. It comes after the writing, which would make a withdrawn file anew.
  void fence_predecessors() const {
    if (!detail::publisher_role()) return;
    const auto names = storage::names_in(absolute(folder_).parent_path());
    detail::publisher_role()->confirm();
    for (const std::string& name : names.value_or(std::vector<std::string>())) {
      if (!is_of_a_predecessor(name)) continue;
      const Path other = folder_.parent_path() / name;
      const HeldFolder held = HeldFolder::temporary(other, ownership_);
      if (!held.is_own()) continue;
      if (::unlink(through_held(other / target_.filename()).c_str()) != 0 && errno != ENOENT) {
        fail(path_, std::strerror(errno));
      }
      ::rmdir(other.c_str());
    }
  }

  bool is_of_a_predecessor(const std::string& name) const {
    if (name.starts_with(prefix_)) return name != folder_.filename();
    return std::ranges::any_of(detail::publisher_role()->context.dropped_jobs,
                               [&](const auto& job) { return name.starts_with(prefix_for(job)); });
  }

  // It does not contain the name of `path`, which may already be as long as a name can be.
  std::string prefix_for(const std::string& job) const {
    return fmt::format(".blockwork-{:016x}-",
                       hash_of(to_bytes(job, target_.filename().native())).low);
  }

  std::string path_;
  Path target_;
  std::string prefix_ =
      prefix_for(detail::publisher_role() ? detail::publisher_role()->context.job : "");
  Path folder_ =
      target_.parent_path() / fmt::format("{}{:08x}.part", prefix_, std::random_device()());
  Ownership ownership_;
  Path name_ = folder_ / target_.filename();  // Many libraries choose a format by the suffix.
  HeldFolder held_;
};

std::mutex announced_mutex;
std::vector<std::weak_ptr<const Edition>> announced;

}  // namespace

std::optional<detail::PublisherRole>& detail::publisher_role() {
  static std::optional<PublisherRole> role;
  return role;
}

void detail::announce_file(const std::shared_ptr<const Edition>& found) {
  const std::lock_guard lock(announced_mutex);
  std::erase_if(announced, [](const auto& one) { return one.expired(); });
  announced.push_back(found);
}

std::vector<Edition> detail::announced_files() {
  const std::lock_guard lock(announced_mutex);
  std::vector<Edition> all;
  for (const auto& one : announced) {
    if (const auto found = one.lock()) all.push_back(*found);
  }
  return all;
}

std::string behind_links(const std::string& path) {
  constexpr int max_links = 40;  // as in Linux
  Path file = path;
  struct stat link {};
  std::error_code gone;
  for (int i = 0; i < max_links && ::lstat(file.c_str(), &link) == 0 && S_ISLNK(link.st_mode);
       ++i) {
    if (link.st_uid != ::geteuid() && link.st_uid != 0) {
      throw BadInput(fmt::format(
          "cannot write {}: another account (uid {}) made the link {}; choose another path", path,
          link.st_uid, file.native()));
    }
    file = file.parent_path() / read_symlink(file, gone);
    if (!file.has_filename()) file = file.parent_path();
  }
  return file;
}

void check_writable(const std::string& path) {
  try {
    const TemporaryFile temporary(path);
  } catch (const JobFailed& error) {
    throw BadInput(fmt::format("{}; choose another path", error.what()));
  }
}

void write_by_rename(const std::string& path,
                     const std::function<void(const std::string&)>& write) {
  const TemporaryFile temporary(path);
  write(temporary.name());
  temporary.publish();
}

}  // namespace bw
