#pragma once

#include <asio/io_context.hpp>
#include <functional>

#include "core/blob.hpp"

namespace bw {

// Says whether a blob that came from another machine matches its checksum. TLS protects it only on
// the network, and would faithfully carry a blob that was damaged in the sender's memory.
//
// A small blob is checked before this returns. A large one is hashed in segments, one at each turn
// of `io`, so that the node's heartbeats go on meanwhile.
void check_blob(asio::io_context& io, Blob blob, std::function<void(bool matches)> done);

}  // namespace bw
