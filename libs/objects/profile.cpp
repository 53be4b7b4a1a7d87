#include "objects/profile.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>
#include <fstream>

namespace bw::objects {
namespace {

std::string trimmed(const std::string& text) {
  const std::size_t begin = text.find_first_not_of(" \t\r");
  return begin == std::string::npos
             ? ""
             : text.substr(begin, text.find_last_not_of(" \t\r") - begin + 1);
}

std::string path_of(const char* name, const char* usual) {
  const std::string named = variable(name);
  if (named.starts_with("~/")) return variable("HOME") + named.substr(1);
  return named.empty() ? variable("HOME") + usual : named;
}

using Values = std::map<std::string, std::string>;

// Adds a section's values, and returns whether the file has it.
bool read_section(const std::string& path, const std::string& section, Values& values) {
  std::ifstream file(path);
  bool is_within = false;
  bool has_section = false;
  std::string parent;  // a key without a value, under which indented ones follow
  for (std::string raw; std::getline(file, raw);) {
    const std::string line = trimmed(raw);
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    if (line[0] == '[') {
      is_within = trimmed(line.substr(1, line.find(']') - 1)) == section;
      has_section = has_section || is_within;
      parent.clear();
    } else if (const std::size_t equals = line.find('=');
               is_within && equals != std::string::npos) {
      const std::string key = trimmed(line.substr(0, equals));
      const std::string value = trimmed(line.substr(equals + 1));
      if (raw[0] != ' ' && raw[0] != '\t') parent.clear();
      if (value.empty() && parent.empty()) parent = key + ".";
      if (!value.empty()) values[parent + key] = value;
    }
  }
  return has_section;
}

}  // namespace

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Profile Profile::read(const std::string& name) {
  Profile profile{name, !name.empty()};
  for (const std::string& other :
       {variable("AWS_PROFILE"), variable("AWS_DEFAULT_PROFILE"), std::string("default")}) {
    if (profile.name.empty()) profile.name = other;
  }
  const std::string config = path_of("AWS_CONFIG_FILE", "/.aws/config");
  const std::string credentials = path_of("AWS_SHARED_CREDENTIALS_FILE", "/.aws/credentials");
  const bool is_default = profile.name == "default";
  if (is_default) read_section(config, "default", profile.values);
  const bool is_configured = read_section(config, "profile " + profile.name, profile.values);
  if (!read_section(credentials, profile.name, profile.values) && !is_configured && !is_default) {
    throw BadInput(fmt::format("neither {} nor {} has the profile '{}'; correct AWS_PROFILE",
                               config, credentials, profile.name));
  }
  if (!profile["services"].empty())
    read_section(config, "services " + profile["services"], profile.values);
  return profile;
}

std::string Profile::operator[](const std::string& key) const {
  const auto found = values.find(key);
  return found == values.end() ? "" : found->second;
}

}  // namespace bw::objects
