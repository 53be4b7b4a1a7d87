#include <fmt/format.h>

#include "storage/ledger/etcd/wire.hpp"
#include "target.hpp"

namespace bw::fuzz {

std::vector<Bytes> seeds() {
  const std::string found =
      R"({"response_range":{"count":"1","kvs":[)"
      R"({"key":"YQ==","mod_revision":"9","version":"3","value":"YWJjZA=="}]}})";
  const std::string absent = R"({"response_range":{}})";
  const auto reply = [](std::string_view kind, const std::string& responses) {
    return Bytes::copy_of(
        fmt::format(R"({{"header":{{"cluster_id":"148","revision":"12"}},{}"responses":[{}]}})",
                    kind, responses));
  };
  return {reply("", found), reply("", found + "," + found), reply("", absent + "," + absent),
          reply(R"("succeeded":true,)", R"({"response_put":{}},)" + found),
          Bytes::copy_of(R"({"members":[{"ID":"77","peerURLs":["https://127.0.0.1:1"]}]})")};
}

bool parse(const Bytes& input) {
  const auto reply = storage::parse_reply(input.text());
  if (reply)
    BW_REQUIRE(reply->record.bytes.size() + reply->coordinator_status.bytes.size() < input.size());
  return storage::parse_peers(input.text()) || reply;
}

}  // namespace bw::fuzz
