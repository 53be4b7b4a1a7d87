#pragma once

#include "objects/access.hpp"
#include "objects/config_file.hpp"

namespace bw::objects {

std::string variable(const char* name);  // empty if it is not set

// One profile of ~/.aws/config and ~/.aws/credentials.
struct Profile {
  std::string name;
  bool is_chosen = false;  // by the program, and so preferred to keys in the environment
  bool has_keys_in_credentials = false;
  ConfigValues values{};
  ConfigValues services{};  // of the section that it names

  // Without a name, that in AWS_PROFILE or else the default. Throws BadInput for an unknown one.
  static Profile read(const std::string& name);
  // Throws BadInput for a value of several lines.
  std::string operator[](const std::string& key) const;
};

// Looks in the order of AWS's own tools: variables, a web identity, the profile, the container and
// the instance. Throws BadInput if a place that should have keys gives none.
Keys find_keys(const Profile& profile, const std::string& region);

}  // namespace bw::objects
