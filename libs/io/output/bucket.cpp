#include "io/output/bucket.hpp"

#include <fmt/format.h>

#include "base/threads.hpp"
#include "objects/signing.hpp"

namespace bw::io {
namespace {

void send(const std::vector<objects::Request>& requests) {
  std::exception_ptr failure;
  objects::send_all(requests, {}, [&](std::size_t i, const objects::Reply& reply, auto& error) {
    try {
      if (error) std::rethrow_exception(error);
      const bool is_absent = reply.status == 404 && requests[i].method == "DELETE";
      if (!reply.is_ok() && !is_absent) objects::refuse(requests[i].url, reply);
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

std::string claim_url(const Destination& destination) {
  return destination.path() + "/.blockwork-claim";
}

std::string claim_text(const Destination& destination) {
  return fmt::format("This store is being published by the job {}\n", destination.context().job);
}

Hash md5_of(const Bytes& bytes) {
  const std::string digits = objects::md5_in_hex(bytes.text());
  return {std::stoull(digits.substr(0, 16), nullptr, 16),
          std::stoull(digits.substr(16), nullptr, 16)};
}

bool is_etag_of(const std::string& etag, Hash md5) {
  return etag.find(fmt::format("{:016x}{:016x}", md5.high, md5.low)) != std::string::npos;
}

void put_all(std::span<const std::pair<std::string, Bytes>> urls_and_contents) {
  std::vector<objects::Request> requests;
  for (const auto& [url, contents] : urls_and_contents) {
    requests.push_back({.method = "PUT", .url = url, .body = contents.text()});
  }
  send(requests);
}

void remove_all(std::span<const std::string> urls) {
  const std::size_t threads =
      std::min(urls.size() / requests_at_once + 1, commands_at_once / requests_at_once);
  in_parallel(threads, threads, [&](std::size_t first) {
    std::vector<objects::Request> requests;
    for (std::size_t i = first; i < urls.size(); i += threads)
      requests.push_back({"DELETE", urls[i]});
    send(requests);
  });
}

std::vector<std::string> urls_under(const std::string& prefix) {
  std::vector<std::string> urls;
  for (objects::Object& object : objects::Client().list(prefix).objects) {
    urls.push_back(std::move(object.url));
  }
  return urls;
}

std::optional<std::string> seal_of_store(const Destination& destination, std::string_view root,
                                         Depth depth) {
  const std::string prefix = destination.path() + "/";
  objects::ListOptions options;
  if (depth == Depth::quick) options.max_pages = max_files_in_a_quick_look / options.page_objects;
  const objects::Listing listing = objects::Client().list(prefix, options);
  if (!listing.is_complete) return std::nullopt;
  std::string all(root);
  for (const objects::Object& object : listing.objects) {
    const std::string key = object.url.substr(prefix.size());
    const bool is_folder = key.empty() || key.ends_with('/');
    if (!is_folder && !key.starts_with('.') && key != "zarr.json") all += key + object.etag;
  }
  return objects::md5_in_hex(all);
}

std::string stamp_of_store(const Destination& destination) {
  const std::string prefix = destination.path() + "/";
  std::string all;
  for (const objects::Object& object : objects::Client().list(prefix).objects) {
    if (object.url != claim_url(destination)) all += object.url + object.etag;
  }
  return objects::md5_in_hex(all);
}

void empty_attempt(const Destination& destination, const std::string& attempt_prefix) {
  const objects::Client client;
  std::vector<std::string> urls = urls_under(attempt_prefix);
  std::erase(urls, attempt_prefix + alive_name);
  for (const std::string& url : urls) {
    if (!url.substr(attempt_prefix.size()).starts_with(upload_prefix)) continue;
    if (const auto id = client.get(url)) client.abort_upload({destination.path(), id->bytes});
  }
  remove_all(urls);
}

}  // namespace bw::io
