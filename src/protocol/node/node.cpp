#include "protocol/node.hpp"

#include "protocol/relay.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_progress_reports = 50ms;
constexpr std::size_t crashes_remembered = 8;
constexpr Duration lag_remembered_at_least = 20s;
constexpr Duration backlog_remembered = 1500ms;

bool is_news(const Report& now, const Report& before) {
  const auto key = [](const Report& r) {
    return std::tuple(r.life, r.version, r.deaf, r.parts.has_value(), r.result.has_value(),
                      r.checking, r.store_failing, r.save_soon, r.unreachable.size(), r.crowding);
  };
  return key(now) != key(before) || now.holds != before.holds || now.needs != before.needs ||
         now.output.synced != before.output.synced || is_news(now.progress, before.progress);
}

}  // namespace

Node::Node(const detail::Plan& plan, const Settings& settings, NodeInfo self, bool founder,
           NodeHost& host)
    : context_{plan, settings, std::move(self), host},
      ledger_(context_, [this](const Record& before) { on_record(before); }),
      succession_(context_, ledger_, founder),
      keeper_(context_, [this] { report(); }),
      saver_(context_, keeper_),
      restorer_(context_) {
  const auto list_blobs = [this](std::vector<Hash>& blobs) {
    pieces_.list_blobs(blobs);
    return output_.list_blobs(blobs);
  };
  const auto on_missing = [this](Hash blob) {
    pieces_.on_missing(blob);
    output_.on_missing(blob);
  };
  keeper_.set_guests({list_blobs, on_missing});
}

void Node::start() {
  context_.host_time = context_.host.now();
  begin_life();
  tick();
}

void Node::tick() {
  context_.wind_clock();
  if (record().ending) return;
  gauge_crowding();
  // Most often one of them has died, and it is worth waiting to hear where.
  if (workers_split_at_ && context_.now - *workers_split_at_ >= context_.timeouts().after_break())
    on_worker_lost(std::nullopt);
  for (std::size_t slot = 0; slot < progress_.size(); ++slot) {
    callback_timer_.observe(slot, context_.host.callback_mark(slot), context_.now);
  }
  succession_.tick();
  keeper_.tick();
  output_.tick();
  for_each_transfer([](Transfer& transfer) { transfer.tick(); });
  std::erase_if(outages_, [&](auto& one) {
    return context_.now - one.second.last >
           context_.crowding().stretched(context_.timeouts().outage_gap());
  });
  if (coordinator_) coordinator_->tick();
  report();
}

// A lag is remembered for as long as the job had run, since a recovery may take that long to come
// back to the round that crowded the link.
void Node::gauge_crowding() {
  const Crowding measured = context_.host.take_measured_crowding();
  Crowding& here = context_.crowding_here;
  if (measured.backed_up) backed_up_until_ = context_.now + backlog_remembered;
  here.backed_up = context_.now < backed_up_until_;
  if (context_.now > lag_until_) here.lag_ms = 0;
  if (measured.lag() > pace::tolerable_lag && measured.lag_ms >= here.lag_ms) {
    if (here.lag_ms == 0) context_.host.note("lag", "a link is crowded, so waits are lengthened");
    here.lag_ms = measured.lag_ms;
    lag_until_ = context_.now + std::max(context_.now, lag_remembered_at_least);
  }
  context_.host.allow_for(context_.crowding());
}

void Node::on_message(NodeMessage message) {
  context_.wind_clock();
  if (record().ending) return;
  if (auto* report = std::get_if<Report>(&message)) {
    if (coordinator_) coordinator_->on_report(std::move(*report));
  } else if (auto* update = std::get_if<Update>(&message)) {
    if (auto next = apply_update(std::move(*update), record())) ledger_.learn(std::move(*next));
  } else if (auto* directive = std::get_if<Directive>(&message)) {
    on_directive(std::move(*directive));
  } else if (const auto* support = std::get_if<Support>(&message)) {
    succession_.on_support(*support);
  } else if (const auto* wanted = std::get_if<BlobsWanted>(&message)) {
    keeper_.serve(*wanted);
  } else if (const auto* pieces_wanted = std::get_if<PiecesWanted>(&message)) {
    pieces_.serve(*pieces_wanted);
  } else if (const auto* pieces_given = std::get_if<PiecesGiven>(&message)) {
    output_.on_pieces(*pieces_given);
  } else if (const auto* asked = std::get_if<EchoWanted>(&message)) {
    context_.host.send(asked->reply_to, asked->lane, NetworkProbe::answer(*asked));
  } else if (const auto* echo = std::get_if<Echo>(&message)) {
    if (coordinator_) coordinator_->on_echo(*echo);
  } else {
    on_blob(std::get<BlobGiven>(message));
  }
}

