// The real Dealer, with 1,000 made-up machines that finish one segment in each lane in each turn.
#include <blockwork/sliding.hpp>
#include <random>

#include "coordinator/coordinator_rig.hpp"

namespace bw {
TEST(DealerBench, AMillionSegments) {
  const int machines = 1000, cores = atoi(getenv("CORES"));
  const double turn = atof(getenv("TURN"));
  const std::int64_t total = 1000000;
  Job<int> job(RunOptions{}, {.blocks = {total, 1}, .windows = {{.axis = 0}}});
  job.load([](const Block&) { return 0; }, Rereadable());
  slide(job, [&] { job.each([](int&) {}); })
      .join([](int&) { return 1; }, [](std::vector<int>& kept) { return std::ssize(kept); })
      .merge([](std::int64_t& n) { return n; }, 0, std::plus());
  RecordingNodeHost host;
  const Settings settings{.machines = machines, .timeouts = Timeouts::for_job(machines)};
  NodeContext context{detail::plan_of(job), settings, TestCluster::node(0), host};
  auto view = std::make_shared<View>();
  view->epoch = view->rolled_back = Epoch(2);
  view->coordinator = TestCluster::node(0);
  view->placement.ranges.push_back({{BlockId(0), BlockId(1)}, {MachineId(0), 0}, Epoch(2)});
  Record record{.version = 9, .generation = Generation(5), .view = view};
  std::vector<Heartbeat> beats;
  for (int m = 0; m < machines; ++m) {
    WorkerGroup group{IncarnationId(100 + m), {1}, {1}};
    group.ports.resize(cores);
    group.cores = cores;
    view->members.push_back({TestCluster::node(m), group});
    beats.push_back({.node = TestCluster::node(m), .incarnation = group.incarnation, .version = 9});
  }
  FailureDetector detector(context, *view, PreviousCoordinator());
  LinkMonitor links{400ms, 5s};
  Standings standings;
  ReplicaPlanner replicas(links);
  OutputDriver output;
  Dealer dealer(host, record, replicas, output);
  std::vector<std::map<AttemptId, Time>> done_at(machines);
  std::mt19937 random(1);
  double spent = 0, longest = 0;
  std::int64_t segments = 0;
  for (int tick = 0; dealer.position().round.value < total; ++tick, context.now += 25ms) {
    for (int m = tick % 8; m < machines; m += 8) {
      Heartbeat& beat = beats[m];
      if (const auto deal = dealer.deal_of(MachineId(m))) {
        beat.slide.attempts.clear();
        for (int busy = 0; const DealtAttempt& one : deal->attempts) {
          using enum AttemptReport::Stage;
          if (one.is_accepted) {
            beat.slide.listed_through = one.end;
            continue;
          }
          if (!done_at[m].contains(one.id) && busy < cores) {
            const Seconds time(turn * (one.end - one.first) * (0.7 + random() % 600 / 1e3));
            done_at[m][one.id] = context.now + std::chrono::round<Duration>(time);
            ++segments, ++beat.slide.windows_timed;
          }
          const auto stage = !done_at[m].contains(one.id) ? queued : done_at[m][one.id] <= context.now ? finished : begun;
          busy += stage == begun;
          beat.slide.attempts.push_back({one.id, one.first, one.end, stage, std::uint32_t(stage == finished ? one.end - one.first : 0)});
        }
      }
      beat.slide.window_seconds = turn;
      beat.progress = {.generation = record.generation, .slowest = Round()};
      ++beat.serial;
      detector.on_heartbeat(beat);
    }
    detector.review(*view);
    Notes notes;
    const ClusterSnapshot cluster(context, record, {9, 9}, detector, standings, notes);
    const auto start = clock();
    dealer.update(cluster, {}, {});
    if (dealer.is_checkpoint_open()) {
      const Record before = record;
      record.generation = record.generation + 1;
      record.commit = std::make_shared<Commit>(Commit{.round = dealer.round_to_commit()});
      dealer.on_record(before, record);
    }
    const double took = (clock() - start) / 1e6;
    spent += took, longest = std::max(longest, took);
    if (tick % 4000 == 400) fmt::print(stderr, "{} s: {} accepted, {:.1f} s\n", tick / 40, dealer.position().round.value, spent);
  }
  fmt::print("{} cores: {} segments in {:.0f} s, ideally {:.0f}; dealer {:.1f} s, longest {:.3f}\n", cores, segments,
             Seconds(context.now).count(), total * (turn + 0.1) / machines / cores, spent, longest);
}
}  // namespace bw
