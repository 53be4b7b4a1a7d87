// What tells one version of a local file from another.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/serialize.hpp>
#include <filesystem>
#include <fstream>
#include <unordered_map>

#include "base/deadline.hpp"
#include "base/fd.hpp"
#include "core/hash.hpp"
#include "objects/shared.hpp"
#include "runtime/input.hpp"
#include "storage/mounts.hpp"

namespace bw::detail {
namespace {

using FileSystems = objects::Shared<std::map<dev_t, FileSystem>>;
using Contents = objects::Shared<std::unordered_map<std::uint64_t, std::uint64_t>>;  // by inode

// The numbers by which statfs names them. The clients of the second kind may make up inodes.
constexpr std::uint32_t fuse = 0x65735546;
constexpr std::array<std::uint32_t, 6> shared_kinds{0x6969 /* NFS */,      0x0bd00bd0 /* Lustre */,
                                                    0x47504653 /* GPFS */, 0x19830326 /* BeeGFS */,
                                                    0x00c36400 /* Ceph */, 0xaad7aaea /* PanFS */};
constexpr std::array<std::uint32_t, 3> shared_kinds_without_inodes{0xff534d42 /* CIFS */,
                                                                   0xfe534d42 /* SMB2 */, fuse};

// As the images and overlays of containers are.
bool is_local_fuse(dev_t device) {
  const std::string mount = storage::describe_mount(device);
  return std::ranges::any_of(
      std::array{"fuseblk ", "fuse.fuse-overlayfs ", "fuse.squashfuse", "fuse.ext4 "},
      [&](const char* kind) { return mount.starts_with(kind); });
}

// The machine that serves the input by NFS has it on a local disk, and yet it is no copy.
bool is_exported(const std::string& path) {
  static const std::vector<std::string> exports = [] {
    std::vector<std::string> folders;
    std::ifstream table("/var/lib/nfs/etab");
    for (std::string line; std::getline(table, line);)
      folders.push_back(std::filesystem::path(line.substr(0, line.find('\t'))) / "");
    return folders;
  }();
  if (exports.empty()) return false;
  std::error_code ignored;
  const std::string real = std::filesystem::canonical(path, ignored) / "";
  return std::ranges::any_of(exports, [&](const auto& folder) { return real.starts_with(folder); });
}

std::uint64_t digest_of_file(const std::string& path, FileStamp of_inode) {
  const auto cannot_read = [&] {
    return BadInput(fmt::format("{}: cannot be read: {}", path, std::strerror(errno)));
  };
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) throw cannot_read();
  const Bytes buffer(std::min<std::int64_t>(of_inode.bytes, 1 << 20));
  std::uint64_t digest = 0;
  std::int64_t done = 0;
  for (std::size_t filled = 0; done < of_inode.bytes;) {
    const ssize_t count = read(file.get(), buffer.data() + filled, buffer.size() - filled);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) throw cannot_read();
    if (count == 0) break;
    done += count;
    filled += count;
    if (filled < buffer.size() && done < of_inode.bytes) continue;
    digest = digest_of(to_bytes(digest, digest_of(buffer.slice(0, std::exchange(filled, 0)))));
    keep_parent_waiting();
  }
  struct stat status {};
  if (fstat(file.get(), &status) != 0) throw cannot_read();
  if (done != of_inode.bytes || stamp_of_inode(status, {}) != of_inode)
    throw BadInput(path + ": changed while it was being read; start a new job");
  return digest;
}

}  // namespace

FileSystem file_system_of(int descriptor, const struct stat& status) {
  const std::optional<FileSystem> known = FileSystems::with([&](const auto& all) {
    return all.contains(status.st_dev) ? std::optional(all.at(status.st_dev)) : std::nullopt;
  });
  if (known) return *known;
  struct statfs about {};
  const std::uint32_t kind = fstatfs(descriptor, &about) == 0 ? about.f_type : 0;
  FileSystem found{.is_shared = std::ranges::count(shared_kinds, kind) > 0};
  if (std::ranges::count(shared_kinds_without_inodes, kind) > 0 &&
      !(kind == fuse && is_local_fuse(status.st_dev))) {
    found = {.is_shared = true, .has_lasting_inodes = false};
  }
  return FileSystems::with([&](auto& all) { return all[status.st_dev] = found; });
}

bool may_be_a_copy(const std::string& path, FileSystem file_system) {
  static const bool is_spread = may_have_copies_of_input != nullptr && may_have_copies_of_input();
  return is_spread && !file_system.is_shared && !is_exported(path);
}

// The device is left out, since its number differs between the clients of one server. This must not
// allocate, as a signal handler calls it.
FileStamp stamp_of_inode(const struct stat& status, FileSystem file_system) {
  const auto in_ns = [](timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  constexpr std::uint64_t odd = 0x9e3779b97f4a7c15;
  FileStamp stamp{status.st_size, in_ns(status.st_mtim)};
  const std::uint64_t inode = file_system.has_lasting_inodes ? status.st_ino : 0;
  stamp.version = inode * odd + static_cast<std::uint64_t>(in_ns(status.st_ctim));
  return stamp;
}

FileStamp stamp_of_contents(const std::string& path, FileStamp of_inode) {
  const std::uint64_t key = digest_of(to_bytes(of_inode));
  const std::optional<std::uint64_t> known = Contents::with([&](const auto& all) {
    return all.contains(key) ? std::optional(all.at(key)) : std::nullopt;
  });
  const FileStamp stamp{of_inode.bytes, of_inode.modified_ns,
                        known ? *known : digest_of_file(path, of_inode)};
  if (!known) remember_contents(of_inode, stamp);
  return stamp;
}

void remember_contents(FileStamp of_inode, FileStamp of_contents) {
  const std::uint64_t key = digest_of(to_bytes(of_inode));
  Contents::with([&](auto& all) { all.emplace(key, of_contents.version); });
}

}  // namespace bw::detail
