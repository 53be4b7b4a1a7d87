#pragma once

// Objects in a store that speaks S3, named s3://BUCKET/KEY, and files on a web server, named by an
// http:// or https:// URL. See journal/object-client.md.
//
//   Client     the operations
//   Request    one of them on the wire, which is repeated until the store answers
//   Transfers  the connections, which libcurl keeps
//   Access     the endpoint, the region and the keys, from where AWS's own tools look

#include <cstdint>
#include <exception>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "objects/request.hpp"
#include "objects/url.hpp"

namespace bw::objects {

struct Object {
  std::string url;
  std::int64_t bytes = 0;
  std::string etag;  // with its quotes, or what stands for it (versions.hpp); empty if nothing does
  std::int64_t modified_s = 0;  // since 1970, by the store's clock; 0 if it does not say
};

struct Contents {
  Object object;
  std::string bytes;
};

// A range of one version of an object, and the buffers that it is to fill, one after another.
struct Read {
  std::string url;
  std::string etag;
  std::int64_t offset = 0;
  std::vector<std::span<std::byte>> outs;
};

struct ListOptions {
  bool is_shallow = false;  // What lies beyond a further slash is given as a folder.
  std::string after{};      // Only the URLs that are greater than this,
  std::string last{};       // and no greater than this, unless it is empty.
  std::size_t max_pages = SIZE_MAX;
  int page_objects = 1000;
  std::function<void()> after_page{};
};

struct Listing {
  std::vector<Object> objects;       // by rising URL
  std::vector<std::string> folders;  // each ends in a slash
  bool is_complete = true;           // false if `max_pages` has cut it short
};

// A multipart upload. Its parts may come from several machines.
struct Upload {
  std::string url;
  std::string id;
  std::string mark{};  // in the metadata of the object that it makes; unknown if it was listed
};

struct Part {
  int number = 0;  // from 1 to 10,000. All parts but the last must have at least 5 MiB.
  std::string etag;
};

// Every call blocks. A Client is only its Patience, so it is cheap to make, any thread may use it,
// and so may a forked child.
//
// Resets, 5xx statuses, short bodies and stalls cost only time. A call throws Unreachable if its
// patience runs out, and Refused for any other answer than those that it describes. After
// Unreachable, a write may have taken effect, or may yet. No message has a key in it.
class Client {
 public:
  explicit Client(Patience patience = {}) : patience_(std::move(patience)) {}

  // These three give nothing if there is no such object.
  std::optional<Object> head(const std::string& url) const;
  std::optional<Contents> get(const std::string& url) const;
  std::optional<Contents> get_start(const std::string& url, std::int64_t max_bytes) const;

  // Asks about many at once, and gives those that exist, in the same order.
  std::vector<Object> head_all(std::span<const std::string> urls) const;
  // For each path, what a listing shows of it. It lists only where many are objects in one folder
  // of S3, and the keys allow that. So one for which it gives nothing may yet exist.
  std::vector<std::optional<Object>> find_listed(std::span<const std::string> urls) const;

  // Throws Changed if the object has another ETag, or is gone.
  void read(const Read& read) const;
  // Has many in flight at once, on the caller's thread. It reports each as it ends, with what
  // read() would have thrown, or null.
  using OnRead = std::function<void(std::size_t index, const std::exception_ptr& error)>;
  void read_all(std::span<const Read> reads, const OnRead& on_read) const;

  // The objects whose URLs begin with this one, which must be of S3.
  Listing list(const std::string& prefix, const ListOptions& options = {}) const;

  // These return the ETag.
  std::string put(const std::string& url, std::string_view bytes,
                  const Headers& of_the_object = {}) const;
  // Nothing if the object exists. It may then be the caller's own, made by a try whose reply was
  // lost, so read it to find out.
  std::optional<std::string> put_if_absent(const std::string& url, std::string_view bytes) const;
  // Of up to 5 GiB. With an ETag, it throws Changed if the source has another, or is gone.
  std::string copy(const std::string& from, const std::string& to,
                   const std::string& etag = "") const;
  // Asks for a copy only if `to` has that ETag, or is absent if it is empty. Many servers ignore
  // the condition, and some refuse it.
  std::string copy_over(const std::string& from, const std::string& to,
                        const std::string& etag_there) const;

  void remove(const std::string& url) const;  // It need not exist.
  void make_bucket(const std::string& url) const;

  // A try whose reply was lost leaves an upload behind, which list_uploads() shows.
  Upload begin_upload(const std::string& url, const Headers& of_the_object = {}) const;
  Part put_part(const Upload& upload, int number, std::string_view bytes) const;
  // Where the store cannot copy parts, as Google's cannot, the bytes pass through this machine.
  Part copy_part(const Upload& upload, int number, const Object& source, std::int64_t offset,
                 std::int64_t bytes) const;
  // Makes the object from these parts, in rising order, and returns its ETag. It also succeeds if
  // this upload has already made the object, so it may be repeated. With `if_absent`, it gives
  // nothing if another object is there. With `if_etag`, it throws Refused unless that object is.
  std::optional<std::string> complete_upload(const Upload& upload, std::span<const Part> parts,
                                             bool if_absent = false,
                                             const std::string& if_etag = "") const;
  void abort_upload(const Upload& upload) const;  // It need not exist.
  std::vector<Upload> list_uploads(const std::string& prefix) const;

 private:
  Reply send(const Request& request) const;
  std::optional<Contents> fetch(const Request& request) const;

  Patience patience_;
};

// The object that a reply to a HEAD or a GET describes.
Object object_in(const Reply& reply, const std::string& url);

}  // namespace bw::objects
