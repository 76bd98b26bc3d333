// A gateway on a machine whose disk drops writes, or that is suspended.
#include "gateway/kernel_faults.hpp"

#include <fstream>

#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

class AFailedSync : public Site {
 protected:
  AFailedSync() : Site(1) {}

  Json add(const char* name) {
    return call(0, "POST", "accounts", {{"name", name}, {"role", "viewer"}, {"password", password}})
        .body["outcome"];
  }

  // Without `reboots` only the process dies, and the page cache stays.
  void crash(bool reboots) {
    machines[0].loop.wait_for_workers(0);
    const fs::path left = folders / "left";
    if (reboots) {
      ForgetfulDisk::copy_durable(folder(0), left);
    } else {
      fs::copy(folder(0), left);
    }
    kill(0);
    fs::remove_all(folder(0));
    fs::rename(left, folder(0));
    ForgetfulDisk::fail_syncs(false);
    start(0);
  }

  void expect_a_later_account_and_all_before_it_to_survive_a_reboot() {
    ASSERT_EQ(add("cy"), "saved");
    crash(/*reboots=*/true);
    EXPECT_EQ(call(0, "GET", "accounts").body["accounts"].size(), accounts + 1);
    EXPECT_EQ(trail(0, "action=account.add").size(), 3);
    EXPECT_FALSE(fs::exists(folder(0) / "accounts.db.damaged"));
  }

  ForgetfulDisk disk;
  std::size_t accounts = 0;
};

using ALinkedLedger = AFailedSync;

TEST_F(ALinkedLedger, SavesOnlyWhatIsSyncedBesideItsTarget) {
  kill(0);
  const fs::path other_disk = folders / "other";
  fs::create_directory(other_disk);
  fs::rename(folder(0) / "accounts.db", other_disk / "accounts.db");
  fs::create_symlink(other_disk / "accounts.db", folder(0) / "accounts.db");
  std::ofstream{folder(0) / "accounts.db-wal"} << "left behind";
  start(0);
  ASSERT_EQ(add("ada"), "saved");
  machines[0].loop.wait_for_workers(0);
  ForgetfulDisk::copy_durable(other_disk, folders / "rebooted");
  kill(0);
  fs::remove_all(other_disk);
  fs::rename(folders / "rebooted", other_disk);
  start(0);
  EXPECT_EQ(call(0, "GET", "accounts").body["accounts"].size(), 1);
}

TEST_F(ALinkedLedger, StaysOnItsDiskWhenItIsSetAsideAsDamaged) {
  kill(0);
  std::ofstream{folders / "target"} << std::string(8192, 'x');
  fs::remove(folder(0) / "accounts.db");
  fs::create_symlink(folders / "target", folder(0) / "accounts.db");
  start(0);
  EXPECT_EQ(add("ada"), "saved");
  EXPECT_TRUE(fs::is_symlink(folder(0) / "accounts.db"));
  EXPECT_TRUE(fs::exists(folders / "target.damaged"));
}

using APowerCut = AFailedSync;

TEST_F(APowerCut, HidesNoDamageToTheLastRevocationOfAnOnlyGateway) {
  const Json token = call(0, "POST", "tokens", {{"name", "scada"}}).body;
  const auto bytes_before = fs::file_size(folder(0) / "accounts.db-wal");
  ASSERT_EQ(call(0, "DELETE", "tokens/" + token["id"].get<std::string>()).body["outcome"], "saved");
  machines[0].loop.wait_for_workers(0);
  ForgetfulDisk::copy_durable(folder(0), folders / "damaged");
  fs::resize_file(folders / "damaged" / "accounts.db-wal", bytes_before);
  kill(0);
  fs::remove_all(folder(0));
  fs::rename(folders / "damaged", folder(0));
  start(0);
  EXPECT_EQ(status_with(0, token["token"]), 401);
  EXPECT_TRUE(fs::exists(folder(0) / "accounts.db.damaged"));
}

