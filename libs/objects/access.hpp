#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "objects/transfers.hpp"

namespace bw::objects {

// They are never written anywhere. Each machine finds its own.
struct Keys {
  std::string id;  // empty for anonymous access
  std::string secret;
  std::string session_token;
  std::string source;  // where they were found, for messages
  std::int64_t expires_s = INT64_MAX;
};

// How to reach one bucket.
struct Access {
  std::string endpoint;  // empty for AWS itself
  std::string region;
  std::string ca_bundle;
  bool has_bucket_in_host = false;
  bool pays = false;  // for its requests, if the bucket's owner does not
  Keys keys;
  std::int64_t clock_offset_s = 0;  // by which the store is ahead of this machine
};

// See bw::set_bucket_alias.
void set_alias(const std::string& alias, const std::string& settings);

// The server that an s3:// path means in this process, in words.
std::string name_of_server();

// A pool's machine has the client's name_of_server() here, and refuses a path that would mean
// another server than the client's.
inline constexpr const char* server_of_client_variable = "BLOCKWORK_S3_OF_CLIENT";

// It is remembered until the variables change or the keys are about to expire. Throws BadInput.
std::shared_ptr<const Access> access_to(const std::string& url);

// Whether a request that was refused with this reply may succeed now, because the reply has told
// the bucket's region or the time, or because there are new keys.
bool correct_access(const std::string& url, const Access& used, const Reply& reply);

}  // namespace bw::objects
