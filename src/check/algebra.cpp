#include "check/algebra.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "protocol/block_groups.hpp"

namespace bw::check {
namespace {

using detail::SplitFloats;
using enum Remark::Kind;

// A difference of up to this many units in the last place, relative to the numbers involved, still
// counts as rounding.
template <class Real>
constexpr double tolerance = std::numeric_limits<Real>::epsilon() * (sizeof(Real) == 4 ? 1e3 : 1e6);

// The combined value of some blocks that are consecutive in the declared order.
struct Partial {
  BlockId first;
  BlockId last;
  Bytes value;
  std::string_view unit = "block";

  std::string name() const {
    return first == last ? fmt::format("{} {}", unit, first.value)
                         : fmt::format("{}s {} to {}", unit, first.value, last.value);
  }
};

// The worst difference between two results.
struct Gap {
  double relative = 0;
  double over_tolerance = 0;
  double left = 0;
  double right = 0;
};

// The error is measured against the operands as well as the result, since a sum that cancels is
// small beside its rounding error.
template <class Real>
void widen(Gap& gap, std::vector<Real> FloatValues::*kind, const SplitFloats& left,
           const SplitFloats& right, std::span<const SplitFloats> operands) {
  const std::vector<Real>& lefts = left.floats.*kind;
  for (std::size_t i = 0; i < lefts.size(); ++i) {
    const double x = lefts[i];
    const double y = (right.floats.*kind)[i];
    if (x == y || (std::isnan(x) && std::isnan(y))) continue;
    double scale = std::max(std::abs(x), std::abs(y));
    for (const SplitFloats& operand : operands) {
      const std::vector<Real>& floats = operand.floats.*kind;
      if (floats.size() != lefts.size() || !std::isfinite(floats[i])) continue;
      scale = std::max<double>(scale, std::abs(floats[i]));
    }
    const double relative = std::isfinite(x - y) ? std::abs(x - y) / scale : 1;
    if (relative / tolerance<Real> <= gap.over_tolerance) continue;
    gap = {relative, relative / tolerance<Real>, x, y};
  }
}

class Examiner {
 public:
  explicit Examiner(const detail::Merge& merge) : merge_(merge) {}

  // Tests associativity on every three neighboring values at each level of the tree, and returns
  // the first flaw.
  std::optional<Remark> flaw_in(std::vector<Partial> level) {
    while (level.size() > 1) {
      std::vector<Partial> above;
      for (std::size_t i = 0; i < level.size(); ++i) {
        const auto rest = std::span(level).subspan(i);
        if (auto flaw = rest.size() >= 2 ? flaw_in_pair(rest[0], rest[1]) : std::nullopt)
          return flaw;
        if (auto flaw = rest.size() >= 3 ? flaw_in_three(rest[0], rest[1], rest[2]) : std::nullopt)
          return flaw;
        if (i % 2 == 1) continue;
        above.push_back(rest.size() == 1
                            ? rest[0]
                            : Partial{rest[0].first, rest[1].last,
                                      fold({rest[0].value, rest[1].value}), rest[0].unit});
      }
      level = std::move(above);
    }
    return std::nullopt;
  }

  // Whether values differ, and yet combining two gives the first, whichever that is.
  bool always_keeps_first(std::span<const Partial> values) const try {
    bool any_differ = false;
    for (const Partial& other : values.subspan(1)) {
      const Bytes& a = values[0].value;
      const Bytes& b = other.value;
      if (same(a, b)) continue;
      if (!same(fold({a, b}), a) || !same(fold({b, a}), b)) return false;
      any_differ = true;
    }
    return any_differ;
  } catch (const std::exception&) {
    return false;  // it may insist on the order
  }

  double worst_rounding() const { return rounding_; }

 private:
  // The list holds a second reference to each value, so the fold does not overwrite any in place.
  Bytes fold(std::initializer_list<Bytes> values) const { return merge_.fold(values); }
  bool same(const Bytes& a, const Bytes& b) const {
    return a == b || to_bytes(merge_.split_floats(a)) == to_bytes(merge_.split_floats(b));
  }

  std::optional<Remark> flaw_in_pair(const Partial& a, const Partial& b) const {
    if (same(fold({a.value, b.value}), fold({a.value, b.value}))) return std::nullopt;
    return Remark{unreliable,
                  fmt::format("is not deterministic: combining {} with {} twice gave two results",
                              a.name(), b.name())};
  }

