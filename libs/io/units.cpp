// Reads the spellings of units. It knows the sizes only of lengths, times and angles, and of other
// units just the words that have several spellings. UDUNITS would need its database on every
// machine.

#include "io/units.hpp"

#include <blockwork/io/units.hpp>
#include <map>
#include <numbers>
#include <regex>

namespace bw {
namespace {

using Powers = std::map<std::string, int>;

// Without the typesetting and the punctuation that some writers add, as in "[m·s⁻¹]".
std::string in_plain_letters(std::string text) {
  static const std::vector<std::pair<std::regex, std::string>> changes{
      {std::regex("·"), " "},
      {std::regex("⁻|−"), "-"},
      {std::regex("¹"), "1"},
      {std::regex(R"(^[(\[]([^()]*)[)\]]$|^(.*[a-z])\.$)"), "$1$2"},
      {std::regex(R"((\^|\*\*)\((-?\d)\))"), "$1$2"},
      {std::regex("[_-]per[_-]"), "/"},
      {std::regex(R"(_(?=s-1$))"), " "},
      {std::regex(R"(([a-z]) (-\d))"), "$1$2"},
      {std::regex("^mps$"), "m/s"}};
  for (const auto& [spelling, plain] : changes) text = std::regex_replace(text, spelling, plain);
  return text;
}

// Replaces the words that are spelled out, or have several symbols, by one symbol.
std::string with_symbols(std::string text) {
  static const std::regex mega("(^|[^A-Za-z])M(?=(W|J|N|S|Pa|g|m)([^A-Za-z]|$))");
  text = io::lowered(std::regex_replace(text, mega, "$1mega"));
  std::erase_if(text, [](char letter) { return letter == '{' || letter == '}'; });
  if (const char letter = io::compass_letter(text)) return letter == 'e' ? "east" : "north";
  if (!text.empty() && io::length_of_degree(text) == text.size()) return "degree";
  text = in_plain_letters(text);
  const auto word = [](const std::string& spellings) {
    return std::regex("(^|[^a-z_])(?:" + spellings + ")(?![a-z_])");
  };
  static const std::vector<std::pair<std::regex, std::string>> symbols{
      {word("deg(?:ree)?s?[_ ]?e(?:ast)?"), "east"},
      {word("deg(?:ree)?s?[_ ]?n(?:orth)?"), "north"},
      {word("(?:deg(?:ree)?s?[_ ]?|°)c(?:elsius|elcius)?|celsius"), "celsius"},
      {word("(?:deg(?:ree)?s?[_ ]?)?k(?:elvins?)?"), "k"},
      {word("deg(?:ree)?s?"), "degree"},
      {word("met(?:er|re)s?"), "m"},
      {word("centimet(?:er|re)s?"), "cm"},
      {word("millimet(?:er|re)s?"), "mm"},
      {word("kilomet(?:er|re)s?"), "km"},
      {word("decimet(?:er|re)s?"), "dm"},
      {word("nautical[_ ]miles?"), "nmi"},
      {word("miles?"), "mi"},
      {word("f(?:ee|oo)t"), "ft"},
      {word("knots?|kts?"), "knot"},
      {word("rad(?:ian)?s?(?:[_ ](?:east|north))?"), "rad"},
      {word("([cmk]?m)s(?=(?:\\^|\\*\\*)?-)"), "$2 s"},  // nobody counts by the millisecond
      {word("sec(?:ond)?s?"), "s"},
      {word("min(?:ute)?s?"), "min"},
      {word("h(?:ou)?rs?"), "h"},
      {word("days?"), "d"},
      {word("months?"), "month"},
      {word("y(?:ea)?rs?|a(?=(?:\\^|\\*\\*)?-1)"), "year"},
      {word("kilograms?"), "kg"},
      {word("watts?"), "w"},
      {word("newtons?"), "n"},
      {word("pascals?"), "pa"},
      {word("percent"), "%"},
      {word("psu|pss-?78|1\\.?0*e-0*3|0\\.001"), "psu"},
      {word("per"), "/"}};
  for (const auto& [spellings, symbol] : symbols) {
    text = std::regex_replace(text, spellings, "$1" + symbol);
  }
  return text;
}

// "kg/m^3" and "kg m-3" both give {kg: 1, m: -3}. Nothing if the text is no such product.
std::optional<Powers> powers_in(const std::string& text) {
  static const std::regex factor(
      R"([ .*]*(/?) *(?:([a-z_%]+)(?:\^|\*\*)?([+-]?\d\d?)?|1(?=[ /]|$)) *)");
  Powers powers;
  std::smatch found;
  for (auto next = text.begin(); next != text.end(); next = found[0].second) {
    if (!std::regex_search(next, text.end(), found, factor,
                           std::regex_constants::match_continuous)) {
      return std::nullopt;
    }
    const int power = found[3].matched ? std::stoi(found[3]) : 1;
    if (found[2].matched) powers[found[2]] += found[1] == "/" ? -power : power;
  }
  std::erase_if(powers, [](const auto& each) { return each.second == 0; });
  return powers;
}

constexpr std::size_t max_length = 100;  // std::regex recurses for each letter

std::optional<Unit> unit_of_symbol(const std::string& symbol) {
  using enum Quantity;
  constexpr double year = 365.242198781 * 86400;
  static const std::map<std::string, Unit> units{{"mm", {length, 0.001}},
                                                 {"cm", {length, 0.01}},
                                                 {"dm", {length, 0.1}},
                                                 {"m", {length, 1}},
                                                 {"km", {length, 1000}},
                                                 {"ft", {length, 0.3048}},
                                                 {"mi", {length, 1609.344}},
                                                 {"nmi", {length, 1852}},
                                                 {"s", {duration, 1}},
                                                 {"min", {duration, 60}},
                                                 {"h", {duration, 3600}},
                                                 {"d", {duration, 86400}},
                                                 {"month", {duration, year / 12}},
                                                 {"year", {duration, year}},
                                                 {"a", {duration, year}},
                                                 {"knot", {speed, 1852.0 / 3600, 1852, 3600}},
                                                 {"mph", {speed, 1609.344 / 3600, 1609.344, 3600}},
                                                 {"degree", {angle, 1}},
                                                 {"east", {angle, 1}},
                                                 {"north", {angle, 1}},
                                                 {"rad", {angle, 180 / std::numbers::pi}}};
  const auto found = units.find(symbol);
  return found == units.end() ? std::nullopt : std::optional(found->second);
}

std::optional<Unit> unit_of_product(const Powers& powers) {
  std::optional<Unit> above;
  std::optional<Unit> below;
  for (const auto& [symbol, power] : powers) {
    std::optional<Unit>& place = power > 0 ? above : below;
    if (std::abs(power) != 1 || place) return std::nullopt;
    place = unit_of_symbol(symbol);
    if (!place) return std::nullopt;
  }
  if (!below) return above;
  if (!above || above->quantity != Quantity::length || below->quantity != Quantity::duration) {
    return std::nullopt;
  }
  return Unit{Quantity::speed, above->scale / below->scale, above->scale, below->scale};
}

}  // namespace

std::optional<Unit> parse_unit(const std::string& text) {
  if (text.empty() || text.size() > max_length) return std::nullopt;
  // The files of a series repeat a few spellings, each of which takes tens of microseconds to read.
  constexpr std::size_t max_remembered = 256;
  thread_local std::map<std::string, std::optional<Unit>> remembered;
  if (const auto found = remembered.find(text); found != remembered.end()) return found->second;
  if (remembered.size() == max_remembered) remembered.clear();
  const std::optional<Powers> powers = powers_in(with_symbols(text));
  return remembered[text] = powers ? unit_of_product(*powers) : std::nullopt;
}

std::optional<double> scale_of(const std::string& text, Quantity quantity) {
  const std::optional<Unit> unit = parse_unit(text);
  return unit && unit->quantity == quantity ? std::optional(unit->scale) : std::nullopt;
}

std::string written_units(const VariableInfo& variable) {
  std::string text = variable.text("units");
  if (text.empty()) text = variable.text("Unit");
  text.erase(text.find_last_not_of(' ') + 1);
  return text.erase(0, text.find_first_not_of(' '));
}

bool same_units(const std::string& a, const std::string& b) {
  if (a == b) return true;
  if (std::max(a.size(), b.size()) > max_length) return false;
  const auto [first, second] = std::minmax({with_symbols(a), with_symbols(b)});
  if (first == second) return true;
  const std::optional<Powers> one = powers_in(first);
  const std::optional<Powers> other = powers_in(second);
  if (!one || !other) return false;
  // A plain "degrees" may be a longitude or a latitude.
  const auto is = [](const Powers& powers, const char* name) {
    return powers == Powers{{name, 1}};
  };
  return one == other || (is(*one, "degree") && (is(*other, "east") || is(*other, "north")));
}

std::size_t io::length_of_degree(std::string_view units) {
  for (const std::string_view word : {"degree", "deg", "°", "º", "\xb0"}) {  // the last is Latin-1
    if (units.starts_with(word)) return word.size();
  }
  return 0;
}

char io::compass_letter(std::string_view units) {
  if (length_of_degree(units) == 0) return 0;
  units.remove_prefix(length_of_degree(units));
  units.remove_prefix(std::min(units.find_first_not_of("s_ -,.("), units.size()));
  if (units.ends_with(')')) units.remove_suffix(1);
  if (units == "e" || units == "east" || units == "longitude") return 'e';
  return units == "n" || units == "north" || units == "latitude" ? 'n' : '\0';
}

std::string io::lowered(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(std::uint8_t(letter)));
  return text;
}

}  // namespace bw
