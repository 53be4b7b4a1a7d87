// A Zarr store takes its name in an object store in these steps. Only the first is long, and it
// leaves an earlier store whole. See bucket_store.hpp.
//
//   1. It is claimed, and the chunks are copied to keys that the earlier store does not use.
//   2. The earlier arrays' metadata is buried, so that no reader mixes the arrays of two stores.
//      The root has a copy of it, by which xarray still reads the earlier store.
//   3. The new arrays' metadata is copied, and last of all the root.
//   4. The earlier chunks are buried, and the claim is removed. Their tombstones stay until the
//      next store: Zarr takes a missing chunk for fill values, so a reader that still has the
//      earlier metadata must find something there, which it fails to decode.
//
// A store that `finish` has changed may have keys of both kinds. So the first step only keeps a
// copy of it, and the chunks follow the second.

#include <fmt/format.h>

#include "base/threads.hpp"
#include "io/output/bucket_draft.hpp"
#include "io/output/bucket_intents.hpp"
#include "io/output/bucket_late_pieces.hpp"
#include "io/output/bucket_settling.hpp"
#include "io/output/bucket_store.hpp"
#include "io/output/files.hpp"
#include "io/output/piece.hpp"

namespace bw::io {
namespace {

using Files = std::map<std::string, Part>;  // by their keys within the store

// The text is not parsed, since Python writes NaN into it, which is not JSON.
std::string with_keys(const Destination& destination, std::string text, ChunkKeys keys) {
  constexpr std::string_view field = R"("chunk_key_encoding")";
  const std::string encoding =
      fmt::format(R"({{"name": "{}", "configuration": {{"separator": "."}}}})",
                  keys == ChunkKeys::usual ? "default" : "v2");
  for (std::size_t at = text.find(field); at != std::string::npos; at = text.find(field, at)) {
    at = text.find_first_not_of(": \n", at + field.size());
    if (at == std::string::npos || text[at] != '{') continue;
    std::size_t end = at + 1;
    for (int depth = 1; depth > 0 && end < text.size(); ++end) {
      depth += (text[end] == '{' ? 1 : 0) - (text[end] == '}' ? 1 : 0);
    }
    if (text.find(R"("default")", at) >= end)
      destination.fail("give its chunks Zarr's default keys");
    if (keys == ChunkKeys::bare || text.find(R"(".")", at) >= end)
      text.replace(at, end - at, encoding);
  }
  return text;
}

// A chunk's key is given as "ARRAY/c", and then its position with dots or slashes.
std::string renamed(std::string key, ChunkKeys keys) {
  const std::size_t start = fmt::format("/{}", key).rfind("/c");
  if (start == std::string::npos ||
      key.find_first_not_of("0123456789./", start + 1) != std::string::npos) {
    return key;
  }
  std::replace(key.begin() + static_cast<std::ptrdiff_t>(start), key.end(), '/', '.');
  if (keys == ChunkKeys::usual) return key;
  return key.substr(0, start) + (key.size() == start + 1 ? "0" : key.substr(start + 2));
}

class StoreDraft final : public BucketDraft {
 public:
  using BucketDraft::BucketDraft;
  ~StoreDraft() override { try_to_settle(); }

  void put(const std::string& key, const Part& part) override {
    const Part kept = is_metadata(key) ? part : gather(part);
    const std::lock_guard lock(mutex_);
    files_.emplace(key, kept);
  }

  // The store copies them. They are read only if its ETags are no hashes.
  void keep(std::span<const std::string> keys) override {
    const auto found = asking_the_store(destination_, [&] { return StoreListing(destination_); });
    in_parallel(keys.size(), requests_at_once, [&](std::size_t i) {
      const auto earlier = found.objects.find(renamed(keys[i], found.keys));
      if (earlier == found.objects.end()) fail_as_disturbed();
      const Part copy =
          asking_the_store(destination_, [&] { return copy_into_attempt(earlier->second); });
      const std::lock_guard lock(mutex_);
      files_.emplace(keys[i], copy);
      kept_files_.insert(copy.file);
    });
  }

