#pragma once

#include <atomic>
#include <blockwork/errors.hpp>
#include <exception>
#include <functional>
#include <span>

#include "base/deadline.hpp"
#include "objects/transfers.hpp"

namespace bw::objects {

// The store has not answered for too long. That is not the user's mistake, so a job may be resumed.
struct Unreachable : JobFailed {
  using JobFailed::JobFailed;
};

// The store has said no, or cannot be trusted.
struct Refused : BadInput {
  Refused(const std::string& message, int its_status, std::string its_code)
      : BadInput(message), status(its_status), code(std::move(its_code)) {}
  int status;
  std::string code;  // S3's own, such as "NoSuchUpload", if it gave one
};

struct Changed : BadInput {
  explicit Changed(const std::string& url)
      : BadInput(url + ": changed while it was being read; start a new job") {}
};

struct Patience {
  // For how long a request may fail, or make no progress. A pause of this process does not count.
  std::chrono::milliseconds timeout = input_timeout();
  const std::atomic<bool>* is_abandoned = nullptr;  // Another thread may end the wait with this.
  std::function<void()> while_waiting{};            // called many times a second
  // Called if a try ends without a definite answer, so that the server may yet carry it out.
  std::function<void()> on_missed_answer{};
  std::function<void()> on_bytes{};  // called as those of a range come in; it must not throw
};

struct Request {
  std::string method;
  std::string url;
  std::map<std::string, std::string> query{};  // for S3
  Headers headers{};
  std::string_view body{};

  // A GET of a range fills these buffers with the bytes of this version from this offset on. A
  // repeat asks only for those that are still missing.
  std::span<const std::span<std::byte>> outs{};
  std::int64_t offset = 0;
  std::string etag{};  // or another version; see versions.hpp

  bool is_slow = false;      // The store copies or joins objects before it replies.
  bool is_for_keys = false;  // It goes to a service on this machine, and never through a proxy.
};

// A count that rises while any large transfer of this process is moving. The requests of a ledger,
// which go on even if all else is stuck, are too small for it.
std::uint64_t progress_of_large_transfers();

// Sends the requests, many at once, and repeats each until it has a reply that a repeat would not
// change. It reports each as it ends, with that reply or with an error. A range whose reply is ok
// has been filled.
using OnReply = std::function<void(std::size_t index, Reply&, const std::exception_ptr& error)>;
void send_all(std::span<const Request> requests, const Patience& patience, const OnReply& on_reply);
Reply send_one(const Request& request, const Patience& patience);

// Throws Refused, with one line that names the URL and the remedy.
[[noreturn]] void refuse(const std::string& url, const Reply& reply);

}  // namespace bw::objects
