#include "io/formats/chunk_listing.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <atomic>
#include <blockwork/detail/file_stamps.hpp>
#include <blockwork/sharing.hpp>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "io/formats/zarr_chunks.hpp"
#include "io/inspection.hpp"
#include "io/remote/remote_file.hpp"
#include "objects/shared.hpp"

namespace bw::io {
namespace {

using Entries = std::vector<ChunkListing::Entry>;
using Span = ChunkListing::Span;
using Kept = objects::Shared<std::map<std::string, std::shared_ptr<const ChunkListing>>>;

// The pages of one listing come one after another, so an array is cut into spans of one page each,
// which are listed side by side.
constexpr std::int64_t keys_in_a_span = 256;
constexpr std::int64_t max_spans = 1024;
constexpr std::size_t max_threads = 32;
constexpr std::int64_t max_keys_of_web = 2'000'000;     // Each costs two requests, and memory.
constexpr std::int64_t keys_in_a_shared_part = 16'000;  // which must stay under a megabyte

// All machines stat their files alike, and the last check compares whole stamps. So a listing that
// they share needs only a little of each, and half a million fit in a register.
constexpr std::size_t shared_version_bytes = 2;

std::string version_of_file(FileStamp stamp) {
  const std::uint64_t digest = XXH3_64bits(&stamp, sizeof stamp);
  return {reinterpret_cast<const char*>(&digest), sizeof digest};
}

std::vector<Span> spans_of(const Storage& storage) {
  if (objects::is_s3(storage.directory)) {
    std::vector<Span> spans{{storage.directory}};
    const std::vector<std::string> keys = zarr_keys(storage, keys_in_a_span * max_spans);
    for (std::size_t i = keys_in_a_span; i < keys.size(); i += keys_in_a_span) {
      spans.back().last = keys[i];
      spans.push_back({storage.directory, keys[i]});
    }
    return spans;
  }
  std::vector<std::string> keys = zarr_keys(storage, 2 * max_keys_of_web);
  if (std::ssize(keys) > max_keys_of_web) {
    refuse(storage.directory,
           "has too many chunks to ask a web server about each; name it by its s3:// URL, or "
           "download it");
  }
  const auto add = [&](const std::string& key) {
    const auto place = std::ranges::lower_bound(keys, key);
    if (place == keys.end() || *place != key) keys.insert(place, key);
  };
  add(storage.document);
  for (const auto& [path, stamp] : storage.metadata) {  // all that check_is_of() looks for
    if (path.starts_with(storage.directory + "/")) add(path.substr(storage.directory.size() + 1));
  }
  std::vector<Span> spans;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (i % keys_in_a_span == 0) spans.push_back({storage.directory});
    spans.back().keys.push_back(std::move(keys[i]));
  }
  return spans;
}

// The first page is a little longer than the span should be, so that it shows the span's end.
Entries list(const Span& span, bool is_sample) {
  const std::string folder = span.directory + "/";
  std::vector<objects::Object> found;
  if (objects::is_s3(folder)) {
    const auto url_of = [&](const std::string& key) { return key.empty() ? key : folder + key; };
    found = objects::Client()
                .list(folder, {.after = url_of(span.after),
                               .last = url_of(span.last),
                               .page_objects = is_sample ? 1000 : int{keys_in_a_span} + 8})
                .objects;
  } else {
    std::vector<std::string> urls;
    for (const std::string& key : span.keys) urls.push_back(folder + key);
    found = objects::Client().head_all(urls);
  }
  Entries entries;
  for (const objects::Object& object : found) {
    entries.push_back({object.url.substr(folder.size()), object.bytes, version_of(object).etag});
  }
  return entries;
}

std::vector<Entries> list_all(std::span<const Span> spans) {
  std::vector<Entries> found(spans.size());
  // A span of a web server has 32 requests in flight by itself, and Apache serves 150 by default.
  const bool is_on_web = std::ranges::any_of(spans, [](auto& span) { return !span.keys.empty(); });
  in_parallel(spans.size(), is_on_web ? 4 : max_threads, [&](std::size_t i) {
    found[i] = list(spans[i], std::ssize(spans) >= max_spans / 2);
  });
  return found;
}

std::vector<Entries> list_once(std::span<const Span> spans, const Bytes& topic) {
  if (!has_several_hosts() || spans.empty()) return list_all(spans);
  const std::size_t parts = divide_up(std::ssize(spans), keys_in_a_shared_part / keys_in_a_span);
  const auto list_part = [&](std::size_t part) {
    const std::size_t first = spans.size() * part / parts;
    return compress(
        to_bytes(list_all(spans.subspan(first, spans.size() * (part + 1) / parts - first))));
  };
  std::vector<Entries> found;
  for (const Bytes& part : share_work(topic, parts, list_part)) {
    std::ranges::move(from_bytes<std::vector<Entries>>(decompress(part)),
                      std::back_inserter(found));
  }
  return found;
}

// Keys and versions are kept apart, since only the first compress.
struct LocalListing {
  FileStamp stamp;
  std::string keys;  // each ends with a zero
  std::string versions;
};

LocalListing list_directory(const std::string& directory, std::size_t version_bytes) {
  const detail::Listing files = detail::list_files(directory);
  LocalListing listing{detail::stamp_of_listing(files), {}, {}};
  for (const auto& [key, stamp] : files) {
    listing.keys.append(key).push_back('\0');
    listing.versions += version_of_file(stamp).substr(0, version_bytes);
  }
  return listing;
}

Entries entries_of(const LocalListing& listing, std::size_t version_bytes) {
  Entries entries;
  for (std::size_t at = 0; at < listing.keys.size(); at += entries.back().key.size() + 1) {
    entries.push_back({&listing.keys[at], 0,
                       listing.versions.substr(entries.size() * version_bytes, version_bytes)});
  }
  return entries;
}

}  // namespace

