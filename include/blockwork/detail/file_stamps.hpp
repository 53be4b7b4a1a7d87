#pragma once

// How stamps are made, for the engine and for readers that open files themselves. See
// journal/changed-input.md.

#include <blockwork/input.hpp>
#include <optional>

struct stat;

namespace bw::detail {

struct FileSystem {
  bool is_shared = false;  // It is of a kind that is known to be.
  bool has_lasting_inodes = true;
};

// That of an open file. It asks the system once for each device.
FileSystem file_system_of(int descriptor, const struct stat& status);

// Whether the job has several hosts, and nothing shows that they all see this very file.
bool may_be_a_copy(const std::string& path, FileSystem file_system);

// The stamp of a file that is no copy.
FileStamp stamp_of_inode(const struct stat& status, FileSystem file_system);

// The stamp of a copy. It reads the whole file, unless this process or its parent has the stamp for
// that inode already. Throws BadInput.
FileStamp stamp_of_contents(const std::string& path, FileStamp of_inode);
void remember_contents(FileStamp of_inode, FileStamp of_contents);

// As FileStamp::of, but it gives nothing for a file that is absent.
std::vector<std::optional<FileStamp>> find_stamps(std::span<const std::string> paths);

// All files beneath a directory, by rising name within it. Throws BadInput.
using Listing = std::vector<std::pair<std::string, FileStamp>>;
Listing list_files(const std::string& directory);
FileStamp stamp_of_listing(const Listing& listing);

inline constexpr std::string_view words_of_a_change = "changed while it was being read";
// Whether the second may differ from the first only by a chmod, a new hard link or the like.
inline bool may_be_only_touched(FileStamp then, FileStamp now) {
  return then.bytes == now.bytes && then.modified_ns == now.modified_ns;
}
// Throws BadInput with those words, and with the remedy.
[[noreturn]] void refuse_change(const std::string& path, FileStamp then, FileStamp now);

// Throws BadInput, naming it, if one of the inspected files has changed.
void check_unchanged(const Rereadable& input);

// What this worker compares besides the plan's re-readable files, whenever it compares those. It is
// for input that callbacks may read by themselves, which even a job that is not re-readable has.
// Set it as the worker starts.
Rereadable& further_input_of_worker();

}  // namespace bw::detail
