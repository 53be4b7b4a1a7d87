#pragma once

#include "protocol/node.hpp"
#include "world/lasting.hpp"
#include "world/ledger.hpp"
#include "world/worker_process.hpp"
#include "world/writer.hpp"

namespace bw::sim {

// The real Node, on a simulated host.
class NodeProcess final : public Process, private NodeHost {
 public:
  NodeProcess(World& world, Machine& machine, NodeInfo info);

  const NodeInfo info;
  const Time booted;
  const bool has_word;  // the analyst's, that nothing has changed
  const Ticket ticket;

  void start();
  const Record& record() const { return node_->record(); }
  void kill();  // its workers too
  void save_soon();
  void on_notice();

  bool has_ended() const { return ended_; }
  bool is_writing() const { return writer_.is_behind(); }
  // As its launcher does, once it has published the result.
  void tell_published();
  bool is_published() const { return is_published_; }  // as far as it has heard
  const std::vector<WorkerProcess*>& worker_group() const {
    return worker_group_;
  }                                                          // of the latest incarnation
  std::deque<WorkerProcess>& workers() { return workers_; }  // of every incarnation

  // Each is dropped if the worker's incarnation is over by the time that it arrives.
  void hear(WorkerProcess& worker, Time when, FromWorker message);
  void lose(WorkerProcess& worker, Time when, std::optional<Crash> crash);

 private:
  Time now() override;
  Duration calendar_time() override;
  void note(Event event, const std::string& detail) override;
  std::uint64_t random() override;
  Store& store() override;
  std::span<const SaveMark> stored_marks() override { return stored_marks_; }
  Ledger& ledger() override { return ledger_; }
  LastingPlace* lasting_place(RunId run) override;
  OrphanedStores* orphaned_stores() override;
  void send(const Address& node, Lane lane, NodeMessage message) override;
  void send_probe(const Address& node, const Probe& probe) override;
  void set_idle(bool is_idle) override { is_idle_ = is_idle; }
  std::uint64_t take_arrived_bytes() override;
  Congestion take_measured_congestion() override;
  void allow_for(Congestion /*congestion*/) override {}  // here a slow connection never breaks
  WorkerGroup start_workers(IncarnationId incarnation) override;
  void tell_worker(std::uint16_t slot, ToWorker message) override;
  WorkerSample sample_worker(std::uint16_t slot) override {
    return worker_group_.at(slot)->sample();
  }
  KernelSample ask_kernel(std::uint16_t slot) override {
    return worker_group_.at(slot)->kernel_sample();
  }
  ProcessorUse processor_use() override;
  void tick_soon() override { until_tick_ = {}; }
  void output_grew(const OutputNews& news) override;
  void ended(const Record& record) override;
  void published(const Published& word) override;
  void refuse(Failure why) override;

  void tick();
  Connection& connection_to(const Address& node, Lane lane);

  World& world_;
  LedgerClient ledger_;
  LastingConnection lasting_{world_, *this};
  std::vector<SaveMark> stored_marks_;
  std::map<std::pair<Address, Lane>, Connection*> connections_;
  std::deque<WorkerProcess> workers_;
  std::vector<WorkerProcess*> worker_group_;
  std::vector<std::pair<Probe, Time>> arrivals_;
  Duration until_tick_{};
  bool ended_ = false;
  bool is_idle_ = false;
  bool is_published_ = false;
  Writer writer_;
  std::optional<Node> node_;
};

}  // namespace bw::sim
