#include "runtime/machine/node_process.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <csignal>

#include "protocol/node.hpp"
#include "runtime/descendants.hpp"
#include "runtime/machine/blob_checker.hpp"
#include "runtime/machine/errand_runner.hpp"
#include "runtime/machine/event_log.hpp"
#include "runtime/machine/greeter.hpp"
#include "runtime/machine/heap.hpp"
#include "runtime/machine/node_connection.hpp"
#include "runtime/machine/workers.hpp"
#include "storage/store/run_mark.hpp"
#include "storage/store/save_marks.hpp"
#include "transport/tcp/tcp_transport.hpp"
#include "transport/udp/probe_socket.hpp"

namespace bw {
namespace {

// A message is dropped if this much is already queued for its node. A large message may join a
// longer queue, since the node that asked for it waits longer before it asks again.
constexpr std::uint64_t max_queued_bytes(Lane lane, std::uint64_t message_bytes) {
  return lane == Lane::control ? 4 << 20 : (512 << 20) + 16 * message_bytes;
}

volatile std::sig_atomic_t asked_to_stop = 0;

Fd listen_as_node(const Network& network) {
  if (network.node_port == 0) {
    return listen_on(network.listen, {network.first_port, network.last_port});
  }
  return listen_on(network.listen, {network.node_port, network.node_port});
}

class NodeProcess final : public NodeHost {
 public:
  NodeProcess(const JobSetup& job, const MachineSetup& machine, int event_socket, Fd listening)
      : event_socket_(event_socket),
        has_own_launcher_(machine.has_own_launcher),
        grace_(job.settings.timeouts.grace),
        memory_(*machine.memory),
        self_{machine.name,
              machine.has_own_launcher ? job.instance : NodeInstanceId(random_number()),
              Address{machine.network.advertise, bound_port(listening)}, machine.store, getpid()},
        log_(machine.log, machine.name),
        store_(open_store(machine.store, post())),
        stored_run_(storage::run_of_store(machine.store)),
        stored_marks_(storage::save_marks(machine.store)),
        ledger_(open_ledger(job.ledger, post())),
        lasting_setup_(job.lasting),
        orphaned_stores_(job.lasting.reads_orphaned_stores ? open_orphaned_stores(post())
                                                           : nullptr),
        probes_(job.secret, self_.instance, bound_endpoint(listening.get())),
        transport_(
            io_, job.secret, gauge_[0], node_name(self_.address), std::move(listening),
            [this](const Bytes& body) { receive(from_bytes<NodeMessage>(body)); },
            job.settings.timeouts),
        workers_(io_, job, machine, gauge_[0],
                 {[this](std::uint16_t slot, FromWorker&& message) {
                    node_.on_worker_message(slot, std::move(message));
                  },
                  [this](const std::string& what, std::optional<Crash> crash) {
                    note(Event::worker_ended, what);
                    node_.on_worker_lost(crash);
                  }}),
        node_(job.plan, job.settings, self_, machine.is_bootstrap_node, *this),
        fault_triggers_(job.fault_triggers),
        errands_(job.plan) {
    if (job.joining.greets_on >= 0) greeter_.emplace(io_, gauge_[0], job, self_.address);
  }

  void run(const Joining& joining) {
    note(Event::node_started, node_name(self_.address));
    node_.start(joining.record, joining.peer);
    schedule_tick(Timeouts::tick);
    if (has_own_launcher_) listen_to_launcher();
    io_.run();
  }

  Time now() override { return Clock::now().time_since_epoch(); }
  Duration calendar_time() override { return std::chrono::system_clock::now().time_since_epoch(); }
  std::uint64_t random() override { return random_number(); }
  Store& store() override { return *store_; }
  std::optional<RunId> stored_run() override { return stored_run_; }
  std::span<const SaveMark> stored_marks() override { return stored_marks_; }
  Ledger& ledger() override { return *ledger_; }
  LastingPlace* lasting_place(RunId run) override {
    if (!lasting_place_ && !lasting_setup_.place.empty())
      lasting_place_ = open_lasting_place(lasting_setup_, run, post());
    return lasting_place_.get();
  }
  OrphanedStores* orphaned_stores() override { return orphaned_stores_.get(); }
  void send_probe(const Address& node, const Probe& probe) override {
    probes_.send(tcp_endpoint(node.host, node.port), probe);
  }
  void set_idle(bool is_idle) override { probes_.set_idle(is_idle); }
  void tick_soon() override { ticker_.cancel(); }  // which runs its handler
  std::uint64_t take_arrived_bytes() override { return gauge_[0].take_arrived_bytes(); }
  Congestion take_measured_congestion() override { return gauge_[0].take_measured(); }
  void allow_for(Congestion congestion) override { gauge_[0].allow_for(congestion); }
  WorkerGroup start_workers(IncarnationId incarnation) override {
    return workers_.start(incarnation);
  }
  void tell_worker(std::uint16_t slot, ToWorker message) override { workers_.tell(slot, message); }
  WorkerSample sample_worker(std::uint16_t slot) override { return workers_.sample(slot); }
  KernelSample ask_kernel(std::uint16_t slot) override { return workers_.ask_kernel(slot); }
  ProcessorUse processor_use() override { return workers_.processor_use(); }
  void refuse(Failure why) override { send_event(event_socket_, {.refusal = std::move(why)}); }

