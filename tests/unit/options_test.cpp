#include <gmock/gmock.h>

#include <blockwork/errors.hpp>
#include <blockwork/options.hpp>
#include <random>

namespace bw {
namespace {

using Words = std::vector<std::string>;
using testing::HasSubstr;
using testing::ThrowsMessage;

RunOptions parse(const Words& words) {
  std::vector<const char*> argv = {"job"};
  for (const std::string& word : words) argv.push_back(word.c_str());
  return RunOptions::parse(static_cast<int>(argv.size()), argv.data());
}

TEST(RunOptions, LeavesEveryOtherWordUntouchedAndInOrder) {
  const Words own = {"-o",    "-abc", "-3",        "-1e-5", "-",  "++",     "",   "a b", "[x,y]",
                     "--x=1", "--x=", "--machine", "---",   "/p", "--help", "-h", "--=", "--mem"};
  const std::vector<Words> run_options = {
      {"--json"}, {"--machines", "3"}, {"--dir=a=b"}, {"--kill", "m1@2"}};
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    Words all;
    Words expected;
    while (random() % 8 != 0) {
      const Words& option = run_options[random() % run_options.size()];
      if (random() % 3 == 0) all.insert(all.end(), option.begin(), option.end());
      all.push_back(expected.emplace_back(own[random() % own.size()]));
    }
    ASSERT_EQ(parse(all).arguments, expected);
  }
}

TEST(RunOptions, TakesNothingAfterTwoDashes) {
  const RunOptions options = parse({"--machines", "2", "a", "--", "--machines", "3", "--", "b"});
  EXPECT_EQ(options.machines, 2);
  EXPECT_EQ(options.arguments, (Words{"a", "--", "--machines", "3", "--", "b"}));
}

TEST(RunOptions, TheLastValueCountsButFaultsAddUp) {
  const RunOptions options = parse({"--machines=2", "--kill", "m1@2", "--json", "--machines", "010",
                                    "--freeze=m0@3", "--kill", "m2@4"});
  EXPECT_EQ(options.machines, 10);
  ASSERT_EQ(options.faults.size(), 3);
  EXPECT_EQ(options.faults[1].kind, Fault::Kind::freeze);
  const RunOptions again = parse(options.given);
  EXPECT_TRUE(again.json && again.machines == 10 && again.faults.size() == 3);
}

TEST(RunOptions, AnEmptyValueDoesNotTakeTheNextWord) {
  EXPECT_EQ(parse({"--dir", "", "input.nc"}).arguments, Words{"input.nc"});
  EXPECT_EQ(parse({"--dir=", "input.nc"}).arguments, Words{"input.nc"});
}

TEST(RunOptions, AMissingValueIsRefused) {
  for (const Words& words : {Words{"--dir"}, Words{"--dir", "--json"}}) {
    EXPECT_THAT([&] { parse(words); }, ThrowsMessage<BadInput>(HasSubstr("--dir needs a value")));
  }
}

}  // namespace
}  // namespace bw
