#pragma once

// The JSON that we exchange with etcd 3.4. It writes bytes in base64 and 64-bit numbers as strings,
// and leaves out whatever is zero, false or empty.

#include <blockwork/bytes.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace bw::storage {

inline constexpr std::string_view transaction_path = "/v3/kv/txn";

// A job's two keys.
struct EtcdKeys {
  explicit EtcdKeys(const std::string& prefix)
      : record(prefix + "/record"), coordinator_status(prefix + "/coordinator-status") {}
  std::string record;
  std::string coordinator_status;
};

struct EtcdValue {
  std::uint64_t version = 0;   // counts the writes to the key: 0 if there were none
  std::uint64_t revision = 0;  // the cluster's, at the last of them
  Bytes bytes;
};

struct EtcdReply {
  std::uint64_t cluster = 0;
  std::uint64_t revision = 0;
  bool succeeded = false;
  EtcdValue record;  // as it is after the transaction
  EtcdValue coordinator_status;
};

// Transactions. The reply to a read leaves out the record's bytes if they are known.
std::string read_request(const EtcdKeys& keys, std::uint64_t known_version);
// `expected.revision` is compared too, unless it is 0.
std::string cas_request(const EtcdKeys& keys, const EtcdValue& expected, const Bytes& record);
std::string status_request(const EtcdKeys& keys, const Bytes& coordinator_status);

// Parses the reply to a read or a compare-and-swap. Returns nothing if it is anything else.
std::optional<EtcdReply> parse_reply(std::string_view body);

// What the reply to a range says of the keys and the revision, in a form that members can compare.
std::optional<std::string> parse_contents(std::string_view body);

struct EtcdPeer {
  std::uint64_t id = 0;
  std::string url;
};
std::optional<std::vector<EtcdPeer>> parse_peers(std::string_view body);

}  // namespace bw::storage
