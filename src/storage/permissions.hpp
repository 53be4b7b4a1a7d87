#pragma once

// Other accounts use the same machines, so a job's files and folders are private whatever the
// umask. The exception is a folder that is shared with a group, which may then read the files in it
// that were made with Readers::as_directory: those that status and the report need.

#include <string>

#include "base/held_folder.hpp"
#include "storage/file.hpp"

namespace bw::storage {

// Makes a directory that only we can enter, unless it is there. Missing parents are no part of the
// job, and follow the umask, except that nobody else can write to them. On failure errno says why:
// EPERM if the directory is there, and another account owns it or can write to it.
bool make_private_directory(const Path& dir);

// Likewise, for a directory that the user named. If it is empty, it is made private, or shared with
// `group` if that is not empty. One that holds anything keeps its mode, since it may hold more than
// the job. Throws BadInput if it cannot be trusted or shared. If it cannot be made, the result is
// not is_own(), and errno says why. Keep the result for as long as the directory is used.
HeldFolder claim_directory(const Path& dir, const std::string& group = "");

// Holds `dir`, which need not be there. Throws BadInput if another account owns it, can write to
// it, or made the symbolic link by which we reach it.
HeldFolder hold_trusted(const Path& dir);
void check_trusted(const File& file, const Path& path);  // likewise, for what was opened

bool is_shared(const Path& dir);

// Lets the group read a file that we have made at `path`, if its directory is shared.
void share_as_directory(int file, const Path& path);

}  // namespace bw::storage
