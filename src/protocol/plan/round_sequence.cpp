#include "protocol/plan/round_sequence.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

constexpr std::size_t max_spares = 32;

// A rough count of the work in some steps, and of how much of it lies before the cursor.
struct Effort {
  double done = 0;
  double total = 0;
};

Effort effort_of(const detail::Plan& plan, std::uint32_t begin, std::uint32_t end,
                 const Cursor& cursor, std::size_t depth) {
  Effort effort;
  for (std::uint32_t step = begin; step < end; ++step) {
    Effort own{step < cursor.step ? 1.0 : 0.0, 1};
    if (const auto* loop = std::get_if<detail::Loop>(&plan.steps[step])) {
      const Effort body = effort_of(plan, step + 1, loop->end, cursor, depth + 1);
      const bool inside = step < cursor.step && cursor.step <= loop->end;
      const double finished = inside ? static_cast<double>(cursor.iterations[depth]) : 0;
      own.total = body.total * (loop->count ? static_cast<double>(*loop->count) : finished + 2);
      own.done = inside ? finished * body.total + body.done : own.done * own.total;
      step = loop->end;
    }
    effort.done += own.done;
    effort.total += own.total;
  }
  return effort;
}

// How many of a cursor's iterations belong to no Loop of the plan.
std::size_t outer_loops(const detail::Plan& plan) { return plan.slide ? 1 : 0; }

const detail::Loop& loop_of(const detail::Plan& plan, const detail::EndLoop& end) {
  return std::get<detail::Loop>(plan.steps[end.begin]);
}

bool awaits_decision(const detail::Plan& plan, const Cursor& cursor) {
  if (cursor.decision) return false;
  const detail::Step& step = plan.steps[cursor.step];
  const auto* when = std::get_if<detail::When>(&step);
  const auto* end = std::get_if<detail::EndLoop>(&step);
  return (when != nullptr && when->decider == detail::Decider::root) ||
         (end != nullptr && loop_of(plan, *end).decider == detail::Decider::root);
}

}  // namespace

RoundSequence::RoundSequence(const detail::Plan& plan, const BlockOrder& order,
                             const Schedules& schedules, Round done, PlanState plan_state)
    : plan_(plan), order_(order), schedules_(schedules), specs_(done + 1) {
  specs_.push_back(std::make_unique<RoundSpec>(RoundSpec{.start = std::move(plan_state)}));
  unroll(*specs_[last()]);
  mark(last());
}

void RoundSequence::extend(const Bytes* value) { specs_.push_back(round_after(at(last()), value)); }

std::unique_ptr<RoundSpec> RoundSequence::round_after(const RoundSpec& spec, const Bytes* value) {
  BW_REQUIRE(spec.kind != RoundSpec::Kind::end && !spec.awaits_schedule());
  if (spares_.empty()) spares_.push_back(std::make_unique<RoundSpec>());
  std::unique_ptr<RoundSpec> made = std::move(spares_.back());
  spares_.pop_back();
  PlanState& next = made->start;
  next.cursor = spec.cursor;
  next.values = spec.values();
  if (spec.kind == RoundSpec::Kind::broadcast) next.values.set(spec.merge->index, *value);
  if (spec.kind == RoundSpec::Kind::decision) {
    next.cursor.decision = from_bytes<bool>(*value);
  } else if (!spec.ends_step) {
    ++next.cursor.level;
  } else if (spec.kind != RoundSpec::Kind::idle) {
    ++next.cursor.step;
    next.cursor.level = 0;
  }
  unroll(*made);
  return made;
}

Bytes RoundSequence::decide(const RoundSpec& spec) const {
  BW_REQUIRE(spec.kind == RoundSpec::Kind::decision);
  const detail::Step& step = plan_.steps[spec.cursor.step];
  const std::int64_t iteration = spec.cursor.iteration();
  if (const auto* when = std::get_if<detail::When>(&step)) {
    return to_bytes(when->holds(PlanContext(spec.values(), iteration, spec.place)));
  }
  const detail::Loop& loop = loop_of(plan_, std::get<detail::EndLoop>(step));
  return to_bytes(loop.again(PlanContext(spec.values(), iteration + 1, spec.place)));
}

