// Tells spellings of units apart from other units. It converts nothing, and so needs to know only
// the words that have several spellings. UDUNITS would need its database on every machine.

#include "io/units.hpp"

#include <blockwork/io/series.hpp>
#include <map>
#include <regex>

namespace bw {
namespace {

using Powers = std::map<std::string, int>;

// Replaces the words that are spelled out, or have several symbols, by one symbol.
std::string with_symbols(std::string text) {
  static const std::regex mega("(^|[^A-Za-z])M(?=(W|J|N|S|Pa|g|m)([^A-Za-z]|$))");
  text = io::lowered(std::regex_replace(text, mega, "$1mega"));
  std::erase_if(text, [](char letter) { return letter == '{' || letter == '}'; });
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
      {word("ms(?=\\^?-)"), "m s"},  // nobody counts by the millisecond
      {word("cms(?=\\^?-)"), "cm s"},
      {word("sec(?:ond)?s?"), "s"},
      {word("min(?:ute)?s?"), "min"},
      {word("h(?:ou)?rs?"), "h"},
      {word("days?"), "d"},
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

}  // namespace

bool same_units(const std::string& a, const std::string& b) {
  constexpr std::size_t max_length = 100;  // std::regex recurses for each letter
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

std::string io::lowered(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(std::uint8_t(letter)));
  return text;
}

}  // namespace bw
