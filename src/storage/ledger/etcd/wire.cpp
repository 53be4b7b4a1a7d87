#include "storage/ledger/etcd/wire.hpp"

#include <openssl/evp.h>

#include <blockwork/errors.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

namespace bw::storage {
namespace {

using nlohmann::json;

const unsigned char* unsigned_chars(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string to_base64(std::string_view text) {
  std::string encoded((text.size() + 2) / 3 * 4 + 1, '\0');
  encoded.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(encoded.data()),
                                 unsigned_chars(text), static_cast<int>(text.size())));
  return encoded;
}

Bytes from_base64(std::string_view text) {
  if (text.empty()) return {};
  const Bytes bytes(text.size());
  const int padding = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   unsigned_chars(text), static_cast<int>(text.size()));
  if (size < padding) throw Malformed("not base64");
  return bytes.slice(0, size - padding);
}

json get(const std::string& key, bool with_bytes) {
  return {{"request_range", {{"key", to_base64(key)}, {"keys_only", !with_bytes}}}};
}

json put(const std::string& key, const Bytes& bytes) {
  return {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(bytes.text())}}}};
}

json is_at(const std::string& key, const EtcdValue& expected) {
  const auto equals = [&](const char* target, const char* field, std::uint64_t number) {
    return json{{"key", to_base64(key)},
                {"result", "EQUAL"},
                {"target", target},
                {field, std::to_string(number)}};
  };
  json tests = json::array({equals("VERSION", "version", expected.version)});
  if (expected.revision != 0) tests.push_back(equals("MOD", "mod_revision", expected.revision));
  return tests;
}

std::uint64_t number_at(const json& object, const char* name) {
  const auto& text = object.at(name).get_ref<const std::string&>();
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) throw Malformed("not a number");
  return number;
}

EtcdValue value_in(const json& response) {
  const json& range = response.at("response_range");
  if (!range.is_object()) throw Malformed("not a range");
  if (!range.contains("kvs")) return {};
  const json& found = range.at("kvs").at(0);
  return {number_at(found, "version"), number_at(found, "mod_revision"),
          from_base64(found.value("value", ""))};
}

template <class Result>
std::optional<Result> parse(std::string_view body, Result (*read)(const json&)) {
  try {
    return read(json::parse(body));
  } catch (const json::exception&) {
    return std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace

// The last response to a read or a compare-and-swap is always the record. A read's first is the
// coordinator status.
std::string read_request(const EtcdKeys& keys, std::uint64_t known_version) {
  const json status = get(keys.coordinator_status, true);
  const json request{{"compare", is_at(keys.record, {.version = known_version})},
                     {"success", json::array({status, get(keys.record, false)})},
                     {"failure", json::array({status, get(keys.record, true)})}};
  return request.dump();
}

std::string cas_request(const EtcdKeys& keys, const EtcdValue& expected, const Bytes& record) {
  const json version = get(keys.record, false);
  const json request{{"compare", is_at(keys.record, expected)},
                     {"success", json::array({put(keys.record, record), version})},
                     {"failure", json::array({version})}};
  return request.dump();
}

std::string status_request(const EtcdKeys& keys, const Bytes& coordinator_status) {
  return json{{"success", json::array({put(keys.coordinator_status, coordinator_status)})}}.dump();
}

std::optional<EtcdReply> parse_reply(std::string_view body) {
  return parse<EtcdReply>(body, [](const json& root) {
    const json& responses = root.at("responses");
    const bool with_status = responses.size() == 2 && responses.at(0).contains("response_range");
    return EtcdReply{.cluster = number_at(root.at("header"), "cluster_id"),
                     .revision = number_at(root.at("header"), "revision"),
                     .succeeded = root.value("succeeded", false),
                     .record = value_in(responses.at(responses.size() == 2 ? 1 : 0)),
                     .coordinator_status = with_status ? value_in(responses.at(0)) : EtcdValue{}};
  });
}

std::optional<std::string> parse_contents(std::string_view body) {
  try {
    const nlohmann::json reply = nlohmann::json::parse(body);
    return reply.at("header").at("revision").dump() + reply.value("kvs", nlohmann::json()).dump();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::optional<std::vector<EtcdPeer>> parse_peers(std::string_view body) {
  return parse<std::vector<EtcdPeer>>(body, [](const json& root) {
    std::vector<EtcdPeer> peers;
    for (const json& member : root.at("members")) {
      peers.push_back({number_at(member, "ID"), member.at("peerURLs").at(0).get<std::string>()});
    }
    return peers;
  });
}

}  // namespace bw::storage
