#pragma once

// How a ledger keeps a record or a pulse: behind a checksum that also covers its version.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <optional>

namespace bw::storage {

inline constexpr std::uint64_t pulse_version = 0;  // which no record has

Bytes seal(std::uint64_t version, const Bytes& content);

// Nothing unless `sealed` is whole, and is of that version.
std::optional<Bytes> unseal(std::uint64_t version, const Bytes& sealed);

}  // namespace bw::storage
