#pragma once

#include <blockwork/hash.hpp>
#include <span>

namespace bw {

// The first 16 bytes of the unkeyed BLAKE3.
Hash blake3_of(std::span<const std::byte> bytes);

}  // namespace bw
