#pragma once

// For a process that reads an output which another has just published. Meanwhile, anybody who can
// write to the folder may have given the name to something else.

#include <blockwork/output.hpp>

namespace bw::io {

// Whether the file or store that is open as `held` is the one that this Output::summary describes.
// In an object store nothing can be held, and it looks at what has the name now.
bool is_as_published(const std::string& path, int held, const Bytes& summary);

}  // namespace bw::io
