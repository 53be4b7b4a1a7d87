#pragma once

#include <list>

#include "protocol/worker/link_table.hpp"
#include "protocol/worker/router.hpp"

namespace bw {

// Takes blocks through the rounds of exchanges. What a block sends to another of the same worker
// goes straight to that link's place in the receiver's mailbox. The Router carries the rest: what
// leaves the worker, what comes more than a round early, and all that a replay may have to verify.
// See journal/round-roofline.md.
class Exchanger {
 public:
  Exchanger(const detail::Plan& plan, BlockTable& blocks, BlockScheduler& scheduler,
            std::optional<Execution>& execution, Router& router)
      : state_bytes_(plan.state_object_bytes),
        blocks_(blocks),
        scheduler_(scheduler),
        execution_(execution),
        router_(router) {}

  void on_epoch();

  // These two run the job's callbacks. The first also sets how many envelopes the block expects.
  void send(LocalBlock& block, const RoundSpec& spec);
  void receive(LocalBlock& block, const RoundSpec& spec);

  // A small block would spend most of its turn waiting for memory. So this prefetches what the
  // blocks that the scheduler has lined up will touch, one more pointer deep before each turn.
  void prefetch_for_coming_turns() const;

 private:
  const LinkTable& table_of(const RoundSpec& spec) {
    const std::uint32_t step = spec.cursor.step;
    if (step >= by_step_.size() || by_step_[step] == nullptr) [[unlikely]] {
      compile(spec);
    }
    return *(latest_ = by_step_[step]);
  }
  void compile(const RoundSpec& spec);
  void keep_buffers(LocalBlock& block, std::span<const LinkTable::Link> links);
  bool precedes_merge(const LocalBlock& block) const;
  void spread_outbox(std::span<const BlockId> targets, std::span<const LinkTable::Link> links);

  // The stages of prefetching, for the third block in line, the second and the first.
  void prefetch_block(const LocalBlock& block) const;
  void prefetch_lists(const LocalBlock& block) const;
  void prefetch_data(const LocalBlock& block) const;

  const std::size_t state_bytes_;
  BlockTable& blocks_;
  BlockScheduler& scheduler_;
  std::optional<Execution>& execution_;
  Router& router_;
  std::list<LinkTable> tables_;  // Steps with equal links share one.
  std::vector<const LinkTable*> by_step_;
  const LinkTable* latest_ = nullptr;
  // Scratch space, whose bodies are empty between calls. A callback that throws may leave some
  // filled, but that halts the worker until the next epoch.
  std::vector<Bytes> outbox_;
  std::vector<Envelope> inbox_;
};

}  // namespace bw
