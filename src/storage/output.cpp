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

// Why no file may take the place of `path`; empty if one may.
std::string obstacle_at(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (path.empty()) return "the name is empty";
  if (!status_known(status)) return error.message();
  return exists(status) && !is_regular_file(status) ? "it is not a plain file" : "";
}

[[noreturn]] void fail(const std::string& path, const std::string& reason) {
  throw JobFailed(fmt::format("cannot write {}: {}", path, reason));
}

}  // namespace

std::string behind_links(const std::string& path) {
  constexpr int max_links = 40;  // as in Linux
  Path file = path;
  std::error_code no_link;
  for (int i = 0; i < max_links; ++i) {
    const Path target = read_symlink(file, no_link);
    if (no_link) break;
    file = file.parent_path() / target;
  }
  return file;
}

// The prefix of a temporary file's name. It does not contain the name of `path`, which may already
// be as long as a name can be.
std::string temporary_prefix(const std::string& path, const std::string& tag) {
  return Path(behind_links(path)).parent_path() / (".blockwork-" + tag);
}

void remove_temporaries(const std::string& path, const std::string& tag) noexcept try {
  const Path prefix = absolute(Path(temporary_prefix(path, tag)));
  for (const auto& entry : std::filesystem::directory_iterator(prefix.parent_path())) {
    std::error_code ignored;
    if (entry.path().native().starts_with(prefix.native())) remove_all(entry.path(), ignored);
  }
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): they only take up space
}

TemporaryFile::TemporaryFile(std::string path, const std::string& tag)
    : path_(std::move(path)),
      name_(fmt::format("{}{:08x}.part", temporary_prefix(path_, tag), std::random_device()())) {
  if (const std::string obstacle = obstacle_at(path_); !obstacle.empty()) fail(path_, obstacle);
  if (!File(name_, O_WRONLY | O_CREAT | O_EXCL, storage::Readers::by_umask)) {
    fail(path_, std::strerror(errno));
  }
}

TemporaryFile::~TemporaryFile() { ::unlink(name_.c_str()); }

void TemporaryFile::publish() const {
  const Path target = behind_links(path_);
  const File file(name_, O_WRONLY);  // anew, since some writers replace the file they are given
  if (!file || !file.sync() || ::rename(name_.c_str(), target.c_str()) != 0) {
    fail(path_, std::strerror(errno));
  }
  // A folder that may be written but not read cannot be synced.
  if (!storage::sync_directory(absolute(target).parent_path()) && errno != EACCES) {
    fail(path_, std::strerror(errno));
  }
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
