#include "io/output/folder_loan.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <blockwork/errors.hpp>

#include "io/output/files.hpp"
#include "io/output/folder_seal.hpp"

namespace bw::io {
namespace {

fs::path marker_of(const fs::path& target) {
  return target.parent_path() /
         fmt::format(".blockwork-{}-lent", short_hash(target.filename().native()));
}

}  // namespace

// Without the marker, a successor refuses the output. That is no reason to fail this job.
void lend_output(const Destination& destination, const fs::path& target) {
  destination.count_progress();
  if (!Fd(::open(marker_of(target).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) return;
  sync_directory(destination, target.parent_path());
}

std::optional<std::string> take_output_back(const Destination& destination, const fs::path& target,
                                            const std::function<void()>& confirm) {
  const OutputListing found(destination, target);
  std::optional<std::string> stamp;
  if (found.stamp() != destination.stamp() && !found.is_intact(Scrutiny::in_full)) {
    try {
      found.seal(confirm);
      stamp = OutputListing(destination, target).stamp();
    } catch (const JobFailed&) {  // `finish` may have removed or protected it, as is its right.
      confirm();
    }
  }
  end_loan(target);
  return stamp;
}

bool is_lent(const fs::path& target, uid_t owner) {
  struct stat marker {};
  return ::lstat(marker_of(target).c_str(), &marker) == 0 && marker.st_uid == owner;
}

void end_loan(const fs::path& target) { ::unlink(marker_of(target).c_str()); }

}  // namespace bw::io
