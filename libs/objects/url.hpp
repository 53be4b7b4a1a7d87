#pragma once

#include <string>
#include <string_view>

namespace bw::objects {

inline bool is_s3(std::string_view path) { return path.starts_with("s3://"); }
inline bool is_web(std::string_view path) {
  return path.starts_with("http://") || path.starts_with("https://");
}
inline bool is_url(std::string_view path) { return is_s3(path) || is_web(path); }

// The key is taken letter for letter, as the aws command takes it, and may be empty.
struct S3Name {
  std::string bucket;
  std::string key;

  static S3Name of(std::string_view url);  // Throws BadInput.
  std::string real_bucket() const { return bucket.substr(0, bucket.find('~')); }  // of an alias
  std::string url() const { return "s3://" + bucket + "/" + key; }
};

// With its port. It throws BadInput for a URL with a password, which would end up in logs.
std::string host_of(std::string_view http_url);

std::string percent_encode(std::string_view text, bool keep_slashes = false);

}  // namespace bw::objects