  void output_grew(const OutputNews& news) override {
    unsent_output_ = news;
    pass_on_output();
  }

  void published(const Published& word) override { send_event(event_socket_, {.published = word}); }

  void others_reached(Round round) override {
    for (; !fault_triggers_.empty() && round > fault_triggers_.front().round;
         fault_triggers_ = fault_triggers_.subspan(1))
      fault_triggers_.front().trip();
  }

  void ended(const Record&) override { pass_on_record(); }

  void note(Event event, const std::string& detail) override {
    log_.write(event, detail);
    if (event == Event::cas_unknown) count_failed_swap();
  }

  void send(const Address& node, Lane lane, NodeMessage message) override {
    if (node == self_.address) {
      asio::post(io_, [this, message = std::move(message)]() mutable {
        node_.on_message(std::move(message));
      });
      return;
    }
    std::optional<NodeConnection>& connection = connections_[{node, lane}];
    if (!connection) connection.emplace(connect(node, lane));
    Frame frame = make_frame(message);
    if (connection->queued_bytes() <= max_queued_bytes(lane, frame.bytes()))
      connection->send(message, std::move(frame));
  }

  std::optional<Duration> time_since_part_from(const Address& node) override {
    return transport_.time_since_part_from(node_name(node));
  }

 private:
  Post post() {
    return [this](std::function<void()> completion) { asio::post(io_, std::move(completion)); };
  }

  std::unique_ptr<Connection> connect(const Address& node, Lane lane) {
    const Destination to{node_name(node), node.host, node.port,
                         lane == Lane::control ? Traffic::control : Traffic::bulk};
    return transport_.connect(to, [this, node, lane](std::string_view) {
      connections_.erase({node, lane});
      node_.on_broken(node, lane);
    });
  }

  void run_errand(const ErrandWanted& wanted) {
    errands_.run(wanted, [this, to = wanted.reply_to, serial = wanted.serial](auto result) {
      asio::post(io_, [this, to, done = ErrandDone{self_.address, serial, std::move(result)}] {
        send(to, Lane::bulk, done);
      });
    });
  }

  // A blob that does not match its checksum counts as one that the sender does not have.
  void receive(NodeMessage message) {
    if (const auto* wanted = std::get_if<ErrandWanted>(&message)) return run_errand(*wanted);
    const auto* given = std::get_if<BlobGiven>(&message);
    if (given == nullptr || !given->blob) return node_.on_message(std::move(message));
    Blob blob{given->hash, *given->blob, given->checksum};
    check_blob(io_, std::move(blob), [this, checked = *given](bool matches) mutable {
      if (!matches) {
        note(Event::blob_damaged, "a replica from another machine did not match its checksum");
        checked.blob.reset();
      }
      node_.on_message(std::move(checked));
    });
  }

  void schedule_tick(Duration wait) {
    ticker_.expires_after(wait);
    ticker_.async_wait([this, rest = wait - Timeouts::tick](const asio::error_code&) {
      for (const ProbeSocket::Arrival& one : probes_.take_arrivals())
        node_.on_probe(one.probe, Clock::now() - one.at);
      handle_stop_request();
      if (memory_.is_filling_up()) malloc_trim(0);  // Free the buffers that checkpoints have used.
      workers_.tick(rest);
      const Duration next_wait = node_.tick();
      pass_on_record();
      pass_on_output();
      if (greeter_) greeter_->tick(node_.record());
      schedule_tick(next_wait);
    });
  }

  // The launcher speaks only once.
  void listen_to_launcher() {
    launcher_.assign(dup(event_socket_));
    launcher_.async_wait(asio::posix::descriptor_base::wait_read, [this](const asio::error_code&) {
      while (const std::optional<NodeEvent> event = receive_event(event_socket_)) {
        if (event->published) node_.on_message(*event->published);
      }
    });
  }

