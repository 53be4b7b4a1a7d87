#include "objects/transfers.hpp"

#include <curl/curl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <list>
#include <sstream>
#include <utility>

#include "base/require.hpp"
#include "objects/shared.hpp"
#include "objects/text.hpp"

namespace bw::objects {
namespace {

using State = Transfer::State;

// One of libcurl's handles, and the transfer that it serves.
struct Handle {
  CURL* easy = nullptr;
  Transfer* transfer = nullptr;
  curl_slist* headers = nullptr;
  std::size_t sent_bytes = 0;
  std::array<char, CURL_ERROR_SIZE> error{};

  void set(CURLoption option, auto value) const { curl_easy_setopt(easy, option, value); }
};

std::size_t on_header(char* data, std::size_t /*one*/, std::size_t size, Handle* handle) {
  constexpr std::size_t max_header_bytes = 1 << 20;  // older versions of libcurl keep any number
  handle->transfer->header_bytes += size;
  if (handle->transfer->header_bytes > max_header_bytes) return 0;
  Reply& reply = handle->transfer->reply;
  const std::string_view line(data, size);
  if (line.starts_with("HTTP/")) {  // of a new reply, after a redirect or a proxy's own
    reply = {static_cast<int>(parse_integer(line.substr(line.find(' ') + 1)))};
    handle->transfer->has_all_headers = false;
  } else if (line == "\r\n" || line == "\n") {
    handle->transfer->has_all_headers = reply.status >= 200;
  } else if (const std::size_t colon = line.find(':'); colon != std::string_view::npos) {
    std::string name(line.substr(0, colon));
    for (char& c : name) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
    const std::size_t begin = std::min(line.find_first_not_of(" \t\r\n", colon + 1), size);
    const std::string_view value = line.substr(begin);
    reply.headers[name] = value.substr(0, value.find_last_not_of(" \t\r\n") + 1);
  }
  handle->transfer->moved_bytes += static_cast<std::int64_t>(size);
  return size;
}

std::size_t on_body(char* data, std::size_t /*one*/, std::size_t size, Handle* handle) {
  handle->transfer->moved_bytes += static_cast<std::int64_t>(size);
  return handle->transfer->on_body({data, size}) ? size : 0;
}

std::size_t on_send(char* out, std::size_t /*one*/, std::size_t size, Handle* handle) {
  const std::size_t count = handle->transfer->body.copy(out, size, handle->sent_bytes);
  handle->sent_bytes += count;
  handle->transfer->moved_bytes += static_cast<std::int64_t>(count);
  return count;
}

// libcurl sends a request again if an old connection turns out to be closed.
int on_seek(Handle* handle, curl_off_t offset, int /*origin*/) {
  handle->sent_bytes = offset;
  return CURL_SEEKFUNC_OK;
}

// The wheel's libcurl cannot know where its host keeps certificates. A folder of hashed names is
// preferred, since a bundle is parsed whole.
struct HostCertificates {
  std::string bundle;
  std::string folder;

  HostCertificates() {
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/etc/ssl/certs", error), end;
         !error && entry != end && folder.empty(); entry.increment(error)) {
      if (entry->path().extension() == ".0") folder = "/etc/ssl/certs";
    }
    for (const char* path :
         {"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
          "/etc/ssl/ca-bundle.pem", "/etc/ssl/cert.pem"}) {
      if (folder.empty() && bundle.empty() && access(path, R_OK) == 0) bundle = path;
    }
  }
};

void set_certificates(const Handle& handle, std::string bundle) {
  std::string folder;
  if (const char* named = std::getenv("SSL_CERT_DIR")) folder = named;
  for (const char* name : {"CURL_CA_BUNDLE", "SSL_CERT_FILE"}) {
    if (const char* named = std::getenv(name); named != nullptr && bundle.empty()) bundle = named;
  }
  if (bundle.empty() && folder.empty()) {
    static const HostCertificates& host = *new HostCertificates();
    bundle = host.bundle;
    folder = host.folder;
  }
  if (bundle.empty() && folder.empty()) return;
  handle.set(CURLOPT_CAINFO, bundle.empty() ? nullptr : bundle.c_str());
  handle.set(CURLOPT_CAPATH, folder.empty() ? nullptr : folder.c_str());
}

// Those of all the process's transfers, so that a single sign-on is passed once. They are never
// written anywhere.
struct Cookies {
  std::map<std::string, std::string> lines;  // as libcurl lists them, by host, path and name

