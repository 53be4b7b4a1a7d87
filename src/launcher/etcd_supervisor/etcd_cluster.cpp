// A member votes only with the disk on which it has always voted. One whose disk is lost, old or in
// doubt is removed by a quorum of the others, and a new member takes its seat. Without a quorum
// nothing is removed or wiped, since the disk may yet come back.

#include "launcher/etcd_supervisor/etcd_cluster.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <map>

#include "launcher/etcd_supervisor/certificates.hpp"
#include "launcher/etcd_supervisor/members.hpp"
#include "storage/ledger/etcd/gateway.hpp"
#include "storage/ledger/etcd/wire.hpp"
#include "storage/lock.hpp"
#include "storage/permissions.hpp"

namespace bw {
namespace storage {
namespace {

using namespace std::chrono_literals;

constexpr auto call_time = 400ms;   // how long `supervise` may wait for the members
constexpr auto repair_gap = 300ms;  // between tries to repair
constexpr auto quick_failure_time = 10s;
constexpr int max_quick_failures = 2;

Lock lock_in(const Path& dir) {
  Lock lock(dir / "lock");
  if (lock) return lock;
  throw BadInput(
      fmt::format(fmt::runtime(errno == EBUSY ? "the etcd in {} is in use: end its job first"
                                              : "cannot keep etcd in {}: choose another directory"),
                  dir.native()));
}

// A member runs in the cluster's directory, and so reaches it even if that is renamed.
std::string for_member(const Path& file) { return "/proc/self/cwd" / file.filename(); }

class LocalCluster final : public EtcdCluster {
 public:
  explicit LocalCluster(const Path& dir)
      : dir_(dir),
        etcd_(find_etcd()),
        held_(claim_directory(dir)),
        lock_(lock_in(dir)),
        certificates_(dir),
        members_(dir) {
    members_.formed ? resume() : form();
  }

  LedgerPlace place() const override {
    LedgerPlace place{.key = "blockwork",
                      .ca = certificates_.ca,
                      .certificate = certificates_.client,
                      .private_key = certificates_.client_key};
    for (const Seat& seat : members_.seats) place.endpoints.push_back(seat.client_url());
    return place;
  }

  void supervise() override {
    for (Seat& seat : members_.seats) watch(seat);
    if (Clock::now() >= next_repair_) {
      for (Seat& seat : members_.seats) {
        if (seat.process.running()) continue;
        repair(seat);
        next_repair_ = Clock::now() + repair_gap;
      }
    }
    members_.save();
  }

 private:
  void form() {
    for (Seat& seat : members_.seats) {
      wipe(seat);
      seat.client_port = unused_port();
      seat.peer_port = unused_port();
      seat.launched = true;
    }
    if (!certificates_.create() || !sync_ancestors(dir_) || !members_.save()) {
      throw JobFailed(fmt::format("cannot write in {}: is the disk full?", dir_.native()));
    }
    // A long gap between two looks at the clock means that the launcher was paused, with the
    // members.
    auto has_time = [left = Clock::duration(60s), last = Clock::now()]() mutable {
      left -= std::min<Clock::duration>(Clock::now() - last, 2 * call_time);
      last = Clock::now();
      return left > 0s;
    };
    for (Seat& seat : members_.seats) {
      // Members are started one by one, since those that start together each wait 2 s for an answer
      // from the others.
      launch(seat, "new");
      while (seat.process.running() && seat.disk.file_identity.empty() && has_time()) {
        std::this_thread::sleep_for(2ms);
        watch(seat);
      }
    }
    while (!members_.formed && count_running() >= 2 && has_time()) {
      members_.formed = has_quorum(Clock::now() + call_time);
      for (Seat& seat : members_.seats) watch(seat);
    }
    if (members_.formed && members_.save()) return;
    throw JobFailed(fmt::format("etcd did not start: see the logs in {}", dir_.native()));
  }

