#pragma once

// Blocking file calls that report failure by their result, since a bad disk is an expected event.
// They reach a held folder through its descriptor; see base/held_folder.hpp.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/fd.hpp"
#include "base/held_folder.hpp"
#include "protocol/registers.hpp"

namespace bw::storage {

using Path = std::filesystem::path;

// Tells a file from another that later took its name.
struct FileStatus {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t bytes = 0;
  bool regular = false;
  std::int64_t modified_ns = 0;

  bool same_file(const FileStatus& other) const {
    return device == other.device && inode == other.inode;
  }
};

// On failure, errno says why.
std::optional<FileStatus> status_of(const Path& path);

// Whether `path` exists, even where a shared file system remembers it as absent. Nothing if the
// file system does not say.
std::optional<bool> is_name_taken(const Path& path);

// Makes an NFS client forget what it remembers of `dir`, if it may write there.
void refresh_directory(const Path& dir);

// Who may read a file that is made. See permissions.hpp.
enum class Readers : std::uint8_t {
  owner,
  as_directory,  // also the group, if the directory is shared with one
  by_umask,      // for the user's own output
};

class File {
 public:
  File() = default;
  // `flags` are those of open(2). On failure the File is false, and errno says why.
  File(const Path& path, int flags, Readers readers = Readers::owner);

  explicit operator bool() const { return static_cast<bool>(fd_); }
  int fd() const { return fd_.get(); }
  std::optional<FileStatus> status() const;

  // Reads all of these bytes, or returns nothing.
  std::optional<Bytes> read(std::uint64_t offset, std::uint64_t size) const;
  std::optional<Bytes> read_whole(std::uint64_t max_bytes) const;

  // May have written a part when it fails.
  bool write(std::uint64_t offset, std::string_view data) const;
  bool truncate(std::uint64_t size) const;
  bool sync() const;

 private:
  Fd fd_;
};

std::optional<std::vector<std::string>> names_in(const Path& dir);

// A file name such as "pack-00000012", and its number back.
std::string numbered_name(std::string_view prefix, std::uint64_t number);
std::optional<std::uint64_t> number_in(std::string_view name, std::string_view prefix);

// A name beside `path` that no other writer, on any machine, will pick.
Path scratch_name(const Path& path);

// Readers see the old content or the new, however many write at once. On failure, errno says why.
using bw::Durable;
bool try_replace_file(const Path& path, std::string_view content, Durable durable,
                      Readers readers = Readers::owner);

bool sync_directory(const Path& dir);

// Makes the path to `dir` durable, whoever made it.
bool sync_ancestors(const Path& dir);
// From now on those two do nothing in or beneath `folder`. Call it before any thread is started.
void leave_directories_unsynced(const Path& folder);

}  // namespace bw::storage
