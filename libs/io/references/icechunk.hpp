#pragma once

// An Icechunk snapshot never changes, and its manifests are references of another form. This reads
// versions 1 and 2 of their format: see journal/references.md.

#include <functional>
#include <string>
#include <string_view>

namespace bw::io {

// Gives the contents of a file by its key in the repository, such as "snapshots/ID".
using ReadFromRepository = std::function<std::string(const std::string& key)>;

// Kerchunk's JSON for one array, such as "/ocean/u", of the repository at `root`. Throws Malformed
// for all that is damaged or is not known here, as virtual chunks are not.
std::string references_of_icechunk(const std::string& root, const std::string& snapshot,
                                   std::string_view array, const ReadFromRepository& read);

// The settings of the storage, as JSON, out of a session that Icechunk has serialized. Throws
// Malformed.
std::string storage_of_icechunk(std::string_view session);

}  // namespace bw::io
