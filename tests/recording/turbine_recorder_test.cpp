#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "os/scratch_folder.hpp"
#include "recording/scripted_turbine.hpp"

namespace tidal::recording {
namespace {

using Json = nlohmann::ordered_json;

class Recorder : public testing::Test {
 protected:
  explicit Recorder(const SignalCatalog& signals = {}) {
    turbine.emplace(3, *folder, TurbineType{{}, signals});
  }

  void save_all() {
    while (folder->save_one()) continue;
  }

  // As after a crash of the plant. The stop is still latched.
  void restart() {
    const Cycle cycle = turbine->cycle;
    const Latch latch = turbine->latch;
    folder.emplace(path);
    turbine.emplace(3, *folder);
    turbine->cycle = cycle + 100;
    turbine->latch = latch;
  }

  Cycle stop_and_run(Duration span) {
    turbine->stop(StopCause::no_majority);
    turbine->run(span);
    return turbine->latch.since;
  }

  RecordingTable read(Cycle cycle) {
    const auto file = folder->get({3, cycle});
    return read_recording_file(file ? *file : Buffer{}).value();
  }

  static Json column(const RecordingTable& table, std::string_view name) {
    return table_json(table, choose_columns(table.head.columns, name))["columns"][0]["values"];
  }

  RecordingPart ask(const RecordingWanted& wanted) {
    turbine->recorder.ask({1, wanted});
    turbine->run(TurbineRecorder::answering_period);
    Relayed<RecordingPart> answer;
    EXPECT_TRUE(turbine->recorder.take(answer));
    return answer.message;
  }

