#include "io/references/references.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "io/formats/zarr_metadata.hpp"
#include "io/references/parquet_references.hpp"
#include "io/references/pinning.hpp"
#include "objects/shared.hpp"

namespace bw::io {
namespace {

using Counts = std::vector<std::int64_t>;  // of an array's chunks, along each axis as it is stored
using Entry = ReferencedChunks::Entry;
using Kept = objects::Shared<std::map<std::string, Bytes>>;
using Sources = decltype(Storage::metadata);
using zarr::member;
using zarr::require;

bool is_document(std::string_view key) { return key.starts_with(".z") || key == "zarr.json"; }

Counts count_chunks(const Json& shape, const Json& chunk_shape) {
  Counts counts = zarr::lengths(shape);
  const std::vector<std::int64_t> lengths = zarr::lengths(chunk_shape);
  require(lengths.size() == counts.size(), "the chunks do not have the array's axes");
  double all = 1;
  for (std::size_t axis = 0; axis < counts.size(); ++axis) {
    if (counts[axis] > 0) counts[axis] = (counts[axis] - 1) / std::max(lengths[axis], 1L) + 1;
    require((all *= std::max(1.0, double(counts[axis]))) < 0x1p60, "an array has too many chunks");
  }
  return counts;
}

// Its place in C order. As in Zarr, a chunk that lies beyond the array counts for nothing.
std::optional<std::int64_t> number_of(std::string_view key, const ZarrChunks& keys,
                                      const Counts& counts) {
  const auto is_key = [key](bool condition) {
    if (!condition) throw Malformed(fmt::format("'{:.60}' is the key of no chunk", key));
  };
  if (counts.empty()) {
    is_key(key == (keys.prefix.empty() ? "0" : "c"));
    return 0;
  }
  is_key(key.starts_with(keys.prefix));
  const char* at = key.data() + keys.prefix.size();
  const char* const end = key.data() + key.size();
  std::int64_t number = 0;
  bool is_within = true;
  for (std::size_t axis = 0; axis < counts.size(); ++axis) {
    is_key(axis == 0 || (at != end && *at++ == keys.separator));
    std::uint64_t index = 0;
    const auto [next, error] = std::from_chars(at, end, index);
    is_key(error == std::errc() && (*at != '0' || next == at + 1));
    at = next;
    is_within &= std::cmp_less(index, counts[axis]);
    if (is_within) number = number * counts[axis] + static_cast<std::int64_t>(index);
  }
  is_key(at == end);
  return is_within ? std::optional(number) : std::nullopt;
}

ReferencedChunks chunks_in(const ReferenceSet::Array& array, const ZarrChunks& keys,
                           const Counts& counts) {
  ReferencedChunks chunks{.inlined = Bytes::copy_of(array.inlined)};
  // Of two references with one key, the later counts.
  for (auto entry = array.places.rbegin(); entry != array.places.rend(); ++entry) {
    if (is_document(entry->first)) continue;
    if (const auto number = number_of(entry->first, keys, counts))
      chunks.entries.push_back({*number, entry->second});
  }
  std::ranges::stable_sort(chunks.entries, {}, &Entry::chunk);
  chunks.entries.erase(std::ranges::unique(chunks.entries, {}, &Entry::chunk).begin(),
                       chunks.entries.end());
  return chunks;
}

class Inspector {
 public:
  // `record_size` is 0 unless the chunks' references lie in files of Parquet.
  Inspector(FileIndex index, Sources sources, ReferenceSet references, std::int64_t record_size)
      : index_(std::move(index)),
        sources_(std::move(sources)),
        references_(std::move(references)),
        record_size_(record_size) {}

  FileIndex inspect() && {
    const ReferenceSet::Array& root = references_.arrays[""];
    const Json group = document(root, "zarr.json");
    index_.attributes =
        zarr_attributes(group.is_null() ? document(root, ".zattrs") : member(group, "attributes"));
    for (auto& [name, array] : references_.arrays) {
      if (!name.empty()) add_array(name, std::exchange(array, {}));
    }
    if (index_.variables.empty()) {
      refuse(index_.path,
             "is JSON, but has no references to an array in a root group; make them for the group "
             "that holds the arrays");
    }
    return std::move(index_);
  }

 private:
  // Null if it is absent.
  Json document(const ReferenceSet::Array& array, std::string_view key) {
    const auto found = std::find_if(array.places.rbegin(), array.places.rend(),
                                    [&](const auto& entry) { return entry.first == key; });
    if (found == array.places.rend()) return {};
    const ReferenceSet::Place place = found->second;
    if (place.file == ReferenceSet::Place::no_file)
      return parse_zarr_json(std::string_view(array.inlined).substr(place.offset, place.bytes));
    constexpr std::int64_t max_document_bytes = 32 << 20;
    ReferencedChunks one{.entries = {{0, place}}};
    pinner_.pin(one);
    const auto& [path, version] = one.files[0];
    sources_.emplace_back(path, version.stamp);
    require(one.entries[0].place.bytes <= max_document_bytes, "a document is too large");
    return parse_zarr_json(
        InputFile::open_cached(path, version)->read(place.offset, one.entries[0].place.bytes));
  }

