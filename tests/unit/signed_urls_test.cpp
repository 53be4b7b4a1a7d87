#include "objects/signed_urls.hpp"

#include <gtest/gtest.h>

#include <blockwork/errors.hpp>
#include <blockwork/io/dataset.hpp>

namespace bw::objects {
namespace {

TEST(SignedUrls, ANameKeepsAllThatSaysWhichObjectItIs) {
  EXPECT_EQ(without_signatures(
                "open('https://h/a.nc?versionId=7&X-Amz-Date=1&X-Amz-Signature=f0') by http"),
            "open('https://h/a.nc?versionId=7') by http");
  for (const char* plain : {"https://h/get?file=a&Expires=1&", "s3://bucket/a?sig=1", "a?sig=1"}) {
    EXPECT_EQ(keep_signature(plain), plain);
  }
}

TEST(SignedUrls, TokensAreHiddenButStillTellFilesApart) {
  const std::string first = keep_signature("https://h/get?token=first");
  const std::string second = keep_signature("https://h/get?token=second");
  EXPECT_EQ(first.find("first"), std::string::npos);
  EXPECT_EQ(keep_signature(first), first);
  EXPECT_EQ(with_signature(first), "https://h/get?token=first");
  EXPECT_EQ(with_signature(second), "https://h/get?token=second");
}

TEST(SignedUrls, ASignatureThatStandsAloneMaySayWhichFileItIs) {
  const std::vector<std::string> urls = {"https://h/get?signature=one",
                                         "https://h/get?signature=2"};
  const std::vector<std::string> names = expand_urls(urls);
  EXPECT_EQ(names[0].find("one"), std::string::npos);
  EXPECT_EQ(expand_urls(names), names);
  for (const int i : {0, 1}) EXPECT_EQ(with_signature(names[i]), urls[i]);
}

TEST(SignedUrls, TwoThatWouldHaveOneNameAreRefused) {
  const std::string url = "https://h/get?st=2020&sig=a";
  EXPECT_THROW(expand_urls({url, "https://h/get?st=2021&sig=b"}), BadInput);
  EXPECT_EQ(expand_urls({url, url}).size(), 2);
}

TEST(SignedUrls, TheSignatureOfAStoreIsForItsChunksAndNothingElse) {
  const std::string name = keep_signature("https://h/a.zarr?sv=2&se=3&sig=x");
  EXPECT_EQ(with_signature(name + "/u/0.0"), "https://h/a.zarr/u/0.0?sv=2&se=3&sig=x");
  EXPECT_EQ(with_signature(name + "x"), name + "x");
}

}  // namespace
}  // namespace bw::objects
