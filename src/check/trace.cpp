#include "check/trace.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "core/hash.hpp"
#include "protocol/plan_checks.hpp"

namespace bw::check {
namespace {

constexpr std::int64_t max_scanned_values_kept = 256;

struct Entry {
  Call call;
  std::optional<Bytes> value;
};

// The state of a block in a traced plan.
struct Traced {
  detail::State state;
  std::uint64_t calls = 0;
  std::map<std::uint32_t, std::uint64_t> merges;  // how often it has entered each, by step
};

// Wraps the callbacks of one step.
struct Tracer {
  const detail::Plan& plan;
  Tracing tracing;
  int file;
  std::uint32_t step;

  // `run(state)` returns the digest of its output.
  void trace(void* held, const Block& block, Callback callback, const auto& run,
             const std::optional<Bytes>& value = std::nullopt) const {
    Traced& traced = *static_cast<Traced*>(held);
    if (traced.calls > tracing.max_calls) throw JobFailed("its loop goes on for much longer");
    if (tracing.restores_state && callback != Callback::load) restore(traced.state);
    const std::uint64_t output = run(traced.state.get());
    const auto save = [&](Writer& out) { plan.save(traced.state.get(), out); };
    const Call call{traced.calls++,
                    block.id(),
                    step,
                    callback,
                    block.iteration(),
                    block.round(),
                    digest_of(to_bytes(detail::split_while_writing(save))),
                    output,
                    plan.slide ? block.window() : 0};
    write_down(call, value);
  }

  void write_down(const Call& call, const std::optional<Bytes>& value) const {
    const Bytes entry = to_bytes(to_bytes(Entry{call, value}).text());
    if (write(file, entry.data(), entry.size()) != std::ssize(entry.text())) {
      throw BadInput("cannot write the trace of --check; name a --dir with more room");
    }
  }

  void restore(detail::State& state) const {
    Writer measure;
    plan.save(state.get(), measure);
    const Bytes saved(measure.size());
    Writer out(saved.data());
    plan.save(state.get(), out);
    Reader in(saved);
    state = plan.restore(in);
    if (in.left() > 0) throw Malformed("its state reads back shorter than it was written");
  }

  // For a callback that only changes the state. The block is its last argument.
  auto plain(Callback kind, auto callback) const {
    return [*this, kind, callback](void* held, const auto&... rest) {
      const Block& block = std::get<sizeof...(rest) - 1>(std::tie(rest...));
      this->trace(held, block, kind, [&](void* state) {
        callback(state, rest...);
        return 0;
      });
    };
  }

  void operator()(detail::Work& work) const { work.run = plain(Callback::each, work.run); }

  void operator()(detail::Exchange& exchange) const {
    exchange.receive = plain(Callback::receive, exchange.receive);
    exchange.send = [*this, send = exchange.send](void* held, detail::OutboxBuffers& buffers,
                                                  const Block& block) {
      trace(held, block, Callback::send, [&](void* state) {
        send(state, buffers, block);
        return digest_of(to_bytes(buffers.bodies()));
      });
    };
  }

  void operator()(detail::Route& route) const {
    route.receive = plain(Callback::receive, route.receive);
    route.send = [*this, send = route.send](void* held, const Block& block) {
      std::vector<detail::RoutedMessage> routed;
      trace(held, block, Callback::send,
            [&](void* state) { return digest_of(to_bytes(routed = send(state, block))); });
      return routed;
    };
  }

  void operator()(detail::Merge& merge) const {
    merge.value_of = [*this, inner = merge](void* held, const Block& block) {
      const std::uint64_t times = ++static_cast<Traced*>(held)->merges[step];
      Bytes value;
      std::optional<Bytes> kept;
      const auto make = [&](void* state) {
        value = inner.value_of(state, block);
        const std::uint64_t windows = plan.slide ? block.window() + 1 : 1;
        if (tracing.keeps_values && std::has_single_bit(times * windows)) kept = value;
        return digest_of(to_bytes(inner.split_floats(value)));
      };
      trace(held, block, Callback::value, make, kept);
      return value;
    };
    if (merge.scan) merge.scan->receive = plain(Callback::outcome, merge.scan->receive);
    if (merge.array && merge.array->keep) {
      merge.array->keep = plain(Callback::outcome, merge.array->keep);
    }
  }

  void operator()(detail::GroupMerge& merge) const {
    (*this)(merge.merge);
    merge.receive = plain(Callback::outcome, merge.receive);
  }

  void wrap_gather(detail::Plan& wrapped) const {
    wrapped.gather = [*this](void* held, const Block& block) {
      Bytes chunk;
      trace(held, block, Callback::gather,
            [&](void* state) { return digest_of(chunk = plan.gather(state, block)); });
      return chunk;
    };
  }