  static void give_to(const Handle& handle) {
    handle.set(CURLOPT_COOKIEFILE, "");
    const std::lock_guard lock(mutex);
    for (const auto& [name, line] : all().lines) handle.set(CURLOPT_COOKIELIST, line.c_str());
  }

  static void take_from(const Handle& handle) {
    constexpr std::size_t max_cookies = 256;
    curl_slist* list = nullptr;
    curl_easy_getinfo(handle.easy, CURLINFO_COOKIELIST, &list);
    const std::lock_guard lock(mutex);
    for (const curl_slist* one = list; one != nullptr; one = one->next) {
      std::istringstream line(one->data);
      std::array<std::string, 6> fields;
      for (std::string& field : fields) std::getline(line, field, '\t');
      if (all().lines.size() > max_cookies) all().lines.clear();
      all().lines[fields[0] + fields[2] + ' ' + fields[5]] = one->data;
    }
    curl_slist_free_all(list);
    handle.set(CURLOPT_COOKIEFILE, nullptr);  // which drops the handle's own
  }

  static Cookies& all() {
    static Cookies& cookies = *new Cookies();
    return cookies;
  }
  static inline std::mutex mutex;  // which is taken only under a ForkGuard
};

void set_request(Handle& handle) {
  const Transfer& transfer = *handle.transfer;
  const bool is_secure = transfer.url.starts_with("https:");
  handle.headers = curl_slist_append(nullptr, "Expect:");
  for (const auto& [name, value] : transfer.headers) {
    handle.headers = curl_slist_append(handle.headers, (name + ": ").append(value).c_str());
  }
  std::string url;  // curl refuses a space, which the name of a Zarr array may have
  for (const char letter : transfer.url) url += letter == ' ' ? "%20" : std::string(1, letter);
  handle.set(CURLOPT_URL, url.c_str());
  handle.set(CURLOPT_HTTPHEADER, handle.headers);
  handle.set(CURLOPT_CUSTOMREQUEST, transfer.method.c_str());
  handle.set(CURLOPT_NOBODY, long{transfer.method == "HEAD"});
  if (transfer.method == "PUT" || transfer.method == "POST") {
    handle.set(CURLOPT_UPLOAD, 1L);
    handle.set(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(transfer.body.size()));
  }
  handle.set(CURLOPT_PATH_AS_IS, long{!transfer.is_of_web});  // A key may have "/../" in it.
  handle.set(CURLOPT_FOLLOWLOCATION, long{transfer.is_of_web});
  handle.set(CURLOPT_MAXREDIRS, 10L);
  handle.set(CURLOPT_NETRC, long{transfer.is_of_web ? CURL_NETRC_OPTIONAL : CURL_NETRC_IGNORED});
  handle.set(CURLOPT_PROTOCOLS_STR, is_secure ? "https" : "http,https");
  if (transfer.is_of_web) Cookies::give_to(handle);
  if (transfer.avoids_proxy) handle.set(CURLOPT_NOPROXY, "*");
  if (is_secure || transfer.is_of_web) set_certificates(handle, transfer.ca_bundle);
}

void set_plumbing(Handle& handle) {
  constexpr long buffer_bytes = 256 << 10;
  // A store limits the speed of each connection, so requests must not share one.
  handle.set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  handle.set(CURLOPT_USERAGENT, "Blockwork");
  handle.set(CURLOPT_NOSIGNAL, 1L);
  handle.set(CURLOPT_BUFFERSIZE, buffer_bytes);
  handle.set(CURLOPT_UPLOAD_BUFFERSIZE, buffer_bytes);
  handle.set(CURLOPT_ERRORBUFFER, handle.error.data());
  handle.set(CURLOPT_HEADERFUNCTION, on_header);
  handle.set(CURLOPT_WRITEFUNCTION, on_body);
  handle.set(CURLOPT_READFUNCTION, on_send);
  handle.set(CURLOPT_SEEKFUNCTION, on_seek);
  for (const CURLoption option :
       {CURLOPT_HEADERDATA, CURLOPT_WRITEDATA, CURLOPT_READDATA, CURLOPT_SEEKDATA}) {
    handle.set(option, &handle);
  }
}

State state_after(CURLcode result) {
  if (result == CURLE_OK) return State::done;
  if (result == CURLE_TOO_MANY_REDIRECTS) return State::goes_in_circles;
  const bool is_untrusted =
      result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE;
  return is_untrusted ? State::untrusted : State::broken;
}

}  // namespace

