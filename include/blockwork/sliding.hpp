#pragma once

// Deals the windows of a long record out to whichever workers are idle. See docs/sliding.md.
//
//   job.load(read_block, input.rereadable());  // it is called for each block of each window
//   auto windows = bw::slide(job, [&] { job.each(find_peaks); }).join(seam_of, kept_of, link);
//   const auto count = windows.scan(count_new_tracks, 0, std::plus(), number_tracks);
//   windows.write_table(table, rows_of);

#include <blockwork/job.hpp>

namespace bw {
namespace detail {

// Both throw BadInput for a plan that cannot slide.
void open_slide(Plan& plan);
// Gives the plan a scan that carries nothing, which JoinedWindows::scan may replace.
void begin_join(Plan& plan);
// Whether the step that is declared next lies inside a loop or a condition.
bool has_open_scope(const Plan& plan);

// A chunk of the Result is emitted as if to the output with this index.
inline constexpr std::uint32_t gathered_output = UINT32_MAX - 1;

// A value that is bytes already is passed on without a copy.
template <class T>
Bytes encoded(const T& value) {
  if constexpr (std::is_same_v<T, Bytes>) {
    return value;
  } else {
    return to_bytes(value);
  }
}

template <class T>
T decoded(const Bytes& bytes) {
  if constexpr (std::is_same_v<T, Bytes>) {
    return bytes;
  } else {
    return from_bytes<T>(bytes);
  }
}

template <class T>
std::vector<T> each_decoded(std::span<const Bytes> all) {
  std::vector<T> values;
  values.reserve(all.size());
  for (const Bytes& bytes : all) values.push_back(decoded<T>(bytes));
  return values;
}

}  // namespace detail

// What becomes of each window once it has been joined to the one before. As in a Job, the calls
// declare steps, which run in that order, and each callback may take `const bw::Block&` last. That
// is the window's first block. This object refers to its job, and must not outlive it.
template <class Joined>
class JoinedWindows {
 public:
  // Calls `void receive(Joined&, T before)` with `initial` and `T value_of(Joined&)` of all earlier
  // windows, combined from left to right. `combine` is as in Job::merge. The result is for main()
  // alone, and combines `initial` with the values of all windows. Throws BadInput if called twice.
  template <class ValueOf, class T = detail::ValueOf<ValueOf, Joined>>
  Merged<T> scan(ValueOf value_of, const std::type_identity_t<T>& initial, auto combine,
                 auto receive) {
    const Merged<T> total = merge(value_of, initial, combine);
    add("receive", [receive](Joined& joined, const Bytes& carry, const Block& block) {
      T before = from_bytes<T>(carry);
      detail::update(receive, block, joined, before);
    });
    return total;
  }

  // The same, where only main() needs the result. A job has either this or scan().
  template <class ValueOf, class T = detail::ValueOf<ValueOf, Joined>>
  Merged<T> merge(ValueOf value_of, const std::type_identity_t<T>& initial, auto combine) {
    if (steps_->value_of) {
      throw BadInput("the windows of a job have one scan or merge: put all values in one struct");
    }
    steps_->value_of = [value_of](Joined& joined, const Block& block) {
      return to_bytes(detail::call(value_of, block, joined));
    };
    plan_->describe("scan_windows", initial, std::string(steps_->value_of.target_type().name()));
    plan_->slide->initial = to_bytes(initial);
    plan_->slide->fold = detail::fold_by<T>(combine);
    plan_->slide->split_floats = detail::split_bytes<T>;
    return {plan_->slide->merge_index, plan_->serial};
  }

  // Adds `std::vector<Row> rows_of(Joined&)` of every window, in their order, to a table.
  void write_table(const auto& table, auto rows_of) {
    const std::shared_ptr<Output> output = table.output();
    const std::uint32_t index = plan_->add_output(output);
    add("write_table " + std::to_string(index), [=](Joined& joined, const Bytes& /*carry*/,
                                                    const Block& block) {
      table.encode(detail::call(rows_of, block, joined), detail::emitter(*output, index, block));
    });
  }

  // As Job::gather: joins `std::vector<T> list_of(Joined&)` of every window, in their order.
  template <class ListOf, class T = typename detail::ValueOf<ListOf, Joined>::value_type>
  Gathered<T> gather(ListOf list_of) {
    const std::uint32_t index = (*gathers_)++;
    plan_->gathered_lists.emplace_back();
    add("gather", [list_of, index, count = gathers_](Joined& joined, const Bytes& /*carry*/,
                                                     const Block& block) {
      const std::vector<T> list = detail::call(list_of, block, joined);
      if (list.empty()) return;
      std::vector<Bytes> lists(*count);
      lists[index] = to_bytes(list);
      block.emit(detail::gathered_output, to_bytes(lists));
    });
    return {index, plan_->serial};
  }

 private:
  template <class State>
  friend class Sliding;

  using OfBlocks = detail::Slide::OfBlocks;
  using Step = std::function<void(Joined&, const Bytes& carry, const Block&)>;
  struct Steps {
    std::function<Bytes(Joined&, const Block&)> value_of;
    std::vector<Step> with_carry;
  };

