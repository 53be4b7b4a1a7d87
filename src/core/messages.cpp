#include <blockwork/messages.hpp>
#include <stdexcept>
#include <string>

namespace bw::detail {

std::size_t OutboxBuffers::find(BlockId to) const {
  const auto link = std::ranges::lower_bound(targets_, to);
  if (link == targets_.end() || *link != to) {
    throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                                ", which is not one of its links");
  }
  return link - targets_.begin();
}

Bytes& RoutedBuffers::body_for(BlockId to) {
  if (to.value >= block_count_) {
    throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                                ", which does not exist");
  }
  return bodies_[to];
}

std::vector<RoutedMessage> RoutedBuffers::take(BlockId from) {
  std::vector<RoutedMessage> routed;
  for (auto& [to, body] : std::exchange(bodies_, {})) routed.push_back({from, to, std::move(body)});
  return routed;
}

}  // namespace bw::detail
