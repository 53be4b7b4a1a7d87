// The steps of a plan. Every Python callback here takes the engine's block as its last argument,
// and those that may replace a block's state return it.

#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include "engine.hpp"

namespace engine {
namespace {

using Callback = const nb::callable&;
using Outbox = bw::Outbox<Parts>;

// Python's hold on something that lasts only as long as a callback.
template <class T>
struct Borrowed {
  T* thing;

  T& get() const {
    if (thing != nullptr) return *thing;
    throw std::logic_error("a block or an outbox was used after its callback had returned");
  }
};

template <class T>
class Loan {
 public:
  explicit Loan(T& thing) : object_(nb::cast(Borrowed<T>{&thing})) {}
  Loan(const Loan&) = delete;
  ~Loan() { nb::inst_ptr<Borrowed<T>>(object_)->thing = nullptr; }

  nb::handle object() const { return object_; }

 private:
  nb::object object_;
};

nb::object call_for(const bw::Block& block, nb::handle callback, const auto&... arguments) {
  return call_back(callback, arguments..., Loan(block).object());
}

template <class T>
nb::class_<Borrowed<const T>> bind_moment(nb::module_& module, const char* name) {
  using Self = Borrowed<const T>;
  return nb::class_<Self>(module, name)
      .def("iteration", [](const Self& self) { return self.get().iteration(); })
      .def("parts", [](const Self& self, std::uint32_t merge) {
        return owners_of(self.get().get(bw::Merged<Parts>{merge}));
      });
}

void bind_loans(nb::module_& module) {
  using Block = Borrowed<const bw::Block>;
  bind_moment<bw::Moment>(module, "Moment");
  bind_moment<bw::Block>(module, "Block")
      .def("id", [](const Block& self) { return self.get().id().value; })
      .def("round", [](const Block& self) { return self.get().round().value; });
  nb::class_<Borrowed<Outbox>>(module, "Outbox")
      .def("links",
           [](const Borrowed<Outbox>& self) {
             nb::list links;
             for (const bw::BlockId to : self.get().links()) links.append(to.value);
             return links;
           })
      .def("send", [](const Borrowed<Outbox>& self, std::uint32_t to, const nb::list& parts) {
        self.get().send(bw::BlockId(to), parts_from(parts));
      });
}

void load(Job& job, Callback make, const std::optional<std::vector<std::string>>& files) {
  job.load([make](const bw::Block& block) { return State{call_for(block, make)}; },
           files ? std::optional(bw::Rereadable{*files}) : std::nullopt);
}

void each(Job& job, Callback work) {
  job.each([work](State& state, const bw::Block& block) {
    state.object = call_for(block, work, state.object);
  });
}

void exchange(Job& job, const bw::Links& links, Callback send, Callback receive, bool until_quiet) {
  const auto sender = [send](State& state, Outbox& outbox, const bw::Block& block) {
    call_for(block, send, state.object, Loan(outbox).object());
  };
  const auto receiver = [receive](State& state, bw::Inbox<Parts>& inbox, const bw::Block& block) {
    nb::list messages;
    for (const auto [from, parts] : inbox) {
      messages.append(nb::make_tuple(from.value, owners_of(parts)));
    }
    state.object = call_for(block, receive, state.object, messages);
  };
  until_quiet ? job.exchange_until_quiet<Parts>(links, sender, receiver)
              : job.exchange<Parts>(links, sender, receiver);
}

std::uint32_t merge(Job& job, Callback value_of, Callback combine) {
  const auto value = [value_of](State& state, const bw::Block& block) {
    return Value{call_for(block, value_of, state.object)};
  };
  const auto both = [combine](const Value& earlier, const Value& later) {
    return Value{call_back(combine, earlier.object, later.object)};
  };
  return job.merge(value, both).index;
}

// A `with` statement opens a loop or a condition, and closes it when its steps are declared.
std::uint32_t next_step(Job& job) { return job.plan().steps.size(); }

std::uint32_t open_scope(Job& job) {
  job.plan().steps.emplace_back(bw::detail::When{});
  return next_step(job) - 1;
}

bw::detail::Condition condition(Callback holds) {
  return [holds](const bw::Moment& now) {
    return nb::cast<bool>(call_back(holds, Loan(now).object()));
  };
}

void close_loop(Job& job, std::uint32_t begin, Callback again, std::optional<std::int64_t> count) {
  job.plan().steps[begin] = bw::detail::Loop{condition(again), next_step(job), count};
  job.plan().steps.emplace_back(bw::detail::EndLoop{begin});
}

void close_when(Job& job, std::uint32_t begin, Callback holds) {
  job.plan().steps[begin] = bw::detail::When{condition(holds), next_step(job)};
}

}  // namespace

nb::class_<Job> bind_plan(nb::module_& module) {
  using namespace nb::literals;
  bind_loans(module);
  return nb::class_<Job>(module, "Job")
      .def("__init__",
           [](Job* self, const bw::Decomposition& decomposition) {
             new (self) Job(bw::RunOptions(), decomposition.grid());
           })
      .def("order",
           [](Job& job, const std::vector<std::uint32_t>& blocks) {
             job.order(std::vector<bw::BlockId>(blocks.begin(), blocks.end()));
           })
      .def("hint",
           [](Job& job, const std::vector<float>& weights, std::uint32_t stripe) {
             job.hint({weights, stripe});
           })
      .def("load", load, "make"_a, "files"_a.none())
      .def("each", each)
      .def("exchange", exchange)
      .def("swap_ghosts", swap_ghosts)
      .def("merge", merge)
      .def("open_scope", open_scope)
      .def("close_loop", close_loop, "begin"_a, "again"_a, "count"_a.none())
      .def("close_when", close_when);
}

}  // namespace engine
