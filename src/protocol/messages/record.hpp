#pragma once

// The message that carries a new record from node to node. The record itself is in
// protocol/record.hpp, and protocol/relay.hpp makes and applies these messages.

#include "protocol/record.hpp"

namespace bw {

// A record that is in the ledger, for a node that has an older one. The view and the commit are
// large, so each is left out if it has not changed since version `base`.
struct Update {
  Record record;             // its view is null if that is left out
  bool same_commit = false;  // the commit and the lasting one are left out
  std::uint64_t base = 0;
};

}  // namespace bw
