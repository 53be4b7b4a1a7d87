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

void throw_no_such_block(BlockId to) {
  throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                              ", which does not exist");
}

}  // namespace bw::detail
