#include "jobs/model.hpp"

#include <numeric>

namespace bw::sim {
namespace {

using Kind = Call::Kind;

class RecordedMischief : public Mischief {
 public:
  explicit RecordedMischief(const Rolls& rolls) : rolls_(rolls) {}

  std::uint64_t roll(BlockId block, std::size_t index) override {
    const auto found = rolls_.find(block);
    return found != rolls_.end() && index < found->second.size() ? found->second[index] : 0;
  }
  void misbehave() override {}
  void linger() override {}
  void toil() override {}

 private:
  const Rolls& rolls_;
};

class Model final : private detail::PieceSink {
 public:
  explicit Model(const DeclaredJob& job) : job_(job), plan_(job.plan) {}

  History run() {
    plan_.slide ? slide(*plan_.slide) : load_and_take_steps();
    for (std::size_t place = 0; plan_.gather && place < states_.size(); ++place) {
      const Bytes chunk = plan_.gather(states_[at(place).value].get(), block(at(place)));
      if (!chunk.empty()) history_.back().result_chunks.push_back(chunk);
    }
    return std::move(history_);
  }

 private:
  void load_and_take_steps() {
    states_.clear();
    for (std::uint32_t id = 0; id < plan_.decomposition.block_count(); ++id) {
      states_.push_back(plan_.load(block(BlockId(id))));
    }
    for (step_ = 0; step_ < plan_.steps.size();) {
      step_ = std::visit([&](const auto& step) { return take(step); }, plan_.steps[step_]);
    }
    for_each_block(Kind::work, [](void*, const Block&) {});
  }

  // The loop at the top of detail/slide.hpp.
  void slide(const detail::Slide& slide) {
    Bytes carry = slide.initial;
    std::vector<Bytes> earlier;
    for (std::int64_t window = 0; window < plan_.decomposition.window_count(); ++window) {
      window_ = plan_.decomposition.in_window(window);
      iterations_ = {window};
      merged_.clear();  // no window sees the merges of another
      load_and_take_steps();
      if (!slide.join) continue;
      std::vector<Bytes> seam;
      std::vector<Bytes> kept;
      for (std::size_t place = 0; place < states_.size(); ++place) {
        seam.push_back(slide.seam_of(states_[at(place).value].get(), block(at(place))));
        kept.push_back(slide.kept_of(states_[at(place).value].get(), block(at(place))));
      }
      Block first = block(at(0));
      const auto [state, value] = slide.join(kept, seam, std::exchange(earlier, seam), first);
      first.set_sink(this);
      slide.finish(state, carry, first);
      history_.back().emitted = std::move(std::exchange(emitted_, {})[at(0)]);
      history_.back().carry = carry = slide.fold(std::array{carry, value});
    }
  }

  // Each returns the step that comes next.
  std::uint32_t take(const detail::Work& work) {
    for_each_block(Kind::work, work.run);
    return step_ + 1;
  }

  std::uint32_t take(const detail::Exchange& exchange) {
    std::vector<std::vector<detail::Envelope>> inboxes(states_.size());
    for_each_block(Kind::send, [&](void* state, const Block& block) {
      const auto targets = exchange.links.targets(block.id());
      std::vector<Bytes> bodies(targets.size());
      detail::OutboxBuffers buffers(targets, bodies);
      exchange.send(state, buffers, block);
      for (std::size_t link = 0; link < targets.size(); ++link) {
        inboxes[targets[link].value].push_back({{}, block.id(), targets[link], bodies[link]});
      }
    });
    return deliver(inboxes, exchange.receive);
  }

  std::uint32_t take(const detail::Route& route) {
    std::vector<std::vector<detail::Envelope>> inboxes(states_.size());
    for_each_block(Kind::send, [&](void* state, const Block& block) {
      for (const detail::RoutedMessage& routed_message : route.send(state, block)) {
        inboxes[routed_message.to.value].push_back(
            {{}, block.id(), routed_message.to, routed_message.body});
      }
    });
    return deliver(inboxes, route.receive);
  }

  std::uint32_t deliver(const std::vector<std::vector<detail::Envelope>>& inboxes,
                        const auto& receive) {
    for_each_block(Kind::receive, [&](void* state, const Block& block) {
      history_.back().envelopes.push_back(digest_envelopes(inboxes[block.id().value]));
      receive(state, inboxes[block.id().value], block);
    });
    return step_ + 1;
  }

