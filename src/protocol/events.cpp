#include "protocol/events.hpp"

namespace bw {

std::string_view name_of(Event event) {
  // clang-format off
  switch (event) {
    case Event::start: return "start";
    case Event::epoch: return "epoch";
    case Event::replay: return "replay";
    case Event::rollback: return "rollback";
    case Event::move: return "move";
    case Event::move_useless: return "move-useless";
    case Event::move_by_replay: return "move-by-replay";
    case Event::pause: return "pause";
    case Event::unpause: return "unpause";
    case Event::redo: return "redo";
    case Event::reinstate: return "reinstate";
    case Event::no_room: return "no-room";
    case Event::checkpoint: return "checkpoint";
    case Event::checkpoint_dropped: return "checkpoint-dropped";
    case Event::commit: return "commit";
    case Event::repair: return "repair";
    case Event::lasting_copy: return "lasting-copy";
    case Event::lasting_lags: return "lasting-lags";
    case Event::schedule: return "schedule";
    case Event::round: return "round";
    case Event::result_made: return "result-made";
    case Event::handover: return "handover";
    case Event::may_stop: return "may-stop";
    case Event::quarantine: return "quarantine";
    case Event::slow_io: return "slow-io";
    case Event::release: return "release";
    case Event::duplicate: return "duplicate";
    case Event::node_started: return "node-started";
    case Event::takeover: return "takeover";
    case Event::takeover_with_votes: return "takeover-with-votes";
    case Event::outsider: return "outsider";
    case Event::holder_sign: return "holder-sign";
    case Event::rejoin: return "rejoin";
    case Event::notice: return "notice";
    case Event::left: return "left";
    case Event::worker_ended: return "worker-ended";
    case Event::worker_stopped: return "worker-stopped";
    case Event::worker_blocked: return "worker-blocked";
    case Event::worker_lost: return "worker-lost";
    case Event::congestion: return "congestion";
    case Event::ledger_unreachable: return "ledger-unreachable";
    case Event::cas_lost: return "cas-lost";
    case Event::cas_unknown: return "cas-unknown";
    case Event::status_malformed: return "status-malformed";
    case Event::store_failing: return "store-failing";
    case Event::store_stalled: return "store-stalled";
    case Event::replica_damaged: return "replica-damaged";
    case Event::blob_damaged: return "blob-damaged";
    case Event::transfer_timeout: return "transfer-timeout";
    case Event::retrieval: return "retrieval";
    case Event::output_writer: return "output-writer";
    case Event::stripe: return "stripe";
    case Event::output_damaged: return "output-damaged";
    case Event::piece_lost: return "piece-lost";
    case Event::donation: return "donation";
    case Event::edge_differs: return "edge-differs";
    case Event::connection_broke: return "connection-broke";
    case Event::log_over_budget: return "log-over-budget";
    case Event::spill: return "spill";
    case Event::spill_failed: return "spill-failed";
    case Event::log_incomplete: return "log-incomplete";
    case Event::envelope_differs: return "envelope-differs";
    case Event::envelope_unexpected: return "envelope-unexpected";
    case Event::value_differs: return "value-differs";
    case Event::value_forgotten: return "value-forgotten";
    case Event::launched: return "launched";
    case Event::died: return "died";
    case Event::resumed: return "resumed";
    case Event::stopped: return "stopped";
    case Event::ended: return "ended";
    case Event::published: return "published";
    case Event::delivered: return "delivered";
    case Event::record_not_copied: return "record-not-copied";
  }
  // clang-format on
  return "unknown";
}

}  // namespace bw
