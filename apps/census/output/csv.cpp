#include <fcntl.h>
#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <cstdio>

#include "census/output/in_order.hpp"
#include "census/output/writers.hpp"
#include "io/output/decimal.hpp"

namespace census {
namespace {

using namespace bw::io;

constexpr std::string_view header =
    "id,track,snapshot,rotation,polarity,cells,x,y,depth,top,bottom,area,radius,min_w,"
    "mean_vorticity";
constexpr std::size_t most_row_chars = 16 * max_decimal_chars;

// Text that many rows share, padded so that it is copied without a branch.
class Word {
 public:
  explicit Word(std::string_view text) : size_(text.size()) { text.copy(text_.data(), size_); }
  explicit Word(double number) : size_(print_decimal(number, text_.data()) - text_.data()) {}

  char* print(char* out) const {
    std::memcpy(out, text_.data(), text_.size());
    return out + size_;
  }

 private:
  std::array<char, max_decimal_chars> text_{};
  std::size_t size_;
};

// The real columns of up to Decimals::count rows.
struct Reals {
  Decimals x, y, depth, area, radius, min_w, mean_vorticity;

  void round(std::span<const Row> rows) {
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const Eddy& eddy = rows[i].eddy;
      x.set(i, eddy.x);
      y.set(i, eddy.y);
      depth.set(i, eddy.depth);
      area.set(i, eddy.area);
      radius.set(i, rows[i].radius());
      min_w.set(i, eddy.min_w);
      mean_vorticity.set(i, eddy.mean_vorticity);
    }
    for (Decimals* column : {&x, &y, &depth, &area, &radius, &min_w, &mean_vorticity})
      column->round();
  }
};

class Printer {
 public:
  explicit Printer(const Axes& axes)
      : levels_(axes.depth.values.begin(), axes.depth.values.end()),
        dates_(axes.dates.begin(), axes.dates.end()),
        polarities_{Word(axes.spherical ? "anticyclonic" : ""),
                    Word(axes.spherical ? "cyclonic" : "")} {}

  char* print(std::span<const Row> rows, char* out) const {
    Reals reals;
    while (!rows.empty()) {
      const std::span<const Row> some = rows.first(std::min(rows.size(), Decimals::count));
      rows = rows.subspan(some.size());
      reals.round(some);
      for (std::size_t i = 0; i < some.size(); ++i) out = print(some[i], reals, i, out);
    }
    return out;
  }

 private:
  char* print(const Row& row, const Reals& reals, std::size_t index, char* out) const {
    const auto field = [&](char* end) {
      *end = ',';
      out = end + 1;
    };
    const Eddy& eddy = row.eddy;
    field(print_whole(row.id, out));
    field(print_whole(row.track, out));
    field(print_whole(row.snapshot, out));
    field(rotations_[eddy.rotation > 0 ? 1 : 0].print(out));
    field(polarities_[row.cyclonic() ? 1 : 0].print(out));
    field(print_whole(eddy.cells, out));
    field(reals.x.print(index, out));
    field(reals.y.print(index, out));
    field(reals.depth.print(index, out));
    field(levels_[eddy.top_level].print(out));
    field(levels_[eddy.bottom_level].print(out));
    field(reals.area.print(index, out));
    field(reals.radius.print(index, out));
    field(reals.min_w.print(index, out));
    field(reals.mean_vorticity.print(index, out));
    if (!dates_.empty()) field(dates_[row.snapshot].print(out));
    out[-1] = '\n';
    return out;
  }

  std::vector<Word> levels_;
  std::vector<Word> dates_;
  std::array<Word, 2> polarities_;
  std::array<Word, 2> rotations_{Word("-1"), Word("1")};
};

// What one thread prints at a time. Each is used again and again, since fresh pages cost as much
// as the printing.
class Printout {
 public:
  bool has_room_for(const TrackedPage& page) const {
    return rows_to_come_ + page.tracks.size() <= Page::most_eddies;
  }
  void add(TrackedPage page) {
    rows_to_come_ += page.tracks.size();
    pages_.push_back(std::move(page));
  }

  void print(const Printer& printer) {
    rows_.clear();
    for (const TrackedPage& page : std::exchange(pages_, {})) page.append_rows(rows_);
    rows_to_come_ = 0;
    char* const begin = reinterpret_cast<char*>(room_.data());
    text_ = {begin, printer.print(rows_, begin)};
  }
  std::string_view text() const { return text_; }

 private:
  std::vector<TrackedPage> pages_;
  std::size_t rows_to_come_ = 0;
  std::vector<Row> rows_;
  bw::Bytes room_{Page::most_eddies * most_row_chars};
  std::string_view text_;
};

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
  write(axes.dates.empty() ? "\n" : ",date\n");
  const Printer printer(axes);
  std::vector<Printout> spare;
  InOrder<Printout> printed([&](Printout printout) {
    write(printout.text());
    // The disk works while more is printed, which leaves little for the final sync.
    sync_file_range(fileno(file.get()), 0, 0, SYNC_FILE_RANGE_WRITE);
    spare.push_back(std::move(printout));
  });
  Printout filling;
  const auto flush = [&] {
    printed.add([&printer, printout = std::move(filling)]() mutable {
      printout.print(printer);
      return std::move(printout);
    });
    if (spare.empty()) spare.emplace_back();
    filling = std::move(spare.back());
    spare.pop_back();
  };
  catalog.follow_tracks(axes, [&](TrackedPage page) {
    if (!filling.has_room_for(page)) flush();
    filling.add(std::move(page));
  });
  flush();
  printed.finish();
  check(std::fflush(file.get()) == 0);
}

}  // namespace census