void Node::on_broken(const Address& node, Lane lane) {
  context_.wind_clock();
  if (lane == Lane::bulk) {
    for_each_transfer([&](Transfer& transfer) { transfer.on_broken(node); });
    outages_.try_emplace(node, Outage{context_.now, {}}).first->second.last = context_.now;
  } else if (coordinator_) {
    coordinator_->on_broken(node);
  } else if (record().view && node == record().view->coordinator.address) {
    succession_.on_coordinator_broken();
  }
}

void Node::on_record(const Record& before) {
  const View& view = *record().view;
  if (!before.view || before.view->coordinator.boot != view.coordinator.boot) {
    const Deposed deposed{before.view ? before.view->coordinator.boot : Boot(),
                          succession_.silence()};
    succession_.on_coordinator_heard(false);
    coordinator_.reset();
    if (view.coordinator.boot == context_.self.boot) {
      coordinator_.emplace(context_, ledger_, deposed);
    }
  }
  if (record().ending) {
    if (coordinator_) coordinator_->on_record(before);
    if (!before.ending) context_.host.ended(record());
    return;
  }

  relay(context_, before, record());
  output_.on_record(record());
  keeper_.on_record(record());
  restorer_.on_record(record());
  if (record().generation != before.generation) {
    cut_ = {};
    pieces_.on_generation(record());
    saver_.begin(record(), *crew_);
  }
  if (before.view && before.view->epoch != view.epoch) outages_.clear();

  const bool named = std::ranges::count(view.members, crew_->life,
                                        [](const Member& member) { return member.crew.life; }) > 0;
  if (view.find_alive(crew_->life)) {
    admitted_ = true;
    give_orders();
  } else if (admitted_ || named) {
    context_.host.note("rejoin", "this machine was evicted, and starts afresh");
    begin_life();
  }
  if (coordinator_) coordinator_->on_record(before);
  if (early_directive_) on_directive(*std::exchange(early_directive_, std::nullopt));
  report();
}

void Node::on_directive(Directive directive) {
  if (directive.to != context_.self.boot) return;
  if (directive.version > record().version) {
    early_directive_ = std::move(directive);
    return;
  }
  const std::pair stamp(directive.version, directive.serial);
  if (directive.version != record().version || stamp <= directive_seen_ || record().ending) return;
  directive_seen_ = stamp;
  context_.crowding_anywhere = directive.crowding;
  succession_.on_coordinator_heard(directive.powerless);
  keeper_.on_errands(directive.errands);
  output_.on_assignment(directive.output);
  if (std::exchange(cut_, directive.cut) != directive.cut) give_orders();
  report();
}

// Its sender's store checked it against its hash, and the frame guarded it from there. Hashing a
// large blob again here would hold up the heartbeat.
void Node::on_blob(const BlobGiven& given) {
  for_each_transfer([&](Transfer& transfer) { transfer.on_blob(given); });
}

void Node::for_each_transfer(const std::function<void(Transfer&)>& visit) {
  keeper_.for_each_transfer(visit);
  restorer_.for_each_transfer(visit);
  output_.for_each_transfer(visit);
}

void Node::on_worker_message(std::uint16_t slot, FromWorker message) {
  context_.wind_clock();
  if (record().ending) return;
  if (auto* saved = std::get_if<Saved>(&message)) {
    const bool is_result = saved->kind == Saved::Kind::result;
    saver_.on_saved(slot, std::move(*saved));
    if (!is_result) return;
  } else if (auto* emitted = std::get_if<Emitted>(&message)) {
    return pieces_.on_emitted(slot, std::move(*emitted));
  } else if (const auto* all = std::get_if<AllSaved>(&message)) {
    saver_.on_all_saved(*all);
  } else if (const auto* wanted = std::get_if<RestoreWanted>(&message)) {
    restorer_.on_wanted(slot, *wanted);
  } else if (const auto* taken = std::get_if<Taken>(&message)) {
    restorer_.on_taken(slot, *taken);
  } else {
    progress_[slot] = std::get<Progress>(std::move(message));
    if (!workers_split_at_ && progress_[slot].unreachable.contains(crew_->life))
      workers_split_at_ = context_.now;
    saver_.on_progress(progress_);
  }
  report();
}

