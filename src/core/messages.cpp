#include <blockwork/messages.hpp>
#include <stdexcept>
#include <string>

namespace bw::detail {

std::byte* Drafts::append(BlockId to, std::uint64_t size) {
  const auto link = std::ranges::lower_bound(targets_, to);
  if (link == targets_.end() || *link != to) {
    throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                                ", which is not one of its links");
  }
  const std::size_t padding = padding_after(size);
  std::byte* room = bodies_[link - targets_.begin()].extend(sizeof size + size + padding);
  std::memcpy(room, &size, sizeof size);
  if (padding > 0) std::memset(room + sizeof size + size, 0, padding);
  return room + sizeof size;
}

void throw_no_such_block(BlockId to) {
  throw std::invalid_argument("it sent a message to block " + std::to_string(to.value) +
                              ", which does not exist");
}

}  // namespace bw::detail
