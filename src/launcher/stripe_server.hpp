#pragma once

// A machine that is launched after its job has ended has no node that the record names. If it holds
// a stripe, its launcher serves that from the store, and leaves its address beside the ledger.
//
// It cannot see whether a published file is still on another machine. So each holder of the result
// that is launched late leaves a new *farewell* there once it needs the stripes no longer.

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

  // Returns once no holder of the result is at work, and each that has published it has either
  // bid farewell since this machine last served, or had as long to come as it would wait itself.
  void serve_while_needed() const;

 private:
  void serve(const BlobsWanted& wanted, Messenger& messenger);
  std::string read_farewell(Registers& registers, const std::string& holder) const;

  const PreparedJob& job_;
  const Record record_;
  std::set<std::string> earlier_publishers_;
  StoreReader store_;
  StripeReader& reader_;            // whose port it shares
  std::optional<Address> address_;  // if it serves
  std::jthread announcer_;
};

void bid_stripes_farewell(const PreparedJob& job, const Record& record);  // if it holds the result

// Where the outcome's stripes can be fetched: from the nodes that the record names and, if
// `registers` is given, from the launchers that have left their addresses there.
StripeHolders find_stripe_holders(const Record& record, Registers* registers);

}  // namespace bw
