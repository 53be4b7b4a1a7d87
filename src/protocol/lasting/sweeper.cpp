#include "protocol/lasting/sweeper.hpp"

#include "base/require.hpp"

namespace bw {

void LastingSweeper::sweep(const Record& record, std::uint64_t open_from) {
  std::uint64_t last_set_aside = 0;
  for (const auto& kept : record.set_aside.lasting)
    last_set_aside = std::max(last_set_aside, kept->copy.began_in);
  begin(record.lasting ? record.lasting->copy : LastingCopy(), {last_set_aside, open_from});
}

void LastingSweeper::begin(const LastingCopy& copy, Closed closed) {
  BW_REQUIRE(is_ready());
  began_at_ = context_.now;
  has_found_all_ = false;
  std::vector<BlobLocation> roots;
  roots.reserve(copy.indexes.size());
  for (const auto& [manifest, index] : copy.indexes) roots.push_back(index);
  reader_.read(roots, [this, copy = copy.began_in, closed](IndexReader::Result result) {
    if (result == IndexReader::Result::damaged) damaged_copy_ = copy;
    if (result != IndexReader::Result::whole) return end();
    place_.list(guard_.guard([this, copy, closed](const std::optional<ObjectSizes>& objects) {
      objects ? on_listing(*objects, copy, closed) : end();
    }));
  });
}

void LastingSweeper::on_listing(const ObjectSizes& objects, std::uint64_t copy, Closed closed) {
  has_found_all_ = true;
  std::set<ObjectName> used;
  const auto use = [&](const BlobLocation& blob) {
    used.insert(blob.object);
    const auto found = objects.find(blob.object);
    if (found != objects.end() && found->second >= blob.end_offset()) return;
    damaged_copy_ = copy;
    has_found_all_ = false;
  };
  for (const auto& [location, index] : reader_.indexes()) {
    use(location);
    std::ranges::for_each(index.blobs, use);
  }
  std::vector<ObjectName> garbage;
  for (const auto& [name, bytes] : objects) {
    if (name.began_in > closed.after && name.began_in < closed.before && !used.contains(name))
      garbage.push_back(name);
  }
  if (garbage.empty()) return end();
  place_.remove(std::move(garbage), guard_.guard([this] { end(); }));
}

// A listing grows with the output, so sweeps become rarer as they become dearer.
void LastingSweeper::end() {
  constexpr int rest_per_sweep = 20;
  const Duration took = context_.now - *std::exchange(began_at_, std::nullopt);
  ready_at_ =
      context_.now + std::clamp<Duration>(rest_per_sweep * took, Timeouts::min_sweep_interval,
                                          Timeouts::checkpoint_interval);
}

}  // namespace bw
