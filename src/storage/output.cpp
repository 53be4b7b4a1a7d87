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
        made_(File(name_, O_WRONLY | O_CREAT | O_EXCL)) {}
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

}  // namespace

void check_writable(const std::string& path) {
  const auto refuse = [&](const std::string& reason) {
    throw BadInput(fmt::format("cannot write {}: {}; choose another path", path, reason));
  };
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (path.empty()) refuse("the name is empty");
  if (!status_known(status)) refuse(error.message());
  if (exists(status) && !is_regular_file(status)) refuse("it is not a plain file");
  if (const Draft draft(path); !draft.made()) refuse(std::strerror(errno));
}

void write_by_rename(const std::string& path,
                     const std::function<void(const std::string&)>& write) {
  const Draft draft(path);
  if (draft.made()) write(draft.name());
  if (!draft.made() || !draft.publish(path)) {
    throw JobFailed(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
  }
}

}  // namespace bw