 private:
  Part copy_into_attempt(const objects::Object& object) const {
    const std::string url = attempt_ + random_word();
    Hash md5 = md5_in_etag(client_.copy(object.url, url, object.etag));
    if (md5 == Hash() || md5 != md5_in_etag(object.etag)) {
      md5 = md5_of(read_excerpt(url, 0, object.bytes + 1).value_or(Excerpt()).bytes);
    }
    return {{}, url.substr(area_.size()), 0, static_cast<std::uint64_t>(object.bytes), md5};
  }

  void send(const fs::path& local) override {
    for (const auto& entry : fs::recursive_directory_iterator(local)) {
      if (entry.is_directory()) continue;
      put(entry.path().lexically_relative(local),
          {read_range(destination_, entry, 0, entry.file_size())});
    }
  }

  std::string url_of(const std::string& key) const { return destination_.path() + "/" + key; }

  // Returns the seal.
  Hash lay_out(ChunkKeys keys) {
    laid_out_.clear();
    FileHashes hashes;
    for (const auto& [key, part] : files_) {
      if (is_litter(key)) continue;
      Part made = part;
      if (is_metadata(key)) {
        made.bytes = Bytes::copy_of(with_keys(destination_, std::string(part.bytes.text()), keys));
      }
      const auto& entry = *laid_out_.emplace(renamed(key, keys), made).first;
      hashes[entry.first] = is_metadata(key) ? md5_of(made.bytes) : made.hash;
    }
    if (!laid_out_.contains(root_metadata)) destination_.fail("it is not a store of Zarr 3");
    const Hash seal = seal_of_store(destination_, hashes, keys);
    Bytes& root = laid_out_.at(root_metadata).bytes;
    root = Bytes::copy_of(std::string(root.text()) + line_for(seal));
    return seal;
  }

  void prepare() override {
    for (const ChunkKeys keys : {ChunkKeys::usual, ChunkKeys::bare})
      destination_.add_draft(in_hex(lay_out(keys)));
    if (!destination_.may_take_name()) fail_as_superseded(destination_);
    const StoreListing found = claim();
    for (const auto& [key, object] : found.objects) last_seen_[key] = object.etag;
    for (const auto& [key, object] : found.tombstones) last_seen_[key] = object.etag;
    // A writer before this one may have died just after it had published.
    is_there_ = !replacement_.must_keep() && !found.is_being_switched() &&
                found.seal == lay_out(found.keys);
    if (is_there_) return;
    if (replacement_.must_keep()) return keep(found);
    const bool has_root = found.objects.contains(root_metadata);
    if (found.is_being_switched()) bury_arrays(found);
    place_chunks(found,
                 has_root && found.keys == ChunkKeys::usual ? ChunkKeys::bare : ChunkKeys::usual);
  }

  void keep(const StoreListing& found) {
    std::vector<objects::Object> all;
    for (const auto& [key, object] : found.objects) all.push_back(object);
    kept_.update(all);
  }

  // For a store whose root no longer says which keys it has.
  ChunkKeys keys_beside(const StoreListing& found) const {
    const auto is_taken = [&](const auto& file) {
      return !is_metadata(file.first) &&
             found.objects.contains(renamed(file.first, ChunkKeys::usual));
    };
    return std::ranges::any_of(files_, is_taken) ? ChunkKeys::bare : ChunkKeys::usual;
  }

  void place_chunks(const StoreListing& found, ChunkKeys keys) {
    lay_out(keys);
    std::vector<std::string> spare;  // of a writer that failed; the new store would show them
    for (const auto& [key, object] : found.objects) {
      if (keys_of_chunk(key) == keys && !laid_out_.contains(key)) spare.push_back(key);
    }
    std::vector<objects::Object> tombstones = bury(spare);
    for (const auto& [key, object] : found.tombstones) {
      if (keys_of_chunk(key) == keys && !laid_out_.contains(key)) tombstones.push_back(object);
    }
    remove(tombstones);
    std::vector<Part*> texts;
    for (auto& [key, part] : laid_out_) {
      if (is_metadata(key)) texts.push_back(&part);
    }
    in_parallel(texts.size(), requests_at_once,
                [&](auto i) { *texts[i] = gather(*texts[i], {header_of_area(destination_)}); });
    check_alive();
    copy_if([](const std::string& key) { return keys_of_chunk(key).has_value(); });
    check_copies();
    has_chunks_ = true;
  }

