#include <blockwork/messages.hpp>
#include <stdexcept>
#include <string>

namespace bw::detail {

std::size_t Drafts::find(BlockId to) const {
  const auto link = std::ranges::lower_bound(targets_, to);
  if (link == targets_.end() || *link != to) {
    throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                                ", which is not one of its links");
  }
  return link - targets_.begin();
}

Bytes& ParcelDrafts::body_for(BlockId to) {
  if (to.value >= block_count_) {
    throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                                ", which does not exist");
  }
  return bodies_[to];
}

std::vector<Parcel> ParcelDrafts::take(BlockId from) {
  std::vector<Parcel> parcels;
  for (auto& [to, body] : std::exchange(bodies_, {}))
    parcels.push_back({from, to, std::move(body)});
  return parcels;
}

}  // namespace bw::detail
