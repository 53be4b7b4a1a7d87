// A CSV in an object store that has more ranges than an upload may have parts.

#include <gmock/gmock.h>

#include <blockwork/errors.hpp>
#include <random>

#include "io/output/bucket_draft.hpp"
#include "object_store_rig.hpp"

namespace bw::io {
namespace {

class TooManyRanges : public testing::Test {
 protected:
  static constexpr std::int64_t max_parts = 2;
  static constexpr std::int64_t ranges = 5;

  void SetUp() override {
    if (!store_.is_running()) GTEST_SKIP() << "the S3 server needs Go";
    destination_.emplace(url_);
    destination_->prepare({"job", "m0", 1});
    destination_->area().begin_attempt("attempt-1");
    const std::string area = beside(*destination_, destination_->name_of_area()) + "/";
    draft_ = make_file_draft(*destination_, area, area + "attempt-1/", max_parts);
    text_ = Bytes((ranges - 1) * Draft::range_bytes + 1000);
    std::mt19937_64 random(1);
    std::generate_n(reinterpret_cast<std::uint64_t*>(text_.data()), text_.size() / 8, random);
    for (std::int64_t i = ranges - 1; i >= 0; --i) {
      const std::size_t bytes = i == ranges - 1 ? 1000 : Draft::range_bytes;
      draft_->put_range(i, {text_.slice(i * Draft::range_bytes, bytes)});
    }
  }

  const storage_rig::ObjectStore store_;
  const std::string url_ = "s3://bucket/out.csv";
  std::optional<Destination> destination_;
  std::unique_ptr<Draft> draft_;
  Bytes text_;
};

TEST_F(TooManyRanges, AreJoinedIntoFewerParts) {
  draft_->publish();
  const auto found = objects::Client().get(url_);
  ASSERT_TRUE(found);
  EXPECT_TRUE(found->bytes == text_.text());
  EXPECT_THAT(found->object.etag, testing::HasSubstr("-2"));
  EXPECT_TRUE(is_intact(*destination_, found->object, Scrutiny::in_full));
}

}  // namespace
}  // namespace bw::io
