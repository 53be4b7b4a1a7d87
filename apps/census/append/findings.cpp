#include "census/append/findings.hpp"

#include <algorithm>
#include <filesystem>

namespace census {
namespace {

using bw::detail::EarlierOutput;

std::optional<Note> parsed(const std::string& text) try {
  return Note::parse(text, "");
} catch (const bw::BadInput&) {
  return std::nullopt;
}

// Machines may have the files in other folders.
std::string topic_of(const std::vector<std::string>& paths) {
  std::string names;
  for (const std::string& path : paths) {
    const std::string bare =
        path.find("://") == std::string::npos ? path : path.substr(0, path.find('?'));
    names += (std::filesystem::path(bare) / "").parent_path().filename() / "";
  }
  return digest_of(names);
}

bool is_appended(const EarlierOutput& output) {
  return parsed(output.note).value_or(Note()).before.has_value();
}

bool is_of_same_record(const EarlierOutput& earlier, const EarlierOutput& now) {
  const auto root_of = [](const EarlierOutput& output) {
    return parsed(output.note).value_or(Note()).root_or(output.stamp);
  };
  return earlier.stamp.empty() || root_of(earlier) == root_of(now);
}

bool is_one_step_on(const EarlierOutput& earlier, const EarlierOutput& now) {
  return parsed(now.note).value_or(Note()).before.value_or(Extent()).snapshots <=
         parsed(earlier.note).value_or(Note()).now.snapshots;
}

}  // namespace

std::vector<std::string> paths_with_notes(const OutputPaths& paths) {
  std::vector<std::string> all{paths.catalog};
  if (paths.labels) all.push_back(*paths.labels);
  if (paths.links) all.push_back(*paths.links);
  return all;
}

Findings find_outputs(const std::vector<OutputPaths>& paths) {
  Findings now;
  for (const OutputPaths& own : paths) {
    for (const std::string& path : paths_with_notes(own))
      now.push_back(bw::detail::find_earlier_output(path));
  }
  return now;
}

bw::detail::Basis find_basis(const Findings& now, const std::vector<OutputPaths>& paths,
                             std::vector<std::string> inputs, const bw::RunOptions& options) {
  for (const OutputPaths& own : paths)
    std::ranges::move(paths_with_notes(own), std::back_inserter(inputs));
  bw::detail::Basis basis{topic_of(inputs), bw::to_bytes(now)};
  if (std::ranges::none_of(now, is_appended)) return basis;
  const std::optional<bw::Bytes> kept = bw::detail::earlier_basis(options, basis.topic);
  if (!kept) return basis;
  const auto first = bw::from_bytes<Findings>(*kept);
  // A job that starts again could not publish over later appends. With another plan, it is refused
  // before its saved work is dropped.
  if (bw::detail::is_starting_again() && !std::ranges::equal(first, now, is_one_step_on))
    return basis;
  // After --from-start, the program's earlier jobs may have begun another record. A job that found
  // an output missing has begun one itself.
  if (std::ranges::count(first, "", &EarlierOutput::stamp) > 0 ||
      std::ranges::equal(first, now, is_of_same_record))
    basis.facts = *kept;
  return basis;
}

bool is_sequel(const Note& own, const std::string& own_edition, const std::string& later) {
  const std::optional<Note> note = parsed(later);
  if (!note || note->before.value_or(Extent()).snapshots < own.now.snapshots) return false;
  // An idle append has the rows of the edition before it, and the next idle one may not name it.
  if (own.before == own.now && !own.past.empty() &&
      std::ranges::count(note->past, own.past.back()) > 0)
    return true;
  return note->root == digest_of(own_edition) ||
         std::ranges::count(note->past, name_in_past(own_edition)) > 0;
}

}  // namespace census
