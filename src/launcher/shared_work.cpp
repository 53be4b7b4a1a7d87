#include "launcher/shared_work.hpp"

#include <fmt/format.h>

#include <blockwork/block.hpp>
#include <thread>

#include "launcher/joining.hpp"
#include "runtime/fingerprint.hpp"

namespace bw {
namespace {

using storage::Durable;

struct Unanswered {};

Bytes answered(std::optional<Bytes> answer) {
  if (!answer) throw Unanswered();
  return std::move(*answer);
}

struct Publication {
  std::int64_t made_at_ms = 0;  // by the wall clock of its machine
  std::optional<Bytes> result;  // none if it failed there, or is too large
};

std::int64_t wall_clock_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace

SharedWork::SharedWork(storage::Registers& registers, std::string machine,
                       const ComputePart& compute, Timeouts timeouts)
    : registers_(registers),
      machine_(std::move(machine)),
      compute_(compute),
      timeouts_(timeouts),
      token_(to_bytes(random_number())) {}

std::vector<Bytes> SharedWork::run(const Bytes& topic, std::size_t parts) {
  std::vector<std::optional<Bytes>> found(parts);
  try {
    join(topic);
    const std::size_t first = digest_of(to_bytes(machine_)) % std::max<std::size_t>(parts, 1);
    for (std::size_t i = 0; i < parts; ++i) {
      const std::size_t part = (first + i) % parts;
      if (claim(name_of("claim0", part))) found[part] = compute_and_publish(part);
    }
    started_at_ = Clock::now();
    for (std::size_t part = 0; part < parts; ++part) {
      if (!found[part]) found[part] = await(part);
    }
  } catch (const Unanswered&) {  // NOLINT(bugprone-empty-catch): the rest is computed below
  }
  std::vector<Bytes> results;
  for (std::size_t part = 0; part < parts; ++part) {
    results.push_back(found[part] ? *found[part] : compute_(part));
  }
  return results;
}

// The files may have been corrected since an earlier launch with this ledger. So results are shared
// only among machines that have been launched equally often.
void SharedWork::join(const Bytes& topic) {
  const std::string name = fmt::format("{:016x}", digest_of(topic));
  for (int launch = 0; prefix_.empty(); ++launch) {
    if (claim(fmt::format("{}-{}-machine-{}", name, launch, machine_))) {
      prefix_ = fmt::format("{}-{}", name, launch);
    }
  }
}

bool SharedWork::claim(const std::string& name) {
  return answered(registers_.propose(name, token_, Durable::no)) == token_;
}

Bytes SharedWork::compute_and_publish(std::size_t part) {
  const auto publish = [&](std::optional<Bytes> result) {
    registers_.propose(name_of("result", part), to_bytes(Publication{wall_clock_ms(), result}),
                       Durable::no);
  };
  try {
    Bytes result = compute_(part);
    const bool fits = result.size() < storage::Registers::max_value_bytes - 64;
    publish(fits ? std::optional(result) : std::nullopt);
    return result;
  } catch (const std::exception&) {
    publish(std::nullopt);  // the fault may be this machine's, so the others see for themselves
    throw;
  }
}

// The machine that claimed it may be dead, or merely slow. So one other takes over, and yet another
// each time that the wait has doubled.
std::optional<Bytes> SharedWork::await(std::size_t part) {
  Duration timeout = timeouts_.takeover;
  for (int takeovers = 0;;) {
    if (const Bytes bytes = answered(registers_.read(name_of("result", part))); !bytes.empty()) {
      const auto [made_at_ms, result] = from_bytes<Publication>(bytes);
      const bool is_recent = std::abs(wall_clock_ms() - made_at_ms) < timeouts_.max_age / 1ms;
      return is_recent ? result : std::nullopt;
    }
    const Duration waited = Clock::now() - started_at_;
    if (waited >= timeout) {
      timeout *= 2;
      if (claim(name_of(fmt::format("claim{}", ++takeovers), part))) {
        return compute_and_publish(part);
      }
    }
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 4, bw::Timeouts::shared_work_min_poll,
                                                     bw::Timeouts::shared_work_max_poll));
  }
}

std::string SharedWork::name_of(std::string_view kind, std::size_t part) const {
  return fmt::format("{}-{}-{}", prefix_, kind, part);
}

std::vector<Bytes> share_work(const Bytes& topic, std::size_t parts, const ComputePart& compute) {
  if (!has_several_hosts() || detail::running_job != 0) {
    std::vector<Bytes> results;
    for (std::size_t part = 0; part < parts; ++part) results.push_back(compute(part));
    return results;
  }
  const NodeOptions node = *Handover::from_environment().node;
  const Bytes work = to_bytes(topic, parts, program_contents());
  return from_bytes<std::vector<Bytes>>(agree_on(node, work, [&](storage::Registers& registers) {
    return to_bytes(SharedWork(registers, node.name, compute, {}).run(work, parts));
  }));
}

bool has_several_hosts() {
  const std::optional<NodeOptions> node = Handover::from_environment().node;
  return node && node->machines > 1;
}

}  // namespace bw
