// The client of object stores, against a real server.

#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "base/threads.hpp"
#include "object_store_rig.hpp"
#include "objects/access.hpp"
#include "objects/crowding.hpp"

namespace bw::objects {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

std::string noise(std::size_t bytes, unsigned seed = 1) {
  std::string text(bytes, 0);
  std::ranges::generate(text, std::minstd_rand(seed));
  return text;
}

std::vector<std::string> urls_in(const Listing& listing) {
  std::vector<std::string> urls;
  for (const Object& object : listing.objects) urls.push_back(object.url);
  return urls;
}

class Objects : public testing::Test {
 protected:
  void SetUp() override {
    if (!store.is_running()) GTEST_SKIP() << "needs Go";
  }

  // Into two buffers.
  std::string read(const std::string& url, const std::string& etag, int offset, int bytes) const {
    std::string text(bytes, 0);
    const auto all = std::as_writable_bytes(std::span(text));
    client.read({url, etag, offset, {all.first(bytes / 3), all.subspan(bytes / 3)}});
    return text;
  }

  void use_every_operation(const std::string& prefix) const {
    const std::string url = prefix + "a b+c&d=%41/é?#<'>~";
    const std::string data = noise(300'000);
    EXPECT_FALSE(client.head(url) || client.get(url) || client.get_start(url, 5));
    const std::string etag = client.put(url, data);
    EXPECT_EQ(client.head(url)->etag, etag);
    EXPECT_EQ(client.get(url)->bytes, data);
    EXPECT_EQ(client.get_start(url, 5)->bytes, data.substr(0, 5));
    EXPECT_EQ(client.get_start(url, 5)->object.bytes, 300'000);
    EXPECT_EQ(read(url, etag, 7, 250'000), data.substr(7, 250'000));
    EXPECT_FALSE(client.put_if_absent(url, "other"));
    client.put_if_absent(prefix + "empty", "");
    EXPECT_EQ(client.get_start(prefix + "empty", 5)->object.bytes, 0);
    EXPECT_EQ(client.copy(url, prefix + "copy", etag), etag);
    EXPECT_EQ(urls_in(client.list(prefix)), (std::vector{url, prefix + "copy", prefix + "empty"}));
    EXPECT_EQ(client.list(prefix).objects[0].etag, etag);

    const Upload upload = client.begin_upload(prefix + "parts");
    const std::string first = noise(5 << 20, 2);
    const std::array parts{client.put_part(upload, 1, first),
                           client.copy_part(upload, 2, *client.head(url), 10, 1000)};
    EXPECT_FALSE(client.head(upload.url));
    const std::optional<std::string> whole =
        client.complete_upload(upload, parts, /*if_absent=*/true);
    EXPECT_EQ(whole, client.head(upload.url)->etag);
    EXPECT_EQ(client.complete_upload(upload, parts), whole);
    EXPECT_TRUE(client.get(upload.url)->bytes == first + data.substr(10, 1000));

    const Upload rival = client.begin_upload(upload.url);
    EXPECT_FALSE(client.complete_upload(rival, std::array{client.put_part(rival, 1, "x")}, true));
    client.begin_upload(prefix + "abandoned");
    EXPECT_FALSE(client.list_uploads(prefix).empty());
    for (const Upload& left : client.list_uploads(prefix)) client.abort_upload(left);
    client.abort_upload(rival);
    EXPECT_TRUE(client.list_uploads(prefix).empty());
    client.remove(url);
    client.remove(url);
    EXPECT_FALSE(client.head(url));
  }

  storage_rig::ObjectStore store;
  Client client;
};

TEST_F(Objects, EveryOperationWorksOnOneConnection) {
  use_every_operation("s3://bucket/");
  EXPECT_LE(store.faults()["connections"], 3);  // The server closes one after some refusals.
}

TEST_F(Objects, FaultsCostOnlyTime) {
  store.faults(
      "slow_down=0.15&reset=0.15&lose_reply=0.15&truncate=0.3&stall=0.05&hang=0.02&stall_s=3");
  in_parallel(
      4, 4, [&](std::size_t i) { use_every_operation("s3://bucket/" + std::to_string(i) + "/"); });
  const nlohmann::json counts = store.faults();
  for (const char* fault : {"slow_down", "reset", "lose_reply", "truncate"})
    EXPECT_GT(counts.value(fault, 0), 0);
}

TEST_F(Objects, AStalledRangeIsResumedWhereItStopped) {
  const std::string data = noise(1 << 20);
  const std::string etag = client.put("s3://bucket/a", data);
  read("s3://bucket/a", etag, 0, 100);
  store.faults("stall=0.5&stall_s=600&seed=3");
  constexpr int eighth = 1 << 17;
  in_parallel(8, 8, [&](int i) {
    EXPECT_TRUE(read("s3://bucket/a", etag, i * eighth, eighth) == data.substr(i * eighth, eighth));
  });
  const nlohmann::json counts = store.faults();
  EXPECT_GT(counts.value("stall", 0), 0);
  EXPECT_LT(counts["bytes_down"], 5 << 18);
}

TEST_F(Objects, AnUploadShowsProgressBeforeItEndsButASmallRequestShowsNone) {
  std::set<std::uint64_t> counts{progress_of_large_transfers()};
  const Client watched({.while_waiting = [&] { counts.insert(progress_of_large_transfers()); }});
  watched.put("s3://bucket/a", "small");
  EXPECT_EQ(counts.size(), 1U);
  store.faults("stream_mb_s=20");
  watched.put("s3://bucket/a", std::string(32 << 20, 'x'));
  EXPECT_GT(counts.size(), 2U);
}

// Otherwise a try that was given up could overwrite the whole object that its repeat has made.
TEST_F(Objects, AnUploadThatBreaksOffLeavesTheObjectAsItWas) {
  const std::string etag = client.put("s3://bucket/a", "whole");
  store.faults("stream_mb_s=20");
  std::atomic<bool> is_abandoned = false;
  const auto is_under_way = [&] { return store.faults().value("bytes_up", 0) > 0; };
  const Client impatient(
      {.is_abandoned = &is_abandoned, .while_waiting = [&] { is_abandoned = is_under_way(); }});
  EXPECT_THROW(impatient.put("s3://bucket/a", std::string(128 << 20, 'x')), Unreachable);
  do {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  } while (is_under_way());
  EXPECT_EQ(client.head("s3://bucket/a")->etag, etag);
}

TEST_F(Objects, ALargeUploadIsNotBegunAgainBecauseItIsSlowerThanItsPeers) {
  const std::string part(8 << 20, 'x');
  client.put("s3://bucket/a", part);
  store.faults("stream_mb_s=4");
  client.put("s3://bucket/a", part);
  EXPECT_EQ(store.faults()["PUT"], 1);
}

TEST_F(Objects, NorIsADownloadThatCouldNotBeResumed) {
  const std::string contents(8 << 20, 'x');
  client.put("s3://bucket/a", contents);
  const auto get = [] { return objects::send_one({"GET", "s3://bucket/a"}, {}).body.size(); };
  for (int peer = 0; peer < 10; ++peer) get();
  store.faults("stream_mb_s=2");
  EXPECT_EQ(get(), contents.size());
  EXPECT_EQ(store.faults()["GET"], 1);
}

TEST_F(Objects, ManyRangesAreInFlightAtOnce) {
  const std::string data = noise(200'000);
  const std::string etag = client.put("s3://bucket/a", data);
  store.faults("latency_ms=100");
  in_parallel(2, 2, [&](std::size_t) {
    std::string out(data.size(), 0);
    std::vector<Read> reads;
    for (int at = 0; at < 200'000; at += 2000) {
      reads.push_back({"s3://bucket/a",
                       at == 4000 ? "\"old\"" : etag,
                       at,
                       {std::as_writable_bytes(std::span(out).subspan(at, 2000))}});
    }
    std::vector<std::size_t> failed;
    client.read_all(reads, [&](std::size_t i, const std::exception_ptr& error) {
      if (error) failed.push_back(i);
    });
    EXPECT_EQ(failed, std::vector<std::size_t>{2});
    EXPECT_TRUE(out.replace(4000, 2000, data, 4000, 2000) == data);
  });
  EXPECT_GT(store.faults()["most_in_flight"], 8);
}

TEST_F(Objects, AnObjectThatChangesIsNamedEvenIfTheServerIgnoresTheCondition) {
  const std::string etag = client.put("s3://bucket/a", "old");
  client.put("s3://bucket/a", "new");
  const auto is_named = ThrowsMessage<Changed>(HasSubstr("s3://bucket/a: changed"));
  const auto read_old = [&] { read("s3://bucket/a", etag, 0, 3); };
  EXPECT_THAT(read_old, is_named);
  EXPECT_THAT([&] { client.copy("s3://bucket/a", "s3://bucket/b", etag); }, is_named);
  store.faults("drop_header=if-match");
  EXPECT_THAT(read_old, is_named);
  client.remove("s3://bucket/a");
  EXPECT_THAT(read_old, is_named);
}

TEST_F(Objects, AServerThatIgnoresRangesIsRefused) {
  const std::string etag = client.put("s3://bucket/a", noise(200'000));
  store.faults("drop_header=range");
  EXPECT_THROW(read("s3://bucket/a", etag, 1, 3), Refused);
  EXPECT_THROW(client.get_start("s3://bucket/a", 100'000), Refused);
}

// A server that keeps keys as files removes a folder with its last key, even from under a PUT.
TEST_F(Objects, KeysThatComeAndGoSideBySideDoNotDisturbEachOther) {
  constexpr std::size_t machines = 4;
  in_parallel(machines, machines, [](std::size_t machine) {
    const std::string url = "s3://bucket/area/markers/" + std::to_string(machine);
    for (int time = 0; time < 300; ++time) {
      Client().put(url, "");
      Client().remove(url);
    }
  });
}

TEST_F(Objects, ListingsGoOnOverPages) {
  const auto url = [](std::size_t i) { return "s3://bucket/many/" + std::to_string(1000 + i); };
  in_parallel(1100, 8, [&](std::size_t i) { client.put(url(i), ""); });
  client.put("s3://bucket/one", "");
  EXPECT_EQ(client.list("s3://bucket/many/").objects.size(), 1100);
  EXPECT_FALSE(client.list("s3://bucket/many/", {.max_pages = 1}).is_complete);
  EXPECT_EQ(urls_in(client.list("s3://bucket/", {.after = url(4), .last = url(6)})),
            (std::vector{url(5), url(6)}));
  const Listing top = client.list("s3://bucket", {.is_shallow = true});
  EXPECT_EQ(urls_in(top), std::vector<std::string>{"s3://bucket/one"});
  EXPECT_EQ(top.folders, std::vector<std::string>{"s3://bucket/many/"});
  EXPECT_THAT([&] { client.list("s3://absent/"); },
              ThrowsMessage<Refused>(HasSubstr("no such bucket")));
}

TEST_F(Objects, AStoreThatStaysAwayIsNotBadInput) {
  for (const char* fault : {"reset=1", "reset=0&slow_down=1", "slow_down=0&hang=1"}) {
    store.faults(fault);
    EXPECT_THAT([] { Client({300ms}).get("s3://bucket/a"); },
                ThrowsMessage<Unreachable>(HasSubstr("s3://bucket/a")));
  }
  const std::atomic<bool> is_abandoned = true;
  EXPECT_THROW(Client({1h, &is_abandoned}).get("s3://bucket/a"), Unreachable);
}

TEST_F(Objects, AForkedChildLeavesItsParentsConnectionsAlone) {
  client.put("s3://bucket/parent", "p");
  client.put("s3://bucket/child", "c");
  store.faults();
  const auto reads_its_own = [&](const std::string& who) {
    for (int i = 0; i < 50; ++i) {
      if (client.get("s3://bucket/" + who)->bytes != who.substr(0, 1)) return false;
    }
    return true;
  };
  const pid_t child = ::fork();
  if (child == 0) ::_exit(reads_its_own("child") ? 0 : 1);
  EXPECT_TRUE(reads_its_own("parent"));
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(store.faults()["connections"], 1);
}

TEST_F(Objects, WrongKeysAreNamedButNotShown) {
  for (const char* name : {"AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"}) {
    ::setenv(name, "wrong-value", 1);
    EXPECT_THAT([&] { client.head("s3://bucket/a"); },
                ThrowsMessage<Refused>(AllOf(HasSubstr("the keys from AWS_ACCESS_KEY_ID"),
                                             Not(HasSubstr("wrong-value")))));
  }
  ::unsetenv("AWS_ACCESS_KEY_ID");
  EXPECT_THAT([&] { client.get("s3://bucket/a"); },
              ThrowsMessage<Refused>(HasSubstr("without keys")));
  EXPECT_THAT([&] { client.get("https://me:hidden@host/a"); },
              ThrowsMessage<BadInput>(Not(HasSubstr("hidden"))));
}

TEST_F(Objects, ProfilesGiveTheEndpointAndTheKeysAndTheStoreCorrectsTheRegion) {
  client.put("s3://bucket/a", "a");
  const std::string id = std::getenv("AWS_ACCESS_KEY_ID");
  const std::string secret = std::getenv("AWS_SECRET_ACCESS_KEY");
  for (const char* name :
       {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL", "AWS_REGION"})
    ::unsetenv(name);
  std::ofstream(std::getenv("AWS_CONFIG_FILE"))
      << "[default]\nendpoint_url = " << store.endpoint() << "\nregion=eu-west-3\n"
      << "# a comment\n[profile program]\nservices = mine\ncredential_process = echo '"
      << nlohmann::json{{"AccessKeyId", id}, {"SecretAccessKey", secret}} << "'\n"
      << "[services mine]\ns3 =\n  endpoint_url = " << store.endpoint() << "\n";
  const auto write_keys = [&](const std::string& its_secret) {
    std::ofstream(std::getenv("AWS_SHARED_CREDENTIALS_FILE"))
        << "[default]\naws_access_key_id = " << id << "\naws_secret_access_key = " << its_secret
        << "\r\n";
  };
  write_keys("stale");
  EXPECT_THAT([&] { client.get("s3://bucket/a"); },
              ThrowsMessage<Refused>(HasSubstr("the profile 'default'")));
  write_keys(secret);
  EXPECT_EQ(client.get("s3://bucket/a")->bytes, "a");
  EXPECT_EQ(access_to("s3://bucket/a")->region, "us-east-1");
  ::setenv("AWS_PROFILE", "program", 1);
  EXPECT_EQ(client.get("s3://bucket/a")->bytes, "a");
  ::setenv("AWS_PROFILE", "misspelt", 1);
  EXPECT_THAT([&] { client.get("s3://bucket/a"); }, ThrowsMessage<BadInput>(HasSubstr("misspelt")));
  ::unsetenv("AWS_PROFILE");
}

}  // namespace
}  // namespace bw::objects

namespace bw::objects {
namespace {

// Returns how many requests were in flight in the end, and the share that was refused.
std::pair<int, double> crowd(const auto& is_refused) {
  constexpr int requests = 20'000;
  Crowding crowding;
  int in_flight = 0;
  int refused = 0;
  for (int i = 0; i < requests; ++i, --in_flight) {
    while (in_flight < 200 && crowding.try_to_begin()) ++in_flight;
    refused += is_refused(i, in_flight) ? 1 : 0;
    crowding.end(is_refused(i, in_flight));
  }
  return {in_flight + 1, static_cast<double>(refused) / requests};
}

TEST(Crowding, SettlesAtWhatTheStoreAllows) {
  const auto [in_flight, refused] = crowd([](int, int count) { return count > 20; });
  EXPECT_NEAR(in_flight, 20, 3);
  EXPECT_LT(refused, 0.12);
}

TEST(Crowding, IgnoresRareRefusals) {
  EXPECT_EQ(crowd([](int request, int) { return request % 20 == 0; }).first, 200);
}

}  // namespace
}  // namespace bw::objects
