#pragma once

// How a ledger keeps a record or a coordinator status: behind a checksum that also covers its
// version.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <optional>
#include <string_view>

namespace bw::storage {

inline constexpr std::uint64_t status_version = 0;  // which no record has

Bytes wrap_checked(std::uint64_t version, const Bytes& content);

// Returns nothing unless the checksum of `checked` is right, and was made for that version.
std::optional<Bytes> unwrap_checked(std::uint64_t version, const Bytes& checked);

// The same for a register. A damaged one reads as no answer, so the job waits until it has been
// restored. This tells the user where it is, once.
std::optional<Bytes> unwrap_register(std::uint64_t version, const Bytes& checked,
                                     std::string_view where);

// Whether it is sound, but has the checksum that earlier versions of Blockwork used.
bool is_of_earlier_version(const Bytes& checked);

}  // namespace bw::storage
