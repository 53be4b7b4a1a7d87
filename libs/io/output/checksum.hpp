#pragma once

// The checksum of a run of bytes. That of a file follows from those of its parts, wherever it is
// cut and whoever has computed them. It finds damage and edits, but a collision can be crafted, so
// it must never stand for the bytes as their name. See journal/seal-format.md.

#include <blockwork/hash.hpp>
#include <string_view>

namespace bw::io {

struct Checksum {
  std::uint64_t size = 0;
  Hash crcs{};  // two CRC-64s with different polynomials

  // Makes this the checksum of its bytes followed by those of `next`.
  void append(const Checksum& next);
  void append_bytes(std::string_view data);

  bool operator==(const Checksum&) const = default;
};

Checksum checksum_of(std::string_view data);

}  // namespace bw::io
