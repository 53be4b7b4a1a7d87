#include "io/output/succession.hpp"

#include <fmt/format.h>

#include <blockwork/io/dataset.hpp>
#include <blockwork/io/table_reader.hpp>

#include "io/output/files.hpp"
#include "io/output/folder_displaced.hpp"
#include "io/output/folder_draft.hpp"

namespace bw {
namespace io {
namespace {

std::string note_of(const Destination& destination, const Occupant& occupant) {
  if (destination.format() == Format::csv) return occupant.note ? occupant.note() : "";
  const Attributes all = destination.format() == Format::parquet
                             ? TableReader(destination.path()).attributes()
                             : Dataset({destination.path()}).files().front().attributes();
  return all.contains(note_attribute) ? all.at(note_attribute).text : "";
}

bool has_own_note(const Destination& destination) try {
  const std::optional<Occupant> occupant = destination.area().occupant();
  return occupant && note_of(destination, *occupant) == destination.succession().note;
} catch (const BadInput&) {
  return false;
}

// Where names cannot be exchanged, a writer moves the earlier output aside first. If it has died
// just then, a job must not take the vacant name for that of a new output.
void refuse_if_set_aside(const Destination& destination) {
  if (destination.is_in_bucket()) return;
  const fs::path target = fs::absolute(behind_links(destination.path()));
  for (const fs::path& attempt : attempts_of_all_jobs(target)) {
    for (const std::string& name : names_in(attempt)) {
      if (!name.starts_with(aside_prefix)) continue;
      throw BadInput(
          fmt::format("cannot append to {0}: a job was stopped while it replaced it; put it "
                      "back: mv '{1}' '{0}'",
                      destination.path(), (attempt / name).native()));
    }
  }
}

}  // namespace

void check_succession(const Destination& destination, const std::string& edition) {
  if (destination.succession().replaced_stamp.value_or(edition) == edition) return;
  if (has_own_note(destination)) return;
  destination.fail(
      "another job or program has changed it since this job began to append to it; start a new "
      "job");
}

void check_note_of_replaced(const Destination& destination) try {
  const auto& check = destination.succession().check_replaced;
  if (!check) return;
  if (const auto occupant = destination.area().occupant()) check(note_of(destination, *occupant));
} catch (const BadInput& error) {
  destination.fail(error.what());
}

void copy_earlier_output(const Destination& destination, const std::function<void()>& copy) try {
  if (destination.succession().kept == 0) return;
  check_succession(destination, destination.area().occupant().value_or(Occupant()).edition());
  copy();
} catch (const BadInput& error) {
  destination.fail(error.what());
}

}  // namespace io

detail::EarlierOutput detail::find_earlier_output(const std::string& path) {
  const io::Destination destination(path);
  const std::optional<io::Occupant> occupant = destination.area().occupant();
  if (!occupant || (occupant->obstacle.empty() && occupant->edition().empty())) {
    io::refuse_if_set_aside(destination);
    return {};
  }
  if (!occupant->obstacle.empty()) {
    throw BadInput(fmt::format("cannot append to {}: {}", path, occupant->obstacle));
  }
  if (!occupant->is_intact(io::Scrutiny::at_the_start)) {
    throw BadInput(fmt::format(
        "cannot append to {}: no job wrote it under that name, or it has been edited since; move "
        "it away, and run on the whole record",
        path));
  }
  return {occupant->edition(), io::note_of(destination, *occupant)};
}

void detail::record_own_setting(Output& output, const std::string& name, const std::string& value) {
  dynamic_cast<io::Successor&>(output).record_own_setting(name, value);
}

void detail::set_succession(Output& output, Succession succession) {
  dynamic_cast<io::Successor&>(output).set_succession(std::move(succession));
}

}  // namespace bw
