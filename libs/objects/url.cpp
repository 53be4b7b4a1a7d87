#include "objects/url.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

namespace bw::objects {
namespace {

bool is_unreserved(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') ||
         std::string_view("-_.~").find(c) != std::string_view::npos;
}

std::string_view after_scheme(std::string_view url) {
  const std::size_t end = url.find("://");
  return end == std::string_view::npos ? url : url.substr(end + 3);
}

}  // namespace

S3Name S3Name::of(std::string_view url) {
  const std::string bucket = host_of(url);
  const std::string_view rest = after_scheme(url).substr(bucket.size());
  if (!is_s3(url) || bucket.empty() || !std::ranges::all_of(bucket, is_unreserved) ||
      !(rest.empty() || rest[0] == '/')) {
    throw BadInput(fmt::format("{}: is not of the form s3://BUCKET/KEY", url));
  }
  return {bucket, std::string(rest.substr(rest.empty() ? 0 : 1))};
}

std::string host_of(std::string_view http_url) {
  const std::string_view rest = after_scheme(http_url);
  const std::string_view host = rest.substr(0, rest.find_first_of("/?#"));
  if (const std::size_t at = host.rfind('@'); at != std::string_view::npos) {
    throw BadInput(
        fmt::format("{}: a URL may not hold a password or a key; put it in ~/.netrc, or for S3 in "
                    "the AWS_ variables",
                    rest.substr(at + 1)));
  }
  return std::string(host);
}

std::string percent_encode(std::string_view text, bool keep_slashes) {
  std::string encoded;
  for (const char c : text) {
    if (is_unreserved(c) || (keep_slashes && c == '/')) {
      encoded += c;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(c));
    }
  }
  return encoded;
}

}  // namespace bw::objects
