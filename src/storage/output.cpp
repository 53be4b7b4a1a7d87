#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <blockwork/output.hpp>
#include <cstring>
#include <random>

#include "storage/file.hpp"

namespace bw {
namespace {

using storage::File;
using storage::Path;

// A new, empty file beside `path`, which is removed unless it is published. Its name is not made
// from that of `path`, which may already be as long as a name can be.
class Draft {
 public:
  explicit Draft(const Path& path)
      : name_(path.parent_path() / fmt::format(".blockwork-{:08x}.part", std::random_device()())),
        made_(File(name_, O_WRONLY | O_CREAT | O_EXCL, storage::Readers::by_umask)) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    if (made_) ::unlink(name_.c_str());
  }

  bool made() const { return made_; }
  const std::string& name() const { return name_; }

  // On failure, errno says why.
  bool publish(const Path& path) const {
    const File file(name_, O_WRONLY);  // anew, since some writers replace the file they are given
    if (!file || !file.sync() || ::rename(name_.c_str(), path.c_str()) != 0) return false;
    // A folder that may be written but not read cannot be synced.
    return storage::sync_directory(absolute(path).parent_path()) || errno == EACCES;
  }

 private:
  std::string name_;
  bool made_;
};

// A rename would replace a symbolic link, and leave the old output in the file that it names.
Path behind_links(Path path) {
  constexpr int most_links = 40;  // as in Linux
  std::error_code no_link;
  for (int i = 0; i < most_links; ++i) {
    const Path target = read_symlink(path, no_link);
    if (no_link) break;
    path = path.parent_path() / target;
  }
  return path;
}

// Why no file may take the place of `path`; empty if one may.
std::string obstacle_at(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (path.empty()) return "the name is empty";
  if (!status_known(status)) return error.message();
  return exists(status) && !is_regular_file(status) ? "it is not a plain file" : "";
}

}  // namespace

void check_writable(const std::string& path) {
  const auto refuse = [&](const std::string& reason) {
    throw BadInput(fmt::format("cannot write {}: {}; choose another path", path, reason));
  };
  if (const std::string obstacle = obstacle_at(path); !obstacle.empty()) refuse(obstacle);
  if (const Draft draft(behind_links(path)); !draft.made()) refuse(std::strerror(errno));
}

void write_by_rename(const std::string& path,
                     const std::function<void(const std::string&)>& write) {
  const auto fail = [&](const std::string& reason) {
    throw JobFailed(fmt::format("cannot write {}: {}", path, reason));
  };
  if (const std::string obstacle = obstacle_at(path); !obstacle.empty()) fail(obstacle);
  const Path file = behind_links(path);
  const Draft draft(file);
  if (draft.made()) write(draft.name());
  if (!draft.made() || !draft.publish(file)) fail(std::strerror(errno));
}

}  // namespace bw
