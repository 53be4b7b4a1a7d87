#pragma once

#include "world/world.hpp"

namespace bw::sim {

// Does to a message what the hardware would, and returns its size if sizes are counted.
template <class Message>
std::size_t put_on_wire(const Hardware& hardware, Message& message) {
  if (hardware.serialize) message = from_bytes<Message>(to_bytes(message));
  return hardware.weigh ? serialized_size(message) : 0;
}

}  // namespace bw::sim
