#include "protocol/worker/itinerary.hpp"

#include "core/require.hpp"

namespace bw {
namespace {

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

Itinerary::Itinerary(const detail::Plan& plan, const BlockOrder& order, const Schedules& schedules,
                     Round done, Bookmark bookmark)
    : plan_(plan), order_(order), schedules_(schedules), first_(done + 1) {
  add_leg(std::move(bookmark));
}

void Itinerary::extend(const Bytes* value) {
  const Leg& leg = legs_.back();
  BW_REQUIRE(leg.kind != Leg::Kind::end && !leg.awaits_schedule());
  Bookmark next{leg.cursor, leg.start.values};
  if (leg.kind == Leg::Kind::hand_back) next.values.set(leg.merge->index, *value);
  if (leg.kind == Leg::Kind::decision) {
    next.cursor.decision = from_bytes<bool>(*value);
  } else if (!leg.ends_step) {
    ++next.cursor.level;
  } else if (leg.kind != Leg::Kind::idle) {
    ++next.cursor.step;
    next.cursor.level = 0;
  }
  add_leg(std::move(next));
}

Bytes Itinerary::decide(const Leg& leg) const {
  BW_REQUIRE(leg.kind == Leg::Kind::decision);
  const detail::Step& step = plan_.steps[leg.cursor.step];
  const std::int64_t iteration = leg.cursor.iteration();
  if (const auto* when = std::get_if<detail::When>(&step)) {
    return to_bytes(when->holds(Moment(leg.start.values, iteration)));
  }
  const detail::Loop& loop = loop_of(plan_, std::get<detail::EndLoop>(step));
  return to_bytes(loop.again(Moment(leg.start.values, iteration + 1)));
}

void Itinerary::on_schedules() {
  if (legs_.back().awaits_schedule()) classify(legs_.back());
}

void Itinerary::forget_before(Round round) {
  for (; first_ < round && legs_.size() > 1; first_ = first_ + 1) legs_.pop_front();
}

float Itinerary::fraction(Round round) const {
  const auto steps = static_cast<std::uint32_t>(plan_.steps.size());
  const Effort effort = effort_of(plan_, 0, steps, at(round).start.cursor, 0);
  return effort.total > 0 ? static_cast<float>(effort.done / effort.total) : 0;
}

double Itinerary::laps_left(Round round) const {
  const Cursor& cursor = at(round).cursor;
  double laps = 0;
  std::size_t depth = 0;
  for (std::uint32_t step = 0; step < cursor.step; ++step) {
    const auto* loop = std::get_if<detail::Loop>(&plan_.steps[step]);
    if (loop == nullptr || loop->end < cursor.step) continue;
    // A loop of unknown length is taken to be half done.
    const std::int64_t begun = cursor.iterations[depth++] + 1;
    const auto count = static_cast<double>(loop->count.value_or(2 * begun));
    laps = laps * count + count - static_cast<double>(begun);
  }
  return laps;
}

void Itinerary::add_leg(Bookmark start) {
  Leg leg;
  leg.cursor = start.cursor;
  leg.start = std::move(start);
  int fresh_loops = 0;
  while (leg.cursor.step < plan_.steps.size() && walk(leg, fresh_loops)) {
  }
  leg.place = leg.cursor.place();
  leg.begins_lap = fresh_loops > 0;
  classify(leg);
  legs_.push_back(std::move(leg));
}

// Passes one step that needs no round of its own, or returns false. `fresh_loops` counts the
// enclosing loops whose present iteration began in this leg.
bool Itinerary::walk(Leg& leg, int& fresh_loops) const {
  Cursor& cursor = leg.cursor;
  if (awaits_decision(plan_, cursor)) return false;
  const auto holds = [&](const detail::Condition& condition, detail::Decider decider) {
    // The first iteration of a loop has no decision.
    if (decider == detail::Decider::root) return std::exchange(cursor.decision, {}).value_or(true);
    return condition(Moment(leg.start.values, cursor.iteration()));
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
    leg.chores.push_back({work, cursor.iteration(), cursor.window, cursor.place(), cursor.step});
    ++cursor.step;
  } else if (const auto* when = std::get_if<detail::When>(&step)) {
    cursor.step = holds(when->holds, when->decider) ? cursor.step + 1 : when->end;
  } else if (std::holds_alternative<detail::Loop>(step)) {
    cursor.iterations.push_back(0);
    iterate(cursor.step);
  } else if (const auto* end = std::get_if<detail::EndLoop>(&step); end && fresh_loops == 0) {
    if (std::get<detail::Loop>(plan_.steps[end->begin]).over_windows) {
      // A window's last work frees its memory, so it must come before a checkpoint between windows.
      if (!leg.chores.empty()) return false;
      leg.follows_window = true;
    }
    ++cursor.iterations.back();
    iterate(end->begin);
  } else {
    return false;
  }
  return true;
}

void Itinerary::classify(Leg& leg) {
  const Cursor& cursor = leg.cursor;
  if (cursor.step == plan_.steps.size()) {
    leg.kind = Leg::Kind::end;
    return;
  }
  if (awaits_decision(plan_, cursor)) {
    leg.kind = Leg::Kind::decision;
    return;
  }
  const detail::Step& step = plan_.steps[cursor.step];
  if (std::holds_alternative<detail::EndLoop>(step)) {
    leg.kind = Leg::Kind::idle;
    return;
  }
  leg.merge = std::get_if<detail::Merge>(&step);
  const Patterns* rounds = rounds_at(cursor.step);
  if (rounds == nullptr || cursor.level < rounds->size()) {
    leg.kind = Leg::Kind::letters;
    leg.pattern = rounds == nullptr ? nullptr : (*rounds)[cursor.level].get();
    leg.ends_step = leg.merge == nullptr && cursor.level + 1 == rounds->size();
  } else {
    leg.ends_step = true;
    leg.kind = is_handed_back(plan_, *leg.merge) ? Leg::Kind::hand_back : Leg::Kind::end;
  }
}

const Patterns* Itinerary::rounds_at(std::uint32_t step) {
  if (const auto known = rounds_.find(step); known != rounds_.end()) return &known->second;
  if (const auto* exchange = std::get_if<detail::Exchange>(&plan_.steps[step])) {
    return &(rounds_[step] = rounds_of(*exchange));
  }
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
