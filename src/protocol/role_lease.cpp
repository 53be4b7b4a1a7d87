#include "protocol/role_lease.hpp"

#include <fmt/format.h>

#include <blockwork/serialize.hpp>

#include "base/require.hpp"

namespace bw {

void LeaseRenewal::tick(Registers& registers, Time now, std::uint64_t progress) {
  if (std::exchange(progress_, progress) != progress) progressed_at_ = now;
  if (now - progressed_at_ < registers.scaled(stall_timeout_))
    registers.overwrite(claim_, to_bytes(now.count()));
}

RoleLease::Answer RoleLease::refresh(Time now) {
  if (!heard_at_) heard_at_ = now;
  const std::size_t known = entries_.size();
  do {
    const std::optional<Bytes> next = registers_.read(name_of(entries_.size() + 1));
    if (!next) {
      heard_at_ = now;  // the holder may be unable to reach the ledger too
      return Answer::unanswered;
    }
    if (next->empty()) break;
    learn(*next, now);
  } while (!is_done());

  if (!role_.is_brief && !entries_.empty() && !is_done() && !is_held()) {
    const std::optional<Bytes> sign = registers_.glance(name_of(entries_.size()));
    if (sign && std::exchange(sign_of_life_, *sign) != *sign) heard_at_ = now;
  }
  return entries_.size() > known ? Answer::yes : Answer::no;
}

bool RoleLease::is_held() const {
  return !entries_.empty() && !is_done() && entries_.back().process == self_.process;
}

bool RoleLease::has_lapsed(Time now, Duration timeout) const {
  const auto is_own_claim = [&](std::size_t age) {
    if (age >= entries_.size()) return false;
    const Entry& entry = entries_.rbegin()[static_cast<std::ptrdiff_t>(age)];
    return !entry.is_done && entry.machine == self_.machine;
  };
  // A machine whose launchers keep failing waits like any other, or no other would get its turn.
  const bool has_failed_twice =
      !is_held() && is_own_claim(1) && entries_.back().process != entries_.rbegin()[1].process;
  if (is_own_claim(0) && !has_failed_twice) return true;
  return heard_at_ &&
         now - *heard_at_ >= registers_.scaled(std::max(timeout, doubled(Timeouts::role_timeout)));
}

std::size_t RoleLease::takeovers() const {
  const auto claims = std::find_if(entries_.rbegin(), entries_.rend(),
                                   [](const Entry& entry) { return entry.is_done; }) -
                      entries_.rbegin();
  return std::max<std::size_t>(claims, 1) - 1;
}

// A holder gets twice as long each time that it returns to the role, or slow machines could take it
// from each other for ever. Claims that dead launchers have left must not lengthen the wait. A
// brief role has none of those, but any number of machines that wait for it.
Duration RoleLease::doubled(Duration wait) const {
  constexpr std::size_t max_doublings = 10;
  if (entries_.empty() || is_done()) return wait;
  const std::size_t returns =
      std::ranges::count(entries_, entries_.back().process, &Entry::process) - 1;
  return wait * (1 << std::min(role_.is_brief ? takeovers() : returns, max_doublings));
}

LeaseRenewal RoleLease::renewal() const {
  BW_REQUIRE(is_held() && !role_.is_brief);
  return {name_of(entries_.size()), doubled(Timeouts::role_stall_timeout - Timeouts::role_timeout)};
}

RoleLease::Answer RoleLease::try_append(Time now, bool is_done, Bytes note) {
  return try_append(now, {self_.machine, self_.process, is_done, std::move(note)});
}

RoleLease::Answer RoleLease::try_append(Time now, const Entry& entry) {
  const Bytes ours = to_bytes(entry);
  const std::optional<Bytes> agreed = registers_.propose(
      name_of(entries_.size() + 1), ours, role_.is_brief ? Durable::no : Durable::yes);
  if (!agreed) return Answer::unanswered;
  learn(*agreed, now);
  return *agreed == ours ? Answer::yes : Answer::no;
}

void RoleLease::learn(const Bytes& entry, Time now) {
  entries_.push_back(from_bytes<Entry>(entry));
  heard_at_ = now;
}

std::string RoleLease::name_of(std::size_t number) const {
  return fmt::format("{}-{}", role_.name, number);
}

}  // namespace bw