  ScratchFolder scratch;
  std::filesystem::path path = scratch / "recorder";
  std::optional<RecordingFolder> folder{path};
  std::optional<ScriptedTurbine> turbine;
};

TEST_F(Recorder, KeepsEveryCycleFromAMinuteBeforeAStopToHalfAMinuteAfter) {
  turbine->run(200s);
  const Cycle stop = stop_and_run(200s);
  const RecordingTable table = read(stop);
  ASSERT_EQ(table.rows.size(), 9'001);
  const Json power = column(table, "power");
  const Json outcome = column(table, "unit.outcome");
  const Json demand = column(table, "pitch_demand");
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const Cycle cycle = stop + (static_cast<std::int64_t>(row) - 6'000);
    ASSERT_EQ(table.rows.cycle(row), cycle);
    ASSERT_EQ(power[row], noise(3, cycle, 4));
    ASSERT_EQ(outcome[row], cycle > stop ? "stopped" : "commanded");
    ASSERT_EQ(demand[row], cycle > stop ? Json{} : Json(noise(3, cycle, 5) / 1e3));
  }
  EXPECT_EQ(column(table, "unit.replicas_heard")[0], "0 2");
  EXPECT_EQ(column(table, "unit.stop").back(), "no_majority");
}

TEST_F(Recorder, KeepsAStopOnlyOnceItsRideThroughHasFailed) {
  turbine->run(70s);
  turbine->latch = {turbine->cycle, StopCause::no_majority, /*recoverable=*/true};
  turbine->run(1s);
  EXPECT_FALSE(folder->has({3, turbine->latch.since}));
  turbine->latch.recoverable = false;
  turbine->run(31s);
  EXPECT_EQ(read(turbine->latch.since).rows.size(), 9'001);
}

TEST_F(Recorder, HasTheMinuteBeforeAStopThoughThePlantCrashesJustAfterIt) {
  turbine->run(70s);
  const Cycle stop = stop_and_run(1s);
  save_all();
  restart();
  turbine->run(60s);
  EXPECT_EQ(read(stop).rows.cycle(0), stop + -6'000);
  EXPECT_GT(read(stop).rows.size(), 6'000);
}

TEST_F(Recorder, KeepsTheNewestEightStopsHoweverManyRecordingsAreTriggered) {
  std::vector<Cycle> stops;
  for (int count = 0; count < 10; ++count) {
    turbine->latch = {};
    turbine->run(5s);
    stops.push_back(stop_and_run(1s));
    save_all();
  }
  for (int count = 0; count < 20; ++count) {
    ask({.wish = RecordingWish::trigger, .cycle = turbine->cycle});
    save_all();
  }
  turbine->run(31s);
  save_all();
  restart();
  for (std::size_t index = 0; index < stops.size(); ++index)
    EXPECT_EQ(folder->get({3, stops[index]}) != nullptr, index >= 2) << index;
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{path}, {}), 16);
}

TEST_F(Recorder, ServesARecordingThatItsDiskRefusesAndSavesItOnceTheDiskWorks) {
  std::ofstream{path} << "a file in the place of the folder";
  turbine->run(70s);
  const Cycle stop = stop_and_run(31s);
  EXPECT_FALSE(folder->save_one());
  EXPECT_EQ(ask({.cycle = stop, .parts = 1}).state, RecordingState::finished);
  remove(path);
  save_all();
  restart();
  EXPECT_EQ(read(stop).rows.size(), 9'001);
}

TEST_F(Recorder, SaysThatADamagedFileIsAbsent) {
  turbine->run(1s);
  const Cycle stop = stop_and_run(31s);
  save_all();
  std::ofstream{path / (text_of({3, stop}) + ".stop"), std::ios::app} << 'x';
  EXPECT_EQ(ask({.cycle = stop, .parts = 1}).state, RecordingState::absent);
}

TEST_F(Recorder, SendsNothingOfARecordingUntilItIsOverAndEndsOneWhoseTurbineFallsSilent) {
  turbine->run(1s);
  const Cycle stop = stop_and_run(1s);
  EXPECT_EQ(ask({.cycle = stop, .parts = 1}).state, RecordingState::under_way);
  turbine->now += 1min;
  EXPECT_EQ(ask({.cycle = stop, .parts = 1}).state, RecordingState::finished);
}

TEST_F(Recorder, TracesNothingForAGatewayThatHasAnotherTypeOrColumn) {
  turbine->run(1s);
  RecordingWanted wanted{.wish = RecordingWish::trace};
  wanted.columns.push_back(0);
  EXPECT_EQ(ask(wanted).state, RecordingState::finished);
  wanted.type = TypeTag{1};
  EXPECT_EQ(ask(wanted).state, RecordingState::absent);
  wanted.type = {};
  wanted.columns.push_back(200);
  EXPECT_EQ(ask(wanted).state, RecordingState::absent);
}

TEST_F(Recorder, ForgetsWhatNoRecordingCanNeed) {
  turbine->run(10min);
  RecordingWanted wanted{.wish = RecordingWish::trace};
  wanted.columns.push_back(0);
  const CycleRows oldest = unpack_rows(ask(wanted).content.bytes(), 1).value();
  EXPECT_NEAR(in_s((turbine->cycle - oldest.cycle(0)) * test_cycle), 71, 1);
}

class RecorderOfSignals : public Recorder {
 protected:
  RecorderOfSignals() : Recorder({{{"gear_oil", "degC", 10}}, {{"pump", "%", 1}}}) {}
};

TEST_F(RecorderOfSignals, KeepsEachDeclaredSignalWithItsQualityAndAge) {
  turbine->run(70s);
  turbine->quality = MeasurementQuality::invalid;
  turbine->run(3s);
  const Cycle stop = stop_and_run(31s);
  const RecordingTable table = read(stop);
  EXPECT_EQ(column(table, "gear_oil")[5'700], noise(3, stop + -300, 5) / 10.0);
  EXPECT_EQ(column(table, "gear_oil.quality")[5'700], "good");
  EXPECT_EQ(column(table, "gear_oil")[5'701], nullptr);
  EXPECT_EQ(column(table, "gear_oil.quality")[5'701], "invalid");
  EXPECT_EQ(column(table, "gear_oil.age")[0], 20);
  EXPECT_EQ(column(table, "pump")[6'000], 80);
  EXPECT_EQ(column(table, "pump")[6'001], nullptr);
}

}  // namespace
}  // namespace tidal::recording