void RoundSequence::on_schedules() {
  if (at(last()).awaits_schedule()) classify(*specs_[last()]);
}

void RoundSequence::forget_before(Round round) {
  while (specs_.first() < std::min(round, last())) {
    std::unique_ptr<RoundSpec> spec = specs_.pop_front();
    if (spares_.size() == max_spares) continue;
    spec->local_steps.clear();
    *spec = {.start = {std::move(spec->start.cursor)},
             .local_steps = std::move(spec->local_steps),
             .cursor = std::move(spec->cursor)};
    spares_.push_back(std::move(spec));
  }
}

void RoundSequence::mark(Round round) { marks_.try_emplace(round, at(round).start); }

void RoundSequence::forget_marks_but(Round round) {
  std::erase_if(marks_, [round](const auto& mark) { return mark.first != round; });
}

bool RoundSequence::rewind_to(Round round, const std::function<const Bytes*(Round)>& value_of) {
  if (round >= specs_.first()) return true;
  if (!marks_.contains(round)) return false;
  auto spec = std::make_unique<RoundSpec>(RoundSpec{.start = marks_.at(round)});
  unroll(*spec);
  std::vector<std::unique_ptr<RoundSpec>> earlier;
  for (; round < specs_.first(); round = round + 1) {
    const Bytes* value = value_of(round);
    if (spec->is_broadcast() != (value != nullptr) || spec->kind == RoundSpec::Kind::end ||
        spec->awaits_schedule()) {
      return false;
    }
    earlier.push_back(std::exchange(spec, round_after(*spec, value)));
  }
  if (to_bytes(spec->cursor) != to_bytes(at(round).cursor)) return false;
  for (; !earlier.empty(); earlier.pop_back()) specs_.push_front(std::move(earlier.back()));
  return true;
}

float RoundSequence::fraction(Round round) const {
  const auto steps = static_cast<std::uint32_t>(plan_.steps.size());
  const Effort effort = effort_of(plan_, 0, steps, at(round).start.cursor, outer_loops(plan_));
  return effort.total > 0 ? static_cast<float>(effort.done / effort.total) : 0;
}

float RoundSequence::fraction_after_sending(Round round) const {
  const auto steps = static_cast<std::uint32_t>(plan_.steps.size());
  const Effort effort = effort_of(plan_, 0, steps, at(round).cursor, outer_loops(plan_));
  return effort.total > 0 ? static_cast<float>(std::min((effort.done + 0.5) / effort.total, 1.0))
                          : 1;
}

double RoundSequence::iterations_left(Round round) const {
  const Cursor& cursor = at(round).cursor;
  double iterations = 0;
  std::size_t depth = outer_loops(plan_);
  for (std::uint32_t step = 0; step < cursor.step; ++step) {
    const auto* loop = std::get_if<detail::Loop>(&plan_.steps[step]);
    if (loop == nullptr || loop->end < cursor.step) continue;
    // A loop of unknown length is taken to be half done.
    const std::int64_t begun = cursor.iterations[depth++] + 1;
    const auto count = static_cast<double>(loop->count.value_or(2 * begun));
    iterations = iterations * count + count - static_cast<double>(begun);
  }
  return iterations;
}

// Fills in a round of which only the start is known.
void RoundSequence::unroll(RoundSpec& spec) {
  spec.cursor = spec.start.cursor;
  int fresh_loops = 0;
  while (spec.cursor.step < plan_.steps.size() && walk(spec, fresh_loops)) {
  }
  spec.place = spec.cursor.place();
  spec.begins_iteration = fresh_loops > 0;
  classify(spec);
}

