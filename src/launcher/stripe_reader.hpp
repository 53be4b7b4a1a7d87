#pragma once

// Runs a PieceStream for the launcher that writes the files, where the stripes are on other hosts.

#include <condition_variable>

#include "launcher/errand_sender.hpp"
#include "protocol/piece_stream.hpp"
#include "runtime/machine/setup.hpp"

namespace bw {

class Messenger;

// Any thread may call it. It has no port and no thread of its own until it is told of a stripe.
class StripeReader {
 public:
  StripeReader(const JobSetup& job, Network network);
  StripeReader(const StripeReader&) = delete;
  ~StripeReader();

  // Returns false if the stripes cannot be read, because no port is free.
  bool set_holders(const StripeHolders& holders);

  // See PieceStream::take. It waits for a tick at most.
  std::optional<Bytes> take(std::span<const OutputPiece> log, std::size_t index);

  // --ports may have room for only one port of the launcher's, so a StripeServer uses this one.
  // Returns its address, or nothing if no port is free. `serve` runs on the port's thread.
  using Serve = std::function<void(const BlobsWanted&, Messenger&)>;
  std::optional<Address> share_port(Serve serve);
  void close_port();  // No other thread may be calling set_holders.

  // Errands use it too. This opens it, unless that could leave a worker without a port.
  void open_spare_port();
  ErrandSender& errands() { return errands_; }

 private:
  bool open();
  void on_message(NodeMessage message);

  const JobSetup& job_;
  const Network network_;
  std::mutex mutex_;
  std::condition_variable arrived_;
  Hash awaited_;
  Serve serve_;
  ErrandSender errands_;
  std::optional<PieceStream> stream_;
  std::unique_ptr<Messenger> messenger_;  // last, since its thread uses the others
};

}  // namespace bw