TEST_F(APowerCut, LosesNoStopThatTheHistoryHasShown) {
  const auto latch = [&](Latch stop) {
    machines[0].array.for_unit(0, [&](auto& it) { it.report.sample.feedback.latch = stop; });
    pass(2s);
  };
  latch({machines[0].array.cycle(), StopCause::overspeed});
  latch({});
  ASSERT_EQ(call(0, "GET", "stops").body["stops"].size(), 1);
  crash(/*reboots=*/true);
  EXPECT_EQ(call(0, "GET", "stops").body["stops"].size(), 1);
}

TEST_F(APowerCut, LosesNoEntryOfAStopThatWasAnswered) {
  ScriptedArray& array = machines[0].array;
  array.for_unit(0, [](ScriptedArray::Replica& it) {
    it.decides = false;
    it.report.sample.feedback.latch = {{990}, StopCause::overspeed};
  });
  pass(1s);
  bool is_answered = false;
  const HttpRequest stop{"POST",
                         "/api/v1/setpoints",
                         {{"Authorization", std::string{"Bearer "} + site_token}},
                         R"({"turbines":[0],"run":false})"};
  machines[0].api->handle(stop, [&](const HttpResponse&) {
    machines[0].loop.wait_for_workers(0);
    ForgetfulDisk::copy_durable(folder(0), folders / "rebooted");
    is_answered = true;
  });
  ASSERT_TRUE(until([&] { return is_answered; }));
  kill(0);
  fs::remove_all(folder(0));
  fs::rename(folders / "rebooted", folder(0));
  start(0);
  EXPECT_EQ(trail(0, "action=setpoints")[0]["outcome"], "refused");
}

TEST_F(APowerCut, HidesNoDamageToTheLastAuditEntryOfAnOnlyGateway) {
  call(0, "POST", "tokens", {{"name", "scada"}});
  pass(100ms);
  const auto bytes_before = fs::file_size(folder(0) / "audit.db-wal");
  call(0, "POST", "tokens", {{"name", "historian"}});
  pass(100ms);
  machines[0].loop.wait_for_workers(0);
  ForgetfulDisk::copy_durable(folder(0), folders / "damaged");
  ASSERT_GT(fs::file_size(folders / "damaged" / "audit.db-wal"), bytes_before);
  fs::resize_file(folders / "damaged" / "audit.db-wal", bytes_before);
  kill(0);
  fs::remove_all(folder(0));
  fs::rename(folders / "damaged", folder(0));
  start(0);
  pass(100ms);
  EXPECT_TRUE(fs::exists(folder(0) / "audit.db.damaged"));
}

TEST_F(AFailedSync, OfTheTrailsCountLetsAnOnlyGatewayCallNothingSaved) {
  EXPECT_EQ(call(0, "POST", "tokens", {{"name", "scada"}}).body["outcome"], "saved");
  ForgetfulDisk::fail_count_syncs(true);
  const Answered made = call(0, "POST", "tokens", {{"name", "historian"}});
  ForgetfulDisk::fail_count_syncs(false);
  EXPECT_EQ(made.body["outcome"], "unknown");
  EXPECT_EQ(made.status, 201);
  EXPECT_TRUE(made.body.contains("token"));
}

TEST_F(AFailedSync, IsNotMadeGoodByAnotherSync) {
  ASSERT_EQ(add("ada"), "saved");
  ForgetfulDisk::fail_syncs(true);
  EXPECT_EQ(add("bob"), "memory_only");
  ForgetfulDisk::fail_syncs(false);
  pass(2s);
  accounts = 2;
  expect_a_later_account_and_all_before_it_to_survive_a_reboot();
}

TEST_F(AFailedSync, IsNotMadeGoodByTheNextProcessesSync) {
  ASSERT_EQ(add("ada"), "saved");
  ForgetfulDisk::fail_syncs(true);
  EXPECT_EQ(add("bob"), "memory_only");
  crash(/*reboots=*/false);
  accounts = call(0, "GET", "accounts").body["accounts"].size();
  expect_a_later_account_and_all_before_it_to_survive_a_reboot();
}

TEST(ASuspend, CountsOnAGatewaysClock) {
  const TrueTime instant = os::true_now();
  const LocalTime before = local(instant);
  suspend_machine(20s);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(local(instant) - before), 20s);
}

}  // namespace
}  // namespace tidal::gateway
