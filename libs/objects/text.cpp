#include "objects/text.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cstring>
#include <ctime>
#include <iomanip>
#include <map>
#include <sstream>

namespace bw::objects {
namespace {

constexpr std::size_t none = std::string_view::npos;

// A store writes a character as a number only if it is a control or punctuation.
std::string entity(std::string_view name) {
  static const std::map<std::string_view, std::string> named{
      {"amp", "&"}, {"lt", "<"}, {"gt", ">"}, {"quot", "\""}, {"apos", "'"}};
  if (const auto found = named.find(name); found != named.end()) return found->second;
  const std::int64_t code = name.starts_with("#x")  ? parse_integer(name.substr(2), 16)
                            : name.starts_with('#') ? parse_integer(name.substr(1))
                                                    : -1;
  return code >= 0 && code < 128 ? std::string(1, static_cast<char>(code)) : "?";
}

}  // namespace

std::vector<std::string_view> xml_elements(std::string_view xml, std::string_view name) {
  const std::string open = fmt::format("<{}>", name);
  const std::string close = fmt::format("</{}>", name);
  std::vector<std::string_view> elements;
  for (std::size_t at = xml.find(open); at != none; at = xml.find(open, at)) {
    const std::size_t begin = at + open.size();
    at = xml.find(close, begin);
    if (at == none) break;
    elements.push_back(xml.substr(begin, at - begin));
  }
  return elements;
}

std::string xml_text(std::string_view xml, std::string_view name) {
  const std::vector<std::string_view> elements = xml_elements(xml, name);
  std::string_view rest = elements.empty() ? "" : elements[0];
  std::string text;
  while (true) {
    const std::size_t begin = rest.find('&');
    const std::size_t end = rest.find(';', begin);
    if (end == none) return text += rest;
    text += rest.substr(0, begin);
    text += entity(rest.substr(begin + 1, end - begin - 1));
    rest.remove_prefix(end + 1);
  }
}

std::string xml_escape(std::string_view text) {
  std::string escaped;
  for (const char c : text) escaped += c == '&' ? "&amp;" : c == '<' ? "&lt;" : std::string(1, c);
  return escaped;
}

std::string first_of(std::initializer_list<std::string> choices) {
  for (const std::string& choice : choices) {
    if (!choice.empty()) return choice;
  }
  return "";
}

std::int64_t parse_time(const std::string& text) {
  std::tm parts{};
  for (const char* format : {"%Y-%m-%dT%H:%M:%S", "%Y-%m-%d %H:%M:%S"}) {
    const char* rest = strptime(text.c_str(), format, &parts);
    if (rest == nullptr) continue;
    std::tm zone{};  // UTC, unless an offset follows the fraction of a second
    strptime(rest + std::strspn(rest, ".,0123456789"), "%z", &zone);
    return timegm(&parts) - zone.tm_gmtoff;
  }
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());  // The names are English in any locale.
  return stream >> std::get_time(&parts, "%a, %d %b %Y %H:%M:%S") ? timegm(&parts) : 0;
}

std::int64_t parse_integer(std::string_view text, int base) {
  std::int64_t value = -1;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

}  // namespace bw::objects
