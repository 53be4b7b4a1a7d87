#include "io/output/succession.hpp"

#include <fmt/format.h>

#include <blockwork/detail/named_file.hpp>
#include <blockwork/io/table_reader.hpp>

#include "io/output/bucket.hpp"
#include "io/output/replacing.hpp"

namespace bw {
namespace io {
namespace {

std::string note_of(const Destination& destination, const Occupant& occupant) {
  if (destination.format() == Format::csv) return occupant.note ? occupant.note() : "";
  if (destination.format() == Format::other) return "";
  const Attributes all = destination.format() == Format::parquet
                             ? TableReader(destination.path()).attributes()
                             : detail::open_named_file(destination.path()).attributes();
  return all.contains(note_attribute) ? all.at(note_attribute).text : "";
}

bool has_own_note(const Destination& destination) try {
  const std::optional<Occupant> occupant = destination.area().occupant();
  return occupant && note_of(destination, *occupant) == destination.succession().note;
} catch (const BadInput&) {
  return false;
}

}  // namespace

std::optional<std::string> stamp_of_sequel(const Destination& destination, const std::string& stamp,
                                           const std::set<std::string>& drafts) try {
  const auto& is_sequel = destination.succession().is_sequel;
  if (!is_sequel || drafts.empty()) return std::nullopt;
  const std::optional<Occupant> occupant = destination.area().occupant();
  if (!occupant || !occupant->obstacle.empty()) return std::nullopt;
  const std::string edition = occupant->edition();
  // An idle append may have published the same edition again, as a file with another stamp.
  const bool is_own = drafts.contains(edition) && (stamp.empty() || stamp == occupant->stamp);
  if (edition.empty() || is_own) return std::nullopt;
  const std::string note = note_of(destination, *occupant);
  const bool extends =
      std::ranges::any_of(drafts, [&](const std::string& id) { return is_sequel(id, note); });
  if (!extends || !occupant->is_intact(Scrutiny::at_the_start)) return std::nullopt;
  return occupant->stamp;
} catch (const BadInput&) {
  return std::nullopt;
}

std::optional<std::string> stamp_of_restored(const Destination& destination,
                                             const std::string& stamp,
                                             const std::set<std::string>& drafts) try {
  if (!destination.is_in_bucket() || destination.format() == Format::zarr) return std::nullopt;
  const std::optional<Occupant> occupant = destination.area().occupant();
  if (!occupant || occupant->stamp == stamp || !drafts.contains(occupant->edition()) ||
      !occupant->is_intact(Scrutiny::in_full))
    return std::nullopt;
  return occupant->stamp;
} catch (const BadInput&) {
  return std::nullopt;
}

// An output with this job's note may be that of the same append. That is known once the draft is
// sealed: the two must then be equal.
void copy_earlier_output(const Destination& destination, const std::function<void()>& copy) try {
  if (destination.succession().kept == 0) return;
  const auto check = [&] {
    destination.area().restore_occupant();
    if (!destination.may_take_name() && !has_own_note(destination)) fail_as_superseded(destination);
  };
  check();
  copy();
  check();
} catch (const BadInput& error) {
  destination.fail(error.what());
}

}  // namespace io

namespace {

// In a bucket, a table of Parquet is one object, which would hide those under its name.
void refuse_uploaded_folder(const io::Destination& destination) {
  if (!destination.is_in_bucket() || destination.format() != io::Format::parquet ||
      io::urls_under(destination, destination.path() + "/").empty())
    return;
  throw BadInput(
      fmt::format("cannot append to {}: it is a folder that has been uploaded; append to that "
                  "folder on a disk, or run on the whole record under another name",
                  destination.path()));
}

detail::EarlierOutput describe(const io::Destination& destination, const io::Occupant& occupant) {
  const std::string& path = destination.path();
  if (!occupant.obstacle.empty()) {
    throw BadInput(fmt::format("cannot append to {}: {}", path, occupant.obstacle));
  }
  if (occupant.edition().empty()) return {};
  if (!occupant.is_intact(io::Scrutiny::at_the_start)) {
    throw BadInput(fmt::format(
        "cannot append to {}: no job wrote it under that name, or it has been edited since; move "
        "it away, and run on the whole record",
        path));
  }
  return {occupant.edition(), io::note_of(destination, occupant)};
}

}  // namespace

// Another writer may publish while the output is being read. A refusal is then void.
detail::EarlierOutput detail::find_earlier_output(const std::string& path) {
  constexpr int max_tries = 10;
  const io::Destination destination(path);
  for (int tries = 1;; ++tries) {
    destination.area().restore_occupant();
    const std::optional<io::Occupant> occupant = destination.area().occupant();
    if (!occupant) refuse_uploaded_folder(destination);
    if (!occupant) return {};
    try {
      return describe(destination, *occupant);
    } catch (const BadInput&) {
      if (tries == max_tries ||
          destination.area().occupant().value_or(io::Occupant()).version == occupant->version)
        throw;
    }
  }
}

void detail::record_own_setting(Output& output, const std::string& name, const std::string& value) {
  dynamic_cast<io::Successor&>(output).record_own_setting(name, value);
}

void detail::set_succession(Output& output, Succession succession) {
  dynamic_cast<io::Successor&>(output).set_succession(std::move(succession));
}

}  // namespace bw
