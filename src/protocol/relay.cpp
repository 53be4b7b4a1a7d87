#include "protocol/relay.hpp"

namespace bw {

void relay(NodeContext& context, const Record& before, const Record& now) {
  const View& view = *now.view;
  std::vector<const NodeInfo*> heap{&view.coordinator};
  for (const Member& member : view.members) {
    if (member.alive && member.node.instance != view.coordinator.instance)
      heap.push_back(&member.node);
  }
  const std::size_t place =
      std::ranges::find(heap, context.self.instance, &NodeInfo::instance) - heap.begin();
  const std::size_t first = place * context.settings.relay_width + 1;
  const std::size_t end = std::min(first + context.settings.relay_width, heap.size());
  if (first >= end) return;

  const bool same_view = before.view && before.view->epoch == view.epoch;
  const Update update = make_update(now, before.version, same_view, before.commit == now.commit);
  for (std::size_t child = first; child < end; ++child) {
    context.host.send(heap[child]->address, Lane::control, update);
  }
}

Update make_update(Record record, std::uint64_t base, bool same_view, bool same_commit) {
  same_commit = same_commit && record.commit;
  if (same_view) record.view = nullptr;
  if (same_commit) record.commit = nullptr;
  const bool needs_base = same_view || same_commit;
  return {std::move(record), same_commit, needs_base ? base : 0};
}

std::optional<Record> apply_update(Update update, const Record& known) {
  if (known.version < update.base || known.version >= update.record.version) return std::nullopt;
  if (!update.record.view) update.record.view = known.view;
  if (update.same_commit) update.record.commit = known.commit;
  return std::move(update.record);
}

}  // namespace bw
