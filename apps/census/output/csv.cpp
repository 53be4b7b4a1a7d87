#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <charconv>
#include <cstdio>

#include "census/output/decimal.hpp"
#include "census/output/in_order.hpp"
#include "census/output/writers.hpp"

namespace census {
namespace {

constexpr std::string_view header =
    "id,track,snapshot,rotation,polarity,cells,x,y,depth,top,bottom,area,radius,min_w,"
    "mean_vorticity\n";
constexpr std::size_t most_row_chars = 15 * most_decimal_chars;
constexpr std::size_t rows_at_once = 8192;

char* print_row(const Row& row, const Axes& axes, char* out) {
  const auto whole = [&](std::int64_t number) {
    out = std::to_chars(out, out + most_decimal_chars, number).ptr;
    *out++ = ',';
  };
  const auto real = [&](double number) {
    out = print_decimal(number, out);
    *out++ = ',';
  };
  const Eddy& eddy = row.eddy;
  for (const std::int64_t number : {row.id, row.track, row.snapshot}) whole(number);
  whole(eddy.rotation);
  const std::string_view polarity = row.cyclonic() ? "cyclonic" : "anticyclonic";
  if (axes.spherical) out = std::ranges::copy(polarity, out).out;
  *out++ = ',';
  whole(eddy.cells);
  for (const float number : {eddy.x, eddy.y, eddy.depth}) real(number);
  real(axes.depth.values[eddy.top_level]);
  real(axes.depth.values[eddy.bottom_level]);
  real(eddy.area);
  real(row.radius());
  real(eddy.min_w);
  real(eddy.mean_vorticity);
  out[-1] = '\n';
  return out;
}

bw::Bytes print_rows(const std::vector<Row>& rows, const Axes& axes) {
  const bw::Bytes text(rows.size() * most_row_chars);
  char* const begin = reinterpret_cast<char*>(text.data());
  char* end = begin;
  for (const Row& row : rows) end = print_row(row, axes, end);
  return text.slice(0, end - begin);
}

}  // namespace

void write_csv(const Catalog& catalog, const Axes& axes, const std::string& path) {
  const std::unique_ptr<std::FILE, decltype(&std::fclose)> file(std::fopen(path.c_str(), "w"),
                                                                std::fclose);
  const auto check = [&](bool done) {
    if (!done) throw bw::JobFailed(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
  };
  const auto write = [&](std::string_view text) {
    check(file && std::fwrite(text.data(), 1, text.size(), file.get()) == text.size());
  };
  write(header);
  InOrder<bw::Bytes> pieces([&](const bw::Bytes& text) {
    write(text.text());
    // The disk works while more is printed, which leaves little for the final sync.
    sync_file_range(fileno(file.get()), 0, 0, SYNC_FILE_RANGE_WRITE);
  });
  std::vector<Row> batch;
  const auto flush = [&] {
    pieces.add([&axes, rows = std::exchange(batch, {})] { return print_rows(rows, axes); });
  };
  catalog.read(axes, [&](std::span<const Row> rows) {
    for (const Row& row : rows) {
      batch.reserve(rows_at_once);
      batch.push_back(row);
      if (batch.size() == rows_at_once) flush();
    }
  });
  if (!batch.empty()) flush();
  pieces.finish();
  check(std::fflush(file.get()) == 0);
}

}  // namespace census
