// TALLY-2. One unit's cycles have leapt by an hour, and the other's have not.
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class UnitsAnHourApart : public Site {
 protected:
  UnitsAnHourApart() {
    pass(5s);
    array.for_unit(1, [&](ScriptedArray::Replica& it) {
      it.offset_cycles = hour_cycles;
      it.report.newest.version.generation = array.cycle() + hour_cycles;
    });
    pass(5s);
  }

  Json stop_since(TurbineId id, Cycle since) {
    array.for_unit(id, [&](ScriptedArray::Replica& it) {
      it.report.sample.feedback.latch = {since, StopCause::overspeed};
    });
    Json stops;
    const std::string path = fmt::format("stops?turbine={}", id);
    EXPECT_TRUE(until([&] { return !(stops = call(0, "GET", path).body["stops"]).empty(); }));
    return stops.at(0);
  }

  static constexpr std::int64_t hour_cycles = 360'000;
  ScriptedArray& array = machines[0].array;
};

TEST_F(UnitsAnHourApart, HaveTheirStopsDatedByTheirOwnCycles) {
  const Cycle now = array.cycle();
  const std::int64_t behind_ms = stop_since(0, now).at("utc_ms");
  const std::int64_t ahead_ms = stop_since(1, now + hour_cycles - 100).at("utc_ms");
  EXPECT_LE(std::abs(behind_ms - ahead_ms - 1000), 100);
  for (const char* path : {"turbines/0/history?last_s=600", "turbines/1/history?last_s=600"}) {
    const Json events = call(0, "GET", path).body["events"];
    EXPECT_TRUE(std::ranges::any_of(events, [](const Json& it) { return it["kind"] == "stop"; }));
  }
}

// The array's cycle is the higher of two, and would date this stop.
TEST_F(UnitsAnHourApart, HaveNoStopDatedByACycleThatOnlyTheOtherHasReached) {
  EXPECT_EQ(stop_since(0, array.cycle() + hour_cycles).at("utc_ms"), nullptr);
}

}  // namespace
}  // namespace tidal::gateway