// Moves the cursor past one step that needs no round of its own, or returns false if the next step
// does need one. `fresh_loops` counts the enclosing loops whose present iteration began in this
// round.
bool RoundSequence::walk(RoundSpec& spec, int& fresh_loops) const {
  Cursor& cursor = spec.cursor;
  if (awaits_decision(plan_, cursor)) return false;
  const auto holds = [&](const detail::Condition& condition, detail::Decider decider) {
    // The root makes no decision before the first iteration of a loop, which always runs.
    if (decider == detail::Decider::root) return std::exchange(cursor.decision, {}).value_or(true);
    return condition(PlanContext(spec.values(), cursor.iteration()));
  };
  const auto iterate = [&](std::uint32_t head) {
    const auto& loop = std::get<detail::Loop>(plan_.steps[head]);
    const bool again = holds(loop.again, loop.decider);
    cursor.step = (again ? head : loop.end) + 1;
    fresh_loops += again ? 1 : 0;
    if (loop.over_windows) cursor.window = again ? std::optional(cursor.iteration()) : std::nullopt;
    if (!again) cursor.iterations.pop_back();
  };

  const detail::Step& step = plan_.steps[cursor.step];
  if (const auto* work = std::get_if<detail::Work>(&step)) {
    spec.local_steps.push_back({work, cursor.iteration(), cursor.window, cursor.place(),
                                cursor.step, static_cast<std::uint32_t>(spec.updated.size())});
    spec.may_await_input |= work->awaits_input != nullptr;
    ++cursor.step;
  } else if (const auto* update = std::get_if<detail::Update>(&step)) {
    spec.updated.push_back(spec.values());
    spec.updated.back().copy(update->target, update->source);
    ++cursor.step;
  } else if (const auto* when = std::get_if<detail::When>(&step)) {
    cursor.step = holds(when->holds, when->decider) ? cursor.step + 1 : when->end;
  } else if (std::holds_alternative<detail::Loop>(step)) {
    cursor.iterations.push_back(0);
    iterate(cursor.step);
  } else if (const auto* end = std::get_if<detail::EndLoop>(&step); end && fresh_loops == 0) {
    if (std::get<detail::Loop>(plan_.steps[end->begin]).over_windows) {
      // A window's last local steps free its memory. They get a round of their own, so that they
      // run before a checkpoint between windows.
      if (!spec.local_steps.empty()) return false;
      spec.follows_window = true;
    }
    ++cursor.iterations.back();
    iterate(end->begin);
  } else {
    return false;
  }
  return true;
}

void RoundSequence::classify(RoundSpec& spec) {
  const Cursor& cursor = spec.cursor;
  if (cursor.step == plan_.steps.size()) {
    spec.kind = RoundSpec::Kind::end;
    return;
  }
  if (awaits_decision(plan_, cursor)) {
    spec.kind = RoundSpec::Kind::decision;
    return;
  }
  const detail::Step& step = plan_.steps[cursor.step];
  if (std::holds_alternative<detail::EndLoop>(step)) {
    spec.kind = RoundSpec::Kind::idle;
    return;
  }
  spec.exchange = std::get_if<detail::Exchange>(&step);
  if (spec.exchange != nullptr) {
    spec.kind = RoundSpec::Kind::exchange;
    return;
  }
  spec.merge = std::get_if<detail::Merge>(&step);
  const Patterns* rounds = rounds_at(cursor.step);
  if (rounds == nullptr || cursor.level < rounds->size()) {
    spec.kind = RoundSpec::Kind::envelopes;
    spec.pattern = rounds == nullptr ? nullptr : (*rounds)[cursor.level].get();
    spec.ends_step = spec.merge == nullptr && cursor.level + 1 == rounds->size();
  } else {
    spec.ends_step = true;
    spec.kind =
        is_broadcast(plan_, *spec.merge) ? RoundSpec::Kind::broadcast : RoundSpec::Kind::end;
    const MergeChoice& choice = schedules_.at(spec.merge->index);
    if (choice.swap_levels > 0) spec.result_stride = result_stride(choice);
  }
}

const Patterns* RoundSequence::rounds_at(std::uint32_t step) {
  if (const auto known = rounds_.find(step); known != rounds_.end()) return &known->second;
  if (const auto* route = std::get_if<detail::Route>(&plan_.steps[step])) {
    return &(rounds_[step] = rounds_of(*route, order_.size()));
  }
  if (const auto* merge = std::get_if<detail::GroupMerge>(&plan_.steps[step])) {
    return &(rounds_[step] = rounds_of(*merge, plan_.decomposition, order_));
  }
  const auto& merge = std::get<detail::Merge>(plan_.steps[step]);
  const auto schedule = schedules_.find(merge.index);
  if (schedule == schedules_.end()) return nullptr;
  return &(rounds_[step] = rounds_of(merge, schedule->second, order_));
}

}  // namespace bw
