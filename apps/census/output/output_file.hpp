#pragma once

#include <functional>
#include <string>

namespace census {

// Throws bw::BadInput unless a file can be made at `path`. Leaves nothing behind.
void check_writable(const std::string& path);

// Calls `write` with a path beside `path`, syncs that file, and renames it. So a file that has the
// name is always whole.
void write_by_rename(const std::string& path, const std::function<void(const std::string&)>& write);

}  // namespace census
