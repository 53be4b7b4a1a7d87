// The Client's copies and multipart uploads.

#include <fmt/format.h>

#include <random>

#include "objects/client.hpp"
#include "objects/text.hpp"

namespace bw::objects {
namespace {

// Servers make ETags in many ways, so an object says itself which upload has made it.
constexpr const char* mark_header = "x-amz-meta-blockwork-upload";

std::string new_mark() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

Request request_for_part(const Upload& upload, int number) {
  return {"PUT", upload.url, {{"partNumber", std::to_string(number)}, {"uploadId", upload.id}}};
}

std::string send_copy(Request request, const std::string& from, const std::string& etag,
                      const Patience& patience) {
  const S3Name source = S3Name::of(from);
  request.is_slow = true;
  request.headers["x-amz-copy-source"] =
      source.real_bucket() + "/" + percent_encode(source.key, /*keep_slashes=*/true);
  if (!etag.empty()) request.headers["x-amz-copy-source-if-match"] = etag;
  const Reply reply = send_one(request, patience);
  const bool is_source_gone = xml_text(reply.body, "Code") == "NoSuchKey";
  if (!etag.empty() && (reply.status == 412 || is_source_gone)) throw Changed(from);
  if (!reply.is_ok()) refuse(is_source_gone ? from : request.url, reply);
  return xml_text(reply.body, "ETag");
}

}  // namespace

std::string Client::copy(const std::string& from, const std::string& to,
                         const std::string& etag) const {
  return send_copy({"PUT", to}, from, etag, patience_);
}

std::string Client::copy_over(const std::string& from, const std::string& to,
                              const std::string& etag_there) const {
  const Headers condition =
      etag_there.empty() ? Headers{{"if-none-match", "*"}} : Headers{{"if-match", etag_there}};
  return send_copy({"PUT", to, {}, condition}, from, "", patience_);
}

Upload Client::begin_upload(const std::string& url, const Headers& of_the_object) const {
  Request request{"POST", url, {{"uploads", ""}}, of_the_object};
  const std::string mark = request.headers[mark_header] = new_mark();
  return {url, xml_text(send(request).body, "UploadId"), mark};
}

Part Client::put_part(const Upload& upload, int number, std::string_view bytes) const {
  Request request = request_for_part(upload, number);
  request.body = bytes;
  return {number, send(request).header("etag")};
}

Part Client::copy_part(const Upload& upload, int number, const Object& source, std::int64_t offset,
                       std::int64_t bytes) const {
  Request request = request_for_part(upload, number);
  if (bytes != source.bytes) {
    request.headers["x-amz-copy-source-range"] =
        fmt::format("bytes={}-{}", offset, offset + bytes - 1);
  }
  try {
    return {number, send_copy(request, source.url, source.etag, patience_)};
  } catch (const Refused& refusal) {
    if (refusal.status != 501 && refusal.code != "NotImplemented") throw;
  }
  const std::string etag =
      !source.etag.empty() ? source.etag
                           : send({"GET", source.url, {}, {{"range", "bytes=0-0"}}}).header("etag");
  std::string contents(bytes, '\0');
  read({source.url, etag, offset, {std::as_writable_bytes(std::span(contents))}});
  return put_part(upload, number, contents);
}

std::optional<std::string> Client::complete_upload(const Upload& upload,
                                                   std::span<const Part> parts, bool if_absent,
                                                   const std::string& if_etag) const {
  std::string xml = "<CompleteMultipartUpload>";
  for (const Part& part : parts) {
    xml += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", part.number,
                       xml_escape(part.etag));
  }
  xml += "</CompleteMultipartUpload>";
  Request request{
      "POST", upload.url, {{"uploadId", upload.id}}, {{"content-type", "application/xml"}}, xml};
  request.is_slow = true;
  if (if_absent) request.headers.emplace("if-none-match", "*");
  if (!if_etag.empty()) request.headers.emplace("if-match", if_etag);
  const Reply reply = send_one(request, patience_);
  if (reply.is_ok()) return xml_text(reply.body, "ETag");
  // An earlier try may have succeeded, and servers differ in how they refuse the next.
  const Reply there = send_one({"HEAD", upload.url}, patience_);
  if (there.is_ok() && !upload.mark.empty() && there.header(mark_header) == upload.mark)
    return there.header("etag");
  if (there.is_ok() && if_absent && (reply.status == 404 || reply.status == 412))
    return std::nullopt;
  refuse(upload.url, reply);
}

void Client::abort_upload(const Upload& upload) const {
  const Reply reply = send_one({"DELETE", upload.url, {{"uploadId", upload.id}}}, patience_);
  if (!reply.is_ok() && xml_text(reply.body, "Code") != "NoSuchUpload") refuse(upload.url, reply);
}

std::vector<Upload> Client::list_uploads(const std::string& prefix) const {
  const S3Name name = S3Name::of(prefix);
  Request request{"GET", S3Name{name.bucket, ""}.url(), {{"prefix", name.key}, {"uploads", ""}}};
  std::vector<Upload> uploads;
  while (true) {
    const std::string xml = send(request).body;
    for (const std::string_view one : xml_elements(xml, "Upload")) {
      uploads.push_back(
          {S3Name{name.bucket, xml_text(one, "Key")}.url(), xml_text(one, "UploadId")});
    }
    if (xml_text(xml, "IsTruncated") != "true") return uploads;
    request.query["key-marker"] = xml_text(xml, "NextKeyMarker");
    request.query["upload-id-marker"] = xml_text(xml, "NextUploadIdMarker");
  }
}

}  // namespace bw::objects
