#include "storage/ledger/etcd/gateway.hpp"

#include <curl/curl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/fork_guard.hpp"
#include "base/held_folder.hpp"
#include "base/require.hpp"
#include "protocol/timeouts.hpp"
#include "storage/ledger/round_trip.hpp"

namespace bw::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t max_reply_bytes = 64 << 20;
constexpr int round_trips_per_try = 4;  // with a new connection, and its handshake

std::size_t append_to(char* data, std::size_t /*one*/, std::size_t size, void* text) {
  auto& reply = *static_cast<std::string*>(text);
  if (reply.size() + size > max_reply_bytes) return 0;
  reply.append(data, size);
  return size;
}

// A bad certificate makes the job wait, since a clock or a certificate can be put right. This tells
// the user, who would otherwise suspect a partition.
void explain_bad_certificate(const std::string& url, const char* why) {
  static std::atomic_flag explained;
  if (explained.test_and_set()) return;
  fmt::print(stderr,
             "blockwork: cannot trust {} ({}); check --ledger-ca and this machine's clock\n", url,
             why);
}

// The same holds of a refusal, as by an etcd that wants a user's name.
void explain_refusal(const std::string& url, long status, const std::string& reply) {
  static std::atomic_flag explained;
  if (explained.test_and_set()) return;
  const auto json = nlohmann::json::parse(reply, nullptr, /*allow_exceptions=*/false);
  const std::string why = json.contains("message") ? json["message"].dump().substr(0, 200) : "";
  fmt::print(stderr,
             "blockwork: {} refuses the ledger's requests (status {} {}); check the URL, and that "
             "--ledger-cert names a user who may write\n",
             url, status, why);
}

}  // namespace

