#include "protocol/segments/scan_plan.hpp"

#include <algorithm>
#include <bit>

namespace bw {

std::vector<ScanPart> plan_scan(std::span<const ScanSegment> segments) {
  using Kind = ValueName::Kind;
  const auto level = [&](std::ptrdiff_t i) {
    return std::countr_zero(segments[i].number) / std::countr_zero(scan_ways);
  };
  // Where the span that ends at each segment begins. It is negative if that is no longer open.
  std::vector<std::ptrdiff_t> begins(segments.size(), -1);
  const auto span = [&](std::ptrdiff_t from, std::ptrdiff_t to) {
    return ValueSource{{Kind::span, segments[to].first, segments[from].first},
                       segments[from + 1 == to ? from : to].machine};
  };

  std::vector<ScanPart> parts(segments.size());
  for (std::ptrdiff_t i = 1; i < std::ssize(segments); ++i) {
    std::ptrdiff_t at = i - 1;
    std::vector<ValueSource> sources{span(at, i)};  // from right to left
    const auto pass_levels_below = [&](int limit) {
      for (; level(at) < limit && begins[at] >= 0; at = begins[at])
        sources.push_back(span(begins[at], at));
    };
    pass_levels_below(level(i));
    if (level(at) >= level(i)) {
      begins[i] = at;
      if (sources.size() > 1) parts[i].span.assign(sources.rbegin(), sources.rend());
      sources = {span(at, i)};
      pass_levels_below(level(i) + 1);
    }
    sources.push_back({{Kind::carry, segments[at].first}, segments[at].machine});
    std::ranges::reverse(sources);
    parts[i].carry = std::move(sources);
  }
  return parts;
}

}  // namespace bw
