#include "io/output/replacing.hpp"

namespace bw::io {

std::string objection_to_replacing(const Destination& destination, Depth depth) {
  // A store's seal also seems broken if another machine publishes it during the look.
  constexpr int looks = 2;
  for (int look = 0; look < looks; ++look) {
    const std::optional<Occupant> occupant = destination.area().occupant();
    if (!occupant) return "";
    if (!occupant->obstacle.empty()) return occupant->obstacle + "; choose another path";
    for (const std::string& input : destination.provenance().inputs) {
      if (!occupant->holds(input)) continue;
      return "it would replace the input " + input + "; choose another path";
    }
    if (occupant->is_empty || occupant->is_sealed(depth)) return "";
  }
  return "it exists and is not an earlier job's output, or has been edited or copied since; remove "
         "it, or choose another path";
}

}  // namespace bw::io