struct Gateway::Curl {
  explicit Curl(const LedgerPlace& place)
      : ca(through_held(place.ca)),
        certificate(through_held(place.certificate)),
        private_key(through_held(place.private_key)) {
    const ForkGuard guard;
    static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
    multi = curl_multi_init();
    easy = curl_easy_init();
    BW_REQUIRE(initialised == CURLE_OK && multi != nullptr && easy != nullptr);
    // The last of these headers makes a member without a leader say so at once, instead of waiting
    // for one.
    for (const char* header :
         {"Content-Type: application/json", "Expect:", "Grpc-Metadata-hasleader: true"}) {
      headers = curl_slist_append(headers, header);
    }
    curl_easy_setopt(easy, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(easy, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    curl_easy_setopt(easy, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(easy, CURLOPT_NOPROXY, "*");
    curl_easy_setopt(easy, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(easy, CURLOPT_ERRORBUFFER, error.data());
    curl_easy_setopt(easy, CURLOPT_WRITEFUNCTION, append_to);
    curl_easy_setopt(easy, CURLOPT_WRITEDATA, &reply);
    curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, static_cast<long>(place.endpoints.size()));
    if (!place.ca.empty()) {
      curl_easy_setopt(easy, CURLOPT_CAINFO, ca.c_str());
      curl_easy_setopt(easy, CURLOPT_CAPATH, nullptr);
    }
    if (!place.certificate.empty()) {
      curl_easy_setopt(easy, CURLOPT_SSLCERT, certificate.c_str());
    }
    if (!place.private_key.empty()) {
      curl_easy_setopt(easy, CURLOPT_SSLKEY, private_key.c_str());
    }
  }
  Curl(const Curl&) = delete;
  ~Curl() {
    const ForkGuard guard;
    curl_easy_cleanup(easy);
    curl_multi_cleanup(multi);
    curl_slist_free_all(headers);
  }

  CURLcode perform(Clock::time_point deadline, const std::atomic<bool>& abandoned) {
    reply.clear();
    curl_multi_add_handle(multi, easy);
    int running = 0;
    const auto advance = [&] {
      const ForkGuard guard;
      return curl_multi_perform(multi, &running);
    };
    while (advance() == CURLM_OK && running > 0 && !abandoned && Clock::now() < deadline) {
      constexpr int poll_ms = 20;
      curl_multi_poll(multi, nullptr, 0, poll_ms, nullptr);
    }
    const CURLMsg* finished = curl_multi_info_read(multi, &running);
    const CURLcode result = finished != nullptr ? finished->data.result : CURLE_OPERATION_TIMEDOUT;
    const ForkGuard guard;
    curl_multi_remove_handle(multi, easy);
    return result;
  }

  long info(CURLINFO what) const {
    long value = 0;
    curl_easy_getinfo(easy, what, &value);
    return value;
  }

  const HeldPath ca, certificate, private_key;  // they are read for each connection
  CURLM* multi = nullptr;
  CURL* easy = nullptr;
  curl_slist* headers = nullptr;
  std::string reply;
  std::array<char, CURL_ERROR_SIZE> error{};
};

Gateway::Gateway(LedgerPlace place, Clock::duration first_timeout)
    : place_(std::move(place)), timeout_(std::max(first_timeout, Timeouts::min_etcd_try)) {
  BW_REQUIRE(!place_.endpoints.empty());
}

Gateway::~Gateway() = default;

Gateway::Answer Gateway::call(std::string_view path, const std::string& request,
                              Clock::time_point deadline) {
  Answer answer;
  for (std::size_t tries = 1; !abandoned_ && Clock::now() < deadline; ++tries) {
    const auto start = Clock::now();
    const Clock::duration timeout = std::max(timeout_, round_trips_per_try * ledger_round_trip());
    const Outcome outcome = attempt(path, request, std::min(deadline, start + timeout));
    if (outcome == Outcome::answered) {
      timeout_ =
          std::clamp(3 * (Clock::now() - start), Timeouts::min_etcd_try, Timeouts::max_etcd_try);
      answer.body = std::move(curl_->reply);
      break;
    }
    if (outcome == Outcome::timed_out)
      timeout_ = std::min(timeout_ * 4 / 3, Timeouts::max_etcd_try);
    answer.repeated |= outcome != Outcome::not_sent;
    turn_to_next_member();
    if (tries % place_.endpoints.size() == 0) std::this_thread::sleep_for(Timeouts::etcd_retry);
  }
  return answer;
}

bool Gateway::ping(std::string_view path, const std::string& request) {
  const Clock::time_point deadline = Clock::now() + round_trips_per_try * Timeouts::max_rtt;
  if (attempt(path, request, deadline) == Outcome::answered) return true;
  turn_to_next_member();
  return false;
}

void Gateway::turn_to_next_member() { member_ = (member_ + 1) % place_.endpoints.size(); }

Gateway::Outcome Gateway::attempt(std::string_view path, const std::string& request,
                                  Clock::time_point deadline) {
  if (!curl_) curl_ = std::make_unique<Curl>(place_);
  std::string url = place_.endpoints[member_];
  if (url.ends_with('/')) url.pop_back();
  url += path;
  curl_easy_setopt(curl_->easy, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl_->easy, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.size()));
  curl_easy_setopt(curl_->easy, CURLOPT_POSTFIELDS, request.data());
  const CURLcode result = curl_->perform(deadline, abandoned_);
  const long status = result == CURLE_OK ? curl_->info(CURLINFO_RESPONSE_CODE) : 0;
  if (status == 200) return Outcome::answered;
  if (status >= 400 && status <= 405)
    explain_refusal(place_.endpoints[member_], status, curl_->reply);
  if (result == CURLE_PEER_FAILED_VERIFICATION) {
    explain_bad_certificate(place_.endpoints[member_], curl_->error.data());
  }
  if (result == CURLE_OPERATION_TIMEDOUT) return Outcome::timed_out;
  // Whether the request may have reached etcd. When an old connection breaks, libcurl tries a new
  // one by itself, so a failure to connect does not prove that nothing was sent.
  const bool sent = result != CURLE_COULDNT_CONNECT || curl_->info(CURLINFO_REQUEST_SIZE) > 0;
  return sent ? Outcome::failed : Outcome::not_sent;
}

}  // namespace bw::storage
