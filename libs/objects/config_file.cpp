#include "objects/config_file.hpp"

#include <algorithm>

namespace bw::objects {
namespace {

constexpr std::size_t none = std::string_view::npos;

// Python also strips the no-break space that comes with text from a web page.
constexpr std::string_view blanks = " \t\v\f\x1c\x1d\x1e\x1f";
constexpr std::string_view no_break_space = "\xc2\xa0";

// Returns how many it has taken off.
std::size_t strip_start(std::string_view& text) {
  for (std::size_t count = 0;; ++count) {
    const bool is_blank = !text.empty() && blanks.find(text.front()) != none;
    if (!is_blank && !text.starts_with(no_break_space)) return count;
    text.remove_prefix(is_blank ? 1 : no_break_space.size());
  }
}

std::string_view stripped(std::string_view text) {
  strip_start(text);
  while (true) {
    const bool is_blank = !text.empty() && blanks.find(text.back()) != none;
    if (!is_blank && !text.ends_with(no_break_space)) return text;
    text.remove_suffix(is_blank ? 1 : no_break_space.size());
  }
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

std::string lowered(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return lower;
}

// Splits it as a shell would. Gives no words if a quote is left open.
std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words;
  bool is_in_word = false;
  char quote = 0;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i];
    if (quote == 0 && (letter == ' ' || letter == '\t')) {
      is_in_word = false;
      continue;
    }
    if (!is_in_word) words.emplace_back();
    is_in_word = true;
    if (letter == '\\' && quote != '\'') {
      if (++i == text.size()) return {};
      if (quote != 0 && text[i] != '"' && text[i] != '\\') words.back() += '\\';
      words.back() += text[i];
    } else if (quote == 0 ? letter == '"' || letter == '\'' : letter == quote) {
      quote = quote == 0 ? letter : '\0';
    } else {
      words.back() += letter;
    }
  }
  return quote == 0 ? words : std::vector<std::string>();
}

}  // namespace

ConfigFile::ConfigFile(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  std::map<std::string_view, std::size_t> places;  // in `sections_`
  ConfigValues* values = nullptr;
  std::string* value = nullptr;  // which lines continue if they are indented further than its name
  std::size_t name_indent = 0;
  while (!text.empty()) {
    std::string_view line = take_line(text);
    const std::size_t indent = strip_start(line);
    line = stripped(line);
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    if (value != nullptr && indent > name_indent) {
      value->append("\n").append(line);
      continue;
    }
    name_indent = indent;
    value = nullptr;
    if (const std::size_t end = line.rfind(']'); line[0] == '[' && end != none && end > 1) {
      const std::string_view header = line.substr(1, end - 1);
      const bool is_of_defaults = header == "DEFAULT";
      if (!is_of_defaults && places.emplace(header, sections_.size()).second)
        sections_.push_back({std::string(header), {}});
      values = is_of_defaults ? &defaults_ : &sections_[places[header]].values;
    } else if (const std::size_t at = line.find_first_of("=:"); values != nullptr && at != none) {
      value = &(*values)[lowered(stripped(line.substr(0, at)))];
      *value = stripped(line.substr(at + 1));
    }
  }
}

std::optional<ConfigValues> ConfigFile::section(const std::string& header) const {
  const auto found = std::ranges::find(sections_, header, &ConfigSection::header);
  if (found == sections_.end()) return std::nullopt;
  return with_defaults(found->values);
}

std::optional<ConfigValues> ConfigFile::section(const std::string& kind,
                                                const std::string& name) const {
  const auto is_it = [&](const ConfigSection& one) {
    if (one.header == "default") return kind == "profile" && name == "default";
    const std::vector<std::string> words = words_of(one.header);
    return one.header.starts_with(kind) && words.size() == 2 && words[1] == name;
  };
  const auto found = std::find_if(sections_.rbegin(), sections_.rend(), is_it);
  if (found == sections_.rend()) return std::nullopt;
  return with_defaults(found->values);
}

ConfigValues ConfigFile::with_defaults(ConfigValues values) const {
  values.insert(defaults_.begin(), defaults_.end());
  return values;
}

std::string nested_value(const ConfigValues& values, const std::string& parent,
                         const std::string& name) {
  const auto found = values.find(parent);
  if (found == values.end() || !found->second.starts_with('\n')) return "";
  std::string_view value;
  for (std::string_view rest = found->second; !rest.empty();) {
    const std::string_view line = take_line(rest);
    const std::size_t equals = line.find('=');
    if (equals != none && stripped(line.substr(0, equals)) == name)
      value = stripped(line.substr(equals + 1));
  }
  return std::string(value);
}

}  // namespace bw::objects
