#include "io/output/replacing.hpp"

namespace bw::io {
namespace {

// Long lists of inputs, or the user's own attributes, may come before the mark.
bool has_mark(const Destination& destination, const Occupant& occupant) {
  constexpr std::size_t usual_head_bytes = 64 << 10;
  constexpr std::size_t max_head_bytes = 32 << 20;
  const std::string& mark = destination.mark();
  if (destination.format() == Format::csv) return occupant.head(mark.size()).text() == mark;
  return std::ranges::any_of(std::array{usual_head_bytes, max_head_bytes}, [&](std::size_t bytes) {
    return occupant.head(bytes).text().find(mark) != std::string_view::npos;
  });
}

}  // namespace

std::string objection_to_replacing(const Destination& destination) {
  const std::optional<Occupant> occupant = destination.area().occupant();
  if (!occupant) return "";
  if (!occupant->obstacle.empty()) return occupant->obstacle + "; choose another path";
  for (const std::string& input : destination.provenance().inputs) {
    if (!occupant->holds(input)) continue;
    return "it would replace the input " + input + "; choose another path";
  }
  if (occupant->is_empty || occupant->is_labelled || has_mark(destination, *occupant)) return "";
  return "it exists and is not an earlier job's output; remove it, or choose another path";
}

}  // namespace bw::io
