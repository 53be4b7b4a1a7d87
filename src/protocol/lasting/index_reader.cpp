#include "protocol/lasting/index_reader.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

constexpr std::size_t max_reads = 16;

std::vector<BlobLocation> last_in_each_object(std::vector<BlobLocation> blobs) {
  std::ranges::sort(blobs, std::greater());
  return {blobs.begin(), std::ranges::unique(blobs, {}, &BlobLocation::object).begin()};
}

}  // namespace

void IndexReader::read(const std::vector<BlobLocation>& roots, Done done) {
  BW_REQUIRE(!is_reading());
  done_ = std::move(done);
  result_ = Result::whole;
  reached_.clear();
  to_visit_.assign(roots.begin(), roots.end());
  advance();
}

void IndexReader::advance() {
  while (!to_visit_.empty() && reads_ < max_reads && result_ == Result::whole) {
    const BlobLocation location = to_visit_.front();
    to_visit_.pop_front();
    if (!reached_.insert(location).second) continue;
    if (const auto known = indexes_.find(location); known != indexes_.end()) {
      std::ranges::copy(known->second.earlier, std::back_inserter(to_visit_));
      continue;
    }
    ++reads_;
    place_.read({location},
                guard_.guard([this, location](const auto& blobs) { on_read(location, blobs); }));
  }
  if (reads_ > 0) return;
  if (result_ == Result::whole)
    std::erase_if(indexes_, [&](const auto& entry) { return !reached_.contains(entry.first); });
  std::exchange(done_, nullptr)(result_);
}

void IndexReader::on_read(const BlobLocation& location,
                          const std::optional<std::vector<Blob>>& blobs) {
  --reads_;
  if (blobs && !blobs->empty()) {
    LastingIndex& index = indexes_[location] = from_bytes<LastingIndex>(blobs->front().bytes);
    if (!keeps_blobs_) index.blobs = last_in_each_object(std::move(index.blobs));
    std::ranges::copy(index.earlier, std::back_inserter(to_visit_));
  } else {
    result_ = std::max(result_, blobs ? Result::damaged : Result::unanswered);
  }
  advance();
}

}  // namespace bw
