#include "objects/config_file.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  return {Bytes::copy_of("[default]\nAWS_ACCESS_KEY_ID=a\r\n; no\naws_secret_access_key: b\n"),
          Bytes::copy_of("[DEFAULT]\nregion = r\n[profile  \"a\\\" b\"]\n  s3 =\n\n    x = y\n"),
          Bytes::copy_of("\xef\xbb\xbf[profile 'default']\n\xc2\xa0s3 =\n\t\tx=1\n[services a]")};
}

bool parse(const Bytes& input) {
  const objects::ConfigFile file(input.text());
  bool has_any = false;
  for (const auto& values : {file.section("default"), file.section("profile", "default"),
                             file.section("profile", "a\" b")}) {
    if (!values) continue;
    has_any = true;
    for (const auto& [name, value] : *values) {
      BW_REQUIRE(name.size() + value.size() < input.size());
      BW_REQUIRE(name.find_first_of("=:\r\nABC") == std::string::npos);
      BW_REQUIRE(value.find('\r') == std::string::npos && !value.ends_with(' '));
    }
    BW_REQUIRE(objects::nested_value(*values, "s3", "x").find('\n') == std::string::npos);
  }
  return has_any;
}

}  // namespace bw::fuzz
