#include "protocol/node/blob_fetcher.hpp"

namespace bw {
namespace {

// Each blob counts as this much larger, so that the window also bounds the number of blobs.
constexpr std::uint64_t overhead_bytes = 32 << 10;

}  // namespace

// Returns false if the blob is already stored or on its way.
bool BlobFetcher::make_pending(Hash hash, Round round) {
  Blob& blob = blobs_[hash];
  blob.round = std::max(blob.round, round);
  if (blob.state != State::unknown) return false;
  blob.state = State::pending;
  blob.awaits_maker = false;
  return true;
}

void BlobFetcher::want(Hash hash, std::uint64_t bytes, PiecePlace place, Source source) {
  Blob& blob = blobs_[hash];
  // A maker that is asked for the same blob may be dead.
  const bool overtakes = !source && blob.state == State::pending && blob.awaits_maker;
  if (!make_pending(hash, place.round) && !overtakes) return;
  blob.awaits_maker = source.has_value();
  Lane& lane = source ? from_makers_ : committed_;
  lane.queue.emplace(place, Wanted{hash, bytes, std::move(source)});
}

void BlobFetcher::put(Hash hash, Bytes bytes, Round round) {
  if (!make_pending(hash, round)) return;
  replica_manager_.put_until_stored({hash, std::move(bytes)}, guard_.guard([this, hash] {
    on_stored(hash);
    on_progress_();
  }));
}

void BlobFetcher::set_committed_sources(std::vector<Address> sources) {
  committed_sources_ = std::move(sources);
  const auto transfer = transfers_.find(std::nullopt);
  if (transfer != transfers_.end()) transfer->second.set_sources(committed_sources_);
}

void BlobFetcher::set_addresses(const OutputAssignment::Maker& maker) {
  const PieceSource source(maker.node, maker.stripe);
  std::vector<Address>& addresses = addresses_[source] = {maker.node};
  std::ranges::remove_copy(maker.also_on, std::back_inserter(addresses), context_.self.address);
  const auto transfer = transfers_.find(source);
  if (transfer != transfers_.end()) transfer->second.set_sources(addresses);
}

void BlobFetcher::start() {
  start(committed_);
  start(from_makers_);
}

// Waiting for half of the window makes few large requests, and lets the store join its writes.
void BlobFetcher::start(Lane& lane) {
  const std::uint64_t window_bytes = context_.settings.output_window_bytes;
  if (lane.bytes_in_flight > window_bytes / 2) return;
  std::vector<Wanted> batch;
  std::vector<Hash> hashes;
  for (auto& queue = lane.queue; !queue.empty() && lane.bytes_in_flight < window_bytes;
       queue.erase(queue.begin())) {
    Wanted& wanted = queue.begin()->second;
    if (has(wanted.hash) || !lane.in_flight.emplace(wanted.hash, wanted).second) continue;
    lane.bytes_in_flight += wanted.bytes + overhead_bytes;
    hashes.push_back(wanted.hash);
    batch.push_back(std::move(wanted));
  }
  if (batch.empty()) return;
  ++lane.lookups;
  replica_manager_.store().lacking(
      std::move(hashes),
      guard_.guard([this, &lane, batch = std::move(batch)](const std::vector<Hash>& lacking) {
        --lane.lookups;
        on_checked(batch, lacking);
      }));
}

void BlobFetcher::on_checked(const std::vector<Wanted>& batch, const std::vector<Hash>& lacking) {
  const std::set<Hash> absent(lacking.begin(), lacking.end());
  std::set<Source> sources;
  for (const Wanted& wanted : batch) {
    if (absent.contains(wanted.hash)) {
      transfer_from(wanted.source).want(wanted.hash, wanted.bytes);
      sources.insert(wanted.source);
    } else {
      on_stored(wanted.hash);
    }
  }
  for (const Source& source : sources) transfer_from(source).ask();
  on_progress_();
}

Transfer& BlobFetcher::transfer_from(const Source& source) {
  const auto store = [this](const bw::Blob& blob, const std::function<void()>& done) {
    replica_manager_.put_until_stored(blob, guard_.guard([this, hash = blob.hash, done] {
      done();
      on_stored(hash);
      on_progress_();
    }));
  };
  const auto [entry, is_new] = transfers_.try_emplace(source, context_, store);
  if (is_new) entry->second.set_sources(source ? addresses_.at(*source) : committed_sources_);
  return entry->second;
}

void BlobFetcher::on_stored(Hash hash) {
  blobs_[hash].state = State::stored;
  for (Lane* lane : {&committed_, &from_makers_}) {
    if (const auto wanted = lane->in_flight.extract(hash)) {
      lane->bytes_in_flight -= wanted.mapped().bytes + overhead_bytes;
    }
  }
}

bool BlobFetcher::has(Hash hash) const {
  const auto blob = blobs_.find(hash);
  return blob != blobs_.end() && blob->second.state == State::stored;
}

bool BlobFetcher::is_fetching_committed() const {
  const auto transfer = transfers_.find(std::nullopt);
  return transfer != transfers_.end() && !transfer->second.is_idle();
}

void BlobFetcher::look_again(std::function<void()> if_found) {
  if (!is_fetching_committed() || is_looking_for_committed())
    look_again_at_ = context_.now + Timeouts::disk_retry;
  if (context_.now < look_again_at_) return;
  std::vector<Hash> hashes;
  for (const auto& [hash, wanted] : committed_.in_flight) hashes.push_back(hash);
  ++committed_.lookups;
  replica_manager_.store().lacking(
      hashes, guard_.guard(
                  [this, hashes, if_found = std::move(if_found)](const std::vector<Hash>& lacking) {
                    --committed_.lookups;
                    const auto is_found = [&](Hash hash) {
                      return !has(hash) && std::ranges::count(lacking, hash) == 0;
                    };
                    if (std::ranges::any_of(hashes, is_found)) if_found();
                  }));
}

void BlobFetcher::cancel() {
  for (auto& [hash, blob] : blobs_) {
    if (blob.state == State::pending) blob.state = State::unknown;
  }
  committed_ = from_makers_ = {};
  transfers_.clear();
  guard_ = {};
}

void BlobFetcher::mark_corrupt(const std::function<bool(Hash)>& is_suspect) {
  for (auto& [hash, blob] : blobs_) {
    if (blob.state == State::stored && is_suspect(hash)) blob.state = State::unknown;
  }
}

void BlobFetcher::release(Round round, const std::set<Hash>& kept) {
  std::erase_if(blobs_, [&](const auto& entry) {
    const auto& [hash, blob] = entry;
    return blob.state != State::pending && blob.round <= round && !kept.contains(hash);
  });
}

void BlobFetcher::list_blobs(std::vector<Hash>& blobs) const {
  for (const auto& [hash, blob] : blobs_) blobs.push_back(hash);
}

void BlobFetcher::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  for (auto& [source, transfer] : transfers_) visit(transfer);
}

// Blobs come from many machines at once, and on a slow link each transfer waits for the others. So
// each one's timeout must allow for the bytes that the others have asked for.
void BlobFetcher::tick() {
  std::erase_if(transfers_, [](const auto& entry) { return entry.second.is_idle(); });
  std::uint64_t bytes = 0;
  for (const auto& [source, transfer] : transfers_) bytes += transfer.bytes_asked();
  for (auto& [source, transfer] : transfers_) {
    transfer.allow_for_others(bytes - transfer.bytes_asked());
  }
}

}  // namespace bw