std::vector<std::shared_ptr<const ChunkListing>> ChunkListing::make(std::span<const Array> arrays) {
  Listings all;
  Listings remote;
  Listings local;
  for (const Array& array : arrays) {
    ChunkListing& listing = *all.emplace_back(std::make_shared<ChunkListing>());
    listing.directory_ = array.storage().directory;
    listing.opening_ = array.file->opening;
    const bool is_remote = objects::is_url(listing.directory_);
    if (is_remote) listing.spans_ = spans_of(array.storage());
    (is_remote ? remote : local).push_back(all.back());
  }
  // No job is given the listing of an earlier one. All machines count alike, as they run one
  // program.
  static std::atomic<std::uint64_t> calls = 0;
  const std::uint64_t serial = ++calls;
  list_remote(remote, serial);
  list_local(local, serial);
  for (std::size_t i = 0; i < all.size(); ++i) {
    all[i]->check_is_of(arrays[i].storage());
    Kept::with([&](auto& kept) { kept[all[i]->directory_] = all[i]; });
  }
  return {all.begin(), all.end()};
}

void ChunkListing::list_remote(const Listings& listings, std::uint64_t serial) {
  std::vector<Span> spans;
  for (const auto& listing : listings)
    spans.insert(spans.end(), listing->spans_.begin(), listing->spans_.end());
  std::vector<Entries> found = list_once(spans, to_bytes(spans, serial));
  auto next = found.begin();
  for (const auto& listing : listings) {
    for (std::size_t left = listing->spans_.size(); left > 0; --left)
      std::ranges::move(*next++, std::back_inserter(listing->entries_));
    for (const Entry& entry : listing->entries_) listing->stamp_.bytes += entry.bytes;
    const Bytes all = to_bytes(listing->entries_);
    listing->stamp_.version = XXH3_64bits(all.data(), all.size());
  }
}

// A machine with a copy of its own must list that.
void ChunkListing::list_local(const Listings& listings, std::uint64_t serial) {
  Listings shared;
  std::vector<std::string> directories;
  for (const auto& listing : listings) {
    if (has_several_hosts() && !InputFile::open(listing->directory_)->may_be_a_copy()) {
      shared.push_back(listing);
      directories.push_back(listing->directory_);
      continue;
    }
    const LocalListing own = list_directory(listing->directory_, sizeof(std::uint64_t));
    listing->stamp_ = own.stamp;
    listing->entries_ = entries_of(own, sizeof(std::uint64_t));
  }
  const std::vector<Bytes> found =
      look_once(fmt::format("listing {}", serial), directories, [](const std::string& directory) {
        return to_bytes(list_directory(directory, shared_version_bytes));
      });
  for (std::size_t i = 0; i < shared.size(); ++i) {
    const auto theirs = from_bytes<LocalListing>(found.at(i));
    shared[i]->stamp_ = theirs.stamp;
    shared[i]->entries_ = entries_of(theirs, shared_version_bytes);
  }
}

// An empty mount point, an upload that has not got this far and a server that does not list all
// look like an array of which nothing was written.
void ChunkListing::check_is_of(const Storage& storage) const {
  if (find(storage.document) == nullptr) {
    refuse(directory_,
           fmt::format("cannot be read: a listing of it does not show its {}; complete the copy of "
                       "the store, and name it without // or /./",
                       storage.document));
  }
  for (const auto& [path, stamp] : storage.metadata) {
    if (!path.starts_with(directory_ + "/")) continue;
    if (!matches(find(path.substr(directory_.size() + 1)), stamp)) refuse_as_changed(path);
  }
}

std::shared_ptr<const ChunkListing> ChunkListing::of(const std::string& directory,
                                                     std::uint64_t opening) {
  return Kept::with([&](const auto& all) {
    const auto found = all.find(directory);
    return found != all.end() && found->second->opening_ >= opening ? found->second : nullptr;
  });
}

const ChunkListing::Entry* ChunkListing::find(std::string_view key) const {
  const auto found = std::ranges::lower_bound(entries_, key, {}, &Entry::key);
  return found == entries_.end() || found->key != key ? nullptr : &*found;
}

bool ChunkListing::matches(const Entry* entry, const std::optional<FileStamp>& stamp) const {
  if (entry == nullptr || !stamp) return entry == nullptr && !stamp;
  if (spans_.empty()) return version_of_file(*stamp).starts_with(entry->version);
  return FileStamp::of_object(entry->bytes, entry->version) == *stamp;
}

std::shared_ptr<const InputFile> ChunkListing::open(const std::string& key) const {
  const Entry* entry = find(key);
  const std::string path = directory_ + "/" + key;
  if (!spans_.empty()) {
    if (entry == nullptr) return nullptr;
    return InputFile::open_cached(
        path, {FileStamp::of_object(entry->bytes, entry->version), entry->version});
  }
  auto file = InputFile::open_if_present(path);
  if (matches(entry, file ? std::optional(file->stamp()) : std::nullopt)) return file;
  if (!file) InputFile::open(directory_);  // This machine may have lost its mount.
  refuse(directory_, fmt::format("changed while it was being read, at {}; start a new job", key));
}

void ChunkListing::check_unchanged() const {
  if (spans_.empty()) {
    if (FileStamp::of({&directory_, 1})[0] != stamp_) refuse_as_changed(directory_);
    return;
  }
  Entries present;
  for (Entries& some : list_all(spans_)) std::ranges::move(some, std::back_inserter(present));
  Entries changed;
  std::ranges::set_symmetric_difference(entries_, present, std::back_inserter(changed));
  if (!changed.empty()) refuse_as_changed(directory_ + "/" + changed[0].key);
}

}  // namespace bw::io
