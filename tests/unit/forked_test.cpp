// A reader of headers that is killed from outside says nothing about its file.

#include "io/forked.hpp"

#include <gtest/gtest.h>

#include <csignal>

#include "base/shared_memory.hpp"

namespace bw::io {
namespace {

TEST(Forked, AKilledReaderIsStartedAgainAndRepeatsNoResult) {
  const auto starts = std::static_pointer_cast<int>(try_map_shared(sizeof(int)));
  Forked child([&](const Forked::Send& send) {
    send(Bytes(1));
    if (++*starts == 1) raise(SIGKILL);
    send(Bytes(2));
  });
  EXPECT_EQ(child.receive_header_of("a.nc").size(), 1U);
  EXPECT_EQ(child.receive_header_of("b.nc").size(), 2U);
}

TEST(Forked, OnlyACrashIsBlamedOnTheFile) {
  Forked killed([](const Forked::Send& /*send*/) { raise(SIGKILL); });
  EXPECT_THROW(killed.receive_header_of("a.nc"), Forked::Lost);
  Forked failed([](const Forked::Send& /*send*/) { throw Malformed("a bad header"); });
  EXPECT_THROW(failed.receive_header_of("a.nc"), Forked::Crashed);
}

}  // namespace
}  // namespace bw::io