  void add_array(const std::string& name, const ReferenceSet::Array& array) {
    const std::string directory = index_.path + "/" + name;
    Json about = document(array, ".zarray");
    ZarrChunks keys;
    const Json* chunk_shape = nullptr;
    if (!about.is_null()) {
      add_zarr2_array(index_, name, directory, about, document(array, ".zattrs"),
                      names_netcdf(index_.attributes));
      chunk_shape = &about.at("chunks");
      if (member(about, "dimension_separator") == "/") keys.separator = '/';
    } else if (about = document(array, "zarr.json"); member(about, "node_type") == "array") {
      add_zarr3_array(index_, name, directory, about);
      chunk_shape = &member(zarr::configuration(about.at("chunk_grid")), "chunk_shape");
    } else {
      return;
    }
    Storage& storage = index_.storage.back();
    storage.metadata = sources_;
    storage.is_referenced = true;
    if (const auto* own = std::get_if<ZarrChunks>(&storage.chunks)) keys = *own;
    storage.chunks = ChunkList();
    if (keys.shards) storage.unreadable = "has shards; make references to the chunks in them";
    const bool holds_labels = index_.variables.back().type == DataType::text;
    if (!storage.unreadable.empty() && !holds_labels) return;
    // What is wrong with one array is an error only if someone goes on to use it.
    try {
      const Counts counts = count_chunks(about.at("shape"), *chunk_shape);
      ReferencedChunks chunks =
          record_size_ > 0 ? chunks_in_parquet(storage, counts) : chunks_in(array, keys, counts);
      pinner_.pin(chunks);
      storage.chunks = std::move(chunks);
    } catch (const Malformed& error) {
      storage.unreadable = fmt::format("has damaged references: {}; make them again", error.what());
    } catch (const BadInput& error) {
      storage.unreadable = fmt::format("cannot be read: {}", error.what());
    }
  }

  ReferencedChunks chunks_in_parquet(Storage& storage, const Counts& counts) {
    std::int64_t chunks = 1;
    for (const std::int64_t count : counts) chunks *= count;
    // A scalar that only carries attributes, as a grid mapping does, has no cell and so no file.
    if (counts.empty() && !InputFile::open_if_present(storage.directory + "/refs.0.parq"))
      return {};
    return read_parquet_references(storage.directory, chunks, record_size_, references_,
                                   storage.metadata);
  }

  FileIndex index_;
  Sources sources_;  // the files that say what all the arrays are
  ReferenceSet references_;
  std::int64_t record_size_;
  Pinner pinner_{references_.urls};
};

FileIndex checked(const std::string& path, const auto& inspect) {
  const auto invalid = [&](const char* why) {
    return fmt::format("is not a valid set of references ({:.200}); copy or make it again", why);
  };
  try {
    return inspect();
  } catch (const Json::exception& error) {
    refuse(path, invalid(error.what()));
  } catch (const Malformed& error) {
    refuse(path, invalid(error.what()));
  }
}

}  // namespace

std::optional<FileIndex> inspect_json_references(const InputFile& file) {
  const std::string start = file.read(0, std::min<std::int64_t>(file.size(), 64));
  const std::size_t brace = start.find_first_not_of("\xef\xbb\xbf \t\r\n");
  if (brace == std::string::npos || start[brace] != '{') return std::nullopt;
  // HDF5 may begin with a block of the user's own.
  for (std::int64_t at = 512; at + 4 <= file.size() && at <= 1 << 16; at *= 2) {
    if (file.read(at, 4) == "\x89HDF") return std::nullopt;
  }
  return checked(file.path(), [&] {
    ReferenceSet references = parse_references(file.read(0, file.size()));
    file.check_unchanged();
    return Inspector({file.path(), file.version()}, {{file.path(), file.stamp()}},
                     std::move(references), 0)
        .inspect();
  });
}

std::optional<FileIndex> inspect_kept_references(const std::string& path) {
  const Bytes json =
      Kept::with([&](auto& all) { return all.contains(path) ? all.at(path) : Bytes(); });
  if (json.empty()) return std::nullopt;
  const FileStamp stamp{std::ssize(json.text()),
                        static_cast<std::int64_t>(XXH3_64bits(json.data(), json.size()) >> 1)};
  return checked(path, [&] {
    return Inspector({path, {stamp}}, {}, parse_references(std::string(json.text())), 0).inspect();
  });
}

FileIndex inspect_parquet_references(const std::string& folder, const Json& document,
                                     FileStamp stamp) {
  return checked(folder, [&] {
    const Json& record_size = document.at("record_size");
    require(record_size.is_number_unsigned() && record_size > 0 && record_size <= INT32_MAX,
            "its record_size is not a count");
    ReferenceSet references;
    for (const auto& [key, value] : document.at("metadata").items()) references.add(key, value);
    return Inspector({folder, {stamp}}, {{folder + "/.zmetadata", stamp}}, std::move(references),
                     record_size.get<std::int64_t>())
        .inspect();
  });
}

bool is_kept_references(const std::string& path) {
  return Kept::with([&](const auto& all) { return all.contains(path); });
}

void keep_references(const std::string& path, std::string_view json) {
  Bytes copy = Bytes::copy_of(json);
  Kept::with([&](auto& all) { all[path] = std::move(copy); });
}

}  // namespace bw::io
