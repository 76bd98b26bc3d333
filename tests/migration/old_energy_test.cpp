// The energy records of earlier releases, which name no run.
#include <gtest/gtest.h>

#include "gateway/energy/energy_log.hpp"
#include "migration/folders/migrate.hpp"
#include "migration/old_data.hpp"

namespace tidal::migration {
namespace {

using namespace gateway;

constexpr UtcTime day = std::chrono::sys_days{std::chrono::year{2027} / 1 / 1};
constexpr AccountingRules rules{reference_model, 10ms, 1min};
constexpr const char* file = "gateway-0/energy.db";

EnergyRecords all_of(EnergyLog& log) {
  return records_in(to_message(log.changes_after({}).records));
}

std::int64_t energy_j(EnergyLog& log, PeriodLength length) {
  std::int64_t sum_j = 0;
  for (const EnergyRow& row : log.rows(length, day - 72h, day + 72h)) sum_j += row.totals.energy_j;
  return sum_j;
}

// Turbine 0 of a format-13 gateway, which made 6 MJ in each of these periods of the day.
void keep_only(const OldData& data, const std::vector<int>& periods, UtcTime last_reading) {
  migrate_machine(data.path());
  Database database = Database::open_as_it_is(data / file);
  for (const char* table : {"totals", "gaps", "meters", "first_readings"}) {
    database.execute(fmt::format("DELETE FROM {}", table));
  }
  database.execute("INSERT INTO first_readings VALUES (0, ?, 100, 1)", milliseconds_of(day));
  database.execute("INSERT INTO meters VALUES (0, ?, 9000, 90000000)",
                   milliseconds_of(last_reading));
  for (const int period : periods) {
    database.execute(
        "INSERT INTO totals (length_s, start_ms, turbine, energy_j, metered_ms, full_ms) VALUES "
        "(600, ?, 0, 6000000, 600000, 600000)",
        milliseconds_of(day + period * ten_minutes));
  }
}

TEST(OldEnergy, KeepsItsTotalsAndReachesANewDisk) {
  for (const int format : {10, 11, 12, 13}) {
    SCOPED_TRACE(format);
    const OldData data{format, {"gateway-0"}};
    migrate_machine(data.path());
    const auto [stored_j] =
        Database::open_as_it_is(data / file)
            .query<std::int64_t>(
                "SELECT (SELECT sum(energy_j) FROM totals WHERE length_s = 600) + (SELECT "
                "coalesce(sum(energy_j), 0) FROM gaps)")[0];
    EXPECT_GT(stored_j, 0);
    for (int opening = 0; opening < 2; ++opening) {
      EnergyLog old{data / file, rules};
      EnergyLog fresh{{}, rules};
      fresh.merge(all_of(old));
      old.merge(all_of(fresh));
      for (const PeriodLength length : {ten_minutes, one_day}) {
        EXPECT_EQ(energy_j(old, length), stored_j);
        EXPECT_EQ(energy_j(fresh, length), stored_j);
      }
    }
  }
}

TEST(OldEnergy, KeepsItsGapsAndIsContinuedByTheFirstRun) {
  const OldData data{13, {"gateway-0"}};
  keep_only(data, {0, 3}, day + 40min);
  Database::open_as_it_is(data / file)
      .execute("INSERT INTO gaps VALUES (0, 0, ?, 1, 1, ?, 2, 2, 4000000, 1)",
               milliseconds_of(day + 10min), milliseconds_of(day + 30min));
  EnergyLog log{data / file, rules};
  EnergyLog fresh{{}, rules};
  const EnergyReading first{
      {day + 1h, Cycle{500'000}, 93'000'000}, {}, false, RunId{7}, 91'000'000};
  fresh.record({{0, {first}}}, first.at);
  fresh.merge(all_of(log));
  log.merge(all_of(fresh));
  for (EnergyLog* each : {&log, &fresh}) {
    EXPECT_EQ(energy_j(*each, ten_minutes), 12'000'000 + 4'000'000 + 3'000'000);
    EXPECT_EQ(each->rows(ten_minutes, day, day + 1h).at(1).totals.gap_energy_j, 2'000'000);
  }
}

TEST(OldEnergy, ReachesAGatewayThatWasDownAtTheUpgrade) {
  const OldData complete{13, {"gateway-0"}};
  const OldData down{13, {"gateway-0"}};
  keep_only(complete, {0, 1, 2, 3}, day + 40min);
  keep_only(down, {0}, day + 10min);
  EnergyLog theirs{complete / file, rules};
  EnergyLog own{down / file, rules};
  own.merge(all_of(theirs));
  EXPECT_EQ(energy_j(own, ten_minutes), 24'000'000);
}

TEST(OldEnergy, ThatOneClockHadMisdatedIsCountedOnceAtEachGateway) {
  const OldData right{13, {"gateway-0"}};
  const OldData wrong{13, {"gateway-0"}};
  keep_only(right, {0, 1, 2, 3}, day + 40min);
  keep_only(wrong, {0, 289, -286, 3}, day + 40min);
  EnergyLog one{right / file, rules};
  EnergyLog other{wrong / file, rules};
  one.merge(all_of(other));
  other.merge(all_of(one));
  for (EnergyLog* log : {&one, &other}) EXPECT_EQ(energy_j(*log, ten_minutes), 24'000'000);
}

// DOCK-6, with a backup of format 13. The plant has since come back on an older disk.
TEST(OldEnergy, InABackupIsRestoredOnceAndCountsNoOldMeterAgain) {
  const std::int64_t ms = milliseconds_of(day);
  const std::string period = fmt::format(
      "[{0},[[0,[7920000,0,60000,60000,0,0,0,0,0,0,0,0,0,0,0,0]]],"
      "[[0,[{0},100,0],[{1},6100,7920000],7920000,false,true]],[],[]]",
      ms, ms + 60'000);
  EnergyLog log{{}, rules};
  const EnergyReading first{{day + 1h, Cycle{400'000}, 2'620'000}, {}, false, RunId{7}, 2'520'000};
  log.record({{0, {first}}}, first.at);
  for (int count = 0; count < 2; ++count) log.merge(records_in_old_period(ten_minutes, period));
  EXPECT_EQ(energy_j(log, ten_minutes), 7'920'000 + 100'000);
}

TEST(Migration, LetsAGatewayCopyTheEnergyThatItLackedInFormat10) {
  // Its meter was last read 15 minutes into the day.
  const auto convert = [&](const OldData& data, bool has_first_period, std::int64_t metered_ms) {
    {
      Database database = Database::open_as_it_is(data / "gateway-0/energy.db");
      database.execute("DELETE FROM totals");
      database.execute("UPDATE meters SET utc_ms = ?, energy_j = 900000000",
                       milliseconds_of(day + 15min));
      const auto add = [&](UtcTime start, std::int64_t ms) {
        database.execute(
            "INSERT INTO totals (length_s, start_ms, turbine, energy_j, metered_ms) VALUES (600, "
            "?, 0, ?, ?)",
            milliseconds_of(start), 100 * ms, ms);
      };
      if (has_first_period) add(day, 600'000);
      add(day + 10min, metered_ms);
    }
    migrate_machine(data.path());
  };
  for (const bool has_first_period : {false, true}) {
    const OldData complete{10, {"gateway-0"}};
    const OldData lacking{10, {"gateway-0"}};
    convert(complete, true, 300'000);
    convert(lacking, has_first_period, 60'000);
    EnergyLog theirs{complete / "gateway-0/energy.db", rules};
    EnergyLog own{lacking / "gateway-0/energy.db", rules};
    for (int count = 0; count < 2; ++count) own.merge(all_of(theirs));
    const std::vector<EnergyRow> rows = own.rows(ten_minutes, day, day + 1h, 0);
    EXPECT_NEAR(static_cast<double>(rows.at(0).totals.energy_j), 60e6, 10) << has_first_period;
    EXPECT_NEAR(static_cast<double>(rows.at(1).totals.energy_j), 30e6, 10) << has_first_period;
  }
}

}  // namespace
}  // namespace tidal::migration
