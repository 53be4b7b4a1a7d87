#include "protocol/publishing/onlooker.hpp"

namespace bw {
namespace {

std::string name_of_presence(RunId run) { return Publisher::role_in(run).name + "-holders"; }

std::string name_of_failure(RunId run, Epoch epoch) {
  return Publisher::role_in(run).name + "-failed-" + std::to_string(epoch.value);
}

}  // namespace

Onlooker::Onlooker(RunId run, Epoch epoch, Registers& registers)
    : run_(run),
      epoch_(epoch),
      registers_(registers),
      lease_(registers, Publisher::role_in(run), "", 0) {}

LeaseRenewal Onlooker::presence_in(RunId run) { return {name_of_presence(run), Duration::max()}; }

std::optional<Bytes> Onlooker::sign_of_holders(Registers& registers, RunId run) {
  return registers.glance(name_of_presence(run));
}

void Onlooker::leave_word_of_failure(Registers& registers, RunId run, Epoch epoch,
                                     std::uint64_t process) {
  registers.overwrite(name_of_failure(run, epoch), to_bytes(process));
}

bool Onlooker::has_holder_failed() const {
  const std::optional<Bytes> word = registers_.glance(name_of_failure(run_, epoch_));
  return word && !word->empty() && word != earlier_failure_;
}

void Onlooker::overlook_earlier_failure() {
  earlier_failure_ = registers_.glance(name_of_failure(run_, epoch_));
}

Onlooker::Status Onlooker::look(Time now) {
  RoleLease::Answer answer = lease_.refresh(now);
  while (answer == RoleLease::Answer::yes && lease_.is_done()) answer = lease_.refresh(now);
  for (const RoleLease::Entry& entry : lease_.entries()) {
    if (entry.is_done && Publisher::note_of(entry).epoch >= epoch_) publication_ = entry;
  }
  if (publication_) return Status::published;
  if (why_void()) return Status::void_result;

  // A long gap means that this machine was stopped, and perhaps the holders with it.
  const Duration gap = std::min(now - looked_at_.value_or(now), Timeouts::role_stall_timeout / 2);
  silent_for_ += gap;
  looked_at_ = now;
  const bool is_answered = answer != RoleLease::Answer::unanswered;
  if (std::exchange(was_answered_, is_answered) && is_answered) surely_silent_for_ += gap;
  if (is_answered) {
    has_waited_ = true;
    const std::optional<Bytes> sign = sign_of_holders(registers_, run_);
    if (sign && std::exchange(sign_of_life_, *sign) != *sign) silent_for_ = surely_silent_for_ = {};
  }
  return silent_for_ < Timeouts::holders_timeout ? Status::waiting : Status::abandoned;
}

// The entry follows those that look() has seen, or is not made at all. So nothing has been
// published, and a holder that wakes finds its claim gone. The claim of a later epoch is not ours
// to end.
bool Onlooker::give_up_on_holder(Time now) {
  const std::vector<RoleLease::Entry>& entries = lease_.entries();
  if (!entries.empty() && Publisher::note_of(entries.back()).epoch > epoch_) return false;
  lease_.try_take(now, to_bytes(Publisher::Note{epoch_, {}, Publisher::Finding::holder_lost}));
  return true;
}

std::set<std::string> Onlooker::publishers() const {
  std::set<std::string> machines;
  for (const RoleLease::Entry& entry : lease_.entries()) {
    if (entry.is_done && Publisher::note_of(entry).epoch == epoch_) machines.insert(entry.machine);
  }
  return machines;
}

bool Onlooker::sees(const Outputs& outputs) const {
  const std::vector<Bytes> summaries = Publisher::note_of(*publication_).summaries;
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    if (!outputs[i]->is_published(summaries.at(i))) return false;
  }
  return !outputs.empty();
}

}  // namespace bw
