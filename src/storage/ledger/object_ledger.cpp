// Version n of the record is the object record-n, as it is a file in a directory ledger. The store
// creates it only if it is absent, and that is the compare-and-swap. A write whose reply never came
// may land at any later time, but only if it is still the first. Records are never removed, so a
// paused writer cannot win an old version when it wakes.

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <blockwork/serialize.hpp>
#include <random>

#include "objects/client.hpp"
#include "storage/ledger/blocking_ledger.hpp"
#include "storage/ledger/checked_value.hpp"
#include "storage/ledger/registers.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw::storage {
namespace {

constexpr std::string_view record_prefix = "record-";

std::chrono::milliseconds patience() {
  return std::chrono::ceil<std::chrono::milliseconds>(scaled_for_ledger(Timeouts::ledger_call));
}

std::string folder_of(const LedgerPlace& place) {
  const std::string& url = place.endpoints.front();
  return url.ends_with('/') ? url : url + "/";
}

// Empty if the object is absent, and nothing if it is damaged.
std::optional<Bytes> get(const objects::Client& client, const std::string& url,
                         std::uint64_t version) {
  const std::optional<objects::Contents> found = client.get(url);
  return found ? unwrap_checked(version, Bytes::copy_of(found->bytes)) : Bytes();
}

// Returns the value that the object has for good. If it exists, it may be this very call's, made by
// a try whose reply was lost.
std::optional<Bytes> create(const objects::Client& client, const std::string& url,
                            std::uint64_t version, const Bytes& value) {
  if (client.put_if_absent(url, wrap_checked(version, value).text())) return value;
  const std::optional<Bytes> found = get(client, url, version);
  return found && !found->empty() ? found : std::nullopt;
}

// Gives nothing if the store fails. A refusal may pass too, as when keys are renewed.
auto if_answered(const auto& call, const OnRefusal& on_refusal = {}) -> decltype(call()) {
  try {
    return call();
  } catch (const BadInput& refusal) {
    if (on_refusal) on_refusal(refusal.what());
  } catch (const JobFailed&) {  // NOLINT(bugprone-empty-catch): the caller will ask again
  }
  return {};
}

class ObjectLedger final : public BlockingLedger {
 public:
  ObjectLedger(const LedgerPlace& place, OnRefusal on_refusal)
      : folder_(folder_of(place) + place.key + "/"), on_refusal_(std::move(on_refusal)) {}

  std::optional<Ledger::Entry> read(std::uint64_t known_version) override {
    const auto call = [&]() -> std::optional<Ledger::Entry> {
      const Clock::time_point began_at = Clock::now();
      const std::uint64_t version = find_newest(known_version);
      Bytes record;
      if (version != known_version && version != 0) {
        const Bytes found = get(client(), url_of(version), version).value_or(Bytes());
        if (found.empty()) return std::nullopt;
        record = from_bytes<Proposal>(found).record;
        // A third slow request would miss the call's deadline, and the record would be thrown away.
        if (Clock::now() - began_at > patience() / 2) return Ledger::Entry{version, record, {}};
      }
      return Ledger::Entry{version, record,
                           get(client(), status_url_, status_version).value_or(Bytes())};
    };
    return if_answered(call, on_refusal_);
  }

  Ledger::CasResult compare_and_swap(std::uint64_t expected_version, const Bytes& record) override {
    if (expected_version < seen_version_) return Ledger::CasResult::lost;
    const std::uint64_t version = expected_version + 1;
    std::random_device random;
    const Bytes ours = to_bytes(Proposal{std::uint64_t{random()} << 32 | random(), record});
    const std::optional<Bytes> winner = if_answered(
        [&]() -> std::optional<Bytes> {
          // A version is made only if the one before it exists.
          if (expected_version > 0 && !client().head(url_of(expected_version))) return Bytes();
          return create(client(), url_of(version), version, ours);
        },
        on_refusal_);
    if (!winner) return Ledger::CasResult::unknown;
    if (!winner->empty()) note(version);
    return *winner == ours ? Ledger::CasResult::won : Ledger::CasResult::lost;
  }

  void write_status(const Bytes& coordinator_status) override {
    const Bytes checked = wrap_checked(status_version, coordinator_status);
    if_answered([&] { return client().put(status_url_, checked.text()); });
  }

