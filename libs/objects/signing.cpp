#include "objects/signing.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>

#include "base/fork_guard.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

using Digest = std::array<unsigned char, EVP_MAX_MD_SIZE>;

std::string hex(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) text += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return text;
}

std::string digest_of(const EVP_MD* kind, std::string_view bytes) {
  Digest digest{};
  unsigned size = 0;
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, kind, nullptr);
  return {reinterpret_cast<const char*>(digest.data()), size};
}

std::string digest_in_hex(const EVP_MD* kind, std::string_view bytes) {
  return hex(digest_of(kind, bytes));
}

std::string md5_in_base64(std::string_view bytes) {
  const std::string digest = digest_of(EVP_md5(), bytes);
  Digest text{};
  const int size =
      EVP_EncodeBlock(text.data(), reinterpret_cast<const unsigned char*>(digest.data()),
                      static_cast<int>(digest.size()));
  return {reinterpret_cast<const char*>(text.data()), static_cast<std::size_t>(size)};
}

std::string hmac(const std::string& key, std::string_view text) {
  Digest digest{};
  unsigned size = 0;
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
       reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(), &size);
  return {reinterpret_cast<const char*>(digest.data()), size};
}

constexpr std::size_t max_hashed_bytes = 1 << 20;  // More would slow an upload down.

// Google's store has its own header for a conditional write, and wants that signed under its own
// names for the same algorithm.
struct Dialect {
  const char* name;
  const char* headers;
  const char* service;
  const char* ending;
};
constexpr Dialect amazon{"AWS4", "x-amz", "s3", "aws4_request"};
constexpr Dialect google{"GOOG4", "x-goog", "storage", "goog4_request"};

void sign(Transfer& transfer, const std::string& path, const std::string& query,
          const Access& access, const Dialect& dialect) {
  const ForkGuard guard;
  const std::string time =
      fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr) + access.clock_offset_s));
  const std::string payload = transfer.body.size() <= max_hashed_bytes
                                  ? digest_in_hex(EVP_sha256(), transfer.body)
                                  : "UNSIGNED-PAYLOAD";
  Headers& headers = transfer.headers;
  headers["host"] = host_of(transfer.url);
  headers[fmt::format("{}-date", dialect.headers)] = time;
  headers[fmt::format("{}-content-sha256", dialect.headers)] = payload;
  if (!access.keys.session_token.empty())
    headers["x-amz-security-token"] = access.keys.session_token;

  std::string lines;
  std::vector<std::string> names;
  for (const auto& [name, value] : headers) {
    if (name != "host" && name != "content-type" && !name.starts_with("x-")) continue;
    lines += fmt::format("{}:{}\n", name, value);
    names.push_back(name);
  }
  const std::string canonical = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", transfer.method, path, query,
                                            lines, fmt::join(names, ";"), payload);
  const std::array<std::string, 4> scope{time.substr(0, 8), access.region, dialect.service,
                                         dialect.ending};
  std::string key = dialect.name + access.keys.secret;
  for (const std::string& part : scope) key = hmac(key, part);
  const std::string signature =
      hex(hmac(key, fmt::format("{}-HMAC-SHA256\n{}\n{}\n{}", dialect.name, time,
                                fmt::join(scope, "/"), digest_in_hex(EVP_sha256(), canonical))));
  headers["authorization"] =
      fmt::format("{}-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", dialect.name,
                  access.keys.id, fmt::join(scope, "/"), fmt::join(names, ";"), signature);
}

}  // namespace

void address_and_sign(Transfer& transfer, const std::map<std::string, std::string>& query,
                      const Access& access) {
  const S3Name name = S3Name::of(transfer.url);
  const std::string endpoint = !access.endpoint.empty()
                                   ? access.endpoint
                                   : fmt::format("https://s3.{}.amazonaws.com{}", access.region,
                                                 access.region.starts_with("cn-") ? ".cn" : "");
  const std::size_t scheme_size = endpoint.find("://") + 3;
  std::string host = host_of(endpoint);
  std::string path = endpoint.substr(scheme_size + host.size());
  access.has_bucket_in_host ? host.insert(0, name.real_bucket() + ".")
                            : path.append("/").append(name.real_bucket());
  if (!name.key.empty() || path.empty())
    path.append("/").append(percent_encode(name.key, /*keep_slashes=*/true));
  std::string encoded;
  for (const auto& [key, value] : query) {
    encoded += fmt::format("{}{}={}", encoded.empty() ? "" : "&", key, percent_encode(value));
  }
  transfer.url =
      endpoint.substr(0, scheme_size) + host + path + (encoded.empty() ? "" : "?") + encoded;
  transfer.ca_bundle = access.ca_bundle;
  // Some servers would otherwise keep as much of a broken upload as they have got. For a batch of
  // deletes, S3 demands it.
  if (transfer.body.size() > (access.keys.id.empty() ? 0 : max_hashed_bytes) ||
      query.contains("delete")) {
    const ForkGuard guard;
    transfer.headers["content-md5"] = md5_in_base64(transfer.body);
  }

  const bool is_googles_condition =
      host.ends_with("storage.googleapis.com") && transfer.headers.erase("if-none-match") > 0;
  if (is_googles_condition) {
    transfer.headers.emplace("x-goog-if-generation-match", "0");
  } else if (access.pays && !access.keys.id.empty()) {
    transfer.headers.emplace("x-amz-request-payer", "requester");
  }
  if (!access.keys.id.empty())
    sign(transfer, path, encoded, access, is_googles_condition ? google : amazon);
}

std::string md5_in_hex(std::string_view bytes) {
  const ForkGuard guard;
  return digest_in_hex(EVP_md5(), bytes);
}

}  // namespace bw::objects
