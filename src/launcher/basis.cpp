#include "launcher/basis.hpp"

#include <fmt/format.h>

#include "job/ledger_client.hpp"
#include "storage/ledger/registers.hpp"

namespace bw {
namespace {

std::string name_of_register(RunId run) { return fmt::format("basis-{:016x}", run.value); }

std::optional<detail::Basis> decoded(const Bytes& kept) try {
  auto [hash, basis] = from_bytes<std::pair<Hash, detail::Basis>>(kept);
  return hash == hash_of(to_bytes(basis)) ? std::optional(std::move(basis)) : std::nullopt;
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace

bool keep_basis(const PreparedJob& job, RunId run, Registers& registers) {
  const detail::Basis& basis = job.setup.plan.basis.value();
  const Bytes bytes = to_bytes(hash_of(to_bytes(basis)), basis);
  if (job.file.node)
    return registers.propose(name_of_register(run), bytes, Durable::yes).has_value();
  replace_file(job.dir.noted_basis(), bytes.text(), Durable::yes);
  return true;
}

std::optional<detail::Basis> basis_in(const JobDir& dir) {
  return decoded(Bytes::copy_of(read_file(dir.noted_basis()).value_or("")));
}

std::optional<detail::Basis> basis_in(const LedgerPlace& place, const std::string& group) {
  if (place.endpoints.empty() && !storage::status_of(place.dir)) return std::nullopt;
  const auto stop = [] {
    throw JobFailed("stopped by a signal while waiting for the ledger; give the command again");
  };
  LedgerClient ledger(place);
  wait_for_ledger([&] { return ledger.refresh(); }, stop);
  const std::optional<Record>& record = ledger.latest().record;
  if (!record) return std::nullopt;
  const std::unique_ptr<Registers> registers = storage::open_registers(place, group);
  std::optional<Bytes> kept;
  wait_for_ledger(
      [&] { return (kept = registers->read(name_of_register(record->run))).has_value(); }, stop);
  return decoded(kept.value());
}

}  // namespace bw
