#include "objects/profile.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <fstream>

namespace bw::objects {
namespace {

std::string path_of(const char* name, const char* usual) {
  const std::string named = variable(name);
  if (named.starts_with("~/")) return variable("HOME") + named.substr(1);
  return named.empty() ? variable("HOME") + usual : named;
}

// One that cannot be read counts as empty.
ConfigFile config_at(const std::string& path) {
  constexpr std::size_t max_bytes = 16 << 20;
  constexpr std::size_t step = 16 << 10;
  std::string text;
  for (std::ifstream file(path); file;) {
    const std::size_t size = text.size();
    if (size > max_bytes) throw BadInput(path + " is too large to hold AWS's profiles; check it");
    text.resize(size + step);
    text.resize(size + file.read(text.data() + size, step).gcount());
  }
  return ConfigFile(text);
}

// A key must not be joined with the secret or the token of another file.
void add_credentials(Profile& profile, const ConfigValues& credentials) {
  profile.has_keys_in_credentials = credentials.contains("aws_access_key_id");
  for (const char* name : {"aws_secret_access_key", "aws_session_token", "aws_security_token"}) {
    if (profile.has_keys_in_credentials) profile.values.erase(name);
  }
  for (const auto& [name, value] : credentials) profile.values[name] = value;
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
  const std::string config_path = path_of("AWS_CONFIG_FILE", "/.aws/config");
  const std::string credentials_path = path_of("AWS_SHARED_CREDENTIALS_FILE", "/.aws/credentials");
  const ConfigFile config = config_at(config_path);
  const std::optional<ConfigValues> configured = config.section("profile", profile.name);
  const std::optional<ConfigValues> credentials = config_at(credentials_path).section(profile.name);
  if (!configured && !credentials && profile.name != "default") {
    throw BadInput(fmt::format("neither {} nor {} has the profile '{}'; correct AWS_PROFILE",
                               config_path, credentials_path, profile.name));
  }
  if (configured) profile.values = *configured;
  if (credentials) add_credentials(profile, *credentials);
  if (!profile["services"].empty())
    profile.services = config.section("services", profile["services"]).value_or(ConfigValues());
  return profile;
}

// What follows in the value may be a secret, so it must not reach a header or a message.
std::string Profile::operator[](const std::string& key) const {
  const auto found = values.find(key);
  std::string value = found == values.end() ? "" : found->second;
  if (key == "credential_process") std::ranges::replace(value, '\n', ' ');
  if (value.find('\n') == std::string::npos) return value;
  throw BadInput(fmt::format(
      "in the profile '{}', the line after {} is indented further, and so counts as part of its "
      "value; indent them alike",
      name, key));
}

}  // namespace bw::objects
