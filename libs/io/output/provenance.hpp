#pragma once

#include <blockwork/output.hpp>

namespace bw::io {

// The attributes in which an output records how it was made, without anything that looks like a
// secret. They tell nothing of the machine or the time, so every writer of a job gives the same.
std::map<std::string, std::string> texts_of(const Provenance& provenance);

}  // namespace bw::io