  void resume() {
    // The members of a killed launcher outlive its lock by a moment.
    const auto deadline = Clock::now() + 1s;
    int sound_disks = 0;
    for (Seat& seat : members_.seats) {
      while (!loopback_port_is_free(seat.peer_port) && Clock::now() < deadline) {
        std::this_thread::sleep_for(5ms);
      }
      if (!loopback_port_is_free(seat.client_port)) seat.client_port = unused_port();
      if (!seat.launched) continue;
      if (seat.disk.file_identity.empty()) seat.disk.observe(seat.data_dir);
      sound_disks += seat.disk.is_intact(seat.data_dir) ? 1 : 0;
    }
    if (sound_disks < 2) {
      throw JobFailed(fmt::format(
          "two of the three etcd disks in {} are lost or replaced: bring one back, or run anew",
          dir_.native()));
    }
    start_longest_logs_first();
    members_.save();
    // This spares the first reader a wait. Without a quorum, the job waits.
    if (has_quorum(Clock::now() + 5s)) stop_odd_member();
  }

  // A disk may have been rolled back in place while nobody watched. With a member that had lagged,
  // it would elect a leader that lacks commits. The longest log has them all, and wins among any
  // two.
  void start_longest_logs_first() {
    std::multimap<std::pair<std::uint64_t, std::uint64_t>, Seat*, std::greater<>> by_log;
    for (Seat& seat : members_.seats) {
      if (seat.launched && seat.disk.is_intact(seat.data_dir))
        by_log.emplace(end_of_log(seat.data_dir), &seat);
    }
    const auto deadline = Clock::now() + 60s;  // for a member that hangs on its disk
    for (const auto& [end, seat] : by_log) {
      while (end < by_log.begin()->first && count_running() == 2 && Clock::now() < deadline &&
             !has_quorum(Clock::now() + call_time)) {
        for (Seat& each : members_.seats) watch(each);
      }
      launch(*seat, "existing");
    }
  }

  // etcd checks its log, but not its database. Nobody writes before the job has resumed, so all
  // members must give the same answer. One that differs from both others is replaced.
  void stop_odd_member() {
    if (count_running() < std::ssize(members_.seats)) return;
    const auto deadline = Clock::now() + 10s;
    std::vector<std::optional<std::string>> contents;
    for (Seat& seat : members_.seats) {
      LedgerPlace alone = place();
      alone.endpoints = {seat.client_url()};
      std::optional<std::string> body;
      for (; !body && seat.process.running() && Clock::now() < deadline; watch(seat)) {
        body = Gateway(alone, 1s)
                   .call("/v3/kv/range", R"({"key":"AA==","range_end":"AA=="})", Clock::now() + 1s)
                   .body;
      }
      contents.push_back(parse_contents(body.value_or("")));
    }
    for (std::size_t odd = 0; odd < contents.size(); ++odd) {
      const std::optional<std::string>& next = contents[(odd + 1) % 3];
      if (!contents[odd] || !next || next != contents[(odd + 2) % 3] || next == contents[odd])
        continue;
      members_.seats[odd].process.kill();
      members_.seats[odd].quick_failures = max_quick_failures;
      has_quorum(Clock::now() + 5s);
      repair(members_.seats[odd]);
      members_.save();
    }
  }

  static void watch(Seat& seat) {
    if (!seat.process.running()) return;
    seat.disk.observe(seat.data_dir);
    // A member whose log has been deleted or replaced would go on acknowledging writes that are not
    // kept.
    if (!seat.disk.file_identity.empty() && !seat.disk.is_same_log(seat.data_dir))
      seat.process.kill();
    seat.process.poll();
    if (seat.process.running()) return;
    const bool quick = seat.process.gave_up() && Clock::now() < seat.started + quick_failure_time;
    seat.quick_failures = quick ? seat.quick_failures + 1 : 0;
  }

  // Takes one step toward restarting or replacing the member of a seat that has no process.
  void repair(Seat& seat) {
    if (!seat.launched) return admit(seat);
    const bool sound = seat.disk.is_intact(seat.data_dir);
    const bool is_beyond_repair = !sound || seat.quick_failures >= max_quick_failures;
    if (is_beyond_repair && has_quorum(Clock::now() + call_time)) {
      seat.launched = false;
      seat.peer_port = unused_port();
      if (!loopback_port_is_free(seat.client_port)) seat.client_port = unused_port();
    } else if (sound) {
      launch(seat, "existing");
    }
  }