struct Transfers::Session {
  // A child must not even close its parent's sessions, since TLS would write to their sockets.
  struct Pool {
    pid_t process = 0;
    std::vector<Session*> idle;
    std::vector<Session*> abandoned;
  };

  CURLM* multi = nullptr;
  std::list<Handle> handles;

  void release(Handle& handle) const {
    curl_multi_remove_handle(multi, handle.easy);
    if (handle.transfer->is_of_web) Cookies::take_from(handle);
    curl_easy_reset(handle.easy);
    curl_slist_free_all(handle.headers);
    handle = {handle.easy};
  }

  void advance() {
    const ForkGuard guard;
    int count = 0;
    curl_multi_perform(multi, &count);
    while (const CURLMsg* ended = curl_multi_info_read(multi, &count)) {
      Handle& handle = *std::ranges::find(handles, ended->easy_handle, &Handle::easy);
      // libcurl reports success if the connection closes between two headers.
      const bool is_cut = ended->data.result == CURLE_OK && !handle.transfer->has_all_headers;
      const CURLcode result = is_cut ? CURLE_PARTIAL_FILE : ended->data.result;
      handle.transfer->state = state_after(result);
      handle.transfer->error =
          handle.error[0] != 0 ? handle.error.data() : curl_easy_strerror(result);
      release(handle);
    }
  }
};

Transfers::Transfers()
    : session_(Shared<Session::Pool>::with([](Session::Pool& pool) {
        if (std::exchange(pool.process, getpid()) != getpid()) {
          std::ranges::copy(std::exchange(pool.idle, {}), std::back_inserter(pool.abandoned));
        }
        if (pool.idle.empty()) {
          constexpr long max_idle_connections = 64;
          static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
          CURLM* multi = curl_multi_init();
          BW_REQUIRE(initialised == CURLE_OK && multi != nullptr);
          curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS, max_idle_connections);
          return new Session{multi};
        }
        Session* session = pool.idle.back();
        pool.idle.pop_back();
        return session;
      })) {}

Transfers::~Transfers() {
  for (const Handle& handle : session_->handles) {
    if (handle.transfer != nullptr) cancel(*handle.transfer);
  }
  Shared<Session::Pool>::with([&](Session::Pool& pool) { pool.idle.push_back(session_); });
}

void Transfers::start(Transfer& transfer) {
  const ForkGuard guard;
  std::list<Handle>& handles = session_->handles;
  const auto unused = std::ranges::find(handles, nullptr, &Handle::transfer);
  Handle& handle =
      unused != handles.end() ? *unused : handles.emplace_back(Handle{curl_easy_init()});
  BW_REQUIRE(handle.easy != nullptr);
  handle.transfer = &transfer;
  transfer.state = State::running;
  set_plumbing(handle);
  set_request(handle);
  curl_multi_add_handle(session_->multi, handle.easy);
}

void Transfers::cancel(Transfer& transfer) {
  const ForkGuard guard;
  session_->release(*std::ranges::find(session_->handles, &transfer, &Handle::transfer));
  transfer.state = State::broken;
}

void Transfers::run(std::chrono::milliseconds time) {
  curl_multi_poll(session_->multi, nullptr, 0, static_cast<int>(time.count()), nullptr);
  session_->advance();
}

}  // namespace bw::objects
