#include "protocol/segments/keeper.hpp"

#include <fmt/format.h>

#include <bit>
#include <ranges>

#include "base/require.hpp"
#include "protocol/segments/lanes.hpp"

namespace bw {
namespace {

using Kind = ValueName::Kind;

ValueName name_of_input(const DealtAttempt& dealt, Kind kind) {
  ValueName name{kind, dealt.first};
  if (dealt.must_take)
    name.digest = kind == Kind::seam ? dealt.must_take->seam : dealt.must_take->carry;
  return name;
}

}  // namespace

Keeper::Keeper(NodeContext& context, ReplicaManager& replica_manager, PieceList& pieces)
    : context_(context),
      pieces_(pieces),
      runner_(context, replica_manager, [this] { advance(); }),
      exchange_(context, [this](const ValueName& name) { return find_own(name); }),
      saver_(context, replica_manager, runner_, [this] { advance(); }) {}

void Keeper::on_new_workers(const WorkerGroup& group) {
  incarnation_ = group.incarnation;
  self_.reset();
  runner_.on_new_workers(group);
  drop_all();
}

void Keeper::drop_all() {
  open_.clear();
  accepted_.clear();
  deal_ = nullptr;
  looking_ = nullptr;
  saver_.reset();
  saver_.set_wanted(false);
}

void Keeper::on_record(const Record& record) {
  const Record before = std::exchange(record_, record);
  self_ = record.view->find_alive(incarnation_);
  if (self_) runner_.on_admitted(*self_);
  exchange_.on_view(record.view);
  saver_.on_record(record);
  if (!before.view || before.generation == record.generation) return;

  deal_ = nullptr;
  if (before.view->rolled_back != record.view->rolled_back) drop_all();
  if (before.view->epoch != record.view->epoch) open_.merge(accepted_);
  for (Works* works : {&open_, &accepted_})
    works->erase(works->begin(), works->lower_bound(committed_windows(record)));
  if (self_) runner_.tidy();  // so that no worker runs a dropped task in the new epoch
}

void Keeper::on_deal(std::shared_ptr<const Deal> deal) {
  if (!deal || !self_ || deal->incarnation != incarnation_) return;
  deal_ = std::move(deal);
  windows_to_come_ = deal_->windows_to_come;
  Works before = std::exchange(open_, {});
  for (const DealtAttempt& dealt : deal_->attempts) {
    auto known = before.extract(dealt.first);
    if (known && known.mapped().attempt.dealt().id == dealt.id) open_.insert(std::move(known));
    if (!accepted_.contains(dealt.first)) take(dealt);
  }
  if (deal_->save_at && !saver_.shards()) {
    const Attempt& last = std::prev(accepted_.lower_bound(*deal_->save_at))->second.attempt;
    const SlideValue* seam = last.find({Kind::seam, *deal_->save_at});
    const SlideValue* carry = last.find({Kind::carry, *deal_->save_at});
    BW_REQUIRE(seam != nullptr && carry != nullptr);
    saver_.save({*seam, *carry});
  }
  if (!deal_->attempts.empty() && deal_->attempts.front().is_accepted) trim();
  tick();
}

void Keeper::take(const DealtAttempt& dealt) {
  const auto entry =
      open_.try_emplace(dealt.first, context_.plan, runner_, dealt, *record_.view, *self_).first;
  Work& work = entry->second;
  if (work.attempt.on_dealt(dealt)) {
    context_.host.note(
        Event::edge_differs,
        fmt::format("window {} took a seam or a carry that does not count", dealt.first));
    work.scanner.reset();
  }
  if (!dealt.is_accepted) return;
  BW_REQUIRE(accepted_.empty() || accepted_.rbegin()->first < dealt.first);
  for (const OutputPiece& piece : work.attempt.accept()) pieces_.add_stored(piece);
  accepted_.insert(open_.extract(entry));
}

// A seam is kept until its successor is committed, in case that has to be computed again. If
// commits are too rare for that, the oldest go. The last stays, since its successor may need it
// yet.
void Keeper::trim() {
  std::uint64_t bytes = 0;
  for (auto& [first, work] : accepted_ | std::views::reverse | std::views::drop(1)) {
    bytes += work.attempt.held_bytes();
    if (bytes <= context_.settings.log_budget_bytes) continue;
    work.attempt.trim();
    work.scanner.reset();
  }
}

void Keeper::on_done(std::uint16_t slot, const TaskDone& done) {
  runner_.on_done(slot, done);
  advance();
}

void Keeper::on_wanted(const ValuesWanted& wanted) {
  for (const ValueName& name : wanted.names) {
    if (name.kind == Kind::work && open_.contains(name.first))
      open_.at(name.first).attempt.on_work_wanted();
  }
  exchange_.on_wanted(wanted);
}

void Keeper::on_given(const ValuesGiven& given) {
  exchange_.on_given(given);
  if (!given.values.empty()) advance();
}

void Keeper::tick() {
  if (!self_) return;
  ask_for_values();
  advance();
}

void Keeper::ask_for_values() {
  std::vector<ValueSource> needs;
  bool needs_commit = false;
  for (const auto& [first, work] : open_) {
    const DealtAttempt& dealt = work.attempt.dealt();
    const auto need = [&](Kind kind) {
      if (dealt.predecessor) needs.push_back({name_of_input(dealt, kind), *dealt.predecessor});
      needs_commit = needs_commit || dealt.first == committed_windows(record_);
    };
    if (work.attempt.lacks_work()) needs.push_back({work.attempt.name_of_work(), *dealt.donor});
    if (work.attempt.lacks_seam()) need(Kind::seam);
    if (work.attempt.lacks_carry() && dealt.must_take) need(Kind::carry);
    work.scanner.list_needs(needs);
  }
  std::erase_if(needs, [&](const ValueSource& source) {
    return source.machine == self_ || !record_.view->member(source.machine).alive;
  });
  exchange_.want(needs);
  saver_.set_wanted(needs_commit);
}

// The scan comes first, since other machines wait for it. New windows come last.
void Keeper::advance() {
  if (!self_) return;
  runner_.tidy();
  if (deal_ && deal_->check_through) saver_.check_input(*deal_->check_through);
  const ValueExchange::Find find_any = [this](const ValueName& name) { return find(name); };
  for (auto& [first, work] : open_) {
    supply(work.attempt);
    work.scanner.advance(find_any);
  }
  for (auto& [first, work] : open_) work.attempt.join_and_finish();
  exchange_.serve();
  start_computing();
  look_ahead();
}

void Keeper::supply(Attempt& attempt) {
  if (attempt.lacks_work()) {
    if (const SlideValue* work = exchange_.fetched(attempt.name_of_work()))
      attempt.take_work(*work);
  }
  if (!attempt.lacks_seam() && !attempt.lacks_carry()) return;
  const DealtAttempt& dealt = attempt.dealt();
  if (saver_.restored() && dealt.first == committed_windows(record_)) {
    attempt.offer_seam(saver_.restored()->seam);
    attempt.offer_carry(saver_.restored()->carry);
  }
  if (const SlideValue* seam = find(name_of_input(dealt, Kind::seam))) attempt.offer_seam(*seam);
  if (const SlideValue* carry = find(name_of_input(dealt, Kind::carry)))
    attempt.offer_carry(*carry);
}

// A window has one worker, unless there is no room for so many windows, or too few are left to keep
// all cores busy.
void Keeper::start_computing() {
  const std::int64_t cores = runner_.cores();
  const std::int64_t lanes = count_lanes(context_.plan, cores);
  const std::int64_t blocks = context_.block_count();
  bool has_room = true;
  for (auto& [first, work] : open_) {
    Attempt& attempt = work.attempt;
    // Reserves may come before the lowest segment that is not accepted, which needs no room.
    if (!has_room && !attempt.dealt().must_take) continue;
    if (attempt.count_queued() > 0 && !attempt.dealt().team.empty()) {
      attempt.compute_next(0);
      continue;
    }
    while (attempt.count_queued() > 0) {
      const std::int64_t free = runner_.free_cores();
      if (free == 0 || runner_.count_computing() >= lanes) return;
      if (!attempt.dealt().must_take &&
          is_full(runner_.count_computing() * runner_.window_bytes())) {
        has_room = false;
        break;
      }
      const std::int64_t left = count_queued() + windows_to_come_;
      const auto share = static_cast<std::int64_t>(
          std::bit_ceil(static_cast<std::uint64_t>(divide_up(cores, left))));
      const std::int64_t least = std::clamp(share, cores / lanes, cores);
      if (free < std::min(least, blocks)) return;
      const std::int64_t free_lanes = lanes - runner_.count_computing();
      attempt.compute_next(std::min(std::max(least, free / std::min(left, free_lanes)), blocks));
    }
  }
}

void Keeper::look_ahead() {
  if (!context_.plan.slide->look_ahead || looking_ || !runner_.can_run()) return;
  const std::int64_t most = std::max<std::int64_t>(count_lanes(context_.plan, runner_.cores()),
                                                   context_.plan.slide->hints.windows_ahead);
  std::vector<std::int64_t> next;
  for (const auto& [first, work] : open_) {
    // Each machine of a team would read the whole window.
    if (!work.attempt.dealt().team.empty()) continue;
    for (std::int64_t window = work.attempt.next_queued();
         window < work.attempt.dealt().end && std::ssize(next) < most; ++window)
      next.push_back(window);
  }
  std::erase_if(looked_at_, [&](auto window) { return !std::ranges::binary_search(next, window); });
  // One task has them all, since workers that wait for their input are seldom free for another.
  std::erase_if(next, [&](auto window) { return !looked_at_.insert(window).second; });
  if (next.empty()) return;
  looking_ = runner_.run(task::LookAhead{std::move(next)},
                         [this](const TaskRunner::Made&) { looking_ = nullptr; });
}

// A value belongs to the segment that ends where it does, or to the one that begins there.
const SlideValue* Keeper::find_own(const ValueName& name) const {
  for (const Works* works : {&accepted_, &open_}) {
    auto work = works->upper_bound(name.end);
    for (int tried = 0; tried < 2 && work != works->begin(); ++tried) {
      --work;
      if (const SlideValue* value = work->second.attempt.find(name)) return value;
      if (const SlideValue* value = work->second.scanner.find(name)) return value;
    }
  }
  return nullptr;
}

const SlideValue* Keeper::find(const ValueName& name) const {
  const SlideValue* own = find_own(name);
  return own != nullptr ? own : exchange_.fetched(name);
}

std::int64_t Keeper::count_queued() const {
  std::int64_t count = 0;
  for (const auto& [first, work] : open_) count += work.attempt.count_queued();
  return count;
}

std::int64_t Keeper::end_of_computed() const {
  std::int64_t end = 0;
  for (const Works* works : {&open_, &accepted_}) {
    for (const auto& [first, work] : *works) {
      if (!work.attempt.only_helps() && work.attempt.report().computed > 0)
        end = std::max(end, work.attempt.dealt().end);
    }
  }
  return end;
}

bool Keeper::is_full(std::uint64_t bytes_to_come) const {
  std::uint64_t bytes = bytes_to_come;
  for (const auto& [first, work] : open_) bytes += work.attempt.held_bytes();
  return bytes > context_.settings.max_waiting_bytes * count_lanes(context_.plan, runner_.cores());
}

void Keeper::add_to(Heartbeat& heartbeat) const {
  Progress& progress = heartbeat.progress;
  progress.generation = self_ ? record_.generation : Generation();
  progress.recovering = false;
  progress.finished = deal_ && deal_->is_last &&
                      (!deal_->check_through || deal_->check_through == saver_.checked_through());
  progress.slowest.reset();
  if (!open_.empty() || !accepted_.empty()) {
    progress.slowest = Round(progress.finished ? context_.plan.decomposition.window_count()
                                               : committed_windows(record_));
  }
  heartbeat.shards = saver_.shards();
  heartbeat.needs.merge(saver_.needs());

  SlideReport& report = heartbeat.slide;
  for (const auto& [first, work] : open_) {
    if (!work.attempt.only_helps()) report.attempts.push_back(work.attempt.report());
  }
  if (!accepted_.empty()) report.listed_through = accepted_.rbegin()->second.attempt.dealt().end;
  report.checked_through = saver_.checked_through();
  report.window_seconds = runner_.window_seconds();
  report.windows_timed = runner_.windows_timed();
  report.window_bytes = runner_.window_bytes();
  report.is_computing = runner_.count_computing() > 0;
  report.is_full = is_full();
}

void Keeper::list_blobs(std::vector<Hash>& blobs) const {
  runner_.list_blobs(blobs);
  for (const Works* works : {&open_, &accepted_}) {
    for (const auto& [first, work] : *works) work.attempt.list_blobs(blobs);
  }
}

// The coordinator of a large job cannot afford to hear of every step of every segment at once.
bool is_news(const SlideReport& now, const SlideReport& before, const Settings& settings) {
  using Stage = AttemptReport::Stage;
  if (now.checked_through != before.checked_through) return true;
  const bool has_queue = std::ranges::count(now.attempts, Stage::queued, &AttemptReport::stage) > 0;
  if (!has_queue && now.listed_through != before.listed_through) return true;
  const Stage least = settings.has_relays() && has_queue ? Stage::finished : Stage::computed;
  return std::ranges::any_of(now.attempts, [&](const AttemptReport& one) {
    if (one.stage < least) return false;
    const auto was =
        std::ranges::lower_bound(before.attempts, one.first, {}, &AttemptReport::first);
    return was == before.attempts.end() || *was != one;
  });
}

}  // namespace bw
