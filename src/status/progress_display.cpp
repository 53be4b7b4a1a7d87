#include "status/progress_display.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace bw {
namespace {

constexpr const char* erase_line = "\r\033[K";

std::string summary(const Status& status) {
  std::string text = fmt::format("{}, round {}, ", name_of(status.state), status.round.value);
  text += status.committed_round ? fmt::format("committed {}", status.committed_round->value)
                                 : "no commit";
  if (const std::uint64_t count = status.counters.recoveries; count > 0) {
    text += fmt::format(", {} {}", count, count == 1 ? "recovery" : "recoveries");
  }
  return text;
}

// The smallest box of cells around those blocks, such as "[0:16, 32:64]".
std::string where(const Decomposition& decomposition, const BlockRange& blocks) {
  Box box = decomposition.bounds(blocks.first);
  for (BlockId block = blocks.first; block < blocks.end; block = block + 1) {
    const Box bounds = decomposition.bounds(block);
    for (int axis = 0; axis < decomposition.axes(); ++axis) {
      box.lower[axis] = std::min(box.lower[axis], bounds.lower[axis]);
      box.upper[axis] = std::max(box.upper[axis], bounds.upper[axis]);
    }
  }
  std::vector<std::string> spans(decomposition.axes());
  for (int axis = 0; axis < decomposition.axes(); ++axis) {
    spans[axis] = fmt::format("{}:{}", box.lower[axis], box.upper[axis]);
  }
  return fmt::format("[{}]", fmt::join(spans, ", "));
}

std::string decimal_size(std::int64_t bytes) {
  const auto megabytes = static_cast<double>(bytes) / 1e6;
  return megabytes < 1000 ? fmt::format("{:.0f} MB", megabytes)
                          : fmt::format("{:.1f} GB", megabytes / 1000);
}

std::string rough_time(Seconds time) {
  if (time < 100s) return fmt::format("{:.0f} s", std::ceil(time.count()));
  return time < 100min ? fmt::format("{:.0f} min", time / 1min)
                       : fmt::format("{:.1f} h", time / 1h);
}

std::size_t terminal_columns() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

}  // namespace

ProgressDisplay::ProgressDisplay(const detail::Plan& plan, const JobDir& dir)
    : plan_(plan), dir_(dir), style_(style_for(plan)) {}

ProgressDisplay::Style ProgressDisplay::style_for(const detail::Plan& plan) {
  if (Handover::from_environment().pool) return Style::none;
  if (plan.on_progress) return Style::hook;
  // Set only by bench/long_records.py, which reads the command's progress to time it. It is off
  // because people cannot read it. It has no gain to measure, and no journal entry.
  if (std::getenv("BLOCKWORK_PROGRESS_AS_JSON") != nullptr) return Style::json;
  return isatty(STDERR_FILENO) != 0 ? Style::bar : Style::lines;
}

ProgressDisplay::~ProgressDisplay() {
  if (bar_drawn_) std::fputc('\n', stderr);
}

void ProgressDisplay::announce(std::string_view line) {
  if (std::exchange(bar_drawn_, false)) std::fputs(erase_line, stderr);
  say(line);
}

void ProgressDisplay::show(const Status& status, const Completion& completion,
                           const detail::InputCounters& input) {
  if (style_ == Style::none) return;
  if (health_news_.is_awaiting_retry(status, Clock::now())) return;
  if (status.state != JobState::failed) announce_changes(status);
  advance(status, completion);
  if (input.bytes_used == 0) reading_since_ = Clock::now();
  if (is_quiet() && (style_ == Style::lines || style_ == Style::bar)) {
    shown_ = status;
    return;
  }
  if (style_ != Style::lines) {
    draw_bar(details(status, completion, input));
  } else if (const std::string line = input.bytes_used > 0 && status.state == JobState::running
                                          ? details(status, completion, input)
                                          : summary(status);
             line != last_line_ &&
             (status.state != shown_.state || Clock::now() >= next_line_at_)) {
    if (status.state != JobState::starting && status.state != JobState::failed) say(line);
    last_line_ = line;
    next_line_at_ = Clock::now() + 1s;
  }
  shown_ = status;
}

