// What arrives from other machines.

#include "protocol/messages/node.hpp"
#include "sample_record.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  const Record record = sample_record();
  const Member& member = record.view->members.front();
  const Bytes payload = Bytes::copy_of("payload");
  const Heartbeat heartbeat{.node = member.node,
                            .worker_group = std::make_shared<WorkerGroup>(member.worker_group),
                            .progress = {.unreachable = {IncarnationId{1}}, .failure = Failure{}},
                            .shards = record.commit->shards,
                            .holds = {Hash{1, 2}}};
  EnvelopeBatch envelopes;
  envelopes.add({.body = payload});
  envelopes.add({});
  return {to_bytes(NodeMessage{heartbeat}),
          to_bytes(NodeMessage{Update{.record = record}}),
          to_bytes(NodeMessage{HeartbeatReply{.replicate_requests = {ReplicateRequest{}}}}),
          to_bytes(NodeMessage{Heartbeats{.heartbeats = {heartbeat}}}),
          to_bytes(NodeMessage{HeartbeatReplies{{{Address{}, HeartbeatReply{}}}}}),
          to_bytes(NodeMessage{TcpProbe{}}),
          to_bytes(NodeMessage{Suspicion{.suspect = "m1"}}),
          to_bytes(NodeMessage{BlobsWanted{.hashes = {Hash{1, 2}}}}),
          to_bytes(NodeMessage{BlobGiven{.blob = payload}}),
          to_bytes(PeerMessage{.body = envelopes}),
          to_bytes(PeerMessage{.body = ValueWanted{}}),
          to_bytes(PeerMessage{.body = ValueGiven{.value = payload}}),
          to_bytes(Manifest(3))};
}

bool parse(const Bytes& input) {
  const auto from_node = read_and_write_back<NodeMessage>(input);
  const auto from_worker = read_and_write_back<PeerMessage>(input);
  try {
    if (const auto* envelopes =
            from_worker ? std::get_if<EnvelopeBatch>(&from_worker->body) : nullptr) {
      envelopes->open();
    }
  } catch (const Malformed&) {
    return false;
  }
  const auto manifest = read_and_write_back<Manifest>(input);
  return from_node || from_worker || manifest;
}

}  // namespace bw::fuzz
