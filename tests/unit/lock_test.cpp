#include "storage/lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "storage_rig.hpp"

namespace bw::storage_rig {
namespace {

using storage::Lease;

class Leases : public testing::Test {
 protected:
  Scratch scratch;
  fs::path path = scratch / "lock";
  fs::path first_file = scratch / "lock-00000001";
};

TEST_F(Leases, AreRefusedWhileTheHolderLivesEvenIfItIsStoppedAndFreeOnceItIsKilled) {
  Child holder([&] {
    const auto lease = Lease::acquire(path);
    return ::pause() == 0;
  });
  ASSERT_TRUE(eventually([&] { return Lease::is_held_here(path); }));
  holder.stop();
  EXPECT_FALSE(Lease::acquire(path, 1ms));
  EXPECT_EQ(errno, EBUSY);
  holder.kill();
  EXPECT_FALSE(Lease::is_held_here(path));
  EXPECT_TRUE(Lease::acquire(path, 1h));
  EXPECT_TRUE(Lease::acquire(path, 1h)) << "the last was given up";
}

TEST_F(Leases, AHolderOnAnotherMachineKeepsOneForAsLongAsItRenewsIt) {
  overwrite(first_file, "elsewhere 1 1 0\n");
  {
    const std::jthread renewer([&](const std::stop_token& stop) {
      for (int count = 1; !stop.stop_requested(); ++count, std::this_thread::sleep_for(5ms)) {
        storage::File(first_file, O_WRONLY).write(0, fmt::format("elsewhere 1 1 {}\n", count));
      }
    });
    EXPECT_FALSE(Lease::acquire(path, 1h));
  }
  EXPECT_TRUE(Lease::acquire(path, 50ms));
}

TEST_F(Leases, AHolderRenewsItsOwnAndCanTellWhenItHasBeenTakenOver) {
  const auto lease = Lease::acquire(path, 60ms);
  const std::string at_first = content_of(first_file);
  EXPECT_TRUE(eventually([&] { return content_of(first_file) != at_first; }));
  EXPECT_TRUE(lease->is_held());
  overwrite(scratch / "lock-00000002", "elsewhere 1 1 0\n");
  EXPECT_FALSE(lease->is_held());
}

TEST_F(Leases, OfManyThatFindOneExpiredOnlyOneTakesIt) {
  overwrite(first_file, "elsewhere 1 1 0\n");
  std::array<std::unique_ptr<Lease>, 8> leases;
  {
    std::vector<std::jthread> racers;
    for (auto& lease : leases) racers.emplace_back([&] { lease = Lease::acquire(path, 100ms); });
  }
  EXPECT_EQ(std::count(leases.begin(), leases.end(), nullptr), leases.size() - 1);
}

}  // namespace
}  // namespace bw::storage_rig
