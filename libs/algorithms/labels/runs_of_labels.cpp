#include "algorithms/labels/runs_of_labels.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cmath>

namespace bw {

void labels::refuse_label(double value) {
  if (value != std::floor(value) || std::isinf(value)) {
    throw BadInput(fmt::format(
        "the labels hold {}, but a label is a whole number: give what label or the census wrote, "
        "without interpolating it",
        value));
  }
  throw BadInput(fmt::format(
      "the label {:.0f} is too large for its type, in which it may equal another: keep labels as "
      "int64, and in xarray open them with mask_and_scale=False",
      value));
}

}  // namespace bw
