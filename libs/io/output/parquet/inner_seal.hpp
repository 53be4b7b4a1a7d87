#pragma once

// A Parquet file in a bucket has its seal between its last row group and its footer, where no
// reader looks. So its upload can begin before its rows are known. See journal/seal-format.md.

#include "io/output/bucket_parts.hpp"

namespace bw::io::parquet {

// All that follows `earlier`: the rest of the rows, the seal and the footer.
Bytes sealed_last_part(const Destination& destination, std::span<const StoredPart> earlier,
                       const Bytes& rest, const Bytes& footer);

// Cuts that into parts of the upload. Some stores take no last part that is larger than the others.
std::vector<Bytes> cut_last_part(const Bytes& last, std::uint64_t bytes_of_previous_part);

// The first reads only the last part. The second reads the others too, if the first is false.
bool etag_confirms_inner_seal(const Destination& destination, const objects::Object& file);
bool matches_inner_seal(const Destination& destination, const objects::Object& file,
                        Scrutiny scrutiny);

// These do not compare the seal with the contents.
Hash seal_in_last_part(const Bytes& last, const Bytes& footer);
std::optional<Hash> inner_seal_of(const objects::Object& file);

}  // namespace bw::io::parquet
