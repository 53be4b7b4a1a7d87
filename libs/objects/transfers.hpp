#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace bw::objects {

using Headers = std::map<std::string, std::string>;  // by names in lower case

struct Reply {
  int status = 0;
  Headers headers;
  std::string body;
  std::string version;  // of the object, if this is a request's last reply; see versions.hpp

  bool is_ok() const { return status >= 200 && status < 300; }
  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? "" : found->second;
  }
};

// One HTTP request and its reply. It must stay where it is while it runs.
struct Transfer {
  std::string method;
  std::string url;
  Headers headers;
  std::string_view body;
  std::string ca_bundle;   // If it is empty, the host's certificates are trusted.
  bool is_of_web = false;  // It follows redirects, and uses cookies and ~/.netrc.
  bool avoids_proxy = false;
  // Takes the next bytes of the body, once the reply has its status and headers. False ends it.
  std::function<bool(std::string_view)> on_body;

  enum class State : std::uint8_t { idle, running, done, broken, untrusted, goes_in_circles };
  State state = State::idle;
  Reply reply;
  std::string error;  // why it is broken or untrusted
  std::int64_t moved_bytes = 0;
  std::size_t header_bytes = 0;
  bool has_all_headers = false;  // The blank line after them has come.
};

// Runs transfers side by side on the calling thread. Its connections outlive it, and serve the next
// one that the process makes. A forked child opens its own.
class Transfers {
 public:
  Transfers();
  Transfers(const Transfers&) = delete;
  ~Transfers();  // cancels those that run

  void start(Transfer& transfer);
  void cancel(Transfer& transfer);
  // Returns once some have moved on, or after that time.
  void run(std::chrono::milliseconds time);

 private:
  struct Session;
  Session* session_ = nullptr;
};

}  // namespace bw::objects
