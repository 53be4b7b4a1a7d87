#include "io/output/folder_rivals.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "io/output/files.hpp"
#include "io/output/folder_displaced.hpp"
#include "io/output/piece.hpp"

namespace bw::io {
namespace {

// Every release knows a mark by this beginning, so that their writers keep out of each other's way.
constexpr const char* mark = "publishing-";
constexpr const char* withdrawn_prefix = "withdrawn-";

// The folders in which the writers of any job may have a draft for that output.
std::vector<fs::path> attempts_of_all_jobs(const Destination& destination, const fs::path& target) {
  // Another account's area is closed to us, and its output is one that we would not replace.
  const auto list = [&](const fs::path& folder) {
    std::error_code error;
    std::vector<std::string> names = names_in(folder, error);
    if (error &&
        std::ranges::count(std::array{ENOENT, ESTALE, ENOTDIR, EACCES, ELOOP}, error.value()) == 0)
      destination.fail(error.message());
    return names;
  };
  const fs::path around = target.parent_path();
  const std::string ending = short_hash(target.filename().native()) + "-staged";
  std::vector<fs::path> attempts;
  for (const std::string& area : list(around)) {
    if (!area.ends_with(ending)) continue;
    for (const std::string& name : list(around / area)) {
      if (!name.starts_with(pieces_prefix)) attempts.push_back(around / area / name);
    }
  }
  return attempts;
}

bool is_there(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0; }

}  // namespace

bool withdraw_draft(const fs::path& attempt) {
  const fs::path withdrawn = attempt / (withdrawn_prefix + random_word());
  return ::rename((attempt / name_in_attempt).c_str(), withdrawn.c_str()) == 0 || errno == ENOENT;
}

bool has_withdrawn_draft(const fs::path& attempt) {
  return std::ranges::any_of(names_in(attempt), [](const std::string& name) {
    return name.starts_with(withdrawn_prefix);
  });
}

void mark_and_withdraw_rivals(const Destination& destination, const fs::path& attempt,
                              const fs::path& target) {
  const OpenFile marked(destination, attempt / mark, O_WRONLY | O_CREAT);
  for (const fs::path& other : attempts_of_all_jobs(destination, target)) {
    if (other.parent_path().filename() == destination.name_of_area()) continue;
    // A client of NFS may remember that a name was absent, but it asks again for a listing.
    std::error_code unread;
    const std::vector<std::string> names = names_in(other, unread);
    const auto is_mark = [](const std::string& name) { return name.starts_with(mark); };
    if (!unread && std::ranges::none_of(names, is_mark)) continue;
    destination.check(withdraw_draft(other) || errno == EACCES || errno == ESTALE ||
                      errno == ENOTDIR);
  }
}

void restore_what_is_set_aside(const Destination& destination, const fs::path& target,
                               const Ownership& ownership) {
  if (is_there(target)) return;
  for (const fs::path& attempt : attempts_of_all_jobs(destination, target)) {
    struct stat area {};
    if (::lstat(attempt.parent_path().c_str(), &area) != 0 || !S_ISDIR(area.st_mode) ||
        !objection_to(area, "", ownership).empty())
      continue;
    destination.check(put_back(attempt, target));
  }
}

}  // namespace bw::io
