#include "census/output/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <cstring>
#include <filesystem>
#include <random>

namespace census {
namespace {

// Or a loss of power could take back a rename. Not every folder can be read or synced.
bool sync_folder_of(const std::filesystem::path& file) {
  const int folder = open(absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return errno == EACCES;
  const bool synced = fsync(folder) == 0 || errno == EINVAL;
  close(folder);
  return synced;
}

// A new, empty file beside `path`, which is removed unless it is published.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& path)
      : name_(path.parent_path() / fmt::format(".blockwork-{:08x}.part", std::random_device()())),
        descriptor_(open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    if (!made()) return;
    close(descriptor_);
    unlink(name_.c_str());
  }

  bool made() const { return descriptor_ >= 0; }
  const std::string& name() const { return name_; }
  bool publish(const std::string& path) const {
    return fdatasync(descriptor_) == 0 && rename(name_.c_str(), path.c_str()) == 0 &&
           sync_folder_of(path);
  }

 private:
  std::string name_;
  int descriptor_;
};

}  // namespace

void check_writable(const std::string& path) {
  const auto refuse = [&](const std::string& reason) {
    throw bw::BadInput(fmt::format("cannot write {}: {}; choose another path", path, reason));
  };
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (!status_known(status)) refuse(error.message());
  if (exists(status) && !is_regular_file(status)) refuse("it is not a plain file");
  if (const Draft draft(path); !draft.made()) refuse(std::strerror(errno));
}

void write_by_rename(const std::string& path,
                     const std::function<void(const std::string&)>& write) {
  const Draft draft(path);
  if (draft.made()) write(draft.name());
  if (!draft.made() || !draft.publish(path)) {
    throw bw::JobFailed(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
  }
}

}  // namespace census
