// The steps of a plan, but for merges. Every Python callback here takes the engine's block as its
// last argument, and those that may replace a block's state return it.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include "loan.hpp"

namespace engine {
namespace {

using Outbox = bw::Outbox<Parts>;
using RoutedOutbox = bw::RoutedOutbox<Parts>;

template <class T>
nb::class_<Borrowed<const T>> bind_plan_context(nb::module_& module, const char* name) {
  using Self = Borrowed<const T>;
  return nb::class_<Self>(module, name)
      .def("iteration", [](const Self& self) { return self.get().iteration(); })
      .def("parts", [](const Self& self, std::uint32_t merge) {
        return owners_of(self.get().get(bw::Merged<Parts>{merge}));
      });
}

template <class Box>
nb::class_<Borrowed<Box>> bind_box(nb::module_& module, const char* name) {
  return nb::class_<Borrowed<Box>>(module, name)
      .def("send", [](const Borrowed<Box>& self, std::uint32_t to, const nb::list& parts) {
        self.get().send(bw::BlockId(to), parts_from(parts));
      });
}

void bind_loans(nb::module_& module) {
  using Block = Borrowed<const bw::Block>;
  bind_plan_context<bw::PlanContext>(module, "PlanContext")
      .def("seed", [](const Borrowed<const bw::PlanContext>& self) { return self.get().place(); });
  bind_plan_context<bw::Block>(module, "Block")
      .def("id", [](const Block& self) { return self.get().id().value; })
      .def("window",
           [](const Block& self) -> std::optional<std::int64_t> {
             if (self.get().decomposition().is_outside_windows()) return std::nullopt;
             return self.get().window();
           })
      .def("seed", [](const Block& self) { return self.get().seed(); })
      .def("round", [](const Block& self) { return self.get().round().value; });
  bind_box<RoutedOutbox>(module, "RoutedOutbox");
  bind_box<Outbox>(module, "Outbox").def("links", [](const Borrowed<Outbox>& self) {
    nb::list links;
    for (const bw::BlockId to : self.get().links()) links.append(to.value);
    return links;
  });
}

void load(Job& job, Callback make, bool is_rereadable) {
  job.load([make](const bw::Block& block) { return State(call_for(block, make)); },
           is_rereadable ? std::optional(bw::Rereadable()) : std::nullopt);
}

auto worker(Callback work) {
  return [work](State& state, const bw::Block& block) {
    state.set(call_for(block, work, state.object()));
  };
}

template <class Box>
auto sender(Callback send) {
  return [send](State& state, Box& box, const bw::Block& block) {
    call_for(block, send, state.object(), Loan(box).object());
    state.unshare();
  };
}

auto receiver(Callback receive) {
  return [receive](State& state, bw::Inbox<Parts>& inbox, const bw::Block& block) {
    nb::list messages;
    for (const auto [from, parts] : inbox) {
      messages.append(nb::make_tuple(from.value, owners_of(parts)));
    }
    state.set(call_for(block, receive, state.object(), messages));
  };
}

void exchange(Job& job, const bw::Links& links, Callback send, Callback receive) {
  job.exchange<Parts>(links, sender<Outbox>(send), receiver(receive));
}

void exchange_until_quiet(Job& job, const bw::Links& links, Callback send, Callback receive) {
  const auto is_busy_after_sending = [send](State& state, Outbox& box, const bw::Block& block) {
    const bool is_busy = nb::cast<bool>(call_for(block, send, state.object(), Loan(box).object()));
    state.unshare();
    return is_busy;
  };
  job.exchange_until_quiet<Parts>(links, is_busy_after_sending, receiver(receive));
}

void redistribute(Job& job, Callback send, Callback receive, std::uint32_t ways) {
  job.redistribute<Parts>(sender<RoutedOutbox>(send), receiver(receive), ways);
}

bw::detail::Condition condition(Callback holds) {
  return [holds](const bw::PlanContext& now) {
    return nb::cast<bool>(call_back(holds, Loan(now).object()));
  };
}

// A `with` statement opens a loop or a condition, and closes it when its steps are declared.
void bind_scopes(nb::class_<Job>& job_class) {
  using Scope = std::uint32_t;
  job_class
      .def("open_repeat", [](Job& job, std::int64_t count) { return job.plan().open_loop(count); })
      .def("open_windows", [](Job& job) { return job.plan().open_windows(); })
      .def("close_repeat", [](Job& job, Scope scope) { job.plan().close_repeat(scope); })
      .def("open_loop", [](Job& job) { return job.plan().open_loop(); })
      .def("close_loop",
           [](Job& job, Scope scope, Callback again) {
             job.plan().close_loop(scope, condition(again), bw::detail::Decider::root);
           })
      .def("open_when",
           [](Job& job, Callback holds) { return job.plan().open_when(condition(holds)); })
      .def("open_every",
           [](Job& job, std::int64_t period) { return job.plan().open_every(period); })
      .def("close_when", [](Job& job, Scope scope) { job.plan().close_when(scope); });
}

}  // namespace

nb::class_<Job> bind_plan(nb::module_& module) {
  using namespace nb::literals;
  bind_loans(module);
  nb::class_<Job> job_class(module, "Job");
  bind_scopes(job_class);
  return job_class
      .def("__init__",
           [](Job* self, const bw::Decomposition& decomposition) {
             new (self) Job(bw::RunOptions(), decomposition.grid());
           })
      .def("order",
           [](Job& job, const std::vector<std::uint32_t>& blocks) {
             job.order(std::vector<bw::BlockId>(blocks.begin(), blocks.end()));
           })
      .def("placement_hints",
           [](Job& job, const std::vector<float>& weights, std::uint32_t stripe,
              std::uint32_t group) {
             job.placement_hints({weights, stripe, group});
           })
      .def("name", [](Job& job, const std::string& name) { job.name(name); })
      .def("block_memory", [](Job& job, std::uint64_t bytes) { job.block_memory(bytes); })
      .def("reader_memory",
           [](Job& job, std::uint64_t bytes) { job.plan().reader_memory_bytes = bytes; })
      .def("load", load, "make"_a, "files"_a.none())
      .def("load_nothing",
           [](Job& job) { job.load([] { return State(nb::none()); }, bw::Rereadable()); })
      .def("each", [](Job& job, Callback work) { job.each(worker(work)); })
      .def("read", [](Job& job, Callback work) { job.read(worker(work)); })
      .def("exchange", exchange)
      .def("exchange_until_quiet", exchange_until_quiet)
      .def("swap_ghosts", swap_ghosts)
      .def("redistribute", redistribute);
}

}  // namespace engine
