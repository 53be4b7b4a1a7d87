#pragma once

// A record grows with the number of machines, so the coordinator does not send it to them all. Each
// node that learns of a new record passes it on down a tree, and the coordinator sends it directly
// only to the nodes that the tree has failed to reach.

#include "protocol/context.hpp"

namespace bw {

// Sends `now` to this node's children in the tree, which are assumed to know `before`.
void relay(NodeContext& context, const Record& before, const Record& now);

Update make_update(Record record, std::uint64_t base, bool same_view, bool same_commit);

// Returns the whole record, or nothing if `known` is too old to fill in what was left out.
std::optional<Record> apply_update(Update update, const Record& known);

}  // namespace bw
