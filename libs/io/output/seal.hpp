#pragma once

// A seal is a hash of an output's contents, of its name, and of what kind of program wrote it. It
// is kept with the output, so a later job can tell whether that is still exactly what was written.
// See journal/seals.md, and journal/seal-format.md for how it is computed.

#include <map>

#include "io/output/destination.hpp"

namespace bw::io {

inline constexpr const char* root_metadata = "zarr.json";

using FileHashes = std::map<std::string, Hash>;  // by the files' names within the output

Hash seal_of(const Destination& destination, const FileHashes& files);
std::string in_hex(Hash hash);

// The Edition::id of an output with that seal. The note of a CSV is no part of its contents, but
// tells apart two catalogs that differ only in snapshots without rows.
std::string edition_id(const Destination& destination, const std::string& seal,
                       const std::string& note = "");

// A Zarr store keeps its seal after the JSON of its root, as a line of blanks and tabs that no
// reader minds. So it survives any copy, and the attributes do not depend on the storage.
std::string line_for(Hash seal);
// Removes that line from the text, and returns its seal.
std::optional<Hash> take_seal(std::string& root_text);

// Whether a file in a store was made by a file browser or by NFS, and is nobody's work.
bool is_litter(std::string_view name);

// Every machine looks at the output as a job starts, and a thousand of them must not all read
// terabytes. They pass a large one if its times show no change, and leave the rest to the writer.
inline bool may_go_by_times(Scrutiny scrutiny, std::uint64_t bytes, std::size_t files) {
  return scrutiny == Scrutiny::at_the_start && (bytes > (64 << 20) || files > 4096);
}

}  // namespace bw::io
