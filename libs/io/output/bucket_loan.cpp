#include "io/output/bucket_loan.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/errors.hpp>

#include "base/threads.hpp"
#include "io/output/bucket_store.hpp"
#include "io/output/replacing.hpp"
#include "io/output/seal.hpp"

namespace bw::io {
namespace {

constexpr std::int64_t max_copy_bytes = 1 << 30;  // in one request

std::string marker_of(const Destination& destination) {
  return beside(destination,
                fmt::format(".blockwork-{}-lent", short_hash(destination.area().output_name())));
}

// Without the right marker a successor refuses the output, or keeps it needlessly. That is no
// reason to fail this job.
void set_marker(const Destination& destination, const std::optional<std::string>& text) {
  try {
    if (text) {
      objects::Client().put(marker_of(destination), *text);
    } else {
      objects::Client().remove(marker_of(destination));
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
  }
  destination.count_progress();
}

// Zarr's own error would name neither the cause nor the remedy.
void warn_of_lasting_tombstones(const Destination& destination) try {
  std::vector<std::string> arrays;
  for (const auto& [key, object] : StoreListing(destination).tombstones) {
    if (is_metadata(key)) arrays.push_back(fs::path(key).parent_path());
  }
  if (arrays.empty()) return;
  fmt::print(stderr,
             "blockwork: this server cannot delete safely, so {} has an empty group in place of "
             "each earlier array ({}); if `finish` adds one of those, give Zarr overwrite=True, or "
             "choose another path\n",
             destination.path(), fmt::join(arrays, ", "));
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is only advice
}

}  // namespace

void lend_in_bucket(const Destination& destination) {
  set_marker(destination, "");
  if (destination.format() == Format::zarr) warn_of_lasting_tombstones(destination);
}

void end_loan_in_bucket(const Destination& destination) { set_marker(destination, std::nullopt); }

std::optional<std::string> take_back_in_bucket(const Destination& destination,
                                               const std::function<void()>& confirm) {
  auto stamp = asking_the_store(destination, [&]() -> std::optional<std::string> {
    const std::optional<Occupant> found = destination.area().occupant();
    const bool has_changed =
        found && found->stamp != destination.stamp() && !found->is_intact(Scrutiny::in_full);
    return has_changed ? std::optional(found->stamp) : std::nullopt;
  });
  if (stamp) confirm();
  set_marker(destination, stamp);
  return stamp;
}

bool is_lent_in_bucket(const Destination& destination, const std::string& stamp) {
  const std::optional<objects::Contents> marker = objects::Client().get(marker_of(destination));
  return marker && (marker->bytes.empty() || marker->bytes == stamp);
}

KeptCopy::KeptCopy(const Destination& destination)
    : destination_(destination),
      url_(beside(destination, name_for_displaced(destination.path()))) {}

// The root of a store comes last, so that half a copy cannot be opened.
void KeptCopy::update(const std::vector<objects::Object>& found) {
  const bool is_first = etags_.empty();
  for (const bool is_root : {false, true}) {
    std::vector<const objects::Object*> due;
    for (const objects::Object& object : found) {
      if ((object.url == destination_.path() + "/" + root_metadata) != is_root) continue;
      if (std::exchange(etags_[object.url], object.etag) != object.etag) due.push_back(&object);
    }
    in_parallel(due.size(), requests_at_once, [&](std::size_t i) { copy(*due[i]); });
  }
  if (!is_first || found.empty()) return;
  fmt::print(stderr,
             "blockwork: {} was changed during or after a `finish`; that version is kept as {}\n",
             destination_.path(), url_);
}

void KeptCopy::copy(const objects::Object& object) const {
  const objects::Client client;
  const std::string to = url_ + object.url.substr(destination_.path().size());
  if (object.bytes <= max_copy_bytes) {
    client.copy(object.url, to, object.etag);
    return destination_.count_progress();
  }
  const objects::Upload upload = client.begin_upload(to);
  std::vector<objects::Part> parts;
  for (std::int64_t at = 0; at < object.bytes; at += max_copy_bytes) {
    parts.push_back(client.copy_part(upload, static_cast<int>(parts.size() + 1), object, at,
                                     std::min(max_copy_bytes, object.bytes - at)));
    destination_.count_progress();
  }
  client.complete_upload(upload, parts);
}

}  // namespace bw::io
