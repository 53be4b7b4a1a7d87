#pragma once

#include <blockwork/detail/worker_context.hpp>
#include <set>
#include <thread>

#include "protocol/messages/worker.hpp"
#include "runtime/machine/setup.hpp"

namespace bw {

// A message between the input services of two workers. The protocol never sees it.
struct InputMessage {
  Epoch epoch;  // the sender's
  IncarnationId incarnation;
  std::uint16_t slot = 0;
  Bytes header;
  Bytes payload;
};

// What is behind WorkerContext::shared_memory() and spill_space(). A node makes it before it forks
// a set of workers. Either part is empty if the system refuses.
struct InputMemory {
  static InputMemory make(std::uint64_t budget_bytes, const fs::path& store);

  std::shared_ptr<void> mapping;
  std::size_t bytes = 0;
  std::shared_ptr<const Fd> spill_file = std::make_shared<Fd>();
  std::uint64_t max_spilled_bytes = 0;
};

// Implements blockwork/detail/worker_context.hpp for a worker process. It is the process's current
// context for as long as it lives.
//
// A callback that waits for input runs the worker's event loop, so that chunks keep moving. The
// protocol must not be entered from inside a callback, so its events are deferred until the
// callback returns.
class InputHost final : public detail::WorkerContext {
 public:
  using Send = std::function<void(const Member& machine, std::uint16_t slot, InputMessage)>;
  // Handles the frames that have arrived, after waiting up to `timeout` for the first.
  using HandleEvents = std::function<void(Duration timeout)>;

  // `block` is where the worker writes the block whose callback it enters.
  InputHost(HandleEvents handle_events, const JobSetup& job, const MachineSetup& machine,
            InputMemory memory, IncarnationId incarnation, std::uint16_t slot,
            const std::atomic<BlockId>& block, Send send);
  InputHost(const InputHost&) = delete;
  ~InputHost();

  // Calls `step`, which runs callbacks, and then handles the events that were deferred meanwhile.
  bool run_blocks(const auto& step) {
    is_running_blocks_ = true;
    const bool has_more = step();
    is_running_blocks_ = false;
    return run_deferred() || has_more;
  }
  // Calls `event` now, or after the running callback if there is one.
  void between_callbacks(auto event) {
    is_running_blocks_ ? void(deferred_.emplace_back(std::move(event))) : event();
  }

  // As those of WorkerHost.
  void enter_window(std::int64_t window, const std::shared_ptr<const Placement>& placement);
  void leave_window() { left_window_at_ = Clock::now(); }

  // These may be called at any time, even inside a callback.
  void on_view(std::shared_ptr<const View> view);
  void on_message(InputMessage message);
  void on_broken(IncarnationId incarnation);
  std::optional<Duration> step(bool is_idle);  // as InputService::step

  std::span<std::byte> shared_memory() const override;
  detail::SpillSpace spill_space() const override {
    return {memory_.spill_file->get(), memory_.max_spilled_bytes};
  }
  int workers() const override { return job_.workers; }
  int spare_cores() const override { return job_.cores_per_worker() - 1; }
  std::optional<BlockId> running_block() const override;
  const Decomposition& decomposition() const override { return job_.plan.decomposition; }
  bool checks_file(const std::string& path) const override;
  std::uint32_t epoch() const override { return view_->epoch.value; }
  std::uint32_t placement_version() const override { return placement_version_; }
  bool slides() const override { return job_.plan.slide.has_value(); }
  std::optional<std::int64_t> recent_window() const override;
  std::uint16_t machine() const override { return machine_.value; }
  std::uint16_t machine_of(BlockId block) const override;
  bool has_block(BlockId block) const override;
  detail::Peer peer_on(std::uint16_t machine) const override;
  std::span<const BlockId> own_blocks() const override;
  void send(detail::Peer to, Bytes header, Bytes payload) override;
  bool poll(Duration timeout) override;
  bool can_poll() const override { return running_block() && view_->members.size() > 1; }
  Duration failure_timeout() const override;

 private:
  static std::set<std::string_view> inspected_paths(const detail::Plan& plan);
  bool run_deferred();
  void set_placement(std::shared_ptr<const Placement> placement);
  void tell_of_loss(MachineId machine);

  HandleEvents handle_events_;
  const JobSetup& job_;
  InputMemory memory_;
  IncarnationId incarnation_;
  std::uint16_t slot_;
  const std::atomic<BlockId>& block_;
  Send send_;
  std::thread::id thread_ = std::this_thread::get_id();
  std::shared_ptr<const View> view_;  // may be newer than the protocol's
  MachineId machine_;
  std::shared_ptr<const Placement> placement_;  // that view's, or that of the latest window
  std::uint32_t placement_version_ = 0;
  bool is_in_blocks_ = true;  // rather than in a task that belongs to no block
  std::int64_t window_ = 0;
  std::optional<Clock::time_point> left_window_at_;
  mutable std::optional<std::vector<BlockId>> own_blocks_;  // in that view, once they are asked for
  bool is_running_blocks_ = false;
  std::vector<std::function<void()>> deferred_;
  std::vector<InputMessage> from_later_epochs_;
  std::uint64_t service_calls_ = 0;
  std::set<std::string_view> checked_files_ = inspected_paths(job_.plan);
};

// The input counters for the job's outcome, by name. Each is the sum of this process's and its
// workers'.
std::map<std::string, std::int64_t> total_input_counts(const detail::InputCounters& of_workers);

}  // namespace bw