void Node::on_worker_lost(std::optional<Crash> crash) {
  context_.wind_clock();
  if (record().ending) return;
  context_.host.note("worker-lost",
                     "a worker died or stopped, so all of this machine's start afresh");
  if (crash) {
    crash->life = crew_->life;
    crashes_.push_back(*crash);
    if (crashes_.size() > crashes_remembered) crashes_.erase(crashes_.begin());
  }
  begin_life();
  report();
}

void Node::save_soon() {
  save_after_commits_ = record().tally.commits;
  report();
}

void Node::begin_life() {
  crew_ = std::make_shared<Crew>(context_.host.start_workers(Life(context_.host.random())));
  admitted_ = false;
  workers_split_at_.reset();
  workers_epoch_ = {};
  progress_.assign(crew_->ports.size(), {});
  callback_timer_.restart(crew_->ports.size());
  saver_.begin(record(), *crew_);
  restorer_.forget_workers();
  pieces_.on_new_workers(crew_->life);
}

void Node::give_orders() {
  if (!admitted_) return;
  Orders orders{nullptr, record().generation, std::nullopt, record().schedules, cut_};
  if (std::exchange(workers_epoch_, record().view->epoch) != record().view->epoch) {
    orders.view = record().view;
  }
  if (record().commit) orders.commit = {record().commit->generation, record().commit->round};
  for (std::size_t slot = 0; slot < progress_.size(); ++slot)
    context_.host.tell_worker(slot, orders);
}

Report Node::make_report() const {
  Report report;
  report.node = context_.self;
  report.serial = reported_.serial + 1;
  report.deaf = !coordinator_ && succession_.deaf();
  report.crew = admitted_ ? nullptr : crew_;
  report.life = crew_->life;
  report.version = record().version;
  report.progress = progress_.front();
  for (const Progress& progress : std::span(progress_).subspan(1))
    combine(report.progress, progress);
  report.parts = saver_.parts();
  report.saved_bytes = saver_.saved_bytes();
  report.costs = saver_.costs();
  report.result = saver_.result();
  report.pieces = saver_.pieces();
  report.holds = keeper_.holds();
  report.needs = restorer_.needs();
  report.unreachable = std::exchange(report.progress.unreachable, {});
  for (const auto& [address, outage] : outages_) {
    if (outage.last - outage.first <
        context_.crowding().stretched(context_.timeouts().outage_is_partition()))
      continue;
    for (const Member& member : record().view->members) {
      if (member.node.address == address) report.unreachable.insert(member.crew.life);
    }
  }
  report.checking = keeper_.checking();
  report.store_failing = keeper_.failing();
  report.takes_copies = keeper_.writable();
  report.save_soon = save_after_commits_ == record().tally.commits;
  report.crashes = crashes_;
  report.callbacks = callback_timer_.times(context_.now);
  report.crowding = context_.crowding_here;
  report.progress.doubt = report.progress.doubt || pieces_.has_lost_a_piece();
  report.output.pieces_made = pieces_.size();
  output_.add_to(report);
  return report;
}

void Node::report() {
  if (!record().view || record().ending) return;
  Report report = make_report();
  const Duration age = context_.now - reported_at_;
  const bool has_moved = report.progress.slowest != reported_.progress.slowest ||
                         report.progress.load.has_value() != reported_.progress.load.has_value() ||
                         report.output.pieces_made != reported_.output.pieces_made;
  if (!is_news(report, reported_) &&
      age < (has_moved ? between_progress_reports : context_.timeouts().heartbeat())) {
    return;
  }
  reported_ = report;
  reported_at_ = context_.now;
  context_.host.send(record().view->coordinator.address, Lane::control, std::move(report));
}

}  // namespace bw
