#include "protocol/lasting/retrieval.hpp"

namespace bw {
namespace {

// Reading this much that is not wanted costs less than another request.
constexpr std::uint64_t max_gap_bytes = 256 << 10;
constexpr std::uint64_t slowest_bytes_per_second = 1 << 20;

}  // namespace

Retrieval::Retrieval(NodeContext& context, LastingPlace* place, Hash manifest,
                     ForEachTransfer for_each_transfer)
    : context_(context),
      place_(place),
      source_(lasting_source(manifest)),
      for_each_transfer_(std::move(for_each_transfer)) {
  if (place != nullptr) reader_.emplace(*place, /*keeps_blobs=*/true);
}

void Retrieval::set_sources(Sources sources) {
  if (sources.index != sources_.index) lacking_.clear();
  sources_ = std::move(sources);
}

void Retrieval::serve(const std::vector<Hash>& hashes) {
  if (open_.empty()) answered_at_ = context_.now;
  for (const Hash hash : hashes) {
    if (open_.insert(hash).second) waiting_.push_back(hash);
  }
  if (!reader_ || !sources_.index || sources_.index == index_read_) return read_waiting();
  if (reader_->is_reading()) return;
  reader_->read({*sources_.index}, std::bind_front(&Retrieval::on_index, this, *sources_.index));
}

void Retrieval::on_index(const BlobLocation& index, IndexReader::Result result) {
  locations_.clear();
  for (const auto& [location, one] : reader_->indexes()) {
    for (const BlobLocation& blob : one.blobs) locations_[blob.hash] = blob;
  }
  if (result == IndexReader::Result::whole) index_read_ = index;
  answered_at_ = context_.now;
  read_waiting();
}

void Retrieval::read_waiting() {
  std::set<BlobLocation> known;
  std::vector<Hash> unknown;
  for (const Hash hash : std::exchange(waiting_, {})) {
    const auto found = locations_.find(hash);
    if (found != locations_.end()) {
      known.insert(found->second);
    } else {
      unknown.push_back(hash);
    }
  }
  std::vector<BlobLocation> range;
  for (const BlobLocation& blob : known) {
    const bool begins_range =
        !range.empty() &&
        (blob.object != range.back().object ||
         blob.offset > range.back().end_offset() + max_gap_bytes ||
         blob.offset > range.front().offset + context_.settings.lasting_object_bytes);
    if (begins_range) read_range(std::exchange(range, {}));
    range.push_back(blob);
  }
  if (!range.empty()) read_range(std::move(range));
  read_from_stores(unknown);
}

void Retrieval::read_range(std::vector<BlobLocation> range) {
  std::vector<Hash> wanted;
  std::ranges::transform(range, std::back_inserter(wanted), &BlobLocation::hash);
  const std::uint64_t bytes = range.back().end_offset() - range.front().offset;
  bytes_asked_ += bytes;
  place_->read(std::move(range), guard_.guard([this, wanted, bytes](const auto& blobs) {
    bytes_asked_ -= bytes;
    read_from_stores(blobs ? give(*blobs, wanted) : wanted);
  }));
}

void Retrieval::read_from_stores(const std::vector<Hash>& hashes) {
  if (hashes.empty() || sources_.stores.empty()) return refuse(hashes);
  ++store_reads_;
  context_.host.orphaned_stores()->read(
      sources_.stores, hashes, guard_.guard([this, hashes](const std::vector<Blob>& blobs) {
        --store_reads_;
        refuse(give(blobs, hashes));
      }));
}

// Returns the rest of `wanted`.
std::vector<Hash> Retrieval::give(const std::vector<Blob>& blobs, std::vector<Hash> wanted) {
  answered_at_ = context_.now;
  std::set<Hash> given;
  for (const Blob& blob : blobs) {
    given.insert(blob.hash);
    open_.erase(blob.hash);
    lacking_.erase(blob.hash);
    for_each_transfer_([&](Transfer& one) { one.on_blob({blob.hash, blob.bytes, blob.checksum}); });
  }
  std::erase_if(wanted, [&](Hash hash) { return given.contains(hash); });
  return wanted;
}

// A transfer asks again as soon as it is refused, so the refusal is held back.
void Retrieval::refuse(const std::vector<Hash>& hashes) {
  if (to_refuse_.empty()) refuse_at_ = context_.now + Timeouts::lasting_retry;
  lacking_.insert(hashes.begin(), hashes.end());
  to_refuse_.insert(to_refuse_.end(), hashes.begin(), hashes.end());
}

void Retrieval::tick() {
  const std::uint64_t progress = place_ != nullptr ? place_->progress() : 0;
  if (std::exchange(progress_, progress) != progress && bytes_asked_ > 0)
    answered_at_ = context_.now;
  if (to_refuse_.empty() || context_.now < refuse_at_) return;
  for (const Hash hash : std::exchange(to_refuse_, {})) open_.erase(hash);
  for_each_transfer_([&](Transfer& one) { one.on_broken(source_); });
}

// The size of a blob in a store is not known here.
Time Retrieval::next_answer_due() const {
  return answered_at_ +
         (store_reads_ > 0 ? context_.timeouts().disk : Timeouts::retrieval_stalled) +
         std::chrono::seconds(bytes_asked_ / slowest_bytes_per_second);
}

}  // namespace bw