  std::string take_name() override {
    if (!is_there_) {
      const StoreListing found = check_copies();
      if (replacement_.must_keep()) keep(found);
      // No rival takes the claim of an attempt that is alive, so this needs no intent.
      const std::string text = Claim{attempt_, found.etag_of_root()}.text();
      if (!is_claim_put(text)) copy_claim(text);
      if (!has_claim(text)) fail_as_disturbed();
      bury_arrays(found);
      if (!has_chunks_) place_chunks(found, keys_beside(found));
      copy_if([](const std::string& key) { return !keys_of_chunk(key) && key != root_metadata; });
      check_copies();
      copy_if([](const std::string& key) { return key == root_metadata; });
    }
    const StoreListing found = check_copies();
    tidy_up(found);
    try_to_settle();
    return found.stamp();
  }

  // Returns the store as it is once no other writer can change it.
  StoreListing claim() {
    // A fenced writer's claim may arrive at any time.
    constexpr int max_tries = 10;
    for (int tries = 1; !try_to_claim(); ++tries) {
      if (tries == max_tries) fail_as_disturbed();
    }
    replacement_.check();
    if (const std::string objection = objection_to_unsettled(destination_); !objection.empty()) {
      destination_.fail(objection);
    }
    abort_earlier_uploads(destination_, [&] { check_alive(); });
    transfer_ = choose_transfer(destination_, !kept_files_.empty());
    marker_ =
        mark_as_unsettled(destination_, fs::path(attempt_).parent_path().filename(), transfer_);
    return StoreListing(destination_);
  }

  // A marker that stays costs a later job a refusal at worst.
  void try_to_settle() noexcept try {
    if (marker_.empty()) return;
    settle(destination_, std::exchange(marker_, ""),
           {.were_answered = !has_missed_an_answer_,
            .were_conditional = has_conditions_ && transfer_ == Transfer::copies});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  }

  bool try_to_claim() {
    const StoreListing found(destination_);
    if (found.claim && !is_out_of_the_way(*found.claim)) return false;
    claim_ = found.claim ? found.claim->object : objects::Object();
    check_alive();
    const bool is_nobodys = found.objects.empty() || found.is_being_switched();
    const std::string text = Claim{attempt_, is_nobodys ? found.etag_of_root() : ""}.text();
    // A server may honour one writer's condition and refuse another's, so all look for intents.
    if (is_claim_put(text)) return has_no_rivals() && has_claim(text);
    const Intent intent(destination_, text);
    if (!has_no_rivals()) return false;
    copy_claim(text);
    return has_claim(text);
  }

  // If another job's claim or intent holds, this fails, or fences that job and returns false.
  bool is_out_of_the_way(const objects::Contents& claim) const {
    const std::string objection = objection_to_claim(claim, area_);
    if (objection.empty()) return true;
    if (!destination_.succession().replaced_stamp || !objection_to_unsettled(destination_).empty())
      destination_.fail(objection);
    check_alive();
    fence_claimant(destination_, claim);
    return false;
  }

  // While this attempt is alive, the other attempts of its job are earlier ones.
  bool has_no_rivals() const {
    for (const objects::Contents& intent : intents_to_claim(destination_)) {
      if (Claim::of(intent.bytes).attempt == attempt_) continue;
      if (!is_out_of_the_way(intent)) return false;
      check_alive();
      client_.remove(intent.object.url);
    }
    return true;
  }

