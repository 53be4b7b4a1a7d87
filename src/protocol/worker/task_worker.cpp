#include "protocol/worker/task_worker.hpp"

#include <fmt/format.h>

#include "base/require.hpp"
#include "protocol/worker/failure.hpp"

namespace bw {

TaskWorker::TaskWorker(const detail::Plan& plan, const Settings& settings,
                       IncarnationId incarnation, std::uint16_t slot, WorkerHost& host)
    : incarnation_(incarnation),
      env_{plan, settings, host, BlockOrder(plan), {{}, slot}},
      slide_(plan.slide.value()) {}

void TaskWorker::on_node_message(ToWorker message) {
  if (auto* config = std::get_if<WorkerConfig>(&message)) {
    on_config(std::move(*config));
  } else if (auto* task = std::get_if<Task>(&message)) {
    on_task(std::move(*task));
  } else {
    teams_.on_written(std::get<Written>(message).bytes);
  }
}

void TaskWorker::on_config(WorkerConfig config) {
  BW_REQUIRE(config.generation >= env_.generation);
  progress_.generation = env_.generation = config.generation;
  env_.schedules = std::move(config.schedules);
  if (!config.view) return;
  if (env_.view && config.view->rolled_back > env_.view->epoch) progress_.failure.reset();
  peers_.disconnect_evicted(*config.view);
  env_.self.machine = config.view->find_alive(incarnation_).value();
  env_.view = std::move(config.view);
  teams_.on_epoch();
}

void TaskWorker::on_task(Task task) {
  BW_REQUIRE(env_.view != nullptr);
  const auto take = [&]<class What>(const What& what) {
    if constexpr (std::is_same_v<What, task::Compute>) {
      teams_.begin(task.id, what);
    } else if constexpr (std::is_same_v<What, task::Cancel>) {
      const auto is_it = [&](const auto& entry) { return entry.second.id == task.id; };
      if (std::erase_if(small_tasks_, is_it) == 0) teams_.cancel(task.id);
      env_.host.tell_node(TaskDone{task.id});  // It shows that this worker is free, and not hung.
    } else if constexpr (std::is_same_v<What, task::CheckInput>) {
      small_tasks_.emplace(what.first, task);
    } else if constexpr (std::is_same_v<What, task::LookAhead>) {
      small_tasks_.emplace(what.windows.at(0), task);
    } else {
      small_tasks_.emplace(what.window, task);
    }
  };
  std::visit(take, task.what);
}

bool TaskWorker::step(Duration slice) {
  if (progress_.failure) return false;
  const auto next = std::ranges::find_if(small_tasks_, [this](const auto& entry) {
    return !teams_.is_disk_behind() || !std::holds_alternative<task::Finish>(entry.second.what);
  });
  if (next == small_tasks_.end()) return teams_.step(slice);
  const auto entry = small_tasks_.extract(next);
  run_small_task(entry.mapped(), entry.key());
  return true;
}

std::optional<Time> TaskWorker::flush() {
  if (!env_.view) return std::nullopt;
  const std::optional<Time> wake = teams_.flush(progress_);
  progress_.unreachable = peers_.unreachable();
  // The time of reading is only for the report, so it is not sent again for every window.
  if (is_news(progress_, reported_) || progress_.read_seconds > 1.02 * reported_.read_seconds)
    env_.host.tell_node(reported_ = progress_);
  return progress_.failure ? std::nullopt : wake;
}

void TaskWorker::run_small_task(const Task& task, std::int64_t window) {
  const Time start = env_.host.now();
  const CallSite site{env_.order.root(), round_of_window(window)};
  TaskDone done{running_ = task.id};
  const auto run_it = [&]<class What>(const What& what) {
    if constexpr (!std::is_same_v<What, task::Compute> && !std::is_same_v<What, task::Cancel>) {
      for (Bytes& result : run(what)) done.results.push_back({Hash(), std::move(result)});
    }
  };
  env_.host.enter_window(window, nullptr);
  env_.host.enter_callback(site.block, site.round);
  env_.host.enter_step(env_.plan.steps.size());
  try {
    std::visit(run_it, task.what);
  } catch (...) {
    progress_.failure = current_failure(site, fmt::format("window {} failed", window));
  }
  env_.host.leave_callback();
  done.seconds = static_cast<float>(Seconds(env_.host.now() - start).count());
  if (!progress_.failure) env_.host.tell_node(std::move(done));
}

std::vector<Bytes> TaskWorker::run(const task::Join& join) {
  if (!slide_.join) return {{}, {}};
  const auto list = [](const Bytes& bytes) {
    return bytes.empty() ? std::vector<Bytes>() : from_bytes<std::vector<Bytes>>(bytes);
  };
  detail::JoinedWindow joined;
  with_first_block(join.window, env_.plan.steps.size() + 1, [&](const Block& block) {
    joined = slide_.join(list(join.kept), list(join.seam), list(join.earlier_seam), block);
  });
  return {std::move(joined.state), std::move(joined.value)};
}

// A fold may write over a value that is not shared, and these may be the node's own.
std::vector<Bytes> TaskWorker::run(const task::Fold& fold) const {
  return {slide_.fold ? slide_.fold(std::vector(fold.values)) : Bytes()};
}

std::vector<Bytes> TaskWorker::run(const task::Finish& finish) {
  with_first_block(finish.window, env_.plan.steps.size() + 2, [&](Block& block) {
    block.set_sink(this);
    if (slide_.finish) slide_.finish(finish.state, finish.carry, block);
  });
  std::vector<Bytes> next = run(task::Fold{finish.window, {finish.carry, finish.value}});
  if (finish.window + 1 == env_.plan.decomposition.window_count()) {
    PlanState last;
    if (slide_.fold) last.values.set(slide_.merge_index, next.front());
    emit(env_.order.root(), round_of_window(finish.window), OutputPiece::last_plan_state,
         to_bytes(last));
  }
  return next;
}

std::vector<Bytes> TaskWorker::run(const task::CheckInput& /*check*/) {
  env_.host.enter_step(CallSite::loading);
  env_.host.check_input();
  return {};
}

std::vector<Bytes> TaskWorker::run(const task::LookAhead& ahead) {
  env_.host.enter_step(CallSite::loading);
  if (!slide_.look_ahead) return {};
  for (const std::int64_t window : ahead.windows)
    slide_.look_ahead(env_.plan.decomposition.in_window(window).window_bounds());
  return {};
}

void TaskWorker::with_first_block(std::int64_t window, std::size_t step,
                                  const std::function<void(Block&)>& use) const {
  const Decomposition blocks = env_.plan.decomposition.in_window(window);
  const MergedValues none;
  Block block(blocks, env_.order.root(), round_of_window(window),
              PlanContext(none, window, detail::place_of(step, {&window, 1})));
  use(block);
}

// The rows of a window follow all that its blocks have emitted.
void TaskWorker::emit(BlockId /*block*/, Round round, std::uint32_t output, Bytes piece) {
  teams_.give_piece(env_.self, {running_, PiecePlace{round, Emitter::after_local_steps}, output,
                                Blob::of(std::move(piece))});
}

}  // namespace bw
