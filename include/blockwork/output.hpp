#pragma once

// Output files that appear whole or not at all, whenever the program or its machine dies.

#include <functional>
#include <string>

namespace bw {

// Throws BadInput unless a file can be made at `path`, and leaves nothing behind. Call it before
// Job::run, so that a mistyped path does not cost a whole run.
void check_writable(const std::string& path);

// Calls `write` with the name of an empty draft beside `path`, which it fills and closes. The draft
// then replaces `path`, and is on disk under that name when this returns. Throws JobFailed, or
// whatever `write` throws, and then removes the draft. A symbolic link is followed, and stays.
void write_by_rename(const std::string& path, const std::function<void(const std::string&)>& write);

}  // namespace bw
