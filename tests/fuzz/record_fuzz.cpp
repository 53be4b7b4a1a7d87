#include "sample_record.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() { return {to_bytes(sample_record())}; }

bool parse(const Bytes& input) {
  read_and_write_back<CoordinatorStatus>(input);
  const auto record = read_and_write_back<Record>(input);
  if (!record) return false;
  try {
    validate(*record);
  } catch (const Malformed&) {
    return false;
  }
  // Its users follow these ids without looking.
  const View& view = *record->view;
  for (const auto& run : view.placement.ranges) {
    BW_REQUIRE(run.worker.slot <
               view.members.at(run.worker.machine.value).worker_group.ports.size());
  }
  for (const Shard& shard : record->commit ? record->commit->shards : std::vector<Shard>{}) {
    for (const MachineId holder : shard.holders) BW_REQUIRE(holder.value < view.members.size());
  }
  return true;
}

}  // namespace bw::fuzz
