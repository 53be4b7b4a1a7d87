#include "launcher/shared_notes.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <blockwork/serialize.hpp>
#include <set>

#include "launcher/stop_signals.hpp"

namespace bw {
namespace {

constexpr std::string_view waiver = "waived";
constexpr std::string_view renewal = "renewed";

struct Part {
  Epoch epoch;  // in which it was shared
  SharedNotes::Notes notes;
};

std::string name_of(const std::string& chain, std::size_t part) {
  return fmt::format("{}-{}", chain, part);
}

// At least one. Each fits in a register. A note that would not do so alone is left out.
std::vector<Bytes> parts_of(const SharedNotes::Notes& notes, Epoch epoch, const Secret& secret) {
  constexpr std::size_t half = Registers::max_value_bytes / 2 - 64;
  static_assert(Secret::encryption_overhead_bytes <= 64);
  std::vector<Bytes> parts;
  SharedNotes::Notes part;
  std::size_t part_bytes = 0;
  for (const detail::Dependency& note : notes) {
    const std::size_t bytes = to_bytes(note).size();
    if (bytes > half) continue;
    part.push_back(note);
    part_bytes += bytes;
    if (part_bytes <= half) continue;
    parts.push_back(secret.encrypt(to_bytes(Part{epoch, std::exchange(part, {})})));
    part_bytes = 0;
  }
  if (!part.empty() || parts.empty()) parts.push_back(secret.encrypt(to_bytes(Part{epoch, part})));
  return parts;
}

}  // namespace

Secret secret_of_notes(const std::filesystem::path& secret_file) {
  return Secret::load(secret_file, "notes");
}

SharedNotes::SharedNotes(Registers& registers, const Secret& secret, const Record& record)
    : registers_(registers),
      secret_(secret),
      run_(record.run),
      epoch_(record.view->epoch),
      members_(record.view->members.size()) {}

void SharedNotes::share(MachineId machine, const Notes& notes) {
  const std::string chain = last_chain_of(std::to_string(machine.value));
  std::size_t number = 0;
  for (const Bytes& part : parts_of(notes, epoch_, secret_)) {
    if (!registers_.propose(name_of(chain, number++), part, Durable::yes)) return;
  }
}

bool SharedNotes::share_interim(MachineId machine, const Notes& notes, std::size_t& known_parts) {
  const std::string chain = interim_chain_of(machine.value);
  return skip_to_end(chain, known_parts) && append(chain, notes, known_parts);
}

bool SharedNotes::has_interim(MachineId machine) {
  const std::optional<Bytes> first = registers_.read(name_of(interim_chain_of(machine.value), 0));
  return first && !first->empty();
}

std::optional<SharedNotes::Notes> SharedNotes::read(std::optional<Epoch> first_epoch) {
  Notes notes;
  for (std::size_t member = 0; member < members_; ++member) {
    auto parts = read_chain(last_chain_of(std::to_string(member)), epoch_, notes);
    if (parts == 0U && first_epoch)
      parts = read_chain(interim_chain_of(member), *first_epoch, notes);
    if (!parts) return std::nullopt;
  }
  if (!read_chain(last_chain_of(renewal), epoch_, notes)) return std::nullopt;
  Notes waived;
  if (!read_chain(last_chain_of(waiver), epoch_, waived)) return std::nullopt;
  const std::set<detail::Dependency> dropped(waived.begin(), waived.end());
  std::erase_if(notes, [&](const detail::Dependency& note) { return dropped.contains(note); });
  return notes;
}

bool SharedNotes::waive(const Notes& notes, const Notes& renewed) {
  std::size_t known_renewals = 0;
  std::size_t known_waivers = 0;
  return (renewed.empty() || append(last_chain_of(renewal), renewed, known_renewals)) &&
         append(last_chain_of(waiver), notes, known_waivers);
}

// A job that is computed again keeps its run, but ends in another epoch.
std::string SharedNotes::last_chain_of(std::string_view owner) const {
  return fmt::format("noted-{:016x}-{}-{}", run_.value, epoch_.value, owner);
}

std::string SharedNotes::interim_chain_of(std::size_t member) const {
  return fmt::format("interim-{:016x}-{}", run_.value, member);
}

// Earlier launches may have left a part at each of their commits, so it takes growing steps.
bool SharedNotes::skip_to_end(const std::string& chain, std::size_t& known_parts) {
  for (std::size_t step = 1; step > 0;) {
    if (StopSignals::count() > 0) return false;
    const std::optional<Bytes> part = registers_.read(name_of(chain, known_parts + step - 1));
    if (!part) return false;
    if (!part->empty()) known_parts += step;
    step = part->empty() ? step / 2 : step * 2;
  }
  return true;
}

bool SharedNotes::append(const std::string& chain, const Notes& notes, std::size_t& known_parts) {
  for (const Bytes& part : parts_of(notes, epoch_, secret_)) {
    for (std::optional<Bytes> agreed; agreed != part; ++known_parts) {
      if (StopSignals::count() > 0) return false;  // the launcher has to save first
      agreed = registers_.propose(name_of(chain, known_parts), part, Durable::yes);
      if (!agreed) return false;
    }
  }
  return true;
}

std::optional<std::size_t> SharedNotes::read_chain(const std::string& chain, Epoch first_epoch,
                                                   Notes& notes) {
  for (std::size_t number = 0;; ++number) {
    const std::optional<Bytes> part = registers_.read(name_of(chain, number));
    if (!part) return std::nullopt;
    if (part->empty()) return number;
    const std::optional<Bytes> plain = secret_.decrypt(*part);
    if (!plain) {
      throw BadInput(
          "the ledger holds a job with another secret, or of another version; give this machine "
          "the secret with which the job began, or start a new job");
    }
    Part read = from_bytes<Part>(*plain);
    if (read.epoch >= first_epoch) std::ranges::move(read.notes, std::back_inserter(notes));
  }
}

}  // namespace bw
