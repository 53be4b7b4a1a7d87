#include "io/output/provenance.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "objects/signed_urls.hpp"

namespace bw::io {
namespace {

constexpr const char* hidden = "***";

bool names_a_secret(std::string name) {
  std::ranges::transform(name, name.begin(), [](unsigned char one) { return std::tolower(one); });
  const auto is_in_name = [&](const char* word) { return name.find(word) != std::string::npos; };
  return std::ranges::any_of(
      std::array{"secret", "passw", "token", "key", "credential", "signature"}, is_in_name);
}

// A URL may have a password before its host, and a signature in its query.
std::string without_credentials(std::string text) {
  constexpr std::size_t none = std::string::npos;
  for (std::size_t host = 0; (host = text.find("://", host)) != none;) {
    host += 3;
    const std::size_t at = text.rfind('@', text.find_first_of("/ ", host));
    if (at != none && at >= host) text.replace(host, at - host, hidden);
    const std::size_t end = std::min(text.find(' ', host), text.size());
    const std::size_t query = text.find('?', host);
    if (query < end) text.replace(query + 1, end - query - 1, hidden);
  }
  return text;
}

std::string for_a_shell(const std::string& word) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter >= 0x80 ||
           std::string_view("_-+=.,:/@%").find(static_cast<char>(letter)) != std::string::npos;
  };
  if (!word.empty() && std::ranges::all_of(word, is_plain)) return word;
  std::string quoted = "'";
  for (const char letter : word) letter == '\'' ? quoted += "'\\''" : quoted += letter;
  return quoted + "'";
}

std::string command_text(const std::vector<std::string>& command) {
  std::vector<std::string> words;
  bool is_secret = false;
  for (std::string word : command) {
    const bool is_option = word.starts_with("--");
    const std::size_t equals = word.find('=');
    if (std::exchange(is_secret, false) && !is_option) {
      word = hidden;
    } else if (equals == std::string::npos) {
      is_secret = word.starts_with('-') && names_a_secret(word);
    } else if (word.find('/') > equals && names_a_secret(word.substr(0, equals))) {
      word = word.substr(0, equals + 1) + hidden;
    }
    words.push_back(for_a_shell(without_credentials(word)));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

std::string settings_text(std::map<std::string, std::string> settings) {
  for (auto& [name, value] : settings) {
    value = names_a_secret(name) ? hidden : without_credentials(value);
  }
  return nlohmann::json(settings).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Each once, and without the files inside a store that is listed itself.
std::string inputs_text(const std::vector<std::string>& inputs) {
  const std::set<std::string> all(inputs.begin(), inputs.end());
  std::set<std::string> seen;
  std::vector<std::string> lines;
  for (const std::string& input : inputs) {
    bool is_covered = !seen.insert(objects::without_signatures(input)).second;
    for (std::size_t slash = 0; (slash = input.find('/', slash + 1)) < input.size() - 1;) {
      is_covered = is_covered || all.contains(input.substr(0, slash));
    }
    if (!is_covered) lines.push_back(without_credentials(input));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace

std::map<std::string, std::string> texts_of(const Provenance& provenance) {
  return {{"blockwork_version", BLOCKWORK_VERSION},
          {"blockwork_command", command_text(provenance.command)},
          {"blockwork_settings", settings_text(provenance.settings)},
          {"blockwork_inputs", inputs_text(provenance.inputs)}};
}

}  // namespace bw::io
