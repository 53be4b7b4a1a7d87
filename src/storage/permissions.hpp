#pragma once

// Other accounts use the same machines, so a job's files and folders are private whatever the
// umask. The exception is a folder that is shared with a group, which may then read the files in it
// that were made with Readers::as_directory: those that status and the report need.

#include <string>

#include "storage/file.hpp"

namespace bw::storage {

// Makes a directory that only we can enter, unless it is there. Missing parents are no part of the
// job, and follow the umask, except that nobody else can write to them. On failure errno says why:
// EPERM if the directory is there, and another account owns it or can write to it.
bool make_private_directory(const Path& dir);

// Likewise, for a directory that the user named. If it is empty, it is made private, or shared with
// `group` if that is not empty. One that holds anything keeps its mode, since it may hold more than
// the job. Throws BadInput if it cannot be trusted or shared; returns false if it cannot be made.
bool claim_directory(const Path& dir, const std::string& group = "");

// Throws BadInput if `path` is there, and another account owns it, can write to it, or made the
// symbolic link by which we reach it.
void check_trusted(const Path& path);
void check_trusted(const File& file, const Path& path);  // what was opened, whatever is there now

bool is_shared(const Path& dir);

// Lets the group read a file that we have made at `path`, if its directory is shared.
void share_as_directory(int file, const Path& path);

}  // namespace bw::storage
