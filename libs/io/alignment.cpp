#include <fmt/format.h>
#include <fmt/ranges.h>

#include <blockwork/io/alignment.hpp>
#include <blockwork/io/dataset.hpp>

#include "io/variable_layout.hpp"

namespace bw {
namespace {

struct Ends {
  double first = 0;
  double last = 0;
};

// Of the dimension's coordinate in the variable's first file. Both are 0 unless it rises or falls
// throughout.
Ends ends_of(const Variable& variable, const std::string& dimension) {
  const DataFile file(variable.layout().first_file);
  const VariableInfo* info = file.find(dimension);
  if (info == nullptr || info->dimensions != std::vector{dimension} || info->shape[0] < 2 ||
      !is_number(info->type)) {
    return {};
  }
  const Variable coordinate = file.variable(dimension);
  const Array<double> array = coordinate.sample<double>(coordinate.box());
  const std::span<const double> values = array.values();
  const bool is_monotonic =
      std::ranges::is_sorted(values) || std::ranges::is_sorted(values, std::greater());
  return is_monotonic ? Ends{values.front(), values.back()} : Ends{};
}

bool are_opposed(Ends a, Ends b) {
  if (a.first > a.last) std::swap(a, b);
  return a.first < a.last && b.last < b.first && a.first < b.first && b.last < a.last;
}

}  // namespace

void check_same_order(const Variable& a, const Variable& b) {
  const std::vector<std::string>& ours = a.dimensions();
  const std::vector<std::string>& theirs = b.dimensions();
  for (int axis = 0; axis < std::min(std::ssize(ours), std::ssize(theirs)); ++axis) {
    const std::string& name = ours[axis];
    if (name.empty() || a.shape()[axis] < 2 || std::ranges::count(theirs, name) == 0) continue;
    if (theirs[axis] != name) {
      throw BadInput(fmt::format(
          "'{}' has the dimensions ({}), but '{}' has ({}): reorder one with with_dimensions",
          a.info().name, fmt::join(ours, ", "), b.info().name, fmt::join(theirs, ", ")));
    }
    if (a.layout().first_file != b.layout().first_file &&
        are_opposed(ends_of(a, name), ends_of(b, name))) {
      throw BadInput(fmt::format(
          "'{}' and '{}' have their {} in opposite orders, and cells are matched by position: "
          "rewrite one of them, or read it through a bw::Field that reverses it",
          a.info().name, b.info().name, name));
    }
  }
}

}  // namespace bw