  std::optional<Remark> flaw_in_three(const Partial& a, const Partial& b, const Partial& c) {
    const auto operands = [&] {
      return fmt::format("with a of {}, b of {} and c of {}", a.name(), b.name(), c.name());
    };
    const Bytes left_first = fold({fold({a.value, b.value}), c.value});
    if (!same(left_first, fold({a.value, b.value, c.value}))) {
      return Remark{
          unreliable,
          fmt::format("has a value that does not survive saving: {}, (a+b)+c depends on whether "
                      "a+b is saved on the way",
                      operands())};
    }
    const SplitFloats left = merge_.split_floats(left_first);
    const SplitFloats right = merge_.split_floats(fold({a.value, fold({b.value, c.value})}));
    if (left.rest != right.rest || left.floats.singles.size() != right.floats.singles.size() ||
        left.floats.doubles.size() != right.floats.doubles.size()) {
      return Remark{
          grouping,
          fmt::format("is not associative, and not in its floating-point numbers alone: {}, "
                      "(a+b)+c differs from a+(b+c), if perhaps only in the order of a list",
                      operands())};
    }
    const std::array parts{merge_.split_floats(a.value), merge_.split_floats(b.value),
                           merge_.split_floats(c.value)};
    Gap gap;
    widen(gap, &FloatValues::singles, left, right, parts);
    widen(gap, &FloatValues::doubles, left, right, parts);
    rounding_ = std::max(rounding_, gap.relative);
    if (gap.over_tolerance <= 1) return std::nullopt;
    return Remark{
        grouping,
        fmt::format("is not associative, beyond rounding: {}, (a+b)+c has {} where a+(b+c) has {}",
                    operands(), gap.left, gap.right)};
  }

  const detail::Merge& merge_;
  double rounding_ = 0;
};

// The blocks' values by group, in the declared order. Unless the merge goes `along` some axes, all
// blocks are one group.
std::vector<std::vector<Partial>> values_by_group(const detail::Plan& plan,
                                                  const detail::GroupMerge* along,
                                                  const MergeInput& input) {
  if (input.step == plan.steps.size()) {
    std::vector<Partial> windows;
    for (const auto& [window, value] : input.values)
      windows.push_back({window, window, value, "window"});
    return {windows};
  }
  std::vector<int> all_axes(plan.decomposition.axes());
  std::iota(all_axes.begin(), all_axes.end(), 0);
  const BlockGroups groups(plan.decomposition, along != nullptr ? along->axes : all_axes,
                           BlockOrder(plan));
  std::vector<std::vector<Partial>> values;
  for (BlockId first; first.value < plan.decomposition.block_count(); first = first + 1) {
    if (groups.rank_of(first) > 0) continue;
    values.emplace_back();
    for (const BlockId block : groups.group_of(first)) {
      values.back().push_back({block, block, input.values.at(block)});
    }
  }
  return values;
}

}  // namespace

std::vector<Remark> examine_merges(const detail::Plan& plan,
                                   const std::map<std::uint64_t, MergeInput>& inputs) {
  std::map<std::uint32_t, Remark> by_step;
  for (const auto& [key, input] : inputs) {
    if (by_step.contains(input.step) && by_step[input.step].kind >= grouping) continue;
    const std::string name =
        name_of_step(plan, input.step, "a merge") + when(plan, input.step, input.iteration);
    const auto* along = input.step < plan.steps.size()
                            ? std::get_if<detail::GroupMerge>(&plan.steps[input.step])
                            : nullptr;
    const detail::Merge merge =
        along != nullptr ? along->merge : merge_at(plan, input.step).value();
    Examiner examiner(merge);
    const std::vector<std::vector<Partial>> groups = values_by_group(plan, along, input);
    std::optional<Remark> flaw;
    try {
      for (const std::vector<Partial>& values : groups) {
        if (!flaw) flaw = examiner.flaw_in(values);
      }
    } catch (const std::exception& error) {
      flaw = {grouping, fmt::format("fails when neighboring values are grouped another way: {}",
                                    error.what())};
    }
    if (flaw) {
      by_step[input.step] = {flaw->kind, fmt::format("{} {}", name, flaw->text)};
    } else if (examiner.always_keeps_first(groups.front())) {
      by_step[input.step] = {keeps_first,
                             name +
                                 " always gives the first block's value. If that is not meant: "
                                 "does its combine change `later`, and not `earlier`?"};
    } else if (examiner.worst_rounding() > 0) {
      by_step.try_emplace(
          input.step,
          Remark{rounding,
                 fmt::format("{} is associative only up to floating-point rounding ({:.0e} of the "
                             "value). That "
                             "is no flaw: auto and every power-of-two schedule give the same bits",
                             name, examiner.worst_rounding())});
    }
  }
  std::vector<Remark> remarks;
  for (auto& [step, remark] : by_step) remarks.push_back(std::move(remark));
  return remarks;
}

}  // namespace bw::check
