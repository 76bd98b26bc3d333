// When a gateway's disk may be given up, and what the gateway says of it.
#include <fcntl.h>
#include <sys/stat.h>

#include "gateway/kernel_faults.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class ALeavingGateway : public Site {
 protected:
  explicit ALeavingGateway(std::uint16_t gateways = 2) : Site(gateways) {}

  void write_note(int gateway) {
    ask(gateway, {"POST",
                  "/api/v1/logbook",
                  {{"Authorization", "Bearer secret"}},
                  R"({"text": "Divers."})"});
  }

  Departure outcome_at(int gateway) {
    Api& api = *machines[gateway].api;
    while (api.departure() == Departure::under_way) pass(1ms);
    return api.departure();
  }

  Departure leave(int gateway) {
    machines[gateway].api->leave();
    return outcome_at(gateway);
  }
};

TEST_F(ALeavingGateway, WaitsForAStalledOneToSyncItsEntries) {
  machines[1].is_paused = true;
  write_note(0);
  machines[0].api->leave();
  pass(3s);
  ASSERT_EQ(machines[0].api->departure(), Departure::under_way);
  machines[1].is_paused = false;
  ASSERT_EQ(outcome_at(0), Departure::done);
  kill(0);
  remove_all(folder(0));
  start(0);
  EXPECT_EQ(call(0, "GET", "logbook").body["entries"].size(), 1);
}

TEST_F(ALeavingGateway, IsNotKeptByEntriesThatTheOtherGoesOnWriting) {
  machines[0].api->leave();
  EXPECT_TRUE(until([&] {
    write_note(1);
    return machines[0].api->departure() == Departure::done;
  }));
}

TEST_F(ALeavingGateway, FailsIfTheOtherIsCutOff) {
  cut(0, 1);
  write_note(0);
  EXPECT_EQ(leave(0), Departure::failed);
}

TEST_F(ALeavingGateway, FailsIfTheOtherHasCrashed) {
  kill(1);
  EXPECT_EQ(leave(0), Departure::failed);
}

TEST_F(ALeavingGateway, FailsIfTheOthersDiskTakesNothing) {
  const ForgetfulDisk disk;
  ForgetfulDisk::fail_syncs(true);
  write_note(0);
  EXPECT_EQ(leave(0), Departure::failed);
}

TEST_F(ALeavingGateway, DoesNotFailIfTheOtherHasLeftInOrder) {
  ASSERT_EQ(leave(1), Departure::done);
  kill(1);
  write_note(0);
  EXPECT_EQ(leave(0), Departure::nobody_left);
}

TEST_F(ALeavingGateway, DoesNotFailIfBothLeaveAtOnce) {
  machines[0].api->leave();
  EXPECT_NE(leave(1), Departure::failed);
  kill(1);
  write_note(0);
  EXPECT_EQ(outcome_at(0), Departure::nobody_left);
}

TEST_F(ALeavingGateway, FailsIfTheOtherHasItsOwnEntriesOnlyInMemory) {
  rename(folder(1) / "audit.db-wal", folder(1) / "aside");
  write_note(1);
  pass(100ms);
  EXPECT_EQ(leave(0), Departure::failed);
}

TEST_F(ALeavingGateway, FailsIfTheOtherCannotKeepItsEnergyRecords) {
  kill(1);
  remove_all(folder(1));
  create_directories(folder(1) / "energy.db");
  start(1, /*waits=*/false);
  pass(2s);
  EXPECT_FALSE(is_current(1));
  EXPECT_EQ(leave(0), Departure::failed);
}

class AnOnlyGateway : public Site {
 protected:
  AnOnlyGateway() : Site(1) {}
};

// LISTED-34. A scrub takes a few turns here, and minutes for a long trail.
TEST_F(AnOnlyGateway, LetsAnUpgradeGoOnBeforeItsTrailHasBeenScrubbed) {
  kill(0);
  start(0, /*waits=*/false);
  bool was_early = false;
  ASSERT_TRUE(until([&] {
    const Json body = ask(0, {"GET", "/api/v1/gateways"})->body;
    was_early |= body["others_may_restart"] == true && body["ledger"] != "current";
    return body["ledger"] == "current";
  }));
  EXPECT_TRUE(was_early);
}

class TwoOfThreeGateways : public ALeavingGateway {
 protected:
  TwoOfThreeGateways() : ALeavingGateway(3) {}
};

TEST_F(TwoOfThreeGateways, DoNotHandOverToEachOther) {
  machines[2].is_paused = true;
  write_note(0);
  machines[1].api->leave();
  EXPECT_EQ(leave(0), Departure::failed);
  EXPECT_EQ(outcome_at(1), Departure::failed);
}

using AGatewaysDisk = Site;

// The read hangs as it opens a pipe.
TEST_F(AGatewaysDisk, IsFailingWhileItsWitnessHangs) {
  const std::filesystem::path page = folder(0) / "witness";
  kill(0);
  remove(page);
  ASSERT_EQ(::mkfifo(page.c_str(), 0600), 0);
  machines[0].hung_workers = 1;
  start(0, /*waits=*/false);
  pass(6s);
  EXPECT_EQ(call(0, "GET", "gateways").body["disk"], "failing");
  EXPECT_TRUE(is_current(0));
  const os::Descriptor pipe{::open(page.c_str(), O_RDWR | O_CLOEXEC)};
  kill(0);
}

TEST_F(AGatewaysDisk, IsFailingWhileItsWitnessCannotBeRead) {
  const auto disk_is = [&](const char* state) {
    return until([&] { return call(0, "GET", "gateways").body["disk"] == state; });
  };
  kill(0);
  remove(folder(0) / "witness");
  create_directory(folder(0) / "witness");
  start(0);
  EXPECT_TRUE(disk_is("failing"));
  pass(2s);
  EXPECT_THAT(call(1, "GET", "alarms").body.dump(), testing::HasSubstr("gateway_disk_failing"));
  remove(folder(0) / "witness");
  EXPECT_TRUE(disk_is("ok"));
}

TEST_F(AGatewaysDisk, ThatTakesNoWriteIsStillReadAndSharedButCountsAsNoCopy) {
  const ForgetfulDisk disk;
  kill(1);
  call(0, "POST", "logbook", {{"text", "Divers."}});
  kill(0);
  ForgetfulDisk::fail_syncs(true);
  start(0, /*waits=*/false);
  start(1, /*waits=*/false);
  pass(3s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(call(gateway, "GET", "logbook").body["entries"].size(), 1);
    EXPECT_FALSE(is_current(gateway));
  }
  ForgetfulDisk::fail_syncs(false);
  EXPECT_TRUE(until([&] { return is_current(0) && is_current(1); }));
}

}  // namespace
}  // namespace tidal::gateway