  // From left to right, where the engine folds along a tree.
  std::uint32_t take(const detail::Merge& merge) {
    std::vector<Bytes> values;
    for_each_block(Kind::value, [&](void* state, const Block& block) {
      values.push_back(merge.value_of(state, block));
    });
    Bytes total = values[at(0).value];
    std::map<BlockId, Bytes> before;
    for (std::size_t place = 1; place < values.size(); ++place) {
      before[at(place)] = total;
      total = merge.fold(std::array{total, values[at(place).value]});
    }
    if (merge.scan) {
      for_each_block(Kind::conclude, [&](void* state, const Block& block) {
        Bytes prefix = merge.scan->initial;
        if (block.id() != at(0)) prefix = merge.fold(std::array{prefix, before.at(block.id())});
        merge.scan->receive(state, prefix, block);
      });
    }
    if (merge.array && merge.array->keep) share_out(*merge.array, total);
    if (merge.array && merge.array->finish) total = merge.array->finish(total);
    values_.set(merge.index, total);
    if (job_.merges.contains(merge.index))
      merged_[merge.index] = job_.merges.at(merge.index)(now());
    return step_ + 1;
  }

  // Each group by itself, again from left to right.
  std::uint32_t take(const detail::GroupMerge& along) {
    std::vector<Bytes> values;
    for_each_block(Kind::value, [&](void* state, const Block& block) {
      values.push_back(along.merge.value_of(state, block));
    });
    const auto group_of = [&](BlockId block) {
      Coords position = plan_.decomposition.position(block);
      for (const int axis : along.axes) position[axis] = 0;
      return plan_.decomposition.block_at(position);
    };
    std::map<BlockId, std::pair<BlockId, Bytes>> groups;  // the first member, and the total
    for (std::size_t place = 0; place < values.size(); ++place) {
      const Bytes& value = values[at(place).value];
      const auto [group, is_new] = groups.try_emplace(group_of(at(place)), at(place), value);
      Bytes& total = group->second.second;
      if (!is_new) total = along.merge.fold(std::array{total, value});
    }
    for_each_block(Kind::conclude, [&](void* state, const Block& block) {
      const auto& [first, total] = groups.at(group_of(block.id()));
      if (along.options.receivers == Receivers::all || block.id() == first) {
        along.receive(state, total, block);
      }
    });
    return step_ + 1;
  }

  // Element i goes to place i * blocks / count.
  void share_out(const detail::ArrayMerge& array, const Bytes& whole) {
    std::map<BlockId, std::pair<std::size_t, std::size_t>> shares;
    for (std::size_t place = 0, end = 0; place < states_.size(); ++place) {
      const std::size_t first = end;
      while (end < array.count && end * states_.size() / array.count == place) ++end;
      shares[at(place)] = {first, end - first};
    }
    for_each_block(Kind::conclude, [&](void* state, const Block& block) {
      const auto [first, count] = shares.at(block.id());
      const Bytes share = whole.slice(first * array.element_bytes, count * array.element_bytes);
      array.keep(state, first, share, block);
    });
  }

  std::uint32_t take(const detail::Loop& /*loop*/) {
    iterations_.push_back(0);
    return test_loop(step_);
  }

  std::uint32_t take(const detail::EndLoop& end) {
    count_decision(std::get<detail::Loop>(plan_.steps[end.begin]).decider);
    // A window's last work is not left for the first round of the next.
    const bool ends_in_work = std::get<detail::Loop>(plan_.steps[end.begin]).over_windows &&
                              idle_rounds_ == 0 && !history_.empty() &&
                              history_.back().kind == Kind::work;
    if (std::exchange(iteration_is_idle_, false) || ends_in_work) ++idle_rounds_;
    ++iterations_.back();
    return test_loop(end.begin);
  }

  std::uint32_t take(const detail::Update& update) {
    values_.copy(update.target, update.source);
    if (job_.merges.contains(update.target))
      merged_[update.target] = job_.merges.at(update.target)(now());
    return step_ + 1;
  }

  std::uint32_t take(const detail::When& when) {
    count_decision(when.decider);
    return when.holds(now()) ? step_ + 1 : when.end;
  }

  // The root's answer takes a round, in which no block's callback runs.
  void count_decision(detail::Decider decider) {
    if (decider != detail::Decider::root) return;
    ++idle_rounds_;
    iteration_is_idle_ = false;
  }

  std::uint32_t test_loop(std::uint32_t begin) {
    const auto& loop = std::get<detail::Loop>(plan_.steps[begin]);
    const bool is_unasked = loop.decider == detail::Decider::root && iterations_.back() == 0;
    const bool again = is_unasked || loop.again(now());
    if (loop.over_windows) window_ = plan_.decomposition.in_window(again ? iterations_.back() : 0);
    if (again) {
      iteration_is_idle_ = true;
      return begin + 1;
    }
    iterations_.pop_back();
    return loop.end + 1;
  }

  void for_each_block(Kind kind, const auto& callback) {
    history_.push_back(
        {kind, step_, iterations_.back(), std::exchange(idle_rounds_, 0), {}, {}, merged_});
    history_.back().window = window_.window();
    if (kind != Kind::work) iteration_is_idle_ = false;
    for (std::size_t id = 0; id < states_.size(); ++id) {
      history_.back().states.push_back(digest_state(plan_, states_[id].get()));
      Block told = block(BlockId(id));
      told.set_sink(this);
      callback(states_[id].get(), told);
    }
    for (std::size_t place = 0; !emitted_.empty(); ++place) {
      std::ranges::move(emitted_[at(place)], std::back_inserter(history_.back().emitted));
      emitted_.erase(at(place));
    }
  }

