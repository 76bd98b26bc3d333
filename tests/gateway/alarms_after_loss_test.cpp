// STORED-5. A site loses every disk, its cycles begin again, and a gateway's old disk comes back.
#include <random>

#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class AlarmsAfterATotalLoss : public Site {
 protected:
  bool toss() { return random_() % 2 == 0; }

  // With empty disks, and at any cycle.
  void begin_history() {
    const auto offset_cycles = static_cast<std::int64_t>(random_() % 4) * 2'000;
    const auto clock_step = 24h * (static_cast<int>(random_() % 3) - 1);
    for (const int gateway : {0, 1}) {
      kill(gateway);
      std::filesystem::remove_all(folder(gateway));
      ScriptedArray& array = machines[gateway].array;
      array.gateway = Gateway{
          gateway_node_config_of(0, array.schedule, ScriptedArray::site_key, os::installed_laws()),
          Incarnation{++incarnations_}};
      for (const TurbineId id : every_turbine(2)) {
        array.for_unit(id, [&](auto& one) {
          one.offset_cycles = offset_cycles - (array.cycle() - Cycle{1000});
          one.report.membership.members.fill({.present = true});
        });
      }
      machines[gateway].loop.step_wall_clock(clock_step);
    }
    set_fault(false);
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    pass(1s);
  }

  void set_fault(bool is_there) {
    for (Machine& machine : machines) {
      machine.array.for_unit(1, [=](auto& one) { one.reports = !is_there; });
    }
  }

  Json alarms(int gateway) {
    return call(gateway, "GET", "alarms?show=all&search=turbine_unheard").body["alarms"];
  }

  // Returns the alarm, as it is once an operator has done something with it, or nothing.
  Json raise_and_handle() {
    set_fault(true);
    pass(2s);
    const std::string path = "alarms/" + alarms(0).at(0).value("id", "");
    if (toss()) call(0, "POST", path + "/acknowledge");
    if (toss()) call(0, "POST", path + "/shelve", {{"for_s", shelved_s}});
    return alarms(0).at(0);
  }

  int shelved_s = 1;

 private:
  std::mt19937 random_{14};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  std::uint64_t incarnations_ = 7;
};

TEST_F(AlarmsAfterATotalLoss, StayAsOperatorsLeftThemWhateverAnOldDiskBrings) {
  for (int round = 0; round < 16; ++round) {
    SCOPED_TRACE(round);
    shelved_s = 1;
    begin_history();
    const Json old = raise_and_handle();
    set_fault(toss());
    pass(6s);
    kill(1);
    std::filesystem::rename(folder(1), folders / "old");

    begin_history();
    shelved_s = 600;
    const Json before = raise_and_handle();
    kill(1);
    std::filesystem::remove_all(folder(1));
    std::filesystem::rename(folders / "old", folder(1));
    start(1);
    pass(12s);

    for (const int gateway : {0, 1}) {
      const auto listed = alarms(gateway).get<std::vector<Json>>();
      ASSERT_EQ(listed.size(), 2) << Json(listed);
      const bool is_first = listed[0]["raised_utc_ms"] == before["raised_utc_ms"];
      const Json& present = listed[is_first ? 0 : 1];
      EXPECT_EQ(present["raised_utc_ms"], before["raised_utc_ms"]);
      EXPECT_EQ(present["state"], before["state"]);
      EXPECT_EQ(present.contains("shelved"), before.contains("shelved"));
      EXPECT_EQ(listed[is_first ? 1 : 0].contains("acknowledged"), old.contains("acknowledged"));
    }
  }
}

}  // namespace
}  // namespace tidal::gateway
