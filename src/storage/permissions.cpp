#include "storage/permissions.hpp"

#include <fmt/format.h>
#include <grp.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <blockwork/errors.hpp>
#include <charconv>
#include <cstring>

namespace bw::storage {
namespace {

// The setgid bit gives new files the directory's group. The sticky bit changes nothing where only
// the owner can write, and tells a directory that we have shared from any that was made by hand.
constexpr mode_t shared_mode = S_ISGID | S_ISVTX | 0750;

Path without_slash(const Path& path) {
  return path.has_filename() || !path.has_relative_path() ? path : path.parent_path();
}

// On failure errno says why.
bool make_directories(const Path& dir, mode_t mode) {
  struct stat found {};
  if (::stat(through_held(dir).c_str(), &found) == 0 && S_ISDIR(found.st_mode) &&
      found.st_nlink > 0) {
    return true;
  }
  const Path whole = without_slash(dir);
  const Path parent = whole.parent_path();
  const auto make = [&] {
    return ::mkdir((through_held(parent).path() / whole.filename()).c_str(), mode) == 0 ||
           errno == EEXIST;
  };
  return make() || ((errno == ENOENT || errno == ENOTDIR) && !parent.empty() && parent != whole &&
                    make_directories(parent, 0755) && make());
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
  return std::filesystem::is_empty(through_held(dir), error) && !error;
}

void share(const Path& dir, const std::string& group) {
  const gid_t gid = group_named(group);
  // Emptiness is tested before the mode, since another machine may be sharing the same directory at
  // this moment, and then filling it.
  const bool is_empty = is_empty_directory(dir);
  struct stat found {};
  if (is_shared(dir) && ::stat(through_held(dir).c_str(), &found) == 0 && found.st_gid == gid)
    return;
  if (!is_empty) {
    throw BadInput(fmt::format("cannot share {} with the group {}: use a new or empty directory",
                               dir.native(), group));
  }
  const HeldPath held = through_held(dir);
  const bool has_group = ::chown(held.c_str(), -1, gid) == 0;
  // With an ACL, the group's bits are its mask, so they would let in all whom it has inherited.
  for (const char* acl : {"system.posix_acl_default", "system.posix_acl_access"}) {
    if (has_group) ::removexattr(held.c_str(), acl);
  }
  if (!has_group || ::chmod(held.c_str(), shared_mode) != 0) {
    throw BadInput(fmt::format("cannot share {} with the group {}: {}; `id -Gn` lists your groups",
                               dir.native(), group, std::strerror(errno)));
  }
}

}  // namespace

bool make_private_directory(const Path& dir) {
  if (!make_directories(dir, 0700)) return false;
  const HeldFolder held = HeldFolder::own(dir);
  if (held.is_own()) return true;
  errno = held.objection().empty() ? ENOTDIR : EPERM;
  return false;
}

HeldFolder claim_directory(const Path& dir, const std::string& group) {
  const int reason = make_directories(dir, 0700) ? ENOTDIR : errno;
  HeldFolder held = hold_trusted(dir);
  if (!held.is_own()) {
    errno = reason;
  } else if (!group.empty()) {
    share(dir, group);
  } else if (is_empty_directory(dir)) {
    // If this fails, what we put there is private all the same.
    ::chmod(through_held(dir).c_str(), 0700);
  }
  return held;
}

HeldFolder hold_trusted(const Path& dir) {
  HeldFolder held = HeldFolder::own(dir);
  if (const std::string why = held.objection(); !why.empty()) throw BadInput(why);
  return held;
}

void check_trusted(const File& file, const Path& path) {
  struct stat found {};
  if (::fstat(file.fd(), &found) != 0) return;
  if (const std::string why = objection_to(found, path); !why.empty()) throw BadInput(why);
}

bool is_shared(const Path& dir) {
  struct stat found {};
  return ::stat(through_held(dir).c_str(), &found) == 0 &&
         (found.st_mode & ALLPERMS) == shared_mode;
}

void share_as_directory(int file, const Path& path) {
  if (file >= 0 && is_shared(path.parent_path())) ::fchmod(file, 0640);
}

}  // namespace bw::storage
