#include "objects/request.hpp"

#include <fmt/format.h>

#include <list>
#include <utility>

#include "base/interrupt.hpp"
#include "objects/attempts.hpp"
#include "objects/signed_urls.hpp"
#include "objects/text.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

using namespace std::chrono_literals;
using Time = Attempts::Time;

constexpr std::size_t max_in_flight = 32;
constexpr Time longest_poll = 20ms;            // so that a call is soon abandoned
constexpr Time patience_after_interrupt = 1s;  // so that what is being undone can still be

// A gap far longer than a poll means that the process was paused, which is not the store's fault.
class RunningClock {
 public:
  Time now() {
    const auto before = std::exchange(seen_, std::chrono::steady_clock::now());
    return elapsed_ += std::min<Time>(seen_ - before, 10 * longest_poll);
  }

 private:
  std::chrono::steady_clock::time_point seen_ = std::chrono::steady_clock::now();
  Time elapsed_{};
};

std::string remedy_for(const std::string& url, int status, const std::string& code) {
  if (status == 404 && code == "NoSuchBucket") return "there is no such bucket";
  if (status == 404 && (code == "NoSuchKey" || !is_s3(url))) return "there is no such object";
  const bool is_of_keys = code.find("Token") != std::string::npos ||
                          code.find("AccessKey") != std::string::npos ||
                          code.find("User") != std::string::npos;
  if (status != 401 && status != 403 && !is_of_keys) return "the server has refused the request";
  if (!is_s3(url)) {
    return fmt::format("{} put a signed URL in the file that {} names",
                       with_signature(url) == url
                           ? "access is denied; put your password in ~/.netrc, or"
                           : "its signature is wrong or has expired; for a resume,",
                       signed_urls_variable);
  }
  const std::shared_ptr<const Access> access = access_to(url);
  if (access->keys.id.empty()) {
    return "access is denied without keys; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
           "AWS_PROFILE";
  }
  const char* what = code.find("Expired") != std::string::npos ? "have expired; renew them"
                     : code == "AccessDenied"
                         ? "are not allowed to do this; check the bucket's policy"
                         : "are not accepted; check them and the endpoint";
  const bool may_have_to_pay = code == "AccessDenied" && !access->pays;
  return fmt::format("the keys from {} {}{}", access->keys.source, what,
                     may_have_to_pay ? ", or if its requester pays, agree to that with "
                                       "AWS_REQUEST_PAYER=requester"
                                     : "");
}

}  // namespace

void send_all(std::span<const Request> requests, const Patience& patience,
              const OnReply& on_reply) {
  struct Open {
    std::size_t index;
    std::optional<Attempts> attempts;
  };
  std::list<Open> open;
  Transfers transfers;  // It is destroyed first, and so cancels what `open` holds.
  RunningClock clock;
  for (std::size_t next = 0; next < requests.size() || !open.empty();) {
    while (next < requests.size() && open.size() < max_in_flight)
      open.emplace_back().index = next++;
    if (patience.is_abandoned != nullptr && *patience.is_abandoned) {
      throw Unreachable(requests[open.front().index].url + ": the request was abandoned");
    }
    const Time now = clock.now();
    if (now > patience_after_interrupt && is_interrupted()) {
      throw Unreachable(requests[open.front().index].url + ": the request was interrupted");
    }
    Time wait = longest_poll;
    const std::size_t ended = open.remove_if([&](Open& one) {
      Reply reply;
      std::exception_ptr error;
      try {
        if (!one.attempts) one.attempts.emplace(requests[one.index], patience);
        if (!one.attempts->step(transfers, now)) {
          wait = std::clamp<Time>(one.attempts->next_step_at() - now, 0s, wait);
          return false;
        }
        reply = std::move(one.attempts->reply());
      } catch (const std::runtime_error&) {
        error = std::current_exception();
      }
      on_reply(one.index, reply, error);
      return true;
    });
    keep_parent_waiting();
    if (patience.while_waiting) patience.while_waiting();
    if (ended == 0) transfers.run(std::chrono::ceil<std::chrono::milliseconds>(wait));
  }
}

Reply send_one(const Request& request, const Patience& patience) {
  Reply last;
  send_all({&request, 1}, patience,
           [&](std::size_t, Reply& reply, const std::exception_ptr& error) {
             if (error) std::rethrow_exception(error);
             last = std::move(reply);
           });
  return last;
}

// The store's own message is left out, since it may quote the key's id or the session's token.
void refuse(const std::string& url, const Reply& reply) {
  constexpr std::size_t max_code_letters = 40;
  std::string code = xml_text(reply.body, "Code").substr(0, max_code_letters);
  std::erase_if(code, [](char c) { return std::isalnum(static_cast<unsigned char>(c)) == 0; });
  throw Refused(fmt::format("{}: {} (status {}{}{})", url, remedy_for(url, reply.status, code),
                            reply.status, code.empty() ? "" : " ", code),
                reply.status, code);
}

}  // namespace bw::objects
