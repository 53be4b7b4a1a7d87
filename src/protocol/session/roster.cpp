#include "protocol/session/roster.hpp"

#include <fmt/format.h>

#include <blockwork/serialize.hpp>

namespace bw::session {

std::string name_of_seat(int seat) { return fmt::format("m{}", seat); }

bool Roster::refresh() {
  while (true) {
    const std::optional<Bytes> next = registers_.read(name_of_seat(std::ssize(seats_)));
    if (!next || next->empty()) return next.has_value();
    seats_.push_back(from_bytes<Seat>(*next));
  }
}

std::optional<int> Roster::take_seat(const Seat& own) {
  while (refresh()) {
    const auto found = std::ranges::find(seats_, own.process, &Seat::process);
    if (found != seats_.end()) return found - seats_.begin();
    if (!registers_.propose(name_of_seat(std::ssize(seats_)), to_bytes(own), Durable::yes)) break;
  }
  return std::nullopt;
}

// A seat that has no sign counts as present, until it has been watched for long enough.
Sign Roster::sign_of(int seat) const try {
  const std::optional<Bytes> sign = registers_.glance(name_of_seat(seat));
  return sign ? from_bytes<Sign>(*sign) : Sign();
} catch (const Malformed&) {
  return {};
}

void Roster::show(int seat, const Sign& sign) {
  registers_.overwrite(name_of_seat(seat), to_bytes(sign));
}

std::vector<int> Roster::present() const {
  std::vector<int> found;
  for (int seat = 0; seat < std::ssize(seats_); ++seat) {
    if (sign_of(seat).is_present()) found.push_back(seat);
  }
  return found;
}

bool Roster::watch(int first, Time now) {
  // If the registers are out of reach, they may be so for the others too.
  const std::map<int, Watched> before = std::exchange(watched_, {});
  if (!refresh()) return false;
  for (int i = 0; i < std::ssize(seats_); ++i) {
    const int seat = (first + i) % static_cast<int>(seats_.size());
    Sign sign = sign_of(seat);
    if (!sign.is_present()) continue;
    const auto known = before.find(seat);
    Watched& watched = watched_[seat] = {sign.beat, now, known != before.end()};
    if (known != before.end() && known->second.beat == sign.beat) watched = known->second;
    const Duration silence = now - watched.since;
    if (watched.has_changed && silence < Timeouts::role_timeout / 2) return true;
    if (silence < registers_.scaled(Timeouts::role_timeout)) continue;
    sign.presence = Sign::Presence::lost;
    show(seat, sign);
  }
  return false;
}

}  // namespace bw::session
