#include "protocol/lasting/upload.hpp"

#include <ranges>

#include "base/require.hpp"

namespace bw {
namespace {

constexpr std::uint64_t objects_in_flight = 3;
// After its blocks have moved, a shard may overlap very many of the last copy.
constexpr std::size_t max_bases = 4;
// The index of a log names up to this many earlier ones, so that they can be read all at once.
constexpr std::size_t max_earlier_indexes = 64;

std::vector<Hash> predecessors_of(const UploadRequest::Part& part, const Commit& last) {
  std::vector<Hash> manifests;
  if (part.log && last.log(*part.log).manifest != Hash())
    manifests.push_back(last.log(*part.log).manifest);
  for (const Shard& shard : last.shards) {
    if (manifests.size() < max_bases && !intersection(shard.blocks, part.blocks).empty())
      manifests.push_back(shard.manifest);
  }
  return manifests;
}

}  // namespace

Upload::Upload(NodeContext& context, Store& store, LastingPlace& place, const Record& record,
               const UploadRequest& request, std::function<void()> done)
    : context_(context),
      store_(store),
      place_(place),
      done_(std::move(done)),
      unlisted_(request.parts.size()),
      advanced_at_(context.now),
      result_{request.id} {
  if (!request.is_whole) last_ = record.lasting;
  for (const UploadRequest::Part& asked : request.parts) {
    Part& part = parts_.emplace_back(Part{asked});
    asked.log ? read_bases(part, [this, &part] { list_log(part, part.asked.manifest); })
              : list_shard(part);
  }
}

// An index that cannot be read only makes the upload larger.
void Upload::read_bases(Part& part, const std::function<void()>& then) {
  const auto manifests = last_ ? predecessors_of(part.asked, *last_) : std::vector<Hash>();
  part.bases_unread = manifests.size();
  if (manifests.empty()) return then();
  for (const Hash manifest : manifests) {
    const BlobLocation location = last_->copy.indexes.at(manifest);
    place_.read({location}, guard_.guard([=, &part](const auto& blobs) {
      if (blobs && !blobs->empty())
        part.bases.push_back({manifest, location, from_bytes<LastingIndex>(blobs->front().bytes)});
      if (--part.bases_unread == 0) then();
    }));
  }
}

void Upload::list_shard(Part& part) {
  get(part.asked.manifest, [this, &part](const Bytes& bytes) {
    part.lists.push_back({part.asked.manifest, bytes.size()});
    for (const ManifestEntry& entry : from_bytes<Manifest>(bytes))
      part.contents.push_back({entry.state, entry.bytes});
    read_bases(part, [this, &part] {
      keep_unchanged_states(part);
      on_listed();
    });
  });
}

// A few small states are copied again, since each could keep a large object from being removed.
void Upload::keep_unchanged_states(Part& part) const {
  std::set<Hash> to_copy;
  for (const Wanted& state : part.contents) to_copy.insert(state.hash);
  for (const Base& base : part.bases) {
    ObjectSizes unchanged;
    for (const BlobLocation& blob : base.index.blobs)
      unchanged[blob.object] += to_copy.contains(blob.hash) ? blob.bytes : 0;
    for (const BlobLocation& blob : base.index.blobs) {
      if (unchanged[blob.object] >= context_.settings.lasting_object_bytes / 4 &&
          to_copy.erase(blob.hash) > 0)
        part.index.blobs.push_back(blob);
    }
  }
  std::erase_if(part.contents, [&](const Wanted& state) { return !to_copy.contains(state.hash); });
}

// Goes back from the head, until it meets the log of the last copy.
void Upload::list_log(Part& part, Hash segment) {
  if (segment == Hash()) return on_listed();
  if (!part.bases.empty() && part.bases.front().manifest == segment) {
    const Base& base = part.bases.front();
    if (base.index.earlier.size() < max_earlier_indexes) part.index.earlier = base.index.earlier;
    part.index.earlier.push_back(base.location);
    return on_listed();
  }
  get(segment, [this, &part, segment](const Bytes& bytes) {
    const auto contents = from_bytes<OutputSegment>(bytes);
    part.lists.push_front({segment, bytes.size()});
    for (const OutputPiece& piece : contents.pieces | std::views::reverse) {
      if (!piece.is_in_stripe()) part.contents.push_front({piece.hash, piece.bytes});
    }
    list_log(part, contents.previous);
  });
}

void Upload::on_listed() {
  if (--unlisted_ > 0) return;
  for (Part& part : parts_) pack(part);
  send_objects();
}

// Blobs lie in the order in which they will be retrieved, so that few requests bring them all.
void Upload::pack(Part& part) {
  std::set<Hash> packed;
  for (const std::deque<Wanted>* blobs : {&part.lists, &part.contents}) {
    for (const Wanted& blob : *blobs) {
      if (!packed.insert(blob.hash).second) continue;
      part.index.blobs.push_back(append(blob, std::nullopt));
      (part.asked.log ? result_.log_bytes : result_.state_bytes) += blob.bytes;
    }
  }
  const Bytes index = to_bytes(part.index);
  result_.indexes[part.asked.manifest] = append({hash_of(index), index.size()}, index);
}

BlobLocation Upload::append(Wanted blob, std::optional<Bytes> bytes) {
  if (objects_.empty() ||
      (!bytes && objects_.back().bytes >= context_.settings.lasting_object_bytes))
    objects_.push_back({{id().began_in, context_.host.random()}});
  Object& object = objects_.back();
  if (!bytes) object.unread[object.contents.size()] = blob.hash;
  object.contents.push_back(std::move(bytes).value_or(Bytes()));
  object.bytes += blob.bytes;
  return {object.name, object.bytes - blob.bytes, blob.bytes, blob.hash};
}

void Upload::send_objects() {
  const std::uint64_t window_bytes = objects_in_flight * context_.settings.lasting_object_bytes;
  while (begun_ < objects_.size() && bytes_in_flight_ < window_bytes) {
    Object& object = objects_[begun_++];
    BW_REQUIRE(!object.unread.empty());
    bytes_in_flight_ += object.bytes;
    for (const auto& [place, hash] : object.unread) {
      get(hash, [this, &object, place = place](Bytes bytes) {
        object.contents[place] = std::move(bytes);
        object.unread.erase(place);
        if (object.unread.empty()) write(object);
      });
    }
  }
}

// No sweep may follow a write that ends after the job has. But no copy can name an object of an
// upload that was dropped without a result, so it is removed from here.
void Upload::write(Object& object) {
  std::uint64_t bytes = 0;
  for (const Bytes& blob : object.contents) bytes += blob.size();
  BW_REQUIRE(bytes == object.bytes);
  const auto is_awaited = std::make_shared<bool>(false);
  const auto on_written = guard_.guard([this, is_awaited, bytes](std::string error) {
    if (!error.empty()) return fail(std::move(error));
    *is_awaited = true;
    advanced_at_ = context_.now;
    bytes_in_flight_ -= bytes;
    ++written_ == objects_.size() ? end() : send_objects();
  });
  place_.write(object.name, std::exchange(object.contents, {}),
               [on_written, is_awaited, &place = place_, name = object.name](std::string error) {
                 const bool exists = error.empty();
                 on_written(std::move(error));
                 if (exists && !*is_awaited) place.remove({name}, [] {});
               });
}

// The blob may be gone because the commit was replaced before this machine was asked.
void Upload::get(Hash hash, std::function<void(Bytes)> then) {
  store_.get(hash, guard_.guard([this, then = std::move(then)](std::optional<Blob> blob) {
    advanced_at_ = context_.now;
    blob ? then(std::move(blob->bytes)) : give_up();
  }));
}

void Upload::tick() {
  // On a slow link, one object may take any time.
  const std::uint64_t progress = place_.progress();
  if (std::exchange(progress_, progress) != progress) advanced_at_ = context_.now;
  if (context_.now - advanced_at_ > context_.timeouts().upload_stalled())
    fail("the lasting place does not answer");
}

void Upload::fail(std::string error) {
  if (has_ended_) return;
  result_ = {.id = id(), .error = std::move(error)};
  end();
}

void Upload::end() {
  has_ended_ = true;
  guard_ = {};
  done_();
}

std::optional<UploadResult> Upload::result() const {
  return has_ended_ ? std::optional(result_) : std::nullopt;
}

// The logs of later commits begin with those of this one, so their blobs stay in any case.
bool Upload::list_blobs(std::vector<Hash>& blobs) const {
  for (const Part& part : parts_) {
    if (has_ended_ || part.asked.log) continue;
    if (part.lists.empty()) return false;
    blobs.push_back(part.asked.manifest);
    for (const Wanted& state : part.contents) blobs.push_back(state.hash);
  }
  return true;
}

}  // namespace bw
