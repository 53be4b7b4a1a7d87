#include "io/remote/chunk_listing.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <blockwork/sharing.hpp>
#include <ranges>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "io/formats/zarr_chunks.hpp"
#include "io/inspection.hpp"
#include "io/remote/remote_file.hpp"
#include "io/reorder.hpp"
#include "objects/shared.hpp"

namespace bw::io {
namespace {

using Entries = std::vector<ChunkListing::Entry>;
using Span = ChunkListing::Span;
using Listings = objects::Shared<std::map<std::string, std::shared_ptr<const ChunkListing>>>;

// The pages of one listing come one after another, so an array is cut into spans of one page each,
// which are listed side by side.
constexpr std::int64_t keys_in_a_span = 256;
constexpr std::int64_t max_spans = 1024;
constexpr std::size_t max_threads = 32;
constexpr std::int64_t max_keys_of_web = 20'000;        // Each costs two further requests.
constexpr std::int64_t keys_in_a_shared_part = 16'000;  // which must stay under a megabyte

// In rising order. If there are more than `most`, they are spread evenly.
std::vector<std::string> keys_of(const Storage& storage, std::int64_t most) {
  const auto* chunks = std::get_if<ZarrChunks>(&storage.chunks);
  if (chunks == nullptr) return {};  // Its cells came with the header.
  Coords counts = storage.shape;
  for (int axis = 0; axis < counts.size(); ++axis) {
    counts[axis] = divide_up(counts[axis], storage.chunk_shape[axis] *
                                               (chunks->shards ? chunks->shards->chunks[axis] : 1));
  }
  std::vector<std::string> keys;
  const std::int64_t step = std::max<std::int64_t>(divide_up(counts.product(), most), 1);
  for (std::int64_t i = 0; i < counts.product(); i += step)
    keys.push_back(zarr_key(*chunks, cell_of(i, counts)));
  std::ranges::sort(keys);
  return keys;
}

// None if the array cannot be watched.
std::vector<Span> spans_of(const Storage& storage) {
  std::vector<Span> spans{{storage.directory}};
  if (objects::is_s3(storage.directory)) {
    const std::vector<std::string> keys = keys_of(storage, keys_in_a_span * max_spans);
    for (std::size_t i = keys_in_a_span; i < keys.size(); i += keys_in_a_span) {
      spans.back().last = keys[i];
      spans.push_back({storage.directory, keys[i]});
    }
    return spans;
  }
  spans[0].keys = keys_of(storage, 2 * max_keys_of_web);
  if (std::ssize(spans[0].keys) <= max_keys_of_web) return spans;
  fmt::print(stderr,
             "blockwork: {} has too many chunks to be watched for changes on a web server; make "
             "sure that nobody writes to it during the job\n",
             storage.directory);
  return {};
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
  in_parallel(spans.size(), max_threads, [&](std::size_t i) {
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

FileStamp stamp_of(const Entries& entries, const Storage& storage) {
  FileStamp stamp;
  for (const ChunkListing::Entry& entry : entries) stamp.bytes += entry.bytes;
  const Bytes all = to_bytes(entries, storage.encoding, storage.shape, storage.digest);
  stamp.modified_ns = static_cast<std::int64_t>(XXH3_64bits(all.data(), all.size()));
  return stamp;
}

}  // namespace

Rereadable ChunkListing::watch(std::span<const Array> arrays) {
  std::vector<std::shared_ptr<ChunkListing>> fresh(arrays.size());
  std::vector<Span> spans;
  std::vector<std::uint64_t> openings;
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    const auto known = of(arrays[i].storage->directory, arrays[i].file->opening);
    if (known && known->opening_ == arrays[i].file->opening) continue;
    fresh[i] = std::make_shared<ChunkListing>();
    openings.push_back(fresh[i]->opening_ = arrays[i].file->opening);
    fresh[i]->spans_ = spans_of(*arrays[i].storage);
    spans.insert(spans.end(), fresh[i]->spans_.begin(), fresh[i]->spans_.end());
  }
  std::vector<Entries> found = list_once(spans, to_bytes(spans, openings));

  Rereadable input;
  auto next = found.begin();
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    const std::string& directory = arrays[i].storage->directory;
    std::shared_ptr<const ChunkListing> listing = fresh[i] ? fresh[i] : of(directory, 0);
    for (std::size_t left = fresh[i] ? listing->spans_.size() : 0; left > 0; --left) {
      std::ranges::move(*next++, std::back_inserter(fresh[i]->entries_));
    }
    if (!listing->spans_.empty()) Listings::with([&](auto& all) { all[directory] = listing; });
    input.inspected.emplace_back(directory, stamp_of(listing->entries_, *arrays[i].storage));
    input.checks[directory] = [listing] { listing->check_unchanged(); };
  }
  return input;
}

std::shared_ptr<const ChunkListing> ChunkListing::of(const std::string& directory,
                                                     std::uint64_t opening) {
  return Listings::with([&](const auto& all) {
    const auto found = all.find(directory);
    return found != all.end() && found->second->opening_ >= opening ? found->second : nullptr;
  });
}

std::optional<FileVersion> ChunkListing::find(std::string_view key) const {
  const auto found = std::ranges::lower_bound(entries_, key, {}, &Entry::key);
  if (found == entries_.end() || found->key != key) return std::nullopt;
  return FileVersion{FileStamp::of_object(found->bytes, found->etag), found->etag};
}

void ChunkListing::check_unchanged() const {
  Entries present;
  for (Entries& some : list_all(spans_)) std::ranges::move(some, std::back_inserter(present));
  Entries changed;
  std::ranges::set_symmetric_difference(entries_, present, std::back_inserter(changed));
  if (!changed.empty()) refuse_as_changed(spans_[0].directory + "/" + changed[0].key);
}

}  // namespace bw::io
