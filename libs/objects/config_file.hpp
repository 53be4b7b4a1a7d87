#pragma once

// The syntax of ~/.aws/config and ~/.aws/credentials, which is that of Python's configparser as
// botocore uses it. A line that botocore would reject is passed over.

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace bw::objects {

// By names in lower case. A value that goes on in indented lines has line feeds between them.
using ConfigValues = std::map<std::string, std::string>;

struct ConfigSection {
  std::string header;  // all that is between the brackets
  ConfigValues values;
};

class ConfigFile {
 public:
  explicit ConfigFile(std::string_view text);

  // Both give the section's values, with those of [DEFAULT] that it lacks. The first takes the
  // header letter for letter. The second finds the last one such as [profile "my name"].
  std::optional<ConfigValues> section(const std::string& header) const;
  std::optional<ConfigValues> section(const std::string& kind, const std::string& name) const;

 private:
  ConfigValues with_defaults(ConfigValues values) const;

  std::vector<ConfigSection> sections_;
  ConfigValues defaults_;
};

// The value of `name` among the indented lines of a value such as that of "s3 =", or nothing.
std::string nested_value(const ConfigValues& values, const std::string& parent,
                         const std::string& name);

}  // namespace bw::objects
