#include "protocol/worker/completion.hpp"

namespace bw {
namespace {

// A plan without a loop mostly reads and analyses all its input in its first round, and spends the
// others on joining small results.
double weight_of_first_round(const detail::Plan& plan) {
  const bool has_counted_loop = std::ranges::any_of(plan.steps, [](const detail::Step& step) {
    return std::holds_alternative<detail::Loop>(step) && std::get<detail::Loop>(step).count;
  });
  return has_counted_loop ? 0 : 0.8;
}

}  // namespace

Completion completion_of(const detail::Plan& plan, const BlockTable& blocks,
                         const RoundSequence* sequence) {
  using Phase = LocalBlock::Phase;
  Completion completion{.blocks = static_cast<std::uint32_t>(blocks.size()),
                        .round = blocks.slowest()};
  std::map<std::pair<Round, bool>, std::uint32_t> counts;  // by round, and whether its work is done
  for (const LocalBlock& block : blocks.all()) ++counts[{block.round, block.phase >= Phase::sent}];

  const double first_weight = weight_of_first_round(plan);
  double sum = 0;
  for (const auto& [place, count] : counts) {
    const auto [round, has_worked] = place;
    if (has_worked || round > completion.round) completion.blocks_done += count;
    if (sequence == nullptr || !sequence->has(round)) continue;
    const double fraction =
        has_worked ? sequence->fraction_after_sending(round) : sequence->fraction(round);
    sum += count *
           ((has_worked || round > Round(1) ? first_weight : 0) + (1 - first_weight) * fraction);
  }
  if (completion.blocks > 0) completion.fraction = static_cast<float>(sum / completion.blocks);
  return completion;
}

void combine(Completion& total, const Completion& more) {
  if (more.blocks == 0) return;
  if (total.blocks == 0 || more.round < total.round) {
    total.round = more.round;
    total.blocks_done = total.blocks;
  }
  total.blocks_done += more.round > total.round ? more.blocks : more.blocks_done;
  total.blocks += more.blocks;
  total.fraction += (more.fraction - total.fraction) * static_cast<float>(more.blocks) /
                    static_cast<float>(total.blocks);
}

}  // namespace bw
