#pragma once

#include <blockwork/detail/earlier_outputs.hpp>
#include <mutex>

namespace bw::io {

// Reads the whole file in a child process, which is forked under `libraries_mutex`. Throws
// BadInput, also for a variable or an attribute of a type that the file itself defines.
detail::OutputHashes hash_netcdf(const std::string& path, std::mutex& libraries_mutex);

}  // namespace bw::io
