// The input is the units of a time, a line feed, and its calendar.

#include <blockwork/io/calendar.hpp>

#include "io/units.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const std::string_view text :
       {"days since 1980\nTHIRTY_DAY_MONTHS", "Hours after 01-JAN-1950 12:00:00 UTC+1\njulian",
        "ms since 19500101T000000Z\n365", "s since 1950/1/1_00:00:00.5\n",
        "day as %Y%m%d.%f\nnoleap", "month as %Y%m.%f\n"}) {
    inputs.push_back(Bytes::copy_of(text));
  }
  return inputs;
}

bool parse(const Bytes& input) {
  const std::string_view text = input.text();
  const std::size_t end = std::min(text.find('\n'), text.size());
  io::TimeUnits time{std::string(text.substr(0, end)),
                     std::string(text.substr(std::min(end + 1, text.size())))};
  const std::optional<std::string> as_written = format_date(1, time.units, time.calendar);
  respell_times(time.units, time.calendar);
  BW_REQUIRE(!as_written || as_written == format_date(1, time.units, time.calendar));
  std::array times{101'01.5, 2001'01.25};
  io::count_spelled_dates(times, time);
  return io::why_no_dates(time).empty();
}

}  // namespace bw::fuzz
