// A single file in an object store, with few parts allowed so that it soon has too many ranges.

#include <gmock/gmock.h>

#include <blockwork/errors.hpp>
#include <random>

#include "io/output/bucket_draft.hpp"
#include "io/output/bucket_parts.hpp"
#include "io/output/parquet/inner_seal.hpp"
#include "io/output/range_cutter.hpp"
#include "object_store_rig.hpp"

namespace bw::io {
namespace {

Bytes noise(std::size_t size) {
  Bytes bytes(size);
  std::generate_n(reinterpret_cast<std::uint64_t*>(bytes.data()), size / 8, std::mt19937_64(1));
  return bytes;
}

// The parameter says whether other machines run errands.
class FileInBucket : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (!store_.is_running()) GTEST_SKIP() << "the S3 server needs Go";
  }

  void open(const std::string& name, std::int64_t max_parts) {
    destination_.emplace("s3://bucket/" + name);
    destination_->prepare({"job", "m0", 1});
    destination_->set_runners({[] { return GetParam(); },
                               [this](const Bytes& errand, auto) {
                                 ++errands_;
                                 return run_errand_for_part(*destination_, errand);
                               }});
    begin("attempt-1", max_parts);
  }

  void begin(const std::string& attempt, std::int64_t max_parts) {
    destination_->area().begin_attempt(attempt);
    const std::string area = beside(*destination_, destination_->name_of_area()) + "/";
    draft_ = make_file_draft(*destination_, area, area + attempt + "/", max_parts);
  }

  objects::Contents publish() {
    draft_->publish();
    objects::Contents found = client_.get(destination_->path()).value();
    EXPECT_TRUE(is_intact(*destination_, found.object, Scrutiny::in_full));
    return found;
  }

  objects::Contents publish_with_footer(const Bytes& rows, std::string_view ending = footer) {
    destination_->area().store(std::array{StagingArea::File{"pieces-0/0", rows}});
    draft_->expect_footer();
    RangeCutter cutter(*destination_, *draft_);
    cutter.append({{}, "pieces-0/0", 0, rows.size(), md5_of(rows)});
    draft_->put_footer(cutter.take_rest(), Bytes::copy_of(ending));
    return publish();
  }

  bool is_intact_with(const std::string& bytes) {
    client_.put(destination_->path(), bytes);
    return is_intact(*destination_, client_.head(destination_->path()).value(), Scrutiny::in_full);
  }

  static constexpr std::string_view footer{"foot\4\0\0\0PAR1", 12};
  const storage_rig::ObjectStore store_;
  const objects::Client client_;
  std::optional<Destination> destination_;
  std::unique_ptr<Draft> draft_;
  std::atomic<int> errands_ = 0;
};

TEST_P(FileInBucket, TooManyRangesOfACsvAreJoinedIntoFewerParts) {
  constexpr std::int64_t ranges = 5;
  open("out.csv", /*max_parts=*/2);
  const Bytes text = noise((ranges - 1) * Draft::range_bytes + 1000);
  for (std::int64_t i = ranges - 1; i >= 0; --i) {
    const std::size_t bytes = i == ranges - 1 ? 1000 : Draft::range_bytes;
    draft_->put_range(i, {text.slice(i * Draft::range_bytes, bytes)});
  }
  const objects::Contents found = publish();
  EXPECT_TRUE(found.bytes == text.text());
  EXPECT_THAT(found.object.etag, testing::HasSubstr("-2"));
  EXPECT_EQ(errands_, GetParam() ? 2 : 0);
}

TEST_P(FileInBucket, ThePartsOfParquetGrow) {
  open("out.parquet", /*max_parts=*/7);  // The fifth has twice the size.
  const Bytes rows = noise(6 * Draft::range_bytes + 1000);
  const objects::Contents found = publish_with_footer(rows);
  EXPECT_TRUE(found.bytes.starts_with(rows.text()) && found.bytes.ends_with(footer));
  EXPECT_THAT(found.object.etag, testing::HasSubstr("-6"));
  EXPECT_EQ(errands_, GetParam() ? 5 : 0);
}

TEST_P(FileInBucket, ALongFooterIsCutIntoPartsLikeTheOthers) {
  store_.faults("equal_parts=1");
  open("out.parquet", max_upload_parts);
  const Bytes rows = noise(2 * Draft::range_bytes - 1000);
  const std::string long_footer =
      std::string(noise(Draft::range_bytes).text()) + std::string("\0\0\x80\0PAR1", 8);
  const objects::Contents found = publish_with_footer(rows, long_footer);
  EXPECT_TRUE(found.bytes.starts_with(rows.text()) && found.bytes.ends_with(long_footer));
  EXPECT_THAT(found.object.etag, testing::HasSubstr("-3"));
  EXPECT_TRUE(parquet::etag_confirms_inner_seal(*destination_, found.object));

  // An earlier release sent it as one part. An append can still have the store copy its rows.
  store_.faults("equal_parts=0");
  const objects::Upload upload = client_.begin_upload(found.object.url);
  const std::string_view bytes = found.bytes;
  client_.complete_upload(
      upload, std::array{client_.put_part(upload, 1, bytes.substr(0, Draft::range_bytes)),
                         client_.put_part(upload, 2, bytes.substr(Draft::range_bytes))});
  EXPECT_TRUE(parquet::etag_confirms_inner_seal(*destination_, client_.head(upload.url).value()));
}

TEST_P(FileInBucket, IfTheStoreRefusesPartsThatGrowTheNextWriterSendsEqualOnes) {
  store_.faults("equal_parts=1");
  open("out.parquet", /*max_parts=*/7);
  const Bytes rows = noise(7 * Draft::range_bytes);
  EXPECT_THAT([&] { publish_with_footer(rows); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("parts of one size")));
  draft_.reset();
  begin("attempt-2", /*max_parts=*/7);
  const objects::Contents found = publish_with_footer(rows);
  EXPECT_TRUE(found.bytes.starts_with(rows.text()) && found.bytes.ends_with(footer));
  EXPECT_THAT(found.object.etag, testing::HasSubstr("-4"));
}

INSTANTIATE_TEST_SUITE_P(, FileInBucket, testing::Bool());

using InnerSeal = FileInBucket;

TEST_P(InnerSeal, SurvivesACopyButNoEditOfAnEarlierPart) {
  open("out.parquet", max_upload_parts);
  std::string bytes = publish_with_footer(noise(Draft::range_bytes)).bytes;
  EXPECT_TRUE(is_intact_with(bytes));
  for (const std::int64_t at :
       {0L, Draft::range_bytes, Draft::range_bytes + 7, Draft::range_bytes + 8}) {
    bytes[at] ^= 1;
    EXPECT_FALSE(is_intact_with(bytes)) << at;
    bytes[at] ^= 1;
  }
}

TEST_P(InnerSeal, FailsIfAnyByteOfTheLastPartIsChangedOrMissing) {
  open("out.parquet", max_upload_parts);
  const std::string bytes = publish_with_footer(noise(8)).bytes;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    std::string edited = bytes;
    edited[at] ^= 1;
    EXPECT_FALSE(is_intact_with(edited)) << at;
    EXPECT_FALSE(is_intact_with(bytes.substr(at + 1))) << at;
  }
  EXPECT_TRUE(is_intact_with(bytes));
}

INSTANTIATE_TEST_SUITE_P(, InnerSeal, testing::Values(false));

}  // namespace
}  // namespace bw::io
