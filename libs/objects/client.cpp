#include "objects/client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "objects/text.hpp"
#include "objects/versions.hpp"

namespace bw::objects {
namespace {

// Status 404 may also mean that the bucket is missing, or even that the keys are unknown.
bool is_absent(const std::string& url, const Reply& reply) {
  return reply.status == 404 && (!is_s3(url) || xml_text(reply.body, "Code") == "NoSuchKey");
}

std::string quoted(const std::string& etag) {
  return etag.empty() || etag[0] == '"' ? etag : '"' + etag + '"';
}

void add_page(Listing& listing, const std::string& xml, const S3Name& prefix) {
  const auto url_of = [&](const std::string& key) {
    if (key.starts_with(prefix.key)) return S3Name{prefix.bucket, key}.url();
    throw Refused(
        prefix.url() + ": the server lists objects that were not asked for; check the endpoint",
        200, "");
  };
  for (const std::string_view one : xml_elements(xml, "Contents")) {
    listing.objects.push_back({url_of(xml_text(one, "Key")), parse_integer(xml_text(one, "Size")),
                               quoted(xml_text(one, "ETag")),
                               parse_time(xml_text(one, "LastModified"))});
  }
  for (const std::string_view one : xml_elements(xml, "CommonPrefixes")) {
    listing.folders.push_back(url_of(xml_text(one, "Prefix")));
  }
}

}  // namespace

Object object_in(const Reply& reply, const std::string& url) {
  Object object{url, stated_bytes(reply), reply.version, parse_time(reply.header("last-modified"))};
  if (reply.status != 206 && object.bytes < 0) object.bytes = std::ssize(reply.body);
  return object;
}

Reply Client::send(const Request& request) const {
  Reply reply = send_one(request, patience_);
  if (!reply.is_ok()) refuse(request.url, reply);
  return reply;
}

std::optional<Contents> Client::fetch(const Request& request) const {
  Reply reply = send_one(request, patience_);
  if (is_absent(request.url, reply)) return std::nullopt;
  if (reply.status == 416 && request.headers.contains("range"))
    return get(request.url);  // It is empty.
  if (!reply.is_ok()) refuse(request.url, reply);
  Object object = object_in(reply, request.url);
  return Contents{std::move(object), std::move(reply.body)};
}

// The reply to a HEAD has no body to say why it is refused, and some web servers take less
// care over it than over a GET.
std::optional<Object> Client::head(const std::string& url) const {
  const Reply reply = send_one({"HEAD", url}, patience_);
  if (!reply.version.empty()) return object_in(reply, url);
  const std::optional<Contents> start = get_start(url, 1);
  return start ? std::optional(start->object) : std::nullopt;
}

// An object is absent only if a GET says so.
std::vector<Object> Client::head_all(std::span<const std::string> urls) const {
  std::vector<Object> found(urls.size());
  std::vector<std::size_t> unknown(urls.size());
  std::iota(unknown.begin(), unknown.end(), 0);
  for (const bool is_head : {true, false}) {
    const std::vector<std::size_t> asked = std::exchange(unknown, {});
    std::vector<Request> requests;
    for (const std::size_t i : asked) {
      requests.push_back(is_head ? Request{"HEAD", urls[i]}
                                 : Request{"GET", urls[i], {}, {{"range", "bytes=0-0"}}});
    }
    send_all(requests, patience_,
             [&](std::size_t request, const Reply& reply, const std::exception_ptr& error) {
               if (error) std::rethrow_exception(error);
               const std::size_t i = asked[request];
               if (!reply.version.empty()) {
                 found[i] = object_in(reply, urls[i]);
               } else if (is_head || !is_absent(urls[i], reply)) {
                 unknown.push_back(i);
               }
             });
  }
  for (const std::size_t i : unknown) found[i] = head(urls[i]).value_or(Object());
  std::erase_if(found, [](const Object& object) { return object.url.empty(); });
  return found;
}

std::optional<Contents> Client::get(const std::string& url) const { return fetch({"GET", url}); }

std::optional<Contents> Client::get_start(const std::string& url, std::int64_t max_bytes) const {
  std::optional<Contents> start =
      fetch({"GET", url, {}, {{"range", fmt::format("bytes=0-{}", max_bytes - 1)}}});
  if (start && std::ssize(start->bytes) != std::min(start->object.bytes, max_bytes)) {
    throw Refused(url + ": the server cannot send parts of a file; download it", 200, "");
  }
  return start;
}

void Client::read(const Read& read) const {
  read_all({&read, 1}, [](std::size_t, const std::exception_ptr& error) {
    if (error) std::rethrow_exception(error);
  });
}

void Client::read_all(std::span<const Read> reads, const OnRead& on_read) const {
  std::vector<Request> requests;
  std::vector<std::size_t> indexes;
  for (std::size_t i = 0; i < reads.size(); ++i) {
    const Read& read = reads[i];
    if (std::ranges::all_of(read.outs, &std::span<std::byte>::empty)) {
      on_read(i, nullptr);
      continue;
    }
    requests.push_back({.method = "GET",
                        .url = read.url,
                        .outs = read.outs,
                        .offset = read.offset,
                        .etag = read.etag});
    indexes.push_back(i);
  }
  send_all(requests, patience_, [&](std::size_t i, const Reply& reply, std::exception_ptr error) {
    try {
      if (reply.status == 412 || is_absent(requests[i].url, reply) || reply.status == 416)
        throw Changed(requests[i].url);
      if (!error && !reply.is_ok()) refuse(requests[i].url, reply);
    } catch (const BadInput&) {
      error = std::current_exception();
    }
    on_read(indexes[i], error);
  });
}

Listing Client::list(const std::string& prefix, const ListOptions& options) const {
  const S3Name name = S3Name::of(prefix);
  Request request{"GET", S3Name{name.bucket, ""}.url(), {{"list-type", "2"}, {"prefix", name.key}}};
  request.query.emplace("max-keys", std::to_string(options.page_objects));
  if (options.is_shallow) request.query.emplace("delimiter", "/");
  if (!options.after.empty()) request.query["start-after"] = S3Name::of(options.after).key;
  const auto is_beyond = [&](const Object& object) {
    return !options.last.empty() && object.url > options.last;
  };
  Listing listing;
  std::set<std::string> tokens{""};  // which would not lead on
  for (std::size_t pages = 1;; ++pages) {
    const Reply reply = send_one(request, patience_);
    if (!reply.is_ok()) refuse(prefix, reply);
    // A listing that was cut short unnoticed would turn chunks into fill values.
    const std::string token = xml_text(reply.body, "NextContinuationToken");
    const bool has_more = xml_text(reply.body, "IsTruncated") != "false";
    if (reply.body.find("</ListBucketResult>") == std::string::npos ||
        (has_more && !tokens.insert(token).second)) {
      throw Refused(prefix + ": the server does not list objects as S3 does; check the endpoint",
                    reply.status, "");
    }
    add_page(listing, reply.body, name);
    if (options.after_page) options.after_page();
    if (std::erase_if(listing.objects, is_beyond) > 0 || !has_more) break;
    listing.is_complete = pages < options.max_pages;
    if (!listing.is_complete) break;
    request.query["continuation-token"] = token;
  }
  std::ranges::sort(listing.objects, {}, &Object::url);
  return listing;
}

std::string Client::put(const std::string& url, std::string_view bytes,
                        const Headers& of_the_object) const {
  return send({"PUT", url, {}, of_the_object, bytes}).header("etag");
}

std::optional<std::string> Client::put_if_absent(const std::string& url,
                                                 std::string_view bytes) const {
  const Reply reply = send_one({"PUT", url, {}, {{"if-none-match", "*"}}, bytes}, patience_);
  if (reply.status == 412) return std::nullopt;
  if (!reply.is_ok()) refuse(url, reply);
  return reply.header("etag");
}

void Client::remove(const std::string& url) const {
  const Reply reply = send_one({"DELETE", url}, patience_);
  if (!reply.is_ok() && !is_absent(url, reply)) refuse(url, reply);
}

void Client::make_bucket(const std::string& url) const {
  const Reply reply = send_one({"PUT", url}, patience_);
  if (!reply.is_ok() && xml_text(reply.body, "Code") != "BucketAlreadyOwnedByYou")
    refuse(url, reply);
}

}  // namespace bw::objects
