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

[[noreturn]] void fail(const std::string& path, const std::string& reason) {
  throw JobFailed(fmt::format("cannot write {}: {}", path, reason));
}

// A new, empty file beside `path`, which is removed unless it is published.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::string& path) : path_(path) {
    std::error_code error;
    const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
    if (path.empty()) fail(path, "the name is empty");
    if (!status_known(status)) fail(path, error.message());
    if (is_symlink(status)) fail(path, "it is a symbolic link");
    if (exists(status) && !is_regular_file(status)) fail(path, "it is not a plain file");
    if (!File(name_, O_WRONLY | O_CREAT | O_EXCL, storage::Readers::by_umask)) {
      fail(path, std::strerror(errno));
    }
  }
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile() { ::unlink(name_.c_str()); }

  const Path& name() const { return name_; }

  void publish() const {
    const File file(name_, O_WRONLY);  // anew, since some writers replace the file they are given
    // A folder that may be written but not read cannot be synced.
    if (!file || !file.sync() || ::rename(name_.c_str(), path_.c_str()) != 0 ||
        (!storage::sync_directory(absolute(path_).parent_path()) && errno != EACCES)) {
      fail(path_, std::strerror(errno));
    }
  }

 private:
  Path path_;
  // It does not contain the name of `path`, which may already be as long as a name can be.
  Path name_ = path_.parent_path() / fmt::format(".blockwork-{:08x}.part", std::random_device()());
};

}  // namespace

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
