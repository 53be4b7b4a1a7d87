#pragma once

// A store says which run its replicas belong to by the name of an empty file. Such a file needs no
// room, has no contents to damage, and is durable once its directory has been synced.

#include <blockwork/ids.hpp>

#include "storage/file.hpp"

namespace bw::storage {

Path run_mark(const Path& store, RunId run);
std::optional<RunId> run_of_store(const Path& store);

}  // namespace bw::storage
