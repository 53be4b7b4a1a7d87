// The ways in which models spell calendars and epochs. calendar.cpp knows only those of CF.

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/io/calendar.hpp>
#include <map>
#include <regex>

#include "io/units.hpp"

namespace bw {
namespace {

// The spellings have only the letters, the digits and the decimal point of a name.
std::optional<std::string> calendar_of_cf(const std::string& name) {
  static const std::map<std::string, std::vector<std::string>> spellings{
      {"standard", {"standard"}},
      {"gregorian", {"gregorian"}},
      {"proleptic_gregorian",
       {"prolepticgregorian", "gregorianproleptic", "iso8601", "365.2425daysineveryyear"}},
      {"julian", {"julian", "365.25daysineveryyear"}},
      {"360_day",
       {"360day", "360days", "360", "360d", "d360", "thirtydaymonths", "uniform30day",
        "360daysineveryyear", "360.0daysineveryyear"}},
      {"noleap",
       {"noleap", "365day", "365days", "365", "365d", "gregoriannoleap",
        "allyearshaveexactly365days", "365daysineveryyear", "365.0daysineveryyear"}},
      {"all_leap", {"allleap", "366day", "366days", "366", "366d"}}};
  std::string key = io::lowered(name);
  std::erase_if(key,
                [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '.'; });
  if (key.ends_with('.')) key.pop_back();
  for (const auto& [usual, others] : spellings) {
    if (std::ranges::count(others, key) > 0) return usual;
  }
  return std::nullopt;
}

// Only dates whose year cannot be mistaken for a day. `units` are in lower case.
std::string with_usual_epoch(std::string units) {
  static const std::vector<std::pair<std::regex, std::string>> changes{
      {std::regex(R"(^(?:julian )?(\w+) +(?:since|after|from|ref) +)"), "$1 since "},
      {std::regex("^ms(ecs?)? "), "milliseconds "},
      {std::regex("^us "), "microseconds "},
      {std::regex("^ns "), "nanoseconds "},
      {std::regex(R"(since (\d{4})(\d\d)(\d\d)(?!\d))"), "since $1-$2-$3"},
      {std::regex(R"(since (\d{4})([/. ])(\d\d?)\2(\d\d?)(?!\d))"), "since $1-$3-$4"},
      {std::regex(R"(since (\d\d?)[- ]([a-z]{3})[- ](\d{4})(?!\d))"), "since $3-$2-$1"},
      {std::regex(R"(since (\d{1,4})$)"), "since $1-01-01"},
      {std::regex(R"(since (\d{4}-\d\d?)$)"), "since $1-01"},
      {std::regex(R"((-\d\d?)[_:](?=\d\d?:\d))"), "$1 "},
      {std::regex(R"( *(?:utc|gmt) *(?=[-+]\d))"), " "},
      {std::regex(R"( *\(utc\)$)"), ""}};
  for (const auto& [own, usual] : changes) units = std::regex_replace(units, own, usual);
  constexpr std::array months{"-jan-", "-feb-", "-mar-", "-apr-", "-may-", "-jun-",
                              "-jul-", "-aug-", "-sep-", "-oct-", "-nov-", "-dec-"};
  for (int number = 1; const std::string_view month : months) {
    if (const std::size_t at = units.find(month); at != std::string::npos)
      units.replace(at, month.size(), fmt::format("-{:02}-", number));
    ++number;
  }
  return units;
}

}  // namespace

void respell_times(std::string& units, std::string& calendar) {
  constexpr std::size_t max_length = 100;  // std::regex recurses for each letter
  const auto names_dates = [](const std::string& its_units, const std::string& its_calendar) {
    return io::why_no_dates({its_units, its_calendar}).empty();
  };
  if (!calendar.empty() && !names_dates("days since 1-1-1", calendar))
    calendar = calendar_of_cf(calendar).value_or(calendar);
  // Most units are not those of a time, and need no closer look.
  const bool may_have_epoch = std::ranges::count(units, ' ') >= 2 && units.size() <= max_length;
  if (!may_have_epoch || names_dates(units, "360_day")) return;
  if (std::string usual = with_usual_epoch(io::lowered(units)); names_dates(usual, "360_day"))
    units = std::move(usual);
}

}  // namespace bw
