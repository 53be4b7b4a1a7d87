#include "objects/removing.hpp"

#include <algorithm>
#include <set>

#include "objects/text.hpp"
#include "objects/url.hpp"

namespace bw::objects {
namespace {

// Fewer are deleted side by side in the time of one request.
constexpr std::size_t min_urls_for_batches = 33;
// S3 allows 1,000, but answers only when all of them are gone.
constexpr std::size_t urls_in_a_batch = 250;

// A reader of XML may change control characters and trim blanks, and would then delete another key.
bool survives_xml(const std::string& key) {
  const auto is_control = [](unsigned char letter) { return letter < ' '; };
  return !key.empty() && key.front() != ' ' && key.back() != ' ' &&
         std::ranges::none_of(key, is_control);
}

std::string body_of_batch(std::span<const std::string> urls) {
  std::string xml = "<Delete>";
  for (const std::string& url : urls)
    xml += "<Object><Key>" + xml_escape(S3Name::of(url).key) + "</Key></Object>";
  return xml + "</Delete>";
}

// Returns the URLs that the store has confirmed. One without batches, as Google's is, confirms
// none.
std::set<std::string> remove_in_batches(std::span<const std::string> urls, const Patience& patience,
                                        const std::function<void()>& on_reply) {
  const std::string bucket = S3Name::of(urls[0]).bucket;
  std::vector<std::string> plain;
  std::ranges::copy_if(urls, std::back_inserter(plain), [&](const std::string& url) {
    const S3Name name = S3Name::of(url);
    return name.bucket == bucket && survives_xml(name.key);
  });
  std::vector<std::string> bodies;
  for (std::size_t first = 0; first < plain.size(); first += urls_in_a_batch) {
    bodies.push_back(body_of_batch(
        std::span(plain).subspan(first, std::min(urls_in_a_batch, plain.size() - first))));
  }
  std::vector<Request> requests;
  for (const std::string& body : bodies) {
    requests.push_back({"POST",
                        S3Name{bucket, ""}.url(),
                        {{"delete", ""}},
                        {{"content-type", "application/xml"}},
                        body});
  }
  std::set<std::string> removed;
  send_all(requests, patience, [&](std::size_t, Reply& reply, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
    if (on_reply) on_reply();
    if (!reply.is_ok()) return;
    for (const std::string_view one : xml_elements(reply.body, "Deleted"))
      removed.insert(S3Name{bucket, xml_text(one, "Key")}.url());
  });
  return removed;
}

}  // namespace

void remove_all(std::span<const std::string> urls, const Patience& patience,
                const std::function<void()>& on_reply) {
  const std::set<std::string> removed = urls.size() >= min_urls_for_batches
                                            ? remove_in_batches(urls, patience, on_reply)
                                            : std::set<std::string>();
  std::vector<Request> requests;
  for (const std::string& url : urls) {
    if (!removed.contains(url)) requests.push_back({"DELETE", url});
  }
  std::exception_ptr failure;
  send_all(requests, patience, [&](std::size_t i, Reply& reply, const std::exception_ptr& error) {
    try {
      if (error) std::rethrow_exception(error);
      if (on_reply) on_reply();
      if (!reply.is_ok() && reply.status != 404) refuse(requests[i].url, reply);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace bw::objects
