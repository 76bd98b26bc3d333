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

class UnitsAnHourApartInABlackout : public UnitsAnHourApart {
 protected:
  // Unit 0's turbine stops unheard, and the unit comes back with this offset. Returns by how much
  // that stop's date is wrong, or null.
  Json error_ms_after(
      std::int64_t offset_cycles, const std::function<void()>& meanwhile = [] {}) {
    const Cycle since = array.cycle() + 50;
    array.for_unit(0, [](ScriptedArray::Replica& it) { it.reports = false; });
    pass(500ms);
    const std::int64_t stopped_ms = milliseconds_of(machines[0].loop.utc());
    meanwhile();
    pass(5s);
    array.for_unit(0, [&](ScriptedArray::Replica& it) {
      it.reports = true;
      it.offset_cycles = offset_cycles;
      it.report.newest.version.generation = array.cycle() + offset_cycles;
    });
    const Json date = stop_since(0, since).at("utc_ms");
    return date.is_null() ? date : Json(std::abs(date.get<std::int64_t>() - stopped_ms));
  }
};

// MOOR-1.
TEST_F(UnitsAnHourApartInABlackout, KeepTheDateOfAStopIfOneReturnsAheadOfTheRest) {
  const Json error_ms = error_ms_after(3 * hour_cycles, [&] {
    array.for_unit(1, [](ScriptedArray::Replica& it) { it.offset_cycles = 5 * hour_cycles; });
  });
  ASSERT_FALSE(error_ms.is_null());
  EXPECT_LE(error_ms, 200);
}

// MOOR-2.
TEST_F(UnitsAnHourApartInABlackout, KeepTheDateOfAStopIfTheyReturnTogether) {
  const Json error_ms = error_ms_after(hour_cycles);
  ASSERT_FALSE(error_ms.is_null());
  EXPECT_LE(error_ms, 200);
}

// MOOR-2.
TEST_F(UnitsAnHourApartInABlackout, KeepTheDateOfAStopThoughTheGatewayHasRestarted) {
  const Json error_ms = error_ms_after(2 * hour_cycles, [&] {
    kill(0);
    array.for_unit(1, [](ScriptedArray::Replica& it) { it.offset_cycles = 2 * hour_cycles; });
    start(0);
  });
  ASSERT_FALSE(error_ms.is_null());
  EXPECT_LE(error_ms, 200);
}

// The array's cycle is the higher of two, and would date this stop.
TEST_F(UnitsAnHourApart, HaveNoStopDatedByACycleThatOnlyTheOtherHasReached) {
  EXPECT_EQ(stop_since(0, array.cycle() + hour_cycles).at("utc_ms"), nullptr);
}

}  // namespace
}  // namespace tidal::gateway