  void emit(BlockId block, Round /*round*/, std::uint32_t output, Bytes piece) override {
    emitted_[block].emplace_back(output, std::move(piece));
  }

  BlockId at(std::size_t place) const {
    return plan_.order.empty() ? BlockId(place) : plan_.order[place];
  }
  PlanContext now() const { return {values_, iterations_.back()}; }
  Block block(BlockId id) const { return {window_, id, Round(), now()}; }

  const DeclaredJob& job_;
  const detail::Plan& plan_;
  Decomposition window_ = plan_.decomposition;
  std::vector<detail::State> states_;
  std::uint32_t step_ = 0;
  std::vector<std::int64_t> iterations_{0};
  bool iteration_is_idle_ = false;
  std::uint32_t idle_rounds_ = 0;
  MergedValues values_;
  MergedDigests merged_;
  std::map<BlockId, std::vector<EmittedPiece>> emitted_;  // in the present phase
  History history_;
};

// The number of rounds that lie between a step's send and its receive.
std::uint32_t extra_rounds(const detail::Plan& plan, const detail::Step& step) {
  const auto* route = std::get_if<detail::Route>(&step);
  if (route == nullptr) return 0;
  std::uint32_t extra = 0;
  for (auto far = route->ways; far < plan.decomposition.block_count(); far *= route->ways) ++extra;
  return extra;
}

// A level is a round, and one more gathers or spreads an array. How many that takes to gather
// from more than 64 blocks, or to spread over a schedule of more than 64 places, is the engine's
// choice, and no part of what the job means.
std::size_t rounds_in(const detail::Plan& plan, const detail::Merge& merge,
                      const MergeChoice& choice) {
  const std::size_t levels = choice.schedule.size();
  const std::uint32_t blocks = plan.decomposition.block_count();
  if (merge.scan) return 2 * levels;
  if (!merge.array || blocks == 1) return levels;
  const std::uint64_t span = std::accumulate(choice.schedule.begin(), choice.schedule.end(),
                                             std::uint64_t{1}, std::multiplies());
  if ((merge.array->keep ? span : blocks) > 64)
    return stages_of(choice, kind_of(merge), blocks).size() - 1;
  return levels + (merge.array->keep ? choice.split_levels < levels : choice.split_levels > 0);
}

// Up a tree and down again.
std::size_t rounds_in(const detail::Plan& plan, const detail::GroupMerge& along) {
  std::int64_t members = 1;
  for (const int axis : along.axes) members *= plan.decomposition.blocks()[axis];
  std::size_t levels = 1;
  for (std::int64_t far = along.options.ways; far < members; far *= along.options.ways) ++levels;
  return 2 * levels;
}

}  // namespace

History run_model(const Declare& declare, const JobShape& shape, const Rolls& rolls) {
  RecordedMischief mischief(rolls);
  return Model(declare(shape, mischief)).run();
}

std::vector<Round> number_rounds(const History& history, const detail::Plan& plan,
                                 const Schedules& schedules) {
  std::vector<Round> rounds;
  Round done;
  for (std::int64_t window = 0; const Phase& phase : history) {
    // Each window that slides counts its rounds anew.
    if (plan.slide && std::exchange(window, phase.window) != phase.window) done = Round();
    done = done + phase.idle_rounds;
    if (phase.kind == Kind::receive) done = done + extra_rounds(plan, plan.steps[phase.step]);
    // A merge concludes in its last round, which is already counted.
    rounds.push_back(phase.kind == Kind::conclude ? done : done + 1);
    if (phase.kind == Kind::receive) done = done + 1;
    if (phase.kind != Kind::value) continue;

    if (const auto* along = std::get_if<detail::GroupMerge>(&plan.steps[phase.step])) {
      done = done + rounds_in(plan, *along);
      continue;
    }
    const auto& merge = std::get<detail::Merge>(plan.steps[phase.step]);
    if (!schedules.contains(merge.index)) break;
    done = done + rounds_in(plan, merge, schedules.at(merge.index)) + 1;  // and the way back
  }
  return rounds;
}

std::uint64_t digest_state(const detail::Plan& plan, const void* state) {
  Writer measure;
  plan.save(state, measure);
  const Bytes bytes(measure.size());
  Writer out(bytes.data());
  plan.save(state, out);
  return digest_of(bytes);
}

std::uint64_t digest_envelopes(std::span<const detail::Envelope> envelopes) {
  std::uint64_t digest = 0;
  for (const detail::Envelope& envelope : envelopes) {
    if (!envelope.body.empty())
      digest = mix(digest + envelope.from.value, digest_of(envelope.body));
  }
  return digest;
}

}  // namespace bw::sim