void ProgressDisplay::announce_changes(const Status& status) {
  if (status.ledger_answers != shown_.ledger_answers) {
    announce(status.ledger_answers ? "the ledger answers again"
                                   : "the ledger does not answer; waiting for it");
  }
  for (const Status::Machine& machine : status.machines) {
    if (!machine.alive && lost_.insert(machine.name).second) {
      announce(machine.has_left ? machine.name + " has left" : "lost touch with " + machine.name);
    } else if (machine.alive && lost_.erase(machine.name) > 0) {
      announce(fmt::format("{} is back", machine.name));
    }
  }
  for (const std::string& line : health_news_.take(status)) announce(line);
  if (shown_.record && status.lineage > shown_.lineage) {
    const auto& round = status.record->lineage.first_round;  // it may have committed since
    announce(round ? fmt::format("the job goes on from round {}, the latest that is wholly there",
                                 *round)
                   : "the job has given up its commit, and loads its input again");
    for (const auto& kept : status.record->set_aside.lasting) {
      announce(fmt::format(
          "the lasting copy of round {} cannot be read; the job returns to it if that changes",
          kept->round.value));
    }
  }
  if (status.counters.recoveries > shown_.counters.recoveries) {
    announce(fmt::format("recovery {}: {} blocks moved", status.counters.recoveries,
                         status.counters.blocks_moved - shown_.counters.blocks_moved));
  }
  if (!status.waiting_for.empty() && status.waiting_for != shown_.waiting_for)
    announce("waiting for " + status.waiting_for);
  if (!status.missing.empty() && status.missing != shown_.missing) announce_pause(status);
  if (!status.no_room.empty() && shown_.no_room.empty()) announce("paused: " + status.no_room);
  if (!status.saving && shown_.saving && status.no_room.empty()) {
    announce("nothing more is being saved: too few machines have working stores");
  }
}

void ProgressDisplay::announce_pause(const Status& status) {
  constexpr std::size_t max_places = 20;
  announce(fmt::format("paused: no live copy of blocks {}, which were held by {}",
                       describe(status.missing), fmt::join(status.missing_holders, ", ")));
  for (const BlockRange& range : status.missing | std::views::take(max_places)) {
    if (plan_.steps.empty() || range.end.value > plan_.decomposition.block_count()) continue;
    announce(fmt::format("  blocks {} lie in cells {} of the grid", describe({range}),
                         where(plan_.decomposition, range)));
  }
  if (status.awaits_room_for_copy()) return;
  const std::string otherwise =
      status.redo_in
          ? fmt::format("if none has in {:.0f} s, it computes them again. To do that now",
                        status.redo_in->count())
          : "or, to load the input again";
  announce(fmt::format("the job goes on when a copy returns; {}: {}", otherwise,
                       command_on("restart", dir_.path())));
}

void ProgressDisplay::advance(const Status& status, const Completion& completion) {
  if (status.counters.recoveries > shown_.counters.recoveries) fraction_ = 0;
  fraction_ =
      status.state == JobState::done ? 1 : std::clamp(completion.fraction, fraction_, 0.99F);
  if (!start_ && completion.blocks > 0)
    start_ = {Clock::now(), status.committed_round ? fraction_ : 0};
}

std::string ProgressDisplay::details(const Status& status, const Completion& completion,
                                     const detail::InputCounters& input) const {
  if (plan_.steps.empty()) return summary(status);  // A pool's client knows only the ledger.
  const bool is_running = status.state == JobState::running;
  std::string text = is_running ? "" : summary(status);
  if (is_running)
    text = fmt::format("{}/{} {}", completion.blocks_done, completion.blocks,
                       plan_.slide ? "windows" : "blocks");
  if (const std::int64_t bytes = input.bytes_used; bytes > 0)
    text += fmt::format(", {} read", decimal_size(bytes));
  if (!is_running) return text;
  if (const Seconds time = Clock::now() - reading_since_; time > 1s) {
    const double rate = static_cast<double>(input.bytes_used) / time.count();
    text += fmt::format(", {}/s", decimal_size(std::llround(rate)));
  }
  if (start_ && Clock::now() - start_->first > 1s && fraction_ - start_->second > 0.01F) {
    const Seconds elapsed = Clock::now() - start_->first;
    text += fmt::format(", {} left",
                        rough_time(elapsed * (1 - fraction_) / (fraction_ - start_->second)));
  }
  return text + "; " + summary(status);
}

void ProgressDisplay::draw_bar(const std::string& text) {
  if (style_ == Style::hook) return plan_.on_progress(fraction_, text);
  if (style_ == Style::json) {
    std::fputs((nlohmann::json{{"fraction", fraction_}, {"text", text}}.dump() + "\n").c_str(),
               stderr);
    return;
  }
  constexpr int width = 10;
  std::string line = fmt::format("[{:-<{}}] {:3.0f}% {}",
                                 std::string(static_cast<std::size_t>(fraction_ * width), '#'),
                                 width, 100 * fraction_, text);
  line.resize(std::min(line.size(), terminal_columns() - 1));
  std::fputs((erase_line + line).c_str(), stderr);
  bar_drawn_ = true;
}

}  // namespace bw
