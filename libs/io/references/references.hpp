#pragma once

// Kerchunk's references, which present the chunks of other files as a Zarr store. Inspecting them
// pins each of those files to its present version, and reads none of their headers.

#include <nlohmann/json_fwd.hpp>

#include "io/file_index.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// These three throw BadInput. The first two give nothing for any other kind of input.
std::optional<FileIndex> inspect_json_references(const InputFile& file);
std::optional<FileIndex> inspect_kept_references(const std::string& path);
// `document` is the folder's .zmetadata, and `stamp` is of that.
FileIndex inspect_parquet_references(const std::string& folder, const nlohmann::json& document,
                                     FileStamp stamp);

// For references that a script holds in memory. In this process and those that it forks, `path`
// then names this JSON. It must be a path that no file has.
void keep_references(const std::string& path, std::string_view json);
bool is_kept_references(const std::string& path);

// `chunk` counts the stored chunks in C order. There is no file if it was never written.
ChunkLocation locate_referenced_chunk(const Storage& storage, std::int64_t chunk,
                                      std::uint64_t opening);

}  // namespace bw::io
