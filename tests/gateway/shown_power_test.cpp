// What each interface shows of a turbine when a gateway has no good reading.
#include "gateway/monitoring/status.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::Not;

class TheShownPower : public Site {
 protected:
  std::string metrics() {
    return *ask(0, {"GET", "/metrics", {{"Authorization", "Bearer secret"}}})->response.body;
  }

  ScriptedArray& array = machines[0].array;
};

TEST_F(TheShownPower, IsZeroEverywhereForATurbineThatStoppedWithABadReading) {
  array.for_unit(1, [&](ScriptedArray::Replica& it) {
    it.report.sample.sensors = {.power_w = 262'000, .suspect = 1U << standard_input::power};
    it.report.sample.feedback.latch = {array.cycle(), StopCause::bad_sensor};
  });
  pass(500ms);
  const Snapshot snapshot = take_snapshot(array.gateway.view(), array.schedule, array.now, {});
  EXPECT_EQ(Json::parse(frame_json(snapshot, "0"))["turbines"]["power_w"][1], 0);
  EXPECT_EQ(call(0, "GET", "turbines/1").body["power_w"], 0);
  EXPECT_THAT(metrics(), HasSubstr("\ntidal_power_watts 0\n"));
}

TEST_F(TheShownPower, IsUnknownLikeAnyBadReadingWhileTheTurbineRuns) {
  array.for_unit(0, [](ScriptedArray::Replica& it) { it.report.sample.sensors.flow_mm_s = 1000; });
  array.for_unit(1, [](ScriptedArray::Replica& it) {
    it.report.sample.sensors = {.flow_mm_s = 3000, .power_w = 262'000, .suspect = 0b11111};
  });
  pass(500ms);
  const Snapshot snapshot = take_snapshot(array.gateway.view(), array.schedule, array.now, {});
  const Json columns = Json::parse(frame_json(snapshot, "0"))["turbines"];
  for (const char* name : {"flow_mm_s", "speed_urad_s", "pitch_mdeg", "power_w"}) {
    EXPECT_TRUE(columns[name][0].is_number()) << name;
    EXPECT_TRUE(columns[name][1].is_null()) << name;
  }
  EXPECT_EQ(snapshot.flow_mm_s, 1000);
  EXPECT_THAT(metrics(), Not(HasSubstr("} 262000")));
  EXPECT_EQ(snapshot.summary.power_w, snapshot.turbines[0].sample.sensors.power_w);
  EXPECT_THAT(metrics(), Not(HasSubstr("\ntidal_power_watts 262000")));
}

TEST_F(TheShownPower, IsLeftOutOfTheMetricsWhileNoTurbineIsHeard) {
  for (const TurbineId turbine : every_turbine(2)) {
    array.for_unit(turbine, [](ScriptedArray::Replica& it) { it.reports = false; });
  }
  pass(1s);
  EXPECT_THAT(metrics(), Not(HasSubstr("\ntidal_power_watts")));
  EXPECT_THAT(metrics(), Not(HasSubstr("\ntidal_power_limit_watts")));
}

}  // namespace
}  // namespace tidal::gateway
