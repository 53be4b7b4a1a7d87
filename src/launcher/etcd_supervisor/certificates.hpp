#pragma once

#include "storage/file.hpp"

namespace bw::storage {

// The TLS certificates and keys with which the members of one cluster and its clients authenticate
// each other.
struct Certificates {
  explicit Certificates(const Path& dir)
      : ca(dir / "ca.crt"),
        member(dir / "member.crt"),
        member_key(dir / "member.key"),
        client(dir / "client.crt"),
        client_key(dir / "client.key") {}

  // Writes the files durably, readable only by their owner. The authority's key is never kept, so
  // nobody can sign more.
  bool create() const;

  Path ca, member, member_key, client, client_key;
};

}  // namespace bw::storage
