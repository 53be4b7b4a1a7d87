#include "launcher/resources.hpp"

#include <fmt/format.h>

#include <thread>

#include "launcher/joining.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/memory.hpp"
#include "storage/ledger/blocking_ledger.hpp"

namespace bw {
namespace {

std::optional<Resources> given_out;

// The resources with which this machine took part in the job before, if it is being resumed. Each
// job of a resumed program that has a --dir is resumed from there.
std::optional<Resources> recorded_resources(const RunOptions& options, const Handover& handover) {
  if (!handover.node && handover.resume_dir.empty()) return std::nullopt;
  for (const std::string& dir : handover.node ? std::vector{handover.node->dir}
                                              : std::vector{options.dir, handover.resume_dir}) {
    try {
      if (!dir.empty()) return JobDir(dir).read().resources;
    } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it holds no job
    }
  }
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
    if (const auto agreed = agree_on_resources(registers, node.name, own, has_begun))
      return *agreed;
    if (!std::exchange(has_said, true)) say("the ledger does not answer; waiting for it");
    std::this_thread::sleep_for(Timeouts::ledger_retry / 2 + draw_ledger_backoff(node));
  }
}

}  // namespace

Resources own_resources(const RunOptions& options, const std::optional<NodeOptions>& node) {
  const int on_this_host = node ? 1 : std::max(options.machines, 1);
  const int asked = node && node->processes > 0 ? node->processes : options.processes;
  const int workers = asked > 0 ? asked : std::max(1, usable_cores() / on_this_host);
  const bool over_network = node && node->machines > 1;
  return {.machines = node ? node->machines : on_this_host,
          .workers = workers,
          .memory_bytes = options.memory_bytes.value_or(memory_bytes() / 4 * 3 / on_this_host),
          .over_network = over_network,
          .workers_per_core =
              over_network ? std::max(static_cast<int>(workers_per_core(workers)), 1) : 1};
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

std::optional<Resources> resources_given_out() { return given_out; }

Resources RunOptions::resources() const {
  const Handover handover = Handover::from_environment();
  if (handover.node && given_out) return *given_out;
  given_out = recorded_resources(*this, handover);
  const Resources own = own_resources(*this, handover.node);
  const Bytes topic = Bytes::copy_of("resources");
  if (given_out) {
    offer(topic, to_bytes(*given_out));
  } else if (handover.node) {
    given_out = from_bytes<Resources>(agree_on(*handover.node, topic, [&](auto& registers) {
      return to_bytes(resources_of_cluster(registers, *handover.node, own));
    }));
  } else {
    given_out = own;
  }
  return *given_out;
}

}  // namespace bw