  JoinedWindows(detail::Plan& plan, auto join) : plan_(&plan) {
    plan.slide->join = [join, steps = steps_](OfBlocks kept, OfBlocks seam, OfBlocks earlier,
                                              const Block& block) {
      Joined joined = join(kept, seam, earlier, block);
      Bytes value = steps->value_of ? steps->value_of(joined, block) : to_bytes(false);
      return detail::JoinedWindow{steps->with_carry.empty() ? Bytes() : detail::encoded(joined),
                                  std::move(value)};
    };
  }

  void add(const std::string& name, Step step) {
    plan_->describe(name, std::string(step.target_type().name()));
    steps_->with_carry.push_back(std::move(step));
    plan_->slide->finish = [steps = steps_](const Bytes& state, const Bytes& carry,
                                            const Block& block) {
      Joined joined = detail::decoded<Joined>(state);
      for (const Step& one : steps->with_carry) one(joined, carry, block);
    };
  }

  detail::Plan* plan_;
  std::shared_ptr<Steps> steps_ = std::make_shared<Steps>();
  std::shared_ptr<std::uint32_t> gathers_ = std::make_shared<std::uint32_t>();
};

// What slide() returns. It refers to its job, and must not outlive it.
template <class State>
class Sliding {
 public:
  explicit Sliding(Job<State>& job) : plan_(&detail::plan_of(job)) { detail::open_slide(*plan_); }

  // These two affect only the speed and the memory. `look_ahead` is called in a worker whose
  // machine will soon be given these cells, so that it can prefetch them. It should not wait.
  void hints(SlideHints hints) { plan_->slide->hints = std::move(hints); }
  void look_ahead(std::function<void(const Box& cells)> prefetch) {
    plan_->slide->look_ahead = std::move(prefetch);
  }

  // After the last step, each block gives `Seam seam_of(State&)`, which the next window needs to
  // know, and then `Kept kept_of(State&)`, which may use the state up. Then, once for each window:
  //
  //   Joined join(std::vector<Kept>& kept, std::vector<Seam>& seam, std::vector<Seam>& earlier)
  //
  // Each list has an entry for each block, in the declared order. `earlier` is the seam of the
  // window before, and is empty for the first. All three types are serializable.
  template <class SeamOf, class KeptOf>
  auto join(SeamOf seam_of, KeptOf kept_of, auto join) {
    using Seam = detail::ValueOf<SeamOf, State>;
    plan_->slide->seam_of = encoder(seam_of);
    return add_join(kept_of, [join](auto& kept, OfBlocks own, OfBlocks before, const Block& block) {
      std::vector<Seam> seam = detail::each_decoded<Seam>(own);
      std::vector<Seam> earlier = detail::each_decoded<Seam>(before);
      return detail::call(join, block, kept, seam, earlier);
    });
  }

  // The same for windows that need nothing of their neighbors: `Joined join(std::vector<Kept>&)`.
  auto join(auto kept_of, auto join) {
    return add_join(kept_of, [join](auto& kept, OfBlocks, OfBlocks, const Block& block) {
      return detail::call(join, block, kept);
    });
  }

 private:
  using OfBlocks = detail::Slide::OfBlocks;

  static auto encoder(auto value_of) {
    return [value_of](void* held, const Block& block) {
      return detail::encoded(
          detail::call(value_of, block, detail::JobAccess::state<Job<State>>(held)));
    };
  }

  template <class KeptOf>
  auto add_join(KeptOf kept_of, auto join) {
    using Kept = detail::ValueOf<KeptOf, State>;
    detail::begin_join(*plan_);
    plan_->slide->kept_of = encoder(kept_of);
    const auto typed = [join](OfBlocks all, OfBlocks seam, OfBlocks earlier, const Block& block) {
      std::vector<Kept> kept = detail::each_decoded<Kept>(all);
      return join(kept, seam, earlier, block);
    };
    using Joined = std::invoke_result_t<decltype(typed), OfBlocks, OfBlocks, OfBlocks, Block>;
    static_assert(!std::is_void_v<Joined>, "join must return what is kept of the window");
    return JoinedWindows<Joined>(*plan_, typed);
  }

  detail::Plan* plan_;
};

// Makes the job slide along the windows of its grid (Grid::windows). `void declare()` declares the
// steps of one window, and is called once, right away. Each window is loaded afresh, goes through
// those steps by itself, and is forgotten. So unlike in Job::each_window no state lasts from one
// window to the next, and a merge covers the blocks of one window and is not in the Result.
//
// The job has no other steps and no Job::gather, its input is Rereadable, and its windows lie along
// the slowest axis that is divided. Otherwise this, or run(), throws BadInput.
template <class State>
Sliding<State> slide(Job<State>& job, const auto& declare) {
  Sliding<State> sliding(job);
  declare();
  detail::Plan& plan = detail::plan_of(job);
  plan.slide->step_count = plan.steps.size();
  return sliding;
}

}  // namespace bw
