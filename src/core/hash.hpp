#pragma once

#include <blockwork/hash.hpp>

namespace bw {

// A shorter and quicker hash, for comparing two versions of the same thing.
std::uint64_t digest_of(const Bytes& bytes);

}  // namespace bw
