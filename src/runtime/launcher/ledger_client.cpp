#include "runtime/launcher/ledger_client.hpp"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <thread>

namespace bw {
namespace {

std::optional<Pulse> decode_pulse(const Bytes& bytes, const std::optional<Record>& record) {
  if (bytes.empty() || !record) return std::nullopt;
  try {
    auto pulse = from_bytes<Pulse>(bytes);
    if (pulse.epoch >= record->view->epoch && pulse.state <= JobState::failed) return pulse;
  } catch (const Malformed&) {  // NOLINT(bugprone-empty-catch): a pulse is only advice
  }
  return std::nullopt;
}

}  // namespace

LedgerClient::LedgerClient(const LedgerPlace& place, LedgerReading known)
    : ledger_(open_ledger(
          place,
          [this](std::function<void()> completion) { asio::post(io_, std::move(completion)); })),
      latest_(std::move(known)) {}

template <class Answer>
std::optional<Answer> LedgerClient::await(Clock::duration patience, const auto& call) {
  const auto answer = std::make_shared<std::optional<Answer>>();
  call([answer](Answer given) { answer->emplace(std::move(given)); });
  const auto busy = asio::make_work_guard(io_);
  const Clock::time_point deadline = Clock::now() + patience;
  io_.restart();
  while (!*answer && Clock::now() < deadline) io_.run_one_until(deadline);
  return std::move(*answer);
}

bool LedgerClient::refresh(Clock::duration patience) {
  const std::uint64_t known = latest_.record ? latest_.record->version : 0;
  const auto entry = await<std::optional<Ledger::Entry>>(patience, [&](auto done) {
                       ledger_->read(known, std::move(done));
                     }).value_or(std::nullopt);
  if (!entry || entry->version < known) return false;
  if (entry->version > known) {
    try {
      latest_.record = decode_record(entry->record);
    } catch (const Malformed& damage) {
      throw JobFailed(std::string("the ledger's record cannot be read: ") + damage.what());
    }
    latest_.record->version = entry->version;
  }
  latest_.pulse = decode_pulse(entry->pulse, latest_.record);
  return true;
}

void LedgerClient::learn(Record record) {
  if (latest_.record && record.version <= latest_.record->version) return;
  if (latest_.pulse && latest_.pulse->epoch < record.view->epoch) latest_.pulse.reset();
  latest_.record = std::move(record);
}

void LedgerClient::beat() {
  if (!latest_.record) return;
  if (!latest_.pulse) latest_.pulse = Pulse{.epoch = latest_.record->view->epoch};
  ++latest_.pulse->beat;
  ledger_->write_pulse(to_bytes(*latest_.pulse));
}

void LedgerClient::amend(const std::function<bool(Record&)>& change) {
  const Clock::time_point deadline = Clock::now() + 15s;
  while (Clock::now() < deadline) {
    if (!refresh()) {
      std::this_thread::sleep_for(100ms);
      continue;
    }
    std::optional<Record> record = latest_.record;
    if (!record || !change(*record)) return;
    const std::uint64_t expected = record->version++;
    const auto swap = await<Ledger::Swap>(
        3s, [&](auto done) { ledger_->swap(expected, to_bytes(*record), std::move(done)); });
    if (swap == Ledger::Swap::won) {
      latest_.record = std::move(record);
      return;
    }
  }
  throw JobFailed("the ledger does not answer");
}

}  // namespace bw
