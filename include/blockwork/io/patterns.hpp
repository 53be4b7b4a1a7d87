#pragma once

// Names of files as a command line gives them. Link with Blockwork::io.

#include <blockwork/detail/long_record.hpp>

namespace bw {

// Replaces `@FILE` by the lines of that file, and a local pattern by the paths that match it, in
// alphabetical order. A word that names an existing file stays as it is. Throws BadInput.
using detail::expand_arguments;

}  // namespace bw