  // What blocks give to a join is judged by what becomes of it, since equal values need not have
  // equal bytes in an interpreter.
  void wrap_slide(detail::Slide& slide) const {
    for (const auto& [kind, member] :
         {std::pair{Callback::seam, &slide.seam_of}, {Callback::kept, &slide.kept_of}}) {
      if (!*member) continue;
      *member = [*this, kind = kind, inner = *member](void* held, const Block& block) {
        Bytes given;
        plain(kind, [&](void* state, const Block&) { given = inner(state, block); })(held, block);
        return given;
      };
    }
    if (!slide.join) return;
    slide.join = [*this](auto kept, auto seam, auto earlier, const Block& block) {
      detail::JoinedWindow joined = plan.slide->join(kept, seam, earlier, block);
      const bool is_kept = tracing.keeps_values && block.window() < max_scanned_values_kept;
      write_down({.block = block.id(),
                  .step = step,
                  .callback = Callback::join,
                  .output = digest_of(to_bytes(plan.slide->split_floats(joined.value))),
                  .window = block.window()},
                 is_kept ? std::optional(joined.value) : std::nullopt);
      return joined;
    };
  }

  void operator()(auto& /*loop or condition*/) const {}
};

}  // namespace

Trace::Trace(const fs::path& file, Tracing tracing)
    : path_(file),
      file_(checked(open(through_held(file).c_str(),
                         O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600),
                    "write " + file.string())),
      tracing_(tracing) {}

detail::Plan Trace::wrap(const detail::Plan& plan) const {
  detail::Plan wrapped = plan;
  Tracer tracer{plan, tracing_, file_.get(), 0};
  wrapped.load = [tracer](const Block& block) {
    auto traced = std::make_shared<Traced>(Traced{tracer.plan.load(block)});
    tracer.trace(traced.get(), block, Callback::load, [](void*) { return 0; });
    return traced;
  };
  wrapped.state_object_bytes = 0;
  wrapped.save = [&plan](const void* held, Writer& out) {
    const Traced& traced = *static_cast<const Traced*>(held);
    out(traced.calls, traced.merges);
    plan.save(traced.state.get(), out);
  };
  wrapped.restore = [&plan](Reader& in) {
    auto traced = std::make_shared<Traced>();
    in(traced->calls, traced->merges);
    traced->state = plan.restore(in);
    return traced;
  };
  for (; tracer.step < plan.steps.size(); ++tracer.step) {
    std::visit(tracer, wrapped.steps[tracer.step]);
  }
  if (plan.gather) tracer.wrap_gather(wrapped);
  if (plan.slide) tracer.wrap_slide(*wrapped.slide);
  return wrapped;
}

Trace::Contents Trace::read() const {
  Contents contents;
  const Bytes all = Bytes::copy_of(read_file(path_).value_or(""));
  for (Reader in(all); in.left() > 0;) {
    std::string encoded;
    in(encoded);
    const auto [call, value] = from_bytes<Entry>(Bytes::copy_of(encoded));
    contents.calls.push_back(call);
    if (!value) continue;
    if (call.callback == Callback::join) {
      contents.merges.try_emplace(UINT64_MAX, MergeInput{call.step})
          .first->second.values[BlockId(call.window)] = *value;
      continue;
    }
    // Serial numbers differ between blocks after a merge whose result only some of them receive.
    for (auto key = std::uint64_t{call.step} << 32;; ++key) {
      const auto run =
          contents.merges.try_emplace(key, MergeInput{call.step, call.iteration}).first;
      if (run->second.values.try_emplace(call.block, *value).second) break;
    }
  }
  std::ranges::sort(contents.calls, {}, &Call::key);
  return contents;
}

std::optional<detail::Merge> merge_at(const detail::Plan& plan, std::uint32_t step) {
  if (step < plan.steps.size()) {
    const auto* merge = std::get_if<detail::Merge>(&plan.steps[step]);
    return merge != nullptr ? std::optional(*merge) : std::nullopt;
  }
  if (!plan.slide || !plan.slide->fold) return std::nullopt;
  return detail::Merge{.index = plan.slide->merge_index,
                       .fold = plan.slide->fold,
                       .split_floats = plan.slide->split_floats};
}

std::string name_of_step(const detail::Plan& plan, std::uint32_t step, std::string_view kind) {
  if (step == plan.steps.size()) return "the scan of the windows";
  return fmt::format("step {} ({})", step_number(plan, step), kind);
}

std::string name_of_callback(const detail::Plan& plan, const Call& call) {
  if (call.callback == Callback::gather) return "gather";
  if (call.callback == Callback::seam) return "seam_of";
  if (call.callback == Callback::kept) return "kept_of";
  if (call.callback == Callback::join) return "the join, or what blocks give it,";
  constexpr std::array kinds = {"load",
                                "each",
                                "an exchange's send",
                                "an exchange's receive",
                                "a merge's value",
                                "a merge's receive"};
  const char* kind = kinds.at(static_cast<std::size_t>(call.callback));
  return call.callback == Callback::load ? kind : name_of_step(plan, call.step, kind);
}

std::string when(const detail::Plan& plan, std::uint32_t step, std::int64_t iteration) {
  const auto encloses = [&](const detail::Step& earlier) {
    const auto* loop = std::get_if<detail::Loop>(&earlier);
    return loop != nullptr && loop->end > step;
  };
  const bool in_loop = std::ranges::any_of(std::span(plan.steps).first(step), encloses);
  return in_loop ? fmt::format(" in iteration {}", iteration) : "";
}

}  // namespace bw::check
