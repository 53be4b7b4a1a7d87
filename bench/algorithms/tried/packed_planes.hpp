#include <bit>
#include <cstring>
#include <blockwork/kernel.hpp>
namespace bw::components::planes {
constexpr std::size_t group_runs = 64;
[[gnu::always_inline]] inline std::byte* put(const std::uint32_t* low, const std::uint32_t* high, std::size_t n, std::byte* out) {
  std::uint32_t l = 0, h = 0;
  for (std::size_t i = 0; i < n; ++i) l |= low[i], h |= high[i];
  const int shift = std::bit_width(l), size = (shift + std::bit_width(h) + 7) / 8;
  *out++ = std::byte(shift); *out++ = std::byte(size);
  for (std::size_t i = 0; i < n; ++i, out += size) { const std::uint64_t r = std::uint64_t{high[i]} << shift | low[i]; std::memcpy(out, &r, 8); }
  return out;
}
BW_KERNEL Bytes pack_runs(Runs runs) {
  Bytes buffer(runs.size() * 17 + 32); std::byte* out = buffer.data();
  std::uint32_t n32 = runs.size(); std::memcpy(out, &n32, 4); out += 4;
  std::uint32_t last = 0;
  for (std::size_t at = 0; at < runs.size(); at += group_runs) {
    Runs g = runs.subspan(at, std::min(group_runs, runs.size() - at));
    std::uint32_t a[64], b[64], c[64], d[64], least = UINT32_MAX;
    for (std::size_t i = 0; i < g.size(); ++i) a[i] = g[i].begin - last, last = g[i].end, b[i] = g[i].cells(), c[i] = g[i].kind, d[i] = g[i].component, least = std::min(least, d[i]);
    for (std::size_t i = 0; i < g.size(); ++i) d[i] -= least;
    std::memcpy(out, &least, 4); out += 4;
    out = put(a, b, g.size(), out); out = put(c, d, g.size(), out);
  }
  return Bytes::copy_of(buffer.text().substr(0, out + 8 - buffer.data()));
}
BW_KERNEL std::vector<LabelRun> unpack_runs(const Bytes& bytes) {
  const std::byte* in = bytes.data(); std::uint32_t n; std::memcpy(&n, in, 4); in += 4;
  std::vector<LabelRun> runs(n); std::uint32_t last = 0;
  for (std::size_t at = 0; at < n; at += group_runs) {
    std::span g = std::span(runs).subspan(at, std::min(group_runs, runs.size() - at));
    std::uint32_t least; std::memcpy(&least, in, 4); in += 4;
    auto take = [&](auto f) { int shift = int(*in++), size = int(*in++); std::uint64_t all = size == 8 ? ~0ULL : (1ULL << 8 * size) - 1, low = (1ULL << shift) - 1;
      for (auto& run : g) { std::uint64_t r; std::memcpy(&r, in, 8); in += size; f(run, r & low, (r & all) >> shift); } };
    take([&](LabelRun& r, std::uint32_t a, std::uint32_t b) { r.begin = last + a; r.end = last = r.begin + b; });
    take([&](LabelRun& r, std::uint32_t a, std::uint32_t b) { r.kind = a; r.component = least + b; });
  }
  return runs;
}
}