  // A request that is marked as slow is not repeated for being late. There is no such object.
  bool ping() override try {
    objects::send_one({.method = "HEAD", .url = folder_ + "ping", .is_slow = true},
                      {std::chrono::milliseconds(Timeouts::max_rtt / 1ms), &is_abandoned_});
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

  void abandon() override { is_abandoned_ = true; }

 private:
  // Two writers may propose the same record, and only one of them may be told that it has won.
  struct Proposal {
    std::uint64_t token = 0;
    Bytes record;
  };

  objects::Client client() const { return objects::Client({patience(), &is_abandoned_}); }

  std::string url_of(std::uint64_t version) const {
    return folder_ + numbered_name(record_prefix, version);
  }

  // One listing shows both that the newest known version is still there, and any that follow it. If
  // it is gone, an older version is returned, and the protocol refuses the ledger for that.
  std::uint64_t find_newest(std::uint64_t known_version) {
    const std::uint64_t expected = std::max<std::uint64_t>(seen_version_, known_version);
    const std::uint64_t newest = expected > 1 ? newest_after(expected - 1) : 0;
    return newest != 0 ? newest : newest_after(0);
  }

  // A long job leaves more records than could be listed, so all but the last page are skipped.
  std::uint64_t newest_after(std::uint64_t version) {
    const std::string prefix = folder_ + std::string(record_prefix);
    objects::Listing listing = client().list(prefix, {.after = url_of(version), .max_pages = 1});
    if (!listing.is_complete) {
      const std::uint64_t recent = find_recent(std::max(version + 1, newest_in(listing)));
      listing = client().list(prefix, {.after = url_of(recent - 1)});
    }
    const std::uint64_t newest = newest_in(listing);
    note(newest);
    return newest;
  }

  std::uint64_t newest_in(const objects::Listing& listing) const {
    std::uint64_t newest = 0;
    for (const objects::Object& object : listing.objects) {
      const std::string name = object.url.substr(folder_.size());
      newest = std::max(newest, number_in(name, record_prefix).value_or(0));
    }
    return newest;
  }

  // Versions have no gaps, so an exponential search comes within a page of the newest. A call that
  // fails on the way leaves the next what it has found.
  std::uint64_t find_recent(std::uint64_t version) {
    constexpr std::uint64_t page_records = 1000;
    const auto try_to_skip = [&](std::uint64_t records) {
      if (!client().head(url_of(version + records))) return false;
      note(version += records);
      return true;
    };
    std::uint64_t stride = page_records;
    while (try_to_skip(stride)) stride *= 2;
    while ((stride /= 2) >= page_records) try_to_skip(stride);
    return version;
  }

  void note(std::uint64_t version) {
    std::uint64_t seen = seen_version_;
    while (version > seen && !seen_version_.compare_exchange_weak(seen, version)) {
    }
  }

  const std::string folder_;
  const std::string status_url_ = folder_ + "coordinator-status";
  const OnRefusal on_refusal_;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<std::uint64_t> seen_version_ = 0;
};

class ObjectRegisters final : public Registers {
 public:
  explicit ObjectRegisters(const LedgerPlace& place)
      : folder_(folder_of(place) + place.key + "/registers/"), gauge_(place) {}

  std::optional<Bytes> read(const std::string& name) override {
    return gauge_.time(
        [&] { return if_answered([&] { return get(client(), folder_ + name, version); }); });
  }

  std::optional<Bytes> propose(const std::string& name, const Bytes& value, Durable) override {
    // Most machines find the register written already, and a store limits the writes to one object.
    std::optional<Bytes> found = read(name);
    if (!found || !found->empty()) return found;
    return if_answered([&] { return create(client(), folder_ + name, version, value); });
  }

  void overwrite(const std::string& name, const Bytes& value) override {
    const Bytes checked = wrap_checked(version, value);
    if_answered([&] { return client().put(folder_ + name + ".latest", checked.text()); });
  }

  std::optional<Bytes> glance(const std::string& name) override {
    const std::optional<Bytes> found = read(name + ".latest");
    return found && !found->empty() ? found : std::nullopt;
  }

  Duration scaled(Duration limit) const override { return scaled_for_ledger(limit); }

 private:
  static objects::Client client() { return objects::Client({patience()}); }

  static constexpr std::uint64_t version = 1;
  const std::string folder_;
  RoundTripGauge gauge_;
};

}  // namespace

// It makes each kind of request that the ledger will, so that keys which allow only some of them
// are refused now.
void check_object_store(const LedgerPlace& place) {
  const objects::Client client;
  const std::string trial =
      folder_of(place) + (place.key.empty() ? "blockwork" : place.key) + "/conditional-write-trial";
  const auto is_created = [&] { return client.put_if_absent(trial, "trial").has_value(); };
  if (is_created() && is_created()) {  // NOLINT(misc-redundant-expression): the second must fail
    throw BadInput(
        fmt::format("cannot keep a ledger in {}: the server ignores conditional writes "
                    "(If-None-Match); use a newer one, a directory or etcd",
                    place.endpoints.front()));
  }
  client.get(trial);
  // Records are found by listing, and a server that keeps objects as files tidies their paths.
  if (std::ranges::count(client.list(trial).objects, trial, &objects::Object::url) == 0) {
    throw BadInput(fmt::format(
        "cannot keep a ledger in {}: the server does not list {}, which it has just stored; leave "
        "'//', '.' and '..' out of --ledger and --job",
        place.endpoints.front(), trial));
  }
}

std::optional<bool> is_earlier_object_ledger(const LedgerPlace& place) {
  return if_answered([&]() -> std::optional<bool> {
    const objects::Client client{{patience()}};
    const std::string folder = folder_of(place) + place.key + "/";
    auto found = client.get(folder + numbered_name(record_prefix, 1));
    if (!found) found = client.get(folder + "registers/resources-0");
    return found && is_of_earlier_version(Bytes::copy_of(found->bytes));
  });
}

std::shared_ptr<BlockingLedger> object_ledger(const LedgerPlace& place, OnRefusal on_refusal) {
  return std::make_shared<ObjectLedger>(place, std::move(on_refusal));
}

std::unique_ptr<Registers> object_registers(const LedgerPlace& place) {
  return std::make_unique<ObjectRegisters>(place);
}

}  // namespace bw::storage
