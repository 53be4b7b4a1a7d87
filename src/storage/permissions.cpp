#include "storage/permissions.hpp"

#include <fmt/format.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <charconv>
#include <cstring>

namespace bw::storage {
namespace {

// The setgid bit gives new files the directory's group. The sticky bit changes nothing where only
// the owner can write, and tells a directory that we have shared from any that was made by hand.
constexpr mode_t shared_mode = S_ISGID | S_ISVTX | 0750;

// Without this, lstat would follow a link whose name ends in a slash.
Path without_slash(const Path& path) {
  return path.has_filename() || !path.has_relative_path() ? path : path.parent_path();
}

// Each returns what is wrong, and the remedy; or nothing.
std::string objection_to(const struct stat& found, const Path& path) {
  if (found.st_uid != ::geteuid()) {
    return fmt::format("{} belongs to another account (uid {}); use one of your own", path.native(),
                       found.st_uid);
  }
  if ((found.st_mode & (S_IWGRP | S_IWOTH)) == 0) return "";
  return fmt::format(
      "other accounts can write to {0}; use a new directory, or if nobody has changed it, run: "
      "chmod go-w {0}",
      path.native());
}

std::string objection_to(const Path& path) {
  struct stat found {};
  if (::lstat(without_slash(path).c_str(), &found) == 0 && S_ISLNK(found.st_mode) &&
      found.st_uid != ::geteuid() && found.st_uid != 0) {
    return fmt::format("{} is a link that another account made (uid {}); use a path of your own",
                       path.native(), found.st_uid);
  }
  return ::stat(path.c_str(), &found) == 0 ? objection_to(found, path) : "";
}

bool make_directories(const Path& dir, mode_t mode) {
  if (::mkdir(dir.c_str(), mode) == 0) return true;
  const Path parent = without_slash(dir).parent_path();
  if (errno == ENOENT && !parent.empty() && parent != dir && make_directories(parent, 0755) &&
      ::mkdir(dir.c_str(), mode) == 0) {
    return true;
  }
  const int reason = errno == EEXIST ? ENOTDIR : errno;
  std::error_code ignored;
  const bool is_there = std::filesystem::is_directory(dir, ignored);
  errno = reason;
  return is_there;
}

gid_t group_named(const std::string& name) {
  group entry{};
  group* found = nullptr;
  std::vector<char> members(1 << 20);
  ::getgrnam_r(name.c_str(), &entry, members.data(), members.size(), &found);
  if (found != nullptr) return found->gr_gid;
  gid_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  if (error == std::errc() && end == name.data() + name.size()) return number;
  throw BadInput(fmt::format("there is no group '{}'; `id -Gn` lists yours", name));
}

bool is_empty_directory(const Path& dir) {
  std::error_code error;
  return std::filesystem::is_empty(dir, error) && !error;
}

void share(const Path& dir, const std::string& group) {
  const gid_t gid = group_named(group);
  // Emptiness is tested before the mode, since another machine may be sharing the same directory at
  // this moment, and then filling it.
  const bool is_empty = is_empty_directory(dir);
  struct stat found {};
  if (is_shared(dir) && ::stat(dir.c_str(), &found) == 0 && found.st_gid == gid) return;
  if (!is_empty) {
    throw BadInput(fmt::format("cannot share {} with the group {}: use a new or empty directory",
                               dir.native(), group));
  }
  if (::chown(dir.c_str(), -1, gid) != 0 || ::chmod(dir.c_str(), shared_mode) != 0) {
    throw BadInput(fmt::format("cannot share {} with the group {}: {}; `id -Gn` lists your groups",
                               dir.native(), group, std::strerror(errno)));
  }
}

}  // namespace

bool make_private_directory(const Path& dir) {
  if (!make_directories(dir, 0700)) return false;
  if (objection_to(dir).empty()) return true;
  errno = EPERM;
  return false;
}

bool claim_directory(const Path& dir, const std::string& group) {
  if (!make_directories(dir, 0700)) return false;
  check_trusted(dir);
  if (!group.empty()) {
    share(dir, group);
  } else if (is_empty_directory(dir)) {
    ::chmod(dir.c_str(), 0700);  // if this fails, what we put there is private all the same
  }
  return true;
}

void check_trusted(const Path& path) {
  if (const std::string why = objection_to(path); !why.empty()) throw BadInput(why);
}

void check_trusted(const File& file, const Path& path) {
  struct stat found {};
  if (::fstat(file.fd(), &found) != 0) return;
  if (const std::string why = objection_to(found, path); !why.empty()) throw BadInput(why);
}

bool is_shared(const Path& dir) {
  struct stat found {};
  return ::stat(dir.c_str(), &found) == 0 && (found.st_mode & ALLPERMS) == shared_mode;
}

void share_as_directory(int file, const Path& path) {
  if (file >= 0 && is_shared(path.parent_path())) ::fchmod(file, 0640);
}

}  // namespace bw::storage
