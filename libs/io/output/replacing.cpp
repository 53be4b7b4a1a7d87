#include "io/output/replacing.hpp"

#include <fmt/format.h>

namespace bw::io {
namespace {

constexpr std::string_view before_variables = " with variables ";

// What follows the mark in the occupant, or nothing if it has no mark. Long lists of inputs, or the
// user's own attributes, may come before it.
std::optional<std::string> text_after_mark(const Destination& destination,
                                           const Occupant& occupant) {
  constexpr std::size_t usual_head_bytes = 64 << 10;
  constexpr std::size_t max_head_bytes = 32 << 20;
  const std::string& mark = destination.mark();
  if (destination.format() == Format::csv) {
    return occupant.head(mark.size()).text() == mark ? std::optional("") : std::nullopt;
  }
  const std::size_t wanted = mark_of_variables({}).size();
  for (const std::size_t bytes : {usual_head_bytes, max_head_bytes}) {
    const Bytes head = occupant.head(bytes);
    const std::size_t at = head.text().find(mark);
    if (at == std::string_view::npos) continue;
    const std::string_view after = head.text().substr(at + mark.size(), wanted);
    if (after.size() == wanted || head.size() < bytes) return std::string(after);
  }
  return std::nullopt;
}

// Hidden files, such as those of a file browser, do not count.
bool has_other_variables(const Occupant& store, const std::string& after_mark) {
  if (!after_mark.starts_with(before_variables)) return false;
  std::vector<std::string> names = store.entries();
  std::erase_if(names, [](auto& name) { return name == "zarr.json" || name.starts_with('.'); });
  return after_mark != mark_of_variables(std::move(names));
}

}  // namespace

std::string mark_of_variables(std::vector<std::string> names) {
  std::ranges::sort(names);
  return std::string(before_variables) + short_hash(fmt::format("{}", fmt::join(names, "/")));
}

std::string objection_to_replacing(const Destination& destination) {
  const std::optional<Occupant> occupant = destination.area().occupant();
  if (!occupant) return "";
  if (!occupant->obstacle.empty()) return occupant->obstacle + "; choose another path";
  for (const std::string& input : destination.provenance().inputs) {
    if (!occupant->holds(input)) continue;
    return "it would replace the input " + input + "; choose another path";
  }
  if (occupant->is_empty || occupant->is_labelled) return "";
  const std::optional<std::string> after_mark = text_after_mark(destination, *occupant);
  if (!after_mark) {
    return "it exists and is not an earlier job's output; remove it, or choose another path";
  }
  const bool is_store = destination.format() == Format::zarr;
  if (occupant->is_edited || (is_store && has_other_variables(*occupant, *after_mark))) {
    return "it has been edited since a job wrote it; remove it, or choose another path";
  }
  return "";
}

}  // namespace bw::io
