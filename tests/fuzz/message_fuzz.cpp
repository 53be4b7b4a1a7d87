// What arrives from other machines.

#include "protocol/messages.hpp"
#include "sample_record.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  const Record record = sample_record();
  const Member& member = record.view->members.front();
  const Bytes payload = Bytes::copy_of("payload");
  const Report report{.node = member.node,
                      .crew = std::make_shared<Crew>(member.crew),
                      .progress = {.unreachable = {Life{1}}, .failure = Failure{}},
                      .parts = record.commit->parts,
                      .holds = {Hash{1, 2}}};
  Letters letters;
  letters.add({.body = payload});
  letters.add({});
  return {to_bytes(NodeMessage{report}),
          to_bytes(NodeMessage{Update{.record = record}}),
          to_bytes(NodeMessage{Directive{.errands = {Errand{}}}}),
          to_bytes(NodeMessage{Support{}}),
          to_bytes(NodeMessage{BlobsWanted{.hashes = {Hash{1, 2}}}}),
          to_bytes(NodeMessage{BlobGiven{.blob = payload}}),
          to_bytes(PeerMessage{.body = letters}),
          to_bytes(PeerMessage{.body = ValueWanted{}}),
          to_bytes(PeerMessage{.body = ValueGiven{.value = payload}}),
          to_bytes(Manifest(3))};
}

bool parse(const Bytes& input) {
  const auto from_node = read_and_write_back<NodeMessage>(input);
  const auto from_worker = read_and_write_back<PeerMessage>(input);
  try {
    if (const auto* letters = from_worker ? std::get_if<Letters>(&from_worker->body) : nullptr) {
      letters->open();
    }
  } catch (const Malformed&) {
    return false;
  }
  const auto manifest = read_and_write_back<Manifest>(input);
  return from_node || from_worker || manifest;
}

}  // namespace bw::fuzz
