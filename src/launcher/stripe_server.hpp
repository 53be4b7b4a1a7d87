#pragma once

// A machine that is launched after its job has ended has no node that the record names. If it holds
// a stripe, its launcher serves that from the store, and leaves its address beside the ledger.

#include <thread>

#include "launcher/prepared_job.hpp"
#include "launcher/stripe_reader.hpp"
#include "protocol/registers.hpp"
#include "storage/store/store_reader.hpp"

namespace bw {

class StripeServer {
 public:
  // Does nothing unless the outcome lists this machine as a holder, and names an earlier node.
  StripeServer(const PreparedJob& job, const Record& record, StripeReader& reader);
  StripeServer(const StripeServer&) = delete;
  ~StripeServer();

  // Returns once no holder of the result is at work. One may be writing a published output again.
  void serve_while_needed() const;

 private:
  void serve(const BlobsWanted& wanted, Messenger& messenger);

  const PreparedJob& job_;
  const RunId run_;
  StoreReader store_;
  StripeReader& reader_;            // whose port it shares
  std::optional<Address> address_;  // if it serves
  std::jthread announcer_;
};

// Where the outcome's stripes can be fetched: from the nodes that the record names and, if
// `registers` is given, from the launchers that have left their addresses there.
StripeHolders find_stripe_holders(const Record& record, Registers* registers);

}  // namespace bw
