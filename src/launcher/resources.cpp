#include "launcher/resources.hpp"

#include <fmt/format.h>

#include <mutex>
#include <thread>

#include "job/pool_dir.hpp"
#include "job/program_dir.hpp"
#include "launcher/joining.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/memory.hpp"
#include "storage/ledger/blocking_ledger.hpp"

namespace bw {
namespace {

std::mutex given_out_mutex;
std::map<std::string, Resources> given_out;

// What the answer depends on, apart from the host. All jobs on a real machine get one answer.
std::string request_of(const RunOptions& options, const Handover& handover) {
  if (handover.node) return "node";
  return fmt::format("{},{},{}", options.machines, options.processes,
                     options.memory_bytes.value_or(0));
}

// The resources with which this machine took part in the job before, if it is being resumed.
std::optional<Resources> recorded_resources(const RunOptions& options,
                                            const Handover& handover) try {
  const std::string request = request_of(options, handover);
  if (!handover.node) return earlier_resources(options, request);
  const JobFile file = JobDir(handover.node->dir).read();
  const auto found = file.resources_by_request.find(request);
  return found == file.resources_by_request.end() ? std::nullopt : std::optional(found->second);
} catch (const BadInput&) {  // it holds no job
  return std::nullopt;
}

// A job cannot begin without its ledger either, so this waits for it.
Resources resources_of_cluster(storage::Registers& registers, const NodeOptions& node,
                               const Resources& own) {
  check_ledger(node.ledger);
  const auto has_begun = [&]() -> std::optional<bool> {
    const std::optional<Ledger::Entry> entry = storage::blocking_ledger(node.ledger)->read(0);
    return entry ? std::optional(entry->version > 0) : std::nullopt;
  };
  for (bool has_said = false;;) {
    check_ledger_version(node);
    if (const auto agreed = agree_on_resources(registers, node.name, own, has_begun))
      return *agreed;
    if (!std::exchange(has_said, true)) say("the ledger does not answer; waiting for it");
    std::this_thread::sleep_for(Timeouts::ledger_retry / 2 + draw_ledger_backoff(node));
  }
}

}  // namespace

Resources own_resources(const RunOptions& options, const std::optional<NodeOptions>& node) {
  const int on_this_host =
      node ? Handover::from_environment().machines_on_host() : std::max(options.machines, 1);
  const int asked = node && node->processes > 0 ? node->processes : options.processes;
  const int workers = asked > 0 ? asked : std::max(1, usable_cores() / on_this_host);
  const bool over_network = node && node->machines > on_this_host;
  return {.machines = node ? node->machines : on_this_host,
          .workers = workers,
          .memory_bytes = options.memory_bytes.value_or(memory_bytes() / 4 * 3 / on_this_host),
          .over_network = over_network,
          .workers_per_core = over_network ? std::max(workers / usable_cores(), 1) : 1};
}

// A job that was refused for want of memory may be launched again with more, on the same ledger. So
// until the job has begun, a machine that comes back with other resources starts a new agreement,
// in the next register.
std::optional<Resources> agree_on_resources(storage::Registers& registers,
                                            const std::string& machine, const Resources& own,
                                            const std::function<std::optional<bool>()>& has_begun) {
  using storage::Durable;
  const auto name_of = [](int generation) { return fmt::format("resources-{}", generation); };
  const Bytes offer = to_bytes(own);
  for (int generation = 0;; ++generation) {
    const std::optional<Bytes> next = registers.read(name_of(generation + 1));
    if (!next) return std::nullopt;
    if (!next->empty()) continue;
    const std::optional<Bytes> earlier_offer =
        registers.propose(name_of(generation) + "-machine-" + machine, offer, Durable::yes);
    const std::optional<Bytes> agreed = registers.propose(name_of(generation), offer, Durable::yes);
    if (!earlier_offer || !agreed) return std::nullopt;
    const std::optional<bool> is_final = *earlier_offer == offer ? true : has_begun();
    if (!is_final) return std::nullopt;
    if (*is_final) return from_bytes<Resources>(*agreed);
  }
}

std::map<std::string, Resources> resources_given_out() {
  const std::lock_guard lock(given_out_mutex);
  return given_out;
}

Resources RunOptions::resources() const {
  const std::lock_guard lock(given_out_mutex);
  const Handover handover = Handover::from_environment();
  if (!pool.empty() && !check && !handover.node) {
    Resources theirs = PoolDir(pool).resources();
    theirs.memory_bytes = memory_bytes.value_or(theirs.memory_bytes);
    return theirs;
  }
  const std::string request = request_of(*this, handover);
  if (handover.node && given_out.contains(request)) return given_out.at(request);
  std::optional<Resources> answer = recorded_resources(*this, handover);
  const Resources own = own_resources(*this, handover.node);
  const Bytes topic = Bytes::copy_of("resources");
  if (answer) {
    offer(topic, to_bytes(*answer));
  } else if (handover.node) {
    answer = from_bytes<Resources>(agree_on(*handover.node, topic, [&](auto& registers) {
      return to_bytes(resources_of_cluster(registers, *handover.node, own));
    }));
  }
  return given_out[request] = answer.value_or(own);
}

}  // namespace bw