  // Replaces a member: removes it from the cluster, adds a new one, wipes the disk and starts it.
  // The next step is always worked out from etcd's list of members, so it does not matter if a
  // call's result is unknown, or if the launcher dies between two steps.
  void admit(Seat& seat) {
    auto gateway = running_members();
    if (!gateway || !members_.save()) return;
    const auto deadline = Clock::now() + call_time;
    const auto list = gateway->call("/v3/cluster/member/list", "{}", deadline);
    const auto peers = parse_peers(list.body.value_or(""));
    if (!peers) return;
    for (const EtcdPeer& peer : *peers) {
      if (std::ranges::count(members_.seats, peer.url, &Seat::peer_url) > 0) continue;
      gateway->call("/v3/cluster/member/remove", fmt::format(R"({{"ID":"{}"}})", peer.id),
                    deadline);
      return;
    }
    if (std::ranges::count(*peers, seat.peer_url(), &EtcdPeer::url) == 0) {
      const auto request = fmt::format(R"({{"peerURLs":["{}"]}})", seat.peer_url());
      gateway->call("/v3/cluster/member/add", request, deadline);
      return;
    }
    seat.launched = wipe(seat);
    seat.launched = seat.launched && members_.save();
    if (seat.launched) launch(seat, "existing");
  }

  bool wipe(Seat& seat) const {
    seat.disk = {};
    seat.quick_failures = 0;
    std::error_code error;
    std::filesystem::remove_all(through_held(seat.data_dir), error);
    return !error && sync_directory(dir_);
  }

  void launch(Seat& seat, std::string_view cluster_state) const {
    std::vector<std::string> peers;
    for (const Seat& each : members_.seats) peers.push_back(each.name + "=" + each.peer_url());
    std::vector<std::string> command = {
        etcd_, "--name=" + seat.name, "--data-dir=" + for_member(seat.data_dir),
        "--listen-client-urls=" + seat.client_url(), "--advertise-client-urls=" + seat.client_url(),
        "--listen-peer-urls=" + seat.peer_url(), "--initial-advertise-peer-urls=" + seat.peer_url(),
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
        fmt::format("--initial-cluster-state={}", cluster_state), "--heartbeat-interval=50",
        "--election-timeout=500",
        "--pre-vote",  // a member that was paused does not depose the leader on waking
        "--max-request-bytes=10485760",
        // Without these two options, etcd keeps every version of the record and the coordinator
        // status, on disk and in memory.
        "--auto-compaction-retention=10s", "--snapshot-count=5000", "--logger=zap",
        "--log-level=error"};  // it warns about every request through the gateway
    for (const std::string side : {"--", "--peer-"}) {
      command.insert(command.end(), {side + "client-cert-auth",
                                     side + "trusted-ca-file=" + for_member(certificates_.ca),
                                     side + "cert-file=" + for_member(certificates_.member),
                                     side + "key-file=" + for_member(certificates_.member_key)});
    }
    seat.process.start(command, dir_ / (seat.name + ".log"));
    seat.started = Clock::now();
  }

  // Returns a client for the members that are running. It is made anew for each use, so that no
  // connection is open when the launcher forks.
  std::unique_ptr<Gateway> running_members() const {
    LedgerPlace running = place();
    running.endpoints.clear();
    for (const Seat& seat : members_.seats) {
      if (seat.process.running()) running.endpoints.push_back(seat.client_url());
    }
    return running.endpoints.size() >= 2 ? std::make_unique<Gateway>(running) : nullptr;
  }

  bool has_quorum(Clock::time_point deadline) const {
    const auto gateway = running_members();
    return gateway &&
           gateway->call(transaction_path, read_request(EtcdKeys("probe"), 0), deadline).body;
  }

  std::ptrdiff_t count_running() const {
    return std::ranges::count_if(members_.seats, [](auto& seat) { return seat.process.running(); });
  }

  std::uint16_t unused_port() const {
    for (;;) {
      const std::uint16_t port = pick_loopback_port();
      const auto has_it = [&](auto& seat) {
        return seat.client_port == port || seat.peer_port == port;
      };
      if (std::ranges::none_of(members_.seats, has_it)) return port;
    }
  }

  const Path dir_;
  const Path etcd_;
  const HeldFolder held_;
  const Lock lock_;
  const Certificates certificates_;
  Members members_;
  Clock::time_point next_repair_;
};

}  // namespace
}  // namespace storage

std::unique_ptr<EtcdCluster> EtcdCluster::start(const std::filesystem::path& dir) {
  return std::make_unique<storage::LocalCluster>(std::filesystem::absolute(dir));
}

}  // namespace bw
