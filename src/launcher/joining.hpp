#pragma once

// What a machine under `blockwork node` learns before its node exists. The machines that `--peers`
// names ask the ledger, and the others ask one of those. See journal/joining-through-peers.md.

#include "job/job_dir.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {

// Throws BadInput if another version of Blockwork has written this ledger or its record. It asks
// nothing once it knows, or if a peer answers.
void check_ledger_version(const NodeOptions& node);

// Returns what a peer has for `topic`. If there is none, it returns what `agree` does, and offers
// that to other machines. All calls of `agree` before a launch share one connection.
Bytes agree_on(const NodeOptions& node, const Bytes& topic,
               const std::function<Bytes(storage::Registers&)>& agree);

// Has this machine's node give `value` to the machines that join through it.
void offer(const Bytes& topic, Bytes value);

// Call it once for each launch.
Joining join(const NodeOptions& node);

// A random wait, so that the machines of a large job do not all turn to the ledger at one moment.
Duration draw_ledger_backoff(const NodeOptions& node);

}  // namespace bw