  // Asks the server to put it in the place of `claim_`, and of no other. Returns false if the
  // server refuses although the condition holds, and so has no such conditions.
  bool is_claim_put(const std::string& text) const {
    const objects::Headers condition = claim_.etag.empty()
                                           ? objects::Headers{{"if-none-match", "*"}}
                                           : objects::Headers{{"if-match", claim_.etag}};
    return objects::send_one({"PUT", url_of(Claim::key), {}, condition, text}, {}).is_ok() ||
           !is_claim_as_seen();
  }

  bool is_claim_as_seen() const {
    return client_.head(url_of(Claim::key)).value_or(objects::Object()).etag == claim_.etag;
  }

  // Unlike a plain PUT, a copy finds no source if it arrives after this attempt has been fenced.
  void copy_claim(const std::string& text) const {
    const Part source = gather({Bytes::copy_of(text)});
    check_alive();
    if (is_claim_as_seen())
      copy_of(source, [&](auto& from) { return copier_.copy(from, url_of(Claim::key)); });
    client_.remove(area_ + source.file);
  }

  bool has_claim(const std::string& text) {
    const std::optional<objects::Contents> there = client_.get(url_of(Claim::key));
    if (!there || there->bytes != text) return false;
    claim_ = there->object;
    return true;
  }

  [[noreturn]] void fail_as_disturbed() const {
    check_alive();
    destination_.fail(
        "another job or program has changed it meanwhile; to write it again: blockwork resume");
  }

  void copy_if(const std::function<bool(const std::string&)>& is_due) {
    std::vector<std::pair<const Files::value_type*, std::string*>> copies;
    for (const auto& file : laid_out_) {
      if (is_due(file.first)) copies.emplace_back(&file, &etags_[file.first]);
    }
    in_parallel(copies.size(), requests_at_once, [&](std::size_t i) {
      const auto& [key, part] = *copies[i].first;
      const std::string url = url_of(key);
      *copies[i].second = copy_to(key, part);
      check_copy(url, *copies[i].second, part);
    });
  }

  // Returns the ETag. Threads may call it at once.
  std::string copy_to(const std::string& key, const Part& part) {
    std::unique_lock lock(mutex_);
    const std::string expected = last_seen_[key];
    lock.unlock();
    const std::string etag =
        copy_of(part, [&](auto& from) { return replace(url_of(key), expected, from, part); });
    lock.lock();
    return last_seen_[key] = etag;
  }

  // Fencing comes too late for a copy whose source the server has read. So each also names what it
  // is to replace, which has gone by the time that a later store has the key. A server that refuses
  // the condition although it holds has no such conditions, and is asked without.
  std::string replace(const std::string& url, std::string expected, const std::string& from,
                      const Part& part) {
    constexpr int max_tries = 10;
    const bool is_upload = transfer_ != Transfer::copies && !kept_files_.contains(part.file);
    for (int tries = 1; is_upload || has_conditions_; ++tries) {
      try {
        if (is_upload) {
          return upload_over({from, static_cast<std::int64_t>(part.size)}, url, expected,
                             {header_of_area(destination_)});
        }
        return copier_.copy_over(from, url, expected);
      } catch (const objects::Refused& refusal) {
        // Another try of this request, or a fenced writer's, may have landed or be about to.
        const std::string found = client_.head(url).value_or(objects::Object()).etag;
        if (found == expected && refusal.status != 409) {
          if (is_upload) throw;
          break;
        }
        if (tries == max_tries) fail_as_disturbed();
        expected = found;
      }
    }
    std::string etag = copier_.copy(from, url);
    has_conditions_ = false;
    return etag;
  }

  // Checks that the claim is still this writer's, and that all its copies are there.
  StoreListing check_copies() const {
    StoreListing found(destination_);
    const auto is_there = [&](const auto& copy) {
      const auto object = found.objects.find(copy.first);
      if (object == found.objects.end()) return false;
      // A request that was repeated may have been carried out twice.
      if (object->second.etag != copy.second) {
        check_copy(object->second.url, object->second.etag, laid_out_.at(copy.first));
      }
      return true;
    };
    const bool is_claimed = found.claim && found.claim->object.etag == claim_.etag;
    if (!is_claimed || !std::ranges::all_of(etags_, is_there)) fail_as_disturbed();
    return found;
  }

