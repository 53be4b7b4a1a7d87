#include "runtime/machine/input_host.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/statvfs.h>

namespace bw {
namespace {

detail::InputCounters own_counters;
detail::InputCounters* counters = &own_counters;
detail::WorkerContext* current_context = nullptr;
detail::InputService& (*get_service)() = nullptr;

}  // namespace

detail::InputCounters& detail::input_counters() { return *counters; }
detail::WorkerContext* detail::WorkerContext::current() { return current_context; }
void detail::InputService::install(InputService& (*get)()) { get_service = get; }

std::map<std::string, std::int64_t> total_input_counts(const detail::InputCounters& of_workers) {
  using Counters = detail::InputCounters;
  std::map<std::string, std::int64_t> totals;
  for (const auto& [name, counter] : {std::pair{"opens", &Counters::opens},
                                      {"reads", &Counters::reads},
                                      {"bytes_read", &Counters::bytes_read},
                                      {"bytes_mapped", &Counters::bytes_mapped},
                                      {"bytes_used", &Counters::bytes_used},
                                      {"chunks_inflated", &Counters::chunks_inflated},
                                      {"bytes_inflated", &Counters::bytes_inflated},
                                      {"bytes_spilled", &Counters::bytes_spilled},
                                      {"bytes_fetched", &Counters::bytes_fetched},
                                      {"fetches_abandoned", &Counters::fetches_abandoned}}) {
    totals[name] = own_counters.*counter + of_workers.*counter;
  }
  return totals;
}

InputMemory InputMemory::make(std::uint64_t budget_bytes, const fs::path& store) {
  const std::size_t bytes = budget_bytes + detail::WorkerContext::index_bytes;
  InputMemory made{try_map_shared(bytes), bytes};
  if (!made.mapping) return {};
  made.spill_file =
      std::make_shared<Fd>(open(through_held(store).c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct statvfs disk {};
  // The rest of the disk is left to checkpoints, which cannot be made again.
  if (fstatvfs(made.spill_file->get(), &disk) == 0)
    made.max_spilled_bytes = disk.f_bavail * disk.f_frsize / 2;
  return made;
}

InputHost::InputHost(HandleEvents handle_events, const JobSetup& job, const MachineSetup& machine,
                     InputMemory memory, IncarnationId incarnation, std::uint16_t slot,
                     const std::atomic<BlockId>& block, Send send)
    : handle_events_(std::move(handle_events)),
      job_(job),
      memory_(std::move(memory)),
      incarnation_(incarnation),
      slot_(slot),
      block_(block),
      send_(std::move(send)) {
  counters = &machine.profiles->input_counters();
  current_context = this;
  // A process that a callback forks may be killed at any time, so it must never take the lock of
  // the shared chunk cache.
  pthread_atfork(nullptr, nullptr, [] { current_context = nullptr; });
}

InputHost::~InputHost() { current_context = nullptr; }

bool InputHost::run_deferred() {
  if (deferred_.empty()) return false;
  for (const auto& event : std::exchange(deferred_, {})) event();
  return true;
}

void InputHost::set_placement(std::shared_ptr<const Placement> placement) {
  const auto is_all_here = [this](const Placement& one) {
    return std::ranges::all_of(one.ranges,
                               [this](auto& range) { return range.worker.machine == machine_; });
  };
  if (!placement_ || !is_all_here(*placement_) || !is_all_here(*placement)) ++placement_version_;
  placement_ = std::move(placement);
  own_blocks_.reset();
}

void InputHost::enter_window(std::int64_t window,
                             const std::shared_ptr<const Placement>& placement) {
  is_in_blocks_ = placement != nullptr;
  if (!is_in_blocks_) return;
  window_ = window;
  left_window_at_.reset();
  if (placement != placement_) set_placement(placement);
}

// A busy machine gives a worker its next window at once, and that may need the same chunks.
std::optional<std::int64_t> InputHost::recent_window() const {
  const bool is_idle = left_window_at_ && Clock::now() - *left_window_at_ > 1s;
  return is_idle ? std::nullopt : std::optional(window_);
}

void InputHost::on_view(std::shared_ptr<const View> view) {
  const std::shared_ptr<const View> before = std::exchange(view_, std::move(view));
  machine_ = view_->find_alive(incarnation_).value_or(machine_);
  if (!slides()) set_placement({view_, &view_->placement});
  if (!before) leave_window();  // The wait for the job to begin does not count as idleness.
  for (std::size_t i = 0; before && i < before->members.size(); ++i) {
    const Member& was = before->members[i];
    const Member& is = view_->members.at(i);
    if (was.alive && (!is.alive || is.worker_group.incarnation != was.worker_group.incarnation))
      tell_of_loss(MachineId(i));
  }
  for (InputMessage& early : std::exchange(from_later_epochs_, {})) on_message(std::move(early));
}

// The input service knows machines only by number, so it must never get a message from an earlier
// incarnation of a machine.
void InputHost::on_message(InputMessage message) {
  if (!view_ || message.epoch > view_->epoch)
    return from_later_epochs_.push_back(std::move(message));
  const std::optional<MachineId> machine = view_->find_alive(message.incarnation);
  if (!machine || get_service == nullptr) return;
  ++service_calls_;
  get_service().on_message({machine->value, message.slot}, message.header, message.payload);
}

void InputHost::on_broken(IncarnationId incarnation) {
  if (const auto machine = view_ ? view_->find_alive(incarnation) : std::nullopt)
    tell_of_loss(*machine);
}

void InputHost::tell_of_loss(MachineId machine) {
  ++service_calls_;
  if (get_service != nullptr) get_service().on_lost(machine.value);
}

std::optional<Duration> InputHost::step(bool is_idle) {
  return get_service != nullptr ? get_service().step(is_idle) : std::nullopt;
}

std::span<std::byte> InputHost::shared_memory() const {
  return {static_cast<std::byte*>(memory_.mapping.get()), memory_.bytes};
}

std::optional<BlockId> InputHost::running_block() const {
  if (std::this_thread::get_id() != thread_ || !is_running_blocks_ || !is_in_blocks_)
    return std::nullopt;
  return block_.load(std::memory_order_relaxed);
}

std::set<std::string_view> InputHost::inspected_paths(const detail::Plan& plan) {
  std::set<std::string_view> paths;
  if (!plan.rereadable) return paths;
  for (const auto& [path, stamp] : plan.rereadable->inspected) paths.insert(path);
  return paths;
}

bool InputHost::checks_file(const std::string& path) const { return checked_files_.contains(path); }

std::uint16_t InputHost::machine_of(BlockId block) const {
  return placement_->find(block).worker.machine.value;
}

bool InputHost::has_block(BlockId block) const {
  const WorkerId worker = placement_->find(block).worker;
  return worker.machine.value == machine() && worker.slot == slot_;
}

detail::Peer InputHost::peer_on(std::uint16_t machine) const {
  const std::size_t workers = view_->member(MachineId(machine)).worker_group.ports.size();
  return {machine, static_cast<std::uint16_t>(slot_ % workers)};
}

// Blocks are loaded in the order of their ids, and without windows that is when they read.
std::span<const BlockId> InputHost::own_blocks() const {
  if (own_blocks_) return *own_blocks_;
  std::vector<BlockId> ids;
  for (const Placement::Range& range : placement_->ranges) {
    if (range.worker != WorkerId{machine_, slot_}) continue;
    for (BlockId id = range.blocks.first; id < range.blocks.end; id = id + 1) ids.push_back(id);
  }
  if (decomposition().grid().windows) ids = morton_order(decomposition(), std::move(ids));
  return own_blocks_.emplace(std::move(ids));
}

void InputHost::send(detail::Peer to, Bytes header, Bytes payload) {
  const Member& member = view_->member(MachineId(to.machine));
  if (!member.alive) return;
  send_(member, to.slot,
        {view_->epoch, incarnation_, slot_, std::move(header), std::move(payload)});
}

bool InputHost::poll(Duration timeout) {
  const std::uint64_t before = service_calls_;
  handle_events_(timeout);
  return service_calls_ != before;
}

Duration InputHost::failure_timeout() const { return job_.settings.timeouts.failure; }

}  // namespace bw
