#include "runtime/machine/event_log.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace bw {
namespace {

TEST(BackgroundLog, GoesOnWhileItsFileHangsAndKeepsTheOrder) {
  const fs::path path = fs::temp_directory_path() / ("blockwork-log-" + std::to_string(getpid()));
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);  // opening it hangs until somebody reads
  BackgroundLog log(path, "m0");
  for (const Event event : {Event::launched, Event::ended}) log.write(event, "");

  std::ifstream file(path);
  fs::remove(path);
  for (const Event event : {Event::launched, Event::ended}) {
    std::string line;
    std::getline(file, line);
    EXPECT_NE(line.find(event.name), std::string::npos) << line;
  }
}

}  // namespace
}  // namespace bw