  void pass_on_output() {
    if (unsent_output_ && send_event(event_socket_, {.output = unsent_output_}))
      unsent_output_.reset();
  }

  // Most launchers do not read the ledger, so what could not be sent is tried again.
  void pass_on_record() {
    const Record& record = node_.record();
    if (has_own_launcher_ && passed_on_ != record.version &&
        send_event(event_socket_, {.record = record}))
      passed_on_ = record.version;
    if (record.outcome && !has_told_of_end_)
      has_told_of_end_ = send_event(event_socket_, {.ended = true});
  }

  // A compare-and-swap is tried again only after a read has been answered, so the launcher sees
  // nothing amiss.
  void count_failed_swap() {
    constexpr std::uint64_t worth_saying = 20;
    const std::uint64_t version = node_.record().version;
    if (std::exchange(failing_at_, version) != version) failed_swaps_ = 0;
    if (++failed_swaps_ != worth_saying) return;
    say(self_.name + ": the ledger answers, but takes no writes; waiting for it. Is it full?");
  }

  void handle_stop_request() {
    if (asked_to_stop == 0) return;
    if (!leave_at_) {
      leave_at_ = Clock::now() + grace_;
      node_.on_notice();
    }
    const Record& record = node_.record();
    const bool has_left = record.view && record.view->has_left(self_.instance);
    if (Clock::now() > *leave_at_) _exit(has_left ? 0 : 1);
    // A local machine has no launcher of its own to end it. It first passes the record on.
    if (!has_own_launcher_ && (has_left || record.may_stop.contains(self_.instance)))
      leave_at_ = std::min(*leave_at_, Clock::now() + Timeouts::status_interval);
  }

  int event_socket_;
  bool has_own_launcher_;
  Duration grace_;
  const MachineMemory& memory_;
  std::uint64_t passed_on_ = 0;  // the version of the last record that the launcher was sent
  bool has_told_of_end_ = false;
  std::optional<OutputNews> unsent_output_;
  std::uint64_t failing_at_ = 0;  // the version that `failed_swaps_` have tried to follow
  std::uint64_t failed_swaps_ = 0;
  NodeInfo self_;
  BackgroundLog log_;
  SharedArray<CongestionGauge> gauge_{1};
  asio::io_context io_{1};
  asio::steady_timer ticker_{io_};
  asio::posix::stream_descriptor launcher_{io_};
  std::unique_ptr<Store> store_;
  std::optional<RunId> stored_run_;
  std::vector<SaveMark> stored_marks_;
  std::unique_ptr<Ledger> ledger_;
  LastingSetup lasting_setup_;
  std::unique_ptr<LastingPlace> lasting_place_;
  std::unique_ptr<OrphanedStores> orphaned_stores_;
  ProbeSocket probes_;
  TcpTransport transport_;
  std::map<std::pair<Address, Lane>, std::optional<NodeConnection>> connections_;
  std::optional<Greeter> greeter_;
  Workers workers_;
  std::optional<Clock::time_point> leave_at_;
  Node node_;
  std::span<const FaultTrigger> fault_triggers_;
  ErrandRunner errands_;
};

void prepare_process() {
  // A terminal sends SIGINT to every process, but only the launcher decides what to do about it.
  std::signal(SIGINT, SIG_IGN);
  const auto on_notice = [](int) { asked_to_stop = 1; };
  std::signal(SIGTERM, on_notice);
  if (handler_of(SIGUSR1) == SIG_DFL) std::signal(SIGUSR1, on_notice);
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
  // A file that may not grow should be handled like a full disk, and not kill the node.
  std::signal(SIGXFSZ, SIG_IGN);
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_NPROC}) {
    rlimit limit{};
    getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(resource, &limit);
  }
}

}  // namespace

std::string node_name(const Address& address) {
  return fmt::format("{}:{}", address.host, address.port);
}

void run_node(const JobSetup& job, const MachineSetup& machine, int event_socket) {
  prepare_process();
  keep_freed_blobs(job.memory_bytes);
  machine.pids[0] = getpid();
  try {
    NodeProcess(job, machine, event_socket, listen_as_node(machine.network)).run(job.joining);
  } catch (const BadInput& error) {
    send_event(event_socket, {Failure{OutcomeKind::bad_input, machine.name + ": " + error.what()}});
  } catch (const JobFailed& error) {
    send_event(event_socket, {Failure{OutcomeKind::failed, machine.name + ": " + error.what()}});
  }
}

}  // namespace bw
