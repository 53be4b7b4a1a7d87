#include "checkers/truth.hpp"

namespace bw::sim {

Truth::Truth(const Scenario& scenario, World& world, const Faults& faults, const Operator& person,
             const DeclaredJob& job)
    : scenario(scenario),
      world(world),
      faults(faults),
      person(person),
      job(job),
      history(history_with({})),
      rounds_(rounds_of(history)) {
  world.add_observer(*this);
}

History Truth::history_with(const Rolls& rolls) const {
  return run_model(scenario.declare, scenario.job, rolls);
}

std::vector<Round> Truth::rounds_of(const History& history) const {
  const Record* record = world.ledger.record();
  return number_rounds(history, job.plan, record ? record->schedules : Schedules{});
}

void Truth::on_record(const Record* before, const Record& after) {
  if (!before || before->schedules != after.schedules) rounds_ = rounds_of(history);
  if (before && before->view->epoch != after.view->epoch) world.event("record:epoch", nullptr);
}

std::vector<const Phase*> Truth::phases_of(const Call& call) const {
  std::vector<const Phase*> phases;
  const auto [first, end] = std::ranges::equal_range(rounds_, call.block.round());
  for (auto round = first; round != end; ++round) {
    const Phase& phase = history[round - rounds_.begin()];
    if (phase.kind == call.kind && phase.step == call.step &&
        phase.iteration == call.block.iteration()) {
      phases.push_back(&phase);
    }
  }
  return phases;
}

const Bytes* Truth::blob(Hash hash) const {
  const auto found = world.blobs_written.find(hash);
  return found != world.blobs_written.end() ? &found->second : nullptr;
}

Manifest Truth::manifest(const Part& part) const {
  const Bytes* bytes = blob(part.manifest);
  return bytes != nullptr ? from_bytes<Manifest>(*bytes) : Manifest{};
}

std::vector<Hash> Truth::blobs_of(const Part& part) const {
  std::vector<Hash> hashes{part.manifest};
  for (const ManifestEntry& entry : manifest(part)) hashes.push_back(entry.state);
  return hashes;
}

}  // namespace bw::sim
