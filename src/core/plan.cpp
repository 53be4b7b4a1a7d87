#include <blockwork/detail/callbacks.hpp>
#include <blockwork/sliding.hpp>

namespace bw::detail {
namespace {

constexpr std::uint32_t still_open = 0;  // the `end` of a scope whose steps are being declared

template <class Scope>
bool is_open(const Step& step) {
  const auto* scope = std::get_if<Scope>(&step);
  return scope != nullptr && scope->end == still_open;
}

bool is_over_windows(const Step& step) {
  return std::holds_alternative<Loop>(step) && std::get<Loop>(step).over_windows;
}

// A loop or a condition whose steps this thread is declaring.
struct OpenScope {
  std::uint32_t job;
  std::uint32_t merges_before;
};
thread_local std::vector<OpenScope> open_scopes;

std::uint32_t open_scope(Plan& plan, auto step) {
  plan.add(std::move(step));
  open_scopes.push_back({plan.serial, plan.merge_count});
  return plan.steps.size() - 1;
}

auto innermost_scope_of(std::uint32_t job) {
  return std::ranges::find(open_scopes.rbegin(), open_scopes.rend(), job, &OpenScope::job);
}

void close_scope(const Plan& plan) {
  const auto scope = innermost_scope_of(plan.serial);
  if (scope != open_scopes.rend()) open_scopes.erase(std::next(scope).base());
}

}  // namespace

std::uint32_t running_job = 0;

void check_handle_may_change(std::uint32_t job, std::uint32_t merge) {
  const auto scope = innermost_scope_of(job);
  if (scope == open_scopes.rend() || merge >= scope->merges_before) return;
  throw BadInput(
      "a Merged from before a loop or a condition is assigned inside it, but its steps are "
      "declared only once, and would not follow that: begin with `auto& sum = "
      "job.carry(job.merge(...))`, "
      "capture that by reference, and in place of the assignment write `job.update(sum, "
      "job.merge(...))`");
}

std::uint32_t next_serial() {
  static std::atomic<std::uint32_t> last;
  return ++last;
}

void Plan::check_may_load() const {
  if (load || has_open_scope(*this)) {
    throw BadInput(
        "a job loads once, before its first step, and not in a loop or a condition: read more "
        "input in each(), or make a new job");
  }
}

std::uint32_t Plan::add_output(const std::shared_ptr<Output>& output) {
  const auto known = std::ranges::find(outputs, output->path(), &Output::path);
  if (known == outputs.end()) {
    for (const std::shared_ptr<Output>& other : outputs) {
      const std::string outer = std::min(other->path(), output->path());
      const std::string inner = std::max(other->path(), output->path());
      if (inner.starts_with(outer + '/')) {
        throw BadInput(inner + " lies inside another output: give it a path outside that");
      }
    }
    outputs.push_back(output);
    return outputs.size() - 1;
  }
  if (*known != output) {
    throw BadInput("two outputs are written to " + output->path() + ": give each its own path");
  }
  return known - outputs.begin();
}

std::uint32_t Plan::add_merge(Merge merge, MergeHints merge_hints) {
  merge.index = merge_count;
  merge.hints = std::move(merge_hints);
  add(std::move(merge));
  return merge_count++;
}

void Plan::add_update(Update update, std::uint32_t target_job, std::uint32_t source_job) {
  if (target_job != serial || source_job != serial) {
    throw BadInput("carry and update take merges of this job, and not an unset Merged");
  }
  add(update);
}

std::uint32_t Plan::open_loop(std::optional<std::int64_t> count) {
  return open_scope(*this, Loop{nullptr, still_open, count});
}

void Plan::close_repeat(std::uint32_t scope) {
  const std::int64_t count = std::get<Loop>(steps[scope]).count.value();
  const auto again = [count](const PlanContext& now) { return now.iteration() < count; };
  close_loop(scope, again, Decider::each_worker);
}

void Plan::close_loop(std::uint32_t scope, Condition again, Decider decider) {
  auto& loop = std::get<Loop>(steps[scope]);
  loop.again = std::move(again);
  loop.end = steps.size();
  loop.decider = decider;
  add(EndLoop{scope});
  close_scope(*this);
}

std::uint32_t Plan::open_when(Condition holds) {
  return open_scope(*this, When{std::move(holds), still_open, Decider::root});
}

std::uint32_t Plan::open_every(std::int64_t period) {
  const auto loop = std::find_if(steps.rbegin(), steps.rend(), is_open<Loop>);
  if (loop == steps.rend() || period < 1) {
    throw BadInput("every(n) belongs inside a loop, and n is at least 1");
  }
  const auto is_due = [period, count = std::get<Loop>(*loop).count](const PlanContext& now) {
    return (now.iteration() + 1) % period == 0 || now.iteration() + 1 == count;
  };
  return open_scope(*this, When{is_due, still_open, Decider::each_worker, period});
}

void Plan::close_when(std::uint32_t scope) {
  std::get<When>(steps[scope]).end = steps.size();
  close_scope(*this);
}

Site Plan::next_site() const {
  // The windows of a job that slides count as its outermost loop.
  const auto loops = std::ranges::count_if(steps, is_open<Loop>) + (slide ? 1 : 0);
  return {static_cast<std::uint32_t>(steps.size()), static_cast<std::uint32_t>(loops)};
}

bool has_open_scope(const Plan& plan) {
  return std::ranges::any_of(plan.steps, is_open<Loop>) ||
         std::ranges::any_of(plan.steps, is_open<When>);
}

void Plan::check_once_in_each_window(std::string_view what) const {
  if (!decomposition.grid().windows) return;
  const auto innermost = std::find_if(steps.rbegin(), steps.rend(), [](const Step& step) {
    return is_open<Loop>(step) || is_open<When>(step);
  });
  if (innermost != steps.rend() && is_over_windows(*innermost)) return;
  throw BadInput(std::string(what) +
                 " links each window to the last, so it must run once in each: declare it directly "
                 "inside each_window, and not in a further loop or condition");
}

std::string Plan::name_of_step(std::uint32_t index) const {
  if (index >= steps.size()) return slide ? "join" : "gather";
  if (step_names.contains(index)) return step_names.at(index);
  const Step& step = steps[index];
  if (const auto* work = std::get_if<Work>(&step)) return work->reads ? "read" : "each";
  if (const auto* merge = std::get_if<Merge>(&step)) return merge->scan ? "scan" : "merge";
  if (std::holds_alternative<Exchange>(step)) return "exchange";
  if (std::holds_alternative<Route>(step)) return "redistribute";
  if (std::holds_alternative<Update>(step)) return "update";
  return std::holds_alternative<GroupMerge>(step) ? "merge_along" : "condition";
}

bool Plan::reads_after_loading() const {
  return has_windows() || std::ranges::any_of(steps, [](const Step& step) {
           return std::holds_alternative<Work>(step) && std::get<Work>(step).reads;
         });
}

bool Plan::has_windows() const { return std::ranges::any_of(steps, is_over_windows); }

std::uint32_t Plan::add_gather(Gather list_of) {
  gathered_lists.push_back(std::move(list_of));
  gather = [all = gathered_lists](void* state, const Block& block) {
    std::vector<Bytes> lists;
    lists.reserve(all.size());
    for (const Gather& one : all) lists.push_back(one(state, block));
    return std::ranges::all_of(lists, &Bytes::empty) ? Bytes() : to_bytes(lists);
  };
  return gathered_lists.size() - 1;
}

std::uint32_t Plan::open_windows() {
  const auto is_around = [](const Step& step) {
    return is_over_windows(step) && is_open<Loop>(step);
  };
  if (std::ranges::any_of(steps, is_around)) {
    throw BadInput("each_window cannot stand inside another each_window");
  }
  while (std::ssize(windows) < decomposition.window_count()) {
    windows.push_back(decomposition.in_window(std::ssize(windows)));
  }
  const std::uint32_t scope = open_loop(decomposition.window_count());
  std::get<Loop>(steps[scope]).over_windows = true;
  return scope;
}

}  // namespace bw::detail
