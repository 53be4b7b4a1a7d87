#pragma once

// Real stores and ledgers. Each does its I/O on threads of its own, and hands every completion to
// `post`, which runs it on the protocol's thread.

#include <filesystem>
#include <functional>
#include <memory>

#include "objects/url.hpp"
#include "protocol/host.hpp"

namespace bw {

using Post = std::function<void(std::function<void()>)>;  // called from any thread

// Creates `dir` if need be. Throws BadInput if it cannot, or if another process has it open.
std::unique_ptr<Store> open_store(const std::filesystem::path& dir, Post post);

struct LedgerPlace {
  std::filesystem::path dir;           // a directory ledger, unless there are `endpoints`
  std::vector<std::string> endpoints;  // the URLs of etcd members, or one s3://BUCKET/KEY
  std::string key;                     // the job's own prefix, in etcd or beneath that KEY
  std::filesystem::path ca, certificate, private_key;  // for etcd behind https

  bool is_in_object_store() const { return !endpoints.empty() && objects::is_s3(endpoints[0]); }
};

// Is told why an object store has refused a call, which then goes unanswered. It is called from any
// thread.
using OnRefusal = std::function<void(std::string_view why)>;

// Throws BadInput for a malformed URL or an unreadable certificate. An etcd cluster that is not
// ours should run with --auto-compaction-retention, or the coordinator status fills its quota in
// the end.
std::unique_ptr<Ledger> open_ledger(const LedgerPlace& place, Post post, OnRefusal on_refusal = {});

// For before a job begins. Throws BadInput as open_ledger does, and also for a directory or an
// object store in which a compare-and-swap cannot work, and JobFailed if that store does not
// answer. Blocks.
void check_ledger(const LedgerPlace& place);

}  // namespace bw
