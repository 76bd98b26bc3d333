// One ledger and its file, with no gateway around them.
#include <gtest/gtest.h>

#include "gateway/ledger/ledger.hpp"
#include "gateway/manual_loop.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {
namespace {

TEST(ALedgersFile, DropsWhatHasExpiredAndThenTheOldestButRemembersHowFarItCame) {
  LedgerFile file{{}};
  Stretch stretch{.life = 7, .through = 3'000};
  for (std::int64_t number = 1; number <= stretch.through; ++number) {
    stretch.rows.push_back({number, number, number, number <= 10 ? 50 : 9'000, "kind", "{}"});
  }
  file.write({stretch});
  file.prune(100, INT64_MAX);
  EXPECT_EQ(file.read(7, 0).rows.front().number, 11);
  file.prune(100, 1'000);
  EXPECT_GT(file.read(7, 0).rows.front().number, 1'000);
  file.prune(10'000, INT64_MAX);
  EXPECT_TRUE(file.read(7, 0).rows.empty());
  EXPECT_EQ(file.read(7, 0).through, 3'000);
}

TEST(ALedger, GoesOnInANewLifeAfterDroppingWhatItsDiskWouldNotTake) {
  const ScratchFolder folder;
  LocalTime now;
  ManualLoop loop{now};
  Ledger ledger{loop, {.file = folder / "absent" / "ledger.db"}};
  for (int entry = 0; entry < 70; ++entry) ledger.append("bulk", std::string(1 << 20, 'x'), 1h);
  EXPECT_EQ(ledger.archive().take_dropped(), 64);

  create_directory(folder / "absent");
  const auto until = [&](const std::function<bool()>& condition) {
    return loop.turn_until([&] {
      now += 1ms;
      ledger.advance();
      return condition();
    });
  };
  ASSERT_TRUE(until([&] { return ledger.standing().is_current(); }));
  const Ledger::Place place = ledger.append("kind", {}, 1h);
  EXPECT_TRUE(until([&] { return ledger.outlives_us(place); }));
}

}  // namespace
}  // namespace tidal::gateway
