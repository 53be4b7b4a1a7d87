#include "protocol/publishing/attempts.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <charconv>

#include "base/attempt_name.hpp"

namespace bw {
namespace {

constexpr std::string_view prefix = "attempt-";

Epoch epoch_of(std::string_view attempt) {
  Epoch epoch;
  std::from_chars(attempt.data() + prefix.size(), attempt.data() + attempt.size(), epoch.value);
  return epoch;
}

// What cannot be removed only takes up space.
void try_to(const std::function<void()>& remove) noexcept {
  try {
    remove();
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch)
  }
}

// Its writer may be alive, and must not find it under its name once any of it is gone.
void discard(Output& output, const std::string& attempt) { output.erase(output.fence(attempt)); }

}  // namespace

std::vector<Edition> editions_found(const Outputs& outputs) {
  std::vector<Edition> found;
  for (const std::shared_ptr<Output>& output : outputs) found.push_back(output->found());
  return found;
}

Attempts::Attempts(Outputs outputs, const std::string& machine, std::uint64_t process)
    : outputs_(std::move(outputs)),
      machine_tag_(fmt::format("-{:016x}-", digest_of(to_bytes(machine)))),
      serial_(process) {}

const std::string& Attempts::begin(Epoch epoch) {
  if (!own_.empty()) return own_;
  own_ = fmt::format("{}{}{}{:016x}", prefix, epoch.value, machine_tag_, ++serial_);
  try {
    for (const std::shared_ptr<Output>& output : outputs_) output->begin_attempt(own_);
  } catch (const JobFailed&) {
    drop_own();
    throw;
  }
  return own_;
}

const std::string& Attempts::begin_early(Epoch epoch) {
  fence_others(epoch);
  return begin(epoch);
}

bool Attempts::is_own_fenced() const {
  return std::ranges::any_of(outputs_, [&](const std::shared_ptr<Output>& output) {
    return std::ranges::count(output->attempts(), own_) == 0;
  });
}

void Attempts::drop_own() noexcept {
  if (own_.empty()) return;
  for (const std::shared_ptr<Output>& output : outputs_) try_to([&] { discard(*output, own_); });
  own_.clear();
}

void Attempts::fence_others(Epoch epoch) const {
  discard_if(
      [&](const std::string& attempt) { return attempt != own_ && epoch_of(attempt) <= epoch; });
}

void Attempts::fence_beyond(const std::function<std::optional<Epoch>()>& latest) const {
  std::vector<std::pair<Output*, std::string>> listed;
  for (const std::shared_ptr<Output>& output : outputs_) {
    for (const std::string& attempt : output->attempts()) {
      if (is_writers_attempt(attempt)) listed.emplace_back(output.get(), attempt);
    }
  }
  const std::optional<Epoch> epoch = latest();
  for (const auto& [output, attempt] : listed) {
    if (epoch && attempt != own_ && epoch_of(attempt) > *epoch) discard(*output, attempt);
  }
}

void Attempts::drop_predecessors() const noexcept {
  try_to([&] {
    discard_if([&](const std::string& attempt) {
      return attempt != own_ && attempt.find(machine_tag_) != std::string::npos;
    });
  });
}

void Attempts::clean_up(Epoch epoch) noexcept {
  drop_own();
  try_to([&] { fence_others(epoch); });
  for (const std::shared_ptr<Output>& output : outputs_) {
    try_to([&] {
      output->remove_pieces_if(
          [&](const StagedPiece& piece) { return piece.origin.epoch <= epoch; });
    });
    output->clean_up(/*is_over=*/true);
  }
}

void Attempts::on_failure(const Record& record) noexcept {
  if (!record.has_saved_work()) clean_up(record.view->epoch);
}

void Attempts::discard_if(const std::function<bool(const std::string&)>& is_unwanted) const {
  for (const std::shared_ptr<Output>& output : outputs_) {
    for (const std::string& attempt : output->attempts()) {
      if (is_writers_attempt(attempt) && is_unwanted(attempt)) discard(*output, attempt);
    }
  }
}

}  // namespace bw
