#pragma once

// How a machine joins a job through a peer, without asking the ledger. It has no plan yet, and so
// not the job's own keys, which depend on the fingerprint. So a peer greets on a port of its own,
// under keys that depend only on the secret and on where the ledger is.

#include "runtime/machine/setup.hpp"
#include "transport/tcp/tcp_transport.hpp"

namespace bw {

struct Greeting {
  Address node;     // the peer's
  std::string job;  // its key in the ledger, since a program may run several
  Agreed agreed;
  Bytes record;  // it may be stale
};

// A peer's side, in its node.
class Greeter {
 public:
  Greeter(asio::io_context& io, CongestionGauge& gauge, const JobSetup& job, Address node);

  // Answers those who have asked, if the job has a record and has not ended.
  void tick(const Record& record);

 private:
  Greeting greeting_;
  std::set<Address> waiting_;
  TcpTransport transport_;
  std::map<Address, std::unique_ptr<Connection>> connections_;
};

// Asks the first of `peers`, and one more whenever the wait has grown. Blocks. It leaves no thread
// behind, so the caller may fork.
std::optional<Greeting> ask_peers(const std::vector<Address>& peers, const Secret& secret,
                                  const Network& network, Duration timeout);

}  // namespace bw
