#include "io/output/staging.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <fstream>

namespace bw::io {
namespace {

// The markers are looked for again at this interval, since a machine that starts late adds its
// marker late.
constexpr auto marker_check_interval = std::chrono::seconds(1);

}  // namespace

void Staging::leave_marker() {
  const fs::path root =
      absolute(fs::path(temporary_prefix(destination_.path(), destination_.job_tag()) + "staged"));
  std::error_code error;
  create_directories(root / "markers", error);
  if (std::ofstream(root / "markers" / destination_.writer_tag())) root_ = root;
}

void Staging::remove_marker() const noexcept {
  if (root_.empty()) return;
  ::unlink((root_ / "markers" / destination_.writer_tag()).c_str());
  ::rmdir((root_ / "markers").c_str());
  ::rmdir(root_.c_str());
}

bool Staging::is_shared() {
  const auto now = std::chrono::steady_clock::now();
  if (is_shared_ || root_.empty() || now < next_look_) return is_shared_;
  next_look_ = now + marker_check_interval;
  std::error_code error;
  int markers = 0;
  for (fs::directory_iterator entry(root_ / "markers", error), end; entry != end;
       entry.increment(error)) {
    ++markers;
  }
  return is_shared_ = markers >= destination_.context().launchers;
}

std::optional<std::vector<std::string>> Staging::stage(std::span<const Bytes> chunks) {
  if (!is_shared()) return std::nullopt;
  const std::uint64_t first = files_;
  try {
    return write(chunks);
  } catch (const JobFailed&) {
    for (std::uint64_t file = first; file < files_; ++file) {
      ::unlink((root_ / own_dir_ / std::to_string(file)).c_str());
    }
    return std::nullopt;
  }
}

std::vector<std::string> Staging::write(std::span<const Bytes> chunks) {
  if (own_dir_.empty()) {
    const std::string name = random_word();
    destination_.check(::mkdir((root_ / name).c_str(), 0777) == 0);
    sync_directory(destination_, root_);
    sync_directory(destination_, root_.parent_path());
    own_dir_ = name;
  }
  std::vector<std::string> names;
  std::vector<OpenFile> files;
  for (const Bytes& chunk : chunks) {
    const std::string& name = names.emplace_back(fmt::format("{}/{}", own_dir_, files_++));
    files.emplace_back(destination_, root_ / name, O_WRONLY | O_CREAT | O_EXCL)
        .write(0, chunk.text());
  }
  // The chunks must be synced now. A commit may follow, and then the block that made them never
  // runs this step again.
  for (const OpenFile& file : files) file.sync();
  sync_directory(destination_, root_ / own_dir_);
  return names;
}

}  // namespace bw::io
