#include "io/output/bucket.hpp"

#include "objects/signing.hpp"

namespace bw::io {
namespace {

void send(const std::vector<objects::Request>& requests) {
  std::exception_ptr failure;
  objects::send_all(requests, {}, [&](std::size_t i, const objects::Reply& reply, auto& error) {
    try {
      if (error) std::rethrow_exception(error);
      // A server may also not know the condition of a delete, and then the object stays.
      const bool is_spared = !requests[i].headers.empty() &&
                             (reply.status == 400 || reply.status == 412 || reply.status == 501);
      const bool is_settled = requests[i].method == "DELETE" && (reply.status == 404 || is_spared);
      if (!reply.is_ok() && !is_settled) objects::refuse(requests[i].url, reply);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

std::string beside(const Destination& destination, const std::string& name) {
  return destination.path().substr(0, destination.path().rfind('/') + 1) + name;
}

Hash md5_of(const Bytes& bytes) { return md5_in_etag(objects::md5_in_hex(bytes.text())); }

Hash md5_in_etag(const std::string& etag) {
  const std::string digits = etag.substr(etag.starts_with('"') ? 1 : 0, 32);
  if (digits.size() < 32 || digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return {};
  }
  return {std::stoull(digits.substr(0, 16), nullptr, 16),
          std::stoull(digits.substr(16), nullptr, 16)};
}

Hash md5_of_parts(std::span<const Hash> md5s) {
  std::string digests;
  for (const Hash& md5 : md5s) {
    for (const std::uint64_t half : {md5.high, md5.low}) {
      for (int shift = 56; shift >= 0; shift -= 8) digests += static_cast<char>(half >> shift);
    }
  }
  return md5_of(Bytes::copy_of(digests));
}

void put_all(std::span<const std::pair<std::string, Bytes>> urls_and_contents) {
  std::vector<objects::Request> requests;
  for (const auto& [url, contents] : urls_and_contents) {
    requests.push_back({.method = "PUT", .url = url, .body = contents.text()});
  }
  send(requests);
}

void remove_if_unchanged(std::span<const objects::Object> versions) {
  std::vector<objects::Request> requests;
  for (const objects::Object& one : versions) {
    requests.push_back({"DELETE", one.url, {}, {{"if-match", one.etag}}});
  }
  send(requests);
}

std::vector<objects::Object> objects_under(const Destination& destination,
                                           const std::string& prefix) {
  return objects::Client()
      .list(prefix, {.after_page = [&] { destination.count_progress(); }})
      .objects;
}

std::vector<std::string> urls_under(const Destination& destination, const std::string& prefix) {
  std::vector<std::string> urls;
  for (objects::Object& object : objects_under(destination, prefix)) {
    urls.push_back(std::move(object.url));
  }
  return urls;
}

void empty_attempt(const Destination& destination, const std::string& attempt_prefix) {
  const objects::Client client;
  if (destination.format() != Format::zarr) {  // those in which other machines make ranges
    for (const objects::Upload& one : client.list_uploads(attempt_prefix)) client.abort_upload(one);
  }
  std::vector<std::string> urls = urls_under(destination, attempt_prefix);
  std::erase(urls, attempt_prefix + alive_name);
  for (const std::string& url : urls) {
    if (!url.substr(attempt_prefix.size()).starts_with(upload_prefix)) continue;
    if (const auto id = client.get(url)) client.abort_upload({destination.path(), id->bytes});
  }
  remove_all(urls, {}, [&] { destination.count_progress(); });
}

}  // namespace bw::io
