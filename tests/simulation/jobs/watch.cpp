#include "jobs/watch.hpp"

namespace bw::sim {
namespace {

using Kind = Call::Kind;

struct Watcher {
  World& world;
  Duration cost;

  void operator()(const Call& call) const {
    WorkerProcess& worker = *world.running;
    if (!worker.alive()) return;  // it crashed earlier in this step
    worker.spend(world.random.between(cost / 4, cost));
    world.trace("{} runs {} of step {} for block {} in round {}", worker.name,
                std::array{"load", "work", "value", "send", "receive", "conclude"}.at(
                    static_cast<int>(call.kind)),
                call.step, call.block.id().value, call.block.round().value);
    world.tell(&Observer::on_call, worker, call);
    suffer_defect(worker);
  }

  void suffer_defect(WorkerProcess& worker) const {
    Machine& machine = worker.machine;
    if (machine.defect <= Defect::flaps || !world.random.one_in(machine.defect_one_in)) return;
    if (machine.defect == Defect::hangs) return machine.on_repaired.push_back(worker.hang());
    world.event("call:defect", &machine);
    if (machine.defect == Defect::crashes) return worker.crash();
    if (machine.index % 2 == 0) throw BadInput("Input/output error");
    throw std::runtime_error("Stale file handle");
  }
};

void wrap(detail::Work& work, std::uint32_t step, Watcher show) {
  work.run = [=, run = work.run](void* state, const Block& block) {
    show({Kind::work, step, block, state});
    run(state, block);
  };
}

void watch_receive(auto& kind, std::uint32_t step, Watcher show) {
  kind.receive = [=, receive = kind.receive](void* state, auto envelopes, const Block& block) {
    show({Kind::receive, step, block, state, envelopes});
    receive(state, envelopes, block);
  };
}

void wrap(detail::Exchange& exchange, std::uint32_t step, Watcher show) {
  exchange.send = [=, send = exchange.send](void* state, detail::OutboxBuffers& buffers,
                                            const Block& block) {
    show({Kind::send, step, block, state});
    send(state, buffers, block);
  };
  watch_receive(exchange, step, show);
}

void wrap(detail::Route& route, std::uint32_t step, Watcher show) {
  route.send = [=, send = route.send](void* state, const Block& block) {
    show({Kind::send, step, block, state});
    return send(state, block);
  };
  watch_receive(route, step, show);
}

void wrap(detail::Merge& merge, std::uint32_t step, Watcher show) {
  merge.value_of = [=, value_of = merge.value_of](void* state, const Block& block) {
    show({Kind::value, step, block, state});
    return value_of(state, block);
  };
  if (merge.scan) {
    merge.scan->receive = [=, receive = merge.scan->receive](void* state, const Bytes& before,
                                                             const Block& block) {
      show({Kind::conclude, step, block, state});
      receive(state, before, block);
    };
  }
  if (merge.array && merge.array->keep) {
    merge.array->keep = [=, keep = merge.array->keep](void* state, std::uint64_t first,
                                                      const Bytes& share, const Block& block) {
      show({Kind::conclude, step, block, state});
      keep(state, first, share, block);
    };
  }
}

void wrap(detail::GroupMerge& along, std::uint32_t step, Watcher show) {
  wrap(along.merge, step, show);
  along.receive = [=, receive = along.receive](void* state, const Bytes& result,
                                               const Block& block) {
    show({Kind::conclude, step, block, state});
    receive(state, result, block);
  };
}

// Loops and conditions touch no block.
void wrap(auto& /*step*/, std::uint32_t /*index*/, Watcher /*show*/) {}

// These take time, and suffer from a bad machine, as a step of the window's first block would.
void wrap(detail::Slide& slide, std::uint32_t step, Watcher show) {
  slide.join = [=, join = slide.join](auto kept, auto seam, auto earlier, const Block& block) {
    show({Kind::value, step, block, nullptr});
    return join(kept, seam, earlier, block);
  };
  slide.finish = [=, finish = slide.finish](auto& state, auto& carry, const Block& block) {
    show({Kind::conclude, step, block, nullptr});
    finish(state, carry, block);
  };
}

}  // namespace

void watch(detail::Plan& plan, World& world, Duration cost) {
  const Watcher show{world, cost};
  plan.state_object_bytes = 0;
  plan.load = [show, load = plan.load](const Block& block) {
    show({Kind::load, 0, block, nullptr});
    return load(block);
  };
  plan.restore = [&world, restore = plan.restore](Reader& saved) {
    world.event("call:restore", &world.running->machine);
    return restore(saved);
  };
  if (plan.slide && plan.slide->join) wrap(*plan.slide, plan.steps.size(), show);
  if (plan.gather) {
    plan.gather = [&world, gather = plan.gather](void* state, const Block& block) {
      world.event("call:gather", &world.running->machine);
      return gather(state, block);
    };
  }
  for (std::uint32_t index = 0; index < plan.steps.size(); ++index) {
    std::visit([&](auto& step) { wrap(step, index, show); }, plan.steps[index]);
  }
}

void RealMischief::misbehave() {
  if (flaw_ == Flaw::throws) {
    world_.event("call:throw", &world_.running->machine);
    throw std::runtime_error(std::string(error_text));
  }
  if (flaw_ == Flaw::crashes_always || (flaw_ == Flaw::crashes_twice && crashes_++ < 2)) {
    world_.event("call:crash", &world_.running->machine);
    world_.running->crash();
  }
}

}  // namespace bw::sim
