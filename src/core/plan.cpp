#include <blockwork/detail/callbacks.hpp>

namespace bw::detail {
namespace {

// As floats and as a double it is a NaN, which arithmetic hands on. As whole numbers, it has room
// for small sums outside the mask. Its halves differ, so that no array of equal small numbers has
// it.
constexpr std::uint64_t unset_mark = 0x7FFD'0000'7FFE'0000;
constexpr std::uint64_t unset_mask = 0xFFFF'0000'FFFF'0000;
// Two words, so that real values do not look like a mark by chance.
using Spot = std::array<std::uint64_t, 2>;

void for_each_spot(const Bytes& array, const auto& visit) {
  constexpr std::size_t most_spots = 16;
  const std::size_t count = array.size() / sizeof(Spot);
  for (std::size_t spot = 0; spot < count; spot += count / most_spots + 1) {
    visit(array.data() + spot * sizeof(Spot));
  }
}

}  // namespace

void mark_as_unset(const Bytes& array) {
  constexpr Spot marked{unset_mark, unset_mark};
  for_each_spot(array, [&](std::byte* spot) { std::memcpy(spot, &marked, sizeof marked); });
}

void check_was_set(const Bytes& array) {
  for_each_spot(array, [](const std::byte* spot) {
    Spot found;
    std::memcpy(&found, spot, sizeof found);
    if ((found[0] & unset_mask) == unset_mark && (found[1] & unset_mask) == unset_mark) {
      throw std::logic_error(
          "fill must set every element of a merge's array, which does not start at zero: begin "
          "with std::ranges::fill");
    }
  });
}

std::uint32_t running_job = 0;

std::uint32_t next_serial() {
  static std::atomic<std::uint32_t> last;
  return ++last;
}

void Plan::check_may_load() const {
  const auto is_open_scope = [](const Step& step) {
    const auto* when = std::get_if<When>(&step);
    return when != nullptr && !when->holds;
  };
  if (load || std::ranges::any_of(steps, is_open_scope)) {
    throw BadInput(
        "a job loads once, before its first step, and not in a loop or a condition: read more "
        "input in each(), or make a new job");
  }
}

std::uint32_t Plan::add_merge(Merge merge, MergeHints merge_hints) {
  merge.index = merge_count;
  merge.hints = std::move(merge_hints);
  add(std::move(merge));
  return merge_count++;
}

std::uint32_t Plan::open_scope() {
  add(When{});  // holds the place until the scope is closed
  return steps.size() - 1;
}

void Plan::close_loop(std::uint32_t scope, Condition again, std::optional<std::int64_t> count) {
  steps[scope] = Loop{std::move(again), static_cast<std::uint32_t>(steps.size()), count};
  add(EndLoop{scope});
}

void Plan::close_when(std::uint32_t scope, Condition holds) {
  steps[scope] = When{std::move(holds), static_cast<std::uint32_t>(steps.size())};
}

}  // namespace bw::detail
