#include "job/ledger_client.hpp"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <atomic>
#include <thread>

#include "job/stop_signals.hpp"
#include "runtime/system.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw {
namespace {

std::optional<CoordinatorStatus> decode_status(const Bytes& bytes,
                                               const std::optional<Record>& record) {
  if (bytes.empty() || !record) return std::nullopt;
  try {
    auto coordinator_status = from_bytes<CoordinatorStatus>(bytes);
    if (coordinator_status.epoch >= record->view->epoch &&
        coordinator_status.state <= JobState::failed)
      return coordinator_status;
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): a coordinator status is only advice
  }
  return std::nullopt;
}

void say_once(std::string_view refusal) {
  static std::atomic<bool> has_said = false;
  if (!has_said.exchange(true)) say(refusal);
}

}  // namespace

LedgerClient::LedgerClient(const LedgerPlace& place, LedgerReading known)
    : ledger_(open_ledger(
          place,
          [this](std::function<void()> completion) { asio::post(io_, std::move(completion)); },
          say_once)),
      latest_(std::move(known)) {}

template <class Answer>
std::optional<Answer> LedgerClient::await(Clock::duration timeout, const auto& call,
                                          const GivesUp& gives_up) {
  const auto answer = std::make_shared<std::optional<Answer>>();
  call([answer](Answer given) { answer->emplace(std::move(given)); });
  const auto busy = asio::make_work_guard(io_);
  const Clock::time_point deadline = Clock::now() + timeout;
  io_.restart();
  while (!*answer && Clock::now() < deadline) {
    if (io_.run_one_until(std::min(deadline, Clock::now() + 100ms)) == 0 && gives_up && gives_up())
      break;
  }
  return std::move(*answer);
}

bool LedgerClient::refresh(const GivesUp& gives_up) {
  return refresh(storage::scaled_for_ledger(Timeouts::launcher_read), gives_up);
}

bool LedgerClient::refresh(Clock::duration timeout, const GivesUp& gives_up) {
  const std::uint64_t known = latest_.record ? latest_.record->version : 0;
  const auto read = [&](auto done) { ledger_->read(known, std::move(done)); };
  const auto entry =
      await<std::optional<Ledger::Entry>>(timeout, read, gives_up).value_or(std::nullopt);
  if (!entry || entry->version < known) return false;
  if (entry->version > known) {
    try {
      latest_.record = decode_record(entry->record);
    } catch (const Malformed& damage) {
      throw UnreadableRecord(
          std::string("the ledger's record cannot be read: ") + damage.what() +
          ". If another version of Blockwork wrote it, only that can resume its job");
    }
    latest_.record->version = entry->version;
  }
  latest_.coordinator_status = decode_status(entry->coordinator_status, latest_.record);
  return true;
}

void LedgerClient::learn(Record record) {
  if (latest_.record && record.version <= latest_.record->version) return;
  if (latest_.coordinator_status && latest_.coordinator_status->epoch < record.view->epoch)
    latest_.coordinator_status.reset();
  latest_.record = std::move(record);
}

void LedgerClient::amend(const std::function<bool(Record&)>& change) {
  const Clock::time_point began_at = Clock::now();
  while (Clock::now() - began_at < storage::scaled_for_ledger(Timeouts::launcher_amend)) {
    if (!refresh()) {
      std::this_thread::sleep_for(100ms);
      continue;
    }
    std::optional<Record> record = latest_.record;
    if (!record || !change(*record)) return;
    const std::uint64_t expected = record->version++;
    const Clock::duration timeout = storage::scaled_for_ledger(Timeouts::launcher_write);
    const auto swap = await<Ledger::CasResult>(timeout, [&](auto done) {
      ledger_->compare_and_swap(expected, to_bytes(*record), std::move(done));
    });
    if (swap == Ledger::CasResult::won) {
      latest_.record = std::move(record);
      return;
    }
  }
  throw JobFailed("the ledger does not answer");
}

void wait_for_ledger(const std::function<bool()>& ask, const std::function<void()>& stop) {
  if (ask()) return;
  const StopSignals signals;  // Python's own handler would not run until the wait was over
  say("the ledger does not answer; waiting for it");
  for (bool answered = false; !answered;) {
    std::this_thread::sleep_for(Timeouts::ledger_retry);
    answered = ask();
    if (StopSignals::count() > 0) stop();
  }
}

}  // namespace bw
