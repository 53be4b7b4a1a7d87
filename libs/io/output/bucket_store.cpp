#include "io/output/bucket_store.hpp"

#include <fmt/format.h>

#include <mutex>
#include <regex>
#include <set>

#include "base/threads.hpp"

namespace bw::io {
namespace {

constexpr std::string_view tombstone_start = "Blockwork has removed this object: ";

// As "sst/c/0/1", which is what Zarr itself writes when `finish` adds an array. No store of ours
// has such keys, so they take no turns: they are buried with the earlier metadata, and then
// removed.
bool is_foreign_chunk(std::string_view key) {
  const std::size_t start = key.rfind("/c/");
  return start != key.npos && key.find_first_not_of("0123456789/", start + 2) == key.npos;
}

// Zarr drops the seal when it writes the root again, but its copy of the arrays' metadata still
// says where readers look for the chunks.
bool names_bare_keys(std::string root) {
  std::erase_if(root, [](char letter) { return letter == ' ' || letter == '\n'; });
  return root.find(R"("chunk_key_encoding":{"name":"v2")") != std::string::npos;
}

bool is_text_of_tombstone(const std::string& text) {
  return text.starts_with(tombstone_start) || text == lasting_tombstone();
}

// Says by their ETags which objects of a tombstone's size are tombstones, and leaves out those that
// have changed since the listing. On a server that encrypts, every copy has an ETag of its own.
std::map<std::string, bool> find_tombstones(const Destination& destination,
                                            const std::vector<objects::Object>& listed) {
  const std::int64_t tombstone_bytes = std::ssize(new_tombstone());
  std::set<std::string> etags;
  std::vector<std::string> urls;
  for (const objects::Object& object : listed) {
    if (object.bytes == tombstone_bytes && etags.insert(object.etag).second)
      urls.push_back(object.url);
  }
  std::mutex mutex;
  std::map<std::string, bool> is_tombstone;
  in_parallel(urls.size(), requests_at_once, [&](std::size_t i) {
    const std::optional<objects::Contents> found = objects::Client().get(urls[i]);
    destination.count_progress();
    const std::lock_guard lock(mutex);
    if (found) is_tombstone[found->object.etag] = is_text_of_tombstone(found->bytes);
  });
  return is_tombstone;
}

}  // namespace

std::optional<ChunkKeys> keys_of_chunk(std::string_view key) {
  if (is_foreign_chunk(key)) return {};
  key.remove_prefix(key.rfind('/') + 1);
  const bool is_usual = key == "c" || key.starts_with("c.");
  if (key.empty() || key.find_first_not_of("0123456789.", is_usual ? 1 : 0) != key.npos) return {};
  return is_usual ? ChunkKeys::usual : ChunkKeys::bare;
}

bool is_metadata(const std::string& key) { return fs::path(key).filename() == root_metadata; }

Hash seal_of_store(const Destination& destination, const FileHashes& files, ChunkKeys keys) {
  Hash seal = seal_of(destination, files);
  seal.low = seal.low << 1 | (keys == ChunkKeys::bare ? 1 : 0);
  return seal;
}

Claim Claim::of(const std::string& text) {
  const std::size_t end = std::min(text.find('\n'), text.size());
  std::string rest = text.substr(end);
  std::erase(rest, '\n');
  return {text.substr(0, end), rest};
}

std::string new_tombstone() { return fmt::format("{}{}\n", tombstone_start, random_word()); }

// Listings know tombstones by their size.
std::string lasting_tombstone() {
  return fmt::format("{:\t<{}}", R"({"zarr_format":3,"node_type":"group"})",
                     new_tombstone().size());
}

// A writer's claim is there before its first object and after its last, so it is asked for on both
// sides of the listing.
StoreListing::StoreListing(const Destination& destination) : destination_(destination) {
  const objects::Client client;
  const std::string prefix = destination.path() + "/";
  claim = client.get(prefix + Claim::key);
  const std::int64_t tombstone_bytes = std::ssize(new_tombstone());
  std::vector<objects::Object> listed = objects_under(destination, prefix);
  std::map<std::string, bool> is_tombstone = find_tombstones(destination, listed);
  for (objects::Object& object : listed) {
    const std::string key = object.url.substr(prefix.size());
    const bool is_folder = object.bytes == 0 && object.url.ends_with('/');
    if (key == Claim::key || is_folder || is_litter(key)) continue;
    if (object.bytes == tombstone_bytes && !is_tombstone.contains(object.etag)) {
      const std::optional<objects::Contents> contents = client.get(object.url);
      if (!contents) continue;
      object = contents->object;
      is_tombstone[object.etag] = is_text_of_tombstone(contents->bytes);
      destination.count_progress();
    }
    const bool is_dead = object.bytes == tombstone_bytes && is_tombstone[object.etag];
    (is_dead ? tombstones : objects).emplace(key, std::move(object));
  }
  destination.count_progress();
  if (auto later = client.get(prefix + Claim::key)) claim = std::move(later);
  if (!objects.contains(root_metadata)) return;
  std::string root = client.get(prefix + root_metadata).value_or(objects::Contents()).bytes;
  seal = take_seal(root);
  if (seal ? seal->low % 2 == 1 : names_bare_keys(root)) keys = ChunkKeys::bare;
  root_ = md5_of(Bytes::copy_of(root));
}

std::string StoreListing::etag_of_root() const {
  return objects.contains(root_metadata) ? objects.at(root_metadata).etag : "none";
}

bool StoreListing::is_being_switched() const {
  return claim && Claim::of(claim->bytes).switched_root == etag_of_root();
}

std::string objection_to_claim(const std::optional<objects::Contents>& claim,
                               const std::string& area) {
  if (!claim) return "";
  const std::string attempt = Claim::of(claim->bytes).attempt;
  // The claim is only data, and must not send us to any other place.
  const std::string beside = area.substr(0, area.rfind('/', area.size() - 2)) + "/.blockwork-";
  if (attempt.starts_with(area) || !attempt.starts_with(beside)) return "";
  if (objects::Client().list(attempt, {.max_pages = 1}).objects.empty()) return "";
  return "another job has begun to publish it; let that job finish or resume it, or else remove " +
         attempt;
}

void fence_claimant(const Destination& destination, const objects::Contents& claim) {
  const std::string attempt = Claim::of(claim.bytes).attempt;
  const std::string start = beside(destination, ".blockwork-");
  const std::regex rest(fmt::format(R"(\w+-{}-staged/attempt-[\w-]+/)",
                                    short_hash(destination.area().output_name())));
  if (!attempt.starts_with(start) || !std::regex_match(attempt.substr(start.size()), rest)) return;
  objects::Client().remove(attempt + alive_name);
  empty_attempt(destination, attempt);
}

// Those chunks are of a store that is not switched to yet, or no more. No reader looks at them.
bool StoreListing::is_leftover(const std::string& key) const {
  return claim && keys_of_chunk(key).value_or(keys) != keys;
}

std::string StoreListing::stamp() const {
  std::string all;
  for (const auto& [key, object] : objects) {
    if (keys_of_chunk(key).value_or(keys) == keys) all += key + object.etag;
  }
  return in_hex(md5_of(Bytes::copy_of(all)));
}

std::string StoreListing::version() const {
  const auto is_extra = [&](const auto& entry) {
    return keys_of_chunk(entry.first).value_or(keys) != keys && !is_leftover(entry.first);
  };
  return fmt::format("{} {} {}", stamp(), is_being_switched(),
                     std::ranges::count_if(objects, is_extra));
}

bool StoreListing::is_intact(Scrutiny scrutiny) const {
  if (is_being_switched()) {
    return std::ranges::all_of(objects, [](const auto& entry) {
      return keys_of_chunk(entry.first) || is_foreign_chunk(entry.first) ||
             is_metadata(entry.first);
    });
  }
  if (!seal) return false;
  FileHashes hashes{{root_metadata, root_}};
  std::vector<std::pair<const objects::Object*, Hash*>> files;
  std::uint64_t bytes = 0;
  bool has_newer = false;
  for (const auto& [key, object] : objects) {
    if (key == root_metadata || is_leftover(key)) continue;
    files.emplace_back(&object, &(hashes[key] = md5_in_etag(object.etag)));
    bytes += object.bytes;
    has_newer = has_newer || object.modified_s > objects.at(root_metadata).modified_s;
  }
  if (seal_of_store(destination_, hashes, keys) == seal) return true;
  // The store has been edited, or else the server's ETags are no hashes, as when it encrypts.
  if (may_go_by_times(scrutiny, bytes, files.size()) && !has_newer) return true;
  const auto matches_after_reading = [&](bool those_of_uploads) {
    in_parallel(files.size(), requests_at_once, [&](std::size_t i) {
      const auto& [object, hash] = files[i];
      if ((object->etag.find('-') != std::string::npos) != those_of_uploads) return;
      *hash = md5_of(read_excerpt(object->url, 0, object->bytes + 1).value_or(Excerpt()).bytes);
      destination_.count_progress();
    });
    return seal_of_store(destination_, hashes, keys) == seal;
  };
  // The ETag of an upload is never a hash of its bytes.
  return matches_after_reading(true) || matches_after_reading(false);
}

}  // namespace bw::io