  void bury_arrays(const StoreListing& found) {
    std::vector<std::string> keys;
    for (const auto& [key, object] : found.objects) {
      if (!keys_of_chunk(key) && key != root_metadata) keys.push_back(key);
    }
    bury(keys);
  }

  // The store is published, so a failure here must not keep the job's other outputs back. The claim
  // then stays, and the next writer tidies up.
  void tidy_up(const StoreListing& found) try {
    std::vector<std::string> earlier;
    for (const auto& [key, object] : found.objects) {
      if (keys_of_chunk(key).value_or(found.keys) != found.keys) earlier.push_back(key);
    }
    bury(earlier);
    std::vector<objects::Object> tombstones;
    std::vector<std::string> of_arrays;
    for (const auto& [key, object] : found.tombstones) {
      if (keys_of_chunk(key).value_or(found.keys) == found.keys) tombstones.push_back(object);
      if (is_metadata(key)) of_arrays.push_back(key);
    }
    if (!remove(tombstones)) bury(of_arrays, lasting_tombstone());
    empty_attempt(destination_, attempt_);
    try_to_settle();
    remove_if_unchanged({&claim_, 1});
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
  }

  // The tombstone's source goes at once, so that no late copy of it lands on the new store.
  std::vector<objects::Object> bury(const std::vector<std::string>& keys,
                                    const std::string& text = new_tombstone()) {
    if (keys.empty()) return {};
    const Part tombstone = gather({Bytes::copy_of(text)});
    check_alive();
    std::vector<objects::Object> buried(keys.size());
    in_parallel(keys.size(), requests_at_once, [&](std::size_t i) {
      buried[i].url = url_of(keys[i]);
      buried[i].etag = copy_to(keys[i], tombstone);
      destination_.count_progress();
    });
    client_.remove(area_ + tombstone.file);
    return buried;
  }

  // With a server that ignores the condition of a delete, tombstones stay, and this is false.
  bool remove(const std::vector<objects::Object>& tombstones) {
    if (tombstones.empty()) return true;
    const objects::Object probe{area_ + gather({Bytes::copy_of("probe")}).file, 0,
                                fmt::format("\"{}\"", in_hex({}))};
    remove_if_unchanged({&probe, 1});
    if (!client_.head(probe.url)) return false;
    for (std::size_t first = 0; first < tombstones.size(); first += 16 * requests_at_once) {
      const std::size_t count = std::min(16 * requests_at_once, tombstones.size() - first);
      remove_if_unchanged(std::span(tombstones).subspan(first, count));
      destination_.count_progress();
    }
    return true;
  }

  Files files_;     // as they were given, with the chunks in the attempt; guarded by `mutex_`
  Files laid_out_;  // as the store is to have them
  std::map<std::string, std::string> etags_;        // of those that it has by now
  std::map<std::string, std::string> last_seen_;    // the ETag under each key; guarded by `mutex_`
  std::atomic<bool> has_conditions_ = true;         // on the target of a copy
  std::atomic<bool> has_missed_an_answer_ = false;  // to a copy
  const objects::Client copier_{{.on_missed_answer = [this] { has_missed_an_answer_ = true; }}};
  objects::Object claim_;
  std::set<std::string> kept_files_;  // in the attempt; guarded by `mutex_` until it is sealed
  Transfer transfer_ = Transfer::copies;
  std::string marker_;       // while it has marked the store as unsettled
  bool has_chunks_ = false;  // under their keys
  bool is_there_ = false;    // the store already is what this one would be
};

}  // namespace

std::unique_ptr<Draft> make_store_draft(const Destination& destination, std::string area,
                                        std::string attempt) {
  return std::make_unique<StoreDraft>(destination, std::move(area), std::move(attempt));
}

}  // namespace bw::io
