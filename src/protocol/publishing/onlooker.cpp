#include "protocol/publishing/onlooker.hpp"

namespace bw {
namespace {

std::string name_of_presence(RunId run) { return Publisher::role_in(run).name + "-holders"; }

}  // namespace

Onlooker::Onlooker(RunId run, Epoch epoch, Registers& registers)
    : run_(run),
      epoch_(epoch),
      registers_(registers),
      lease_(registers, Publisher::role_in(run), "", 0) {}

LeaseRenewal Onlooker::presence_in(RunId run) { return {name_of_presence(run), Duration::max()}; }

Onlooker::Status Onlooker::look(Time now) {
  RoleLease::Answer answer = lease_.refresh(now);
  while (answer == RoleLease::Answer::yes && lease_.is_done()) answer = lease_.refresh(now);
  for (const RoleLease::Entry& entry : lease_.entries()) {
    if (entry.is_done && Publisher::note_of(entry).epoch >= epoch_) publication_ = entry;
  }
  if (publication_) return Status::published;
  if (Publisher::is_void(lease_, epoch_)) return Status::void_result;

  // A long gap means that this machine was stopped, and perhaps the holders with it.
  silent_for_ += std::min(now - looked_at_.value_or(now), Timeouts::role_stall_timeout / 2);
  looked_at_ = now;
  if (answer != RoleLease::Answer::unanswered) {
    has_waited_ = true;
    const std::optional<Bytes> sign = registers_.glance(name_of_presence(run_));
    if (sign && std::exchange(sign_of_life_, *sign) != *sign) silent_for_ = {};
  }
  return silent_for_ < Timeouts::holders_timeout ? Status::waiting : Status::abandoned;
}

bool Onlooker::sees(const Outputs& outputs) const {
  const std::vector<Bytes> summaries = Publisher::note_of(*publication_).summaries;
  for (std::size_t i = 0; i < outputs.size(); ++i) {
    if (!outputs[i]->is_published(summaries.at(i))) return false;
  }
  return !outputs.empty();
}

}  // namespace bw
