#pragma once

// Makes a part of an upload from slices of staged pieces. A store cannot, since only the last part
// of an upload may have less than 5 MiB. See journal/parts-by-errand.md.
//
// As an errand (detail/errands.hpp) this is harmless however late it runs. Pieces never change and
// are checked, so a part can only be given the same bytes again. And an upload that has been
// completed or aborted takes no more parts.

#include "io/output/destination.hpp"
#include "objects/client.hpp"

namespace bw::io {

struct StoredPart {
  objects::Part part;
  std::uint64_t size = 0;
  Hash md5;
};

StoredPart store_part(const objects::Upload& upload, int number, const Bytes& bytes);

// Has another machine do so. If this gives nothing, that machine may still be at work.
std::optional<StoredPart> store_part_by_errand(const Destination& destination,
                                               const objects::Upload& upload, int number,
                                               std::span<const Slice> slices);
Bytes run_errand_for_part(const Destination& destination, const Bytes& errand);

}  // namespace bw::io
