#include "io/rereadable.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <blockwork/detail/file_stamps.hpp>

#include "base/threads.hpp"
#include "io/formats/formats.hpp"
#include "io/references/references.hpp"

namespace bw::io {
namespace {

std::uint64_t digest_of(const Bytes& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// The array's coordinates that came with the inspection. Whoever uses the array uses those too.
std::vector<std::size_t> coordinates_of(const ChunkListing::Array& array) {
  const std::vector<std::string>& axes = array.file->variables[array.variable].dimensions;
  const auto is_axis = [&](const std::string& name) { return std::ranges::count(axes, name) > 0; };
  std::vector<std::size_t> found;
  for (std::size_t i = 0; i < array.file->variables.size(); ++i) {
    if (std::holds_alternative<InMemory>(array.file->storage[i].chunks) &&
        std::ranges::all_of(array.file->variables[i].dimensions, is_axis)) {
      found.push_back(i);
    }
  }
  return found;
}

// Of all that the inspection says of a variable's values.
std::uint64_t digest_of_meaning(const FileIndex& file, std::size_t variable) {
  const Storage& storage = file.storage[variable];
  const VariableInfo& info = file.variables[variable];
  const auto* memory = std::get_if<InMemory>(&storage.chunks);
  return digest_of(to_bytes(storage.encoding, storage.shape, info.text("units"),
                            info.text("calendar"), memory != nullptr ? memory->cells : Bytes()));
}

}  // namespace

void check_metadata_unchanged(const decltype(Storage::metadata)& files) {
  std::vector<std::string> paths;
  for (const auto& [path, stamp] : files) paths.push_back(path);
  const std::vector<std::optional<FileStamp>> stamps = detail::find_stamps(paths);
  for (std::size_t i = 0; i < paths.size(); ++i) {
    if (stamps[i] != files[i].second)
      refuse(paths[i], "has changed since it was opened; open it again, and start a new job");
  }
}

void InputList::add(const FileIndex& file, std::size_t variable) {
  const std::string& directory = file.storage[variable].directory;
  if (const Stretch* stretch = Stretch::of(file)) {
    if (!stretches_.insert(stretch).second) return;
    for (const ListedFile& one : stretch->files())
      files_.emplace_hint(files_.end(), one.path, one.stamp);
  } else if (directory.empty()) {
    files_[file.path] = file.version.stamp;
    files_.insert(file.companions.begin(), file.companions.end());
  } else if (file.storage[variable].is_referenced) {
    add_referenced({&file, variable});
  } else {
    arrays_[{directory, file.opening}] = {&file, variable};
  }
}

void InputList::add_referenced(const ChunkListing::Array& array) {
  const FileIndex& file = *array.file;
  if (!referenced_.emplace(&file, array.variable).second) return;
  if (is_kept_references(file.path)) kept_[file.path] = file.version.stamp;
  const auto add = [&](const std::string& path, FileStamp stamp) {
    const FileStamp known = files_.emplace(path, stamp).first->second;
    if (known != stamp) detail::refuse_change(path, known, stamp);
  };
  std::vector<std::size_t> used = coordinates_of(array);
  used.push_back(array.variable);
  for (const std::size_t variable : used) {
    for (const auto& [path, stamp] : file.storage[variable].metadata)
      add(path, stamp.value_or(FileStamp()));
  }
  if (const auto* chunks = std::get_if<ReferencedChunks>(&array.storage().chunks)) {
    for (const auto& [path, version] : chunks->files) add(path, version.stamp);
  }
}

Rereadable InputList::rereadable() const {
  Rereadable input{.inspected = {files_.begin(), files_.end()}};
  for (const auto& [path, stamp] : kept_) {
    input.inspected.emplace_back(path, stamp);
    input.checks.emplace(path, [] {});
  }
  std::vector<ChunkListing::Array> listed;
  for (const auto& [key, array] : arrays_) {
    if (std::holds_alternative<ZarrChunks>(array.storage().chunks)) listed.push_back(array);
  }
  const auto listings = ChunkListing::make(listed);
  in_parallel(listed.size(), 32, [&](std::size_t i) {
    if (listed[i].storage().is_consolidated)
      check_consolidated(*listed[i].file, listed[i].variable);
  });

  decltype(Storage::metadata) metadata;  // all that no listing covers
  auto listing = listings.begin();
  for (const auto& [key, array] : arrays_) {
    const std::string& directory = key.first;
    const bool is_listed = std::holds_alternative<ZarrChunks>(array.storage().chunks);
    FileStamp stamp = is_listed ? (*listing)->stamp() : FileStamp();
    input.checks.emplace(directory, [own = is_listed ? *listing++ : nullptr] {
      if (own) own->check_unchanged();
    });
    std::vector<std::size_t> used = coordinates_of(array);
    used.push_back(array.variable);
    for (const std::size_t variable : used) {
      // Not into the version, which a resume may overlook (launcher/input_note.hpp).
      stamp.modified_ns = static_cast<std::int64_t>(
          digest_of(to_bytes(stamp.modified_ns, digest_of_meaning(*array.file, variable))));
      for (const auto& file : array.file->storage[variable].metadata) {
        if (!is_listed || !file.first.starts_with(directory + "/")) metadata.push_back(file);
      }
    }
    input.inspected.emplace_back(directory, stamp);
  }
  if (metadata.empty()) return input;
  std::ranges::stable_sort(
      metadata, {}, [](const auto& file) -> auto& { return file.first; });
  metadata.erase(std::unique(metadata.begin(), metadata.end()), metadata.end());
  input.checks[fmt::format("metadata {}", digest_of(to_bytes(metadata)))] = [metadata] {
    check_metadata_unchanged(metadata);
  };
  return input;
}

}  // namespace bw::io
