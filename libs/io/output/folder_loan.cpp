#include "io/output/folder_loan.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "io/output/files.hpp"
#include "io/output/folder_seal.hpp"

namespace bw::io {
namespace {

fs::path marker_of(const fs::path& target) {
  return target.parent_path() /
         fmt::format(".blockwork-{}-lent", short_hash(target.filename().native()));
}

Fd make_marker(const fs::path& target) {
  return Fd(::open(marker_of(target).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
}

}  // namespace

// Without the marker, a successor refuses the output. That is no reason to fail this job.
void lend_output(const Destination& destination, const fs::path& target) {
  destination.count_progress();
  end_loan(target);  // an earlier one's marker would cover only that version
  if (make_marker(target)) sync_directory(destination, target.parent_path());
}

std::optional<std::string> take_output_back(const Destination& destination, const fs::path& target,
                                            const std::function<void()>& confirm) {
  const OutputListing found(destination, target);
  std::error_code absent;  // `finish` may have removed it, as is its right
  const bool has_changed = fs::exists(target, absent) && found.stamp() != destination.stamp() &&
                           !found.is_intact(Scrutiny::in_full);
  if (has_changed) confirm();
  end_loan(target);
  if (!has_changed) return std::nullopt;
  const std::string stamp = found.stamp();
  const Fd marker = make_marker(target);
  if (marker && ::write(marker.get(), stamp.data(), stamp.size()) != std::ssize(stamp)) {
    end_loan(target);
  }
  return stamp;
}

bool is_lent(const fs::path& target, uid_t owner, const std::string& stamp) {
  const Fd marker(
      ::open(marker_of(target).c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat about {};
  if (!marker || ::fstat(marker.get(), &about) != 0 || about.st_uid != owner) return false;
  return about.st_size == 0 || read_from(marker, 0, stamp.size()).value_or(Bytes()).text() == stamp;
}

void end_loan(const fs::path& target) { ::unlink(marker_of(target).c_str()); }

}  // namespace bw::io
