#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <string_view>

namespace bw {

// Runs a test that shows the open bug of a page in journal/bugs, and so must fail an expectation.
inline void known_issue(std::string_view page, const std::function<void()>& test) {
  using Reporter = testing::ScopedFakeTestPartResultReporter;
  testing::TestPartResultArray results;
  {
    const Reporter reporter(Reporter::INTERCEPT_ALL_THREADS, &results);
    test();
  }
  for (int i = 0; i < results.size(); ++i) {
    if (results.GetTestPartResult(i).failed()) return;
    if (results.GetTestPartResult(i).skipped())
      GTEST_SKIP() << results.GetTestPartResult(i).message();
  }
  ADD_FAILURE() << "The known issue " << page << " did not show. If it is fixed, remove this mark.";
}

}  // namespace bw
