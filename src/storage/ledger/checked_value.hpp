#pragma once

// How a ledger keeps a record or a coordinator status: behind a checksum that also covers its
// version.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <optional>

namespace bw::storage {

inline constexpr std::uint64_t status_version = 0;  // which no record has

Bytes wrap_checked(std::uint64_t version, const Bytes& content);

// Returns nothing unless the checksum of `checked` is right, and was made for that version.
std::optional<Bytes> unwrap_checked(std::uint64_t version, const Bytes& checked);

// Whether it is sound, but has the checksum that earlier versions of Blockwork used.
bool is_of_earlier_version(const Bytes& checked);

}  // namespace bw::storage
