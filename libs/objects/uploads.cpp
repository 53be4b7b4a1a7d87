// The Client's copies and multipart uploads.

#include <fmt/format.h>

#include "objects/client.hpp"
#include "objects/signing.hpp"
#include "objects/text.hpp"

namespace bw::objects {
namespace {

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

// S3 derives the ETag of an object from those of its parts.
std::string etag_of(std::span<const Part> parts) {
  std::string digests;
  for (const Part& part : parts) {
    std::string digits = part.etag;
    std::erase(digits, '"');
    for (std::size_t i = 0; i < digits.size(); i += 2) {
      digests += static_cast<char>(parse_integer(digits.substr(i, 2), 16));
    }
  }
  return fmt::format("\"{}-{}\"", md5_in_hex(digests), parts.size());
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
  return {url, xml_text(send({"POST", url, {{"uploads", ""}}, of_the_object}).body, "UploadId")};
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
  if (reply.status == 404 || reply.status == 412) {  // An earlier try may have succeeded.
    const std::optional<Object> there = head(upload.url);
    if (there && there->etag == etag_of(parts)) return there->etag;
    if (there && if_absent) return std::nullopt;
  }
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
