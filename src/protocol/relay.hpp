#pragma once

// A record grows with the number of machines, so the coordinator does not send it to them all: each
// node that learns of one passes it on down a tree. The coordinator itself tells only those that
// the tree has failed to reach.

#include "protocol/context.hpp"

namespace bw {

// Sends `now` to the nodes below this one, which are taken to know `before`.
void relay(NodeContext& context, const Record& before, const Record& now);

Update make_update(Record record, std::uint64_t base, bool same_view, bool same_commit);

// The whole record, unless `known` is too old to fill in what was left out.
std::optional<Record> apply_update(Update update, const Record& known);

}  // namespace bw
