// A gateway, and turbines' real recorders behind replicas that lose some of what they pass on.
#include <fmt/format.h>

#include "gateway/site.hpp"
#include "recording/scripted_turbine.hpp"

namespace tidal::gateway {
namespace {

using recording::noise;
using testing::HasSubstr;

class Recordings : public Site {
 protected:
  Recordings() : Site(1) {
    for (TurbineId id = 0; id < 2; ++id) {
      turbines.emplace_back(id, files);
      // It has run for a minute when the array's first cycle comes.
      array.for_unit(id, [](auto& replica) { replica.offset_cycles = 100'000; });
      turbines.back().cycle = array.cycle() + (100'000 - 6'100);
      turbines.back().run(61s);
    }
    run(3s);
  }

  void relay(recording::ScriptedTurbine& turbine) {
    const auto passes = [&] { return random.below(100) >= loss_percent; };
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      auto& replica = array.replica(turbine.id, index);
      for (const RecordingWanted& wanted : std::exchange(replica.recordings_wanted, {})) {
        ++questions;
        if (index != deaf_replica && passes()) turbine.recorder.ask({index, wanted});
      }
      replica.report.sample.feedback.latch = turbine.latch;
    }
    Relayed<RecordingPart> answer;
    if (turbine.recorder.take(answer) && machines[0].api && passes())
      array.say(array.replica(turbine.id, answer.via), answer.message);
  }

  void run(Duration span) {
    for (; span > 0ns; span -= recording::test_cycle) {
      for (auto& turbine : turbines) {
        while (turbine.cycle < array.cycle() + 100'000) turbine.step();
        relay(turbine);
      }
      pass(recording::test_cycle);
    }
  }

  Answered get(const std::string& path) {
    const auto answer = ask(
        0, {"GET", "/api/v1/" + path, {{"Authorization", fmt::format("Bearer {}", site_token)}}});
    for (int left = 500; answer->status == 0 && left > 0; --left) run(recording::test_cycle);
    return *answer;
  }

  std::string stop(TurbineId id) {
    turbines[id].stop(StopCause::no_majority);
    return text_of(recording::RecordingId{id, turbines[id].cycle});
  }

  void expect_whole(const std::string& id) {
    const Json table = get("recordings/" + id + "?signals=power").body;
    ASSERT_EQ(table.at("state"), "stored");
    ASSERT_EQ(table.at("cycles").size(), 9'001);
    const Cycle first = Cycle{table.at("cycle")} + -6'000;
    for (int row = 0; row <= 9'000; ++row)
      ASSERT_EQ(table["columns"][0]["values"][row], noise(table["turbine"], first + row, 4));
  }

  ScriptedArray& array = machines[0].array;
  recording::RecordingFolder files{folders / "plant"};
  std::deque<recording::ScriptedTurbine> turbines;
  Random random{1};
  std::uint64_t loss_percent = 0;
  std::optional<ReplicaIndex> deaf_replica;
  int questions = 0;
};

TEST_F(Recordings, OfAStopArriveWholeAndDatedThoughAReplicaIsDeafAndPartsAreLost) {
  loss_percent = 20;
  deaf_replica = 0;
  const std::int64_t stopped_ms = milliseconds_of(machines[0].loop.utc());
  const std::array ids{stop(0), stop(1)};
  run(29s);
  EXPECT_EQ(get("recordings/" + ids[0]).body.at("state"), "awaited");
  EXPECT_EQ(get("recordings/" + ids[0] + "?format=csv").status, 409);
  EXPECT_EQ(questions, 0);
  run(15s);
  for (const std::string& id : ids) expect_whole(id);
  const Json listed = get("recordings?turbine=1").body.at("recordings").at(0);
  EXPECT_EQ(listed.at("cause"), "no_majority");
  EXPECT_NEAR(listed.at("utc_ms").get<double>(), static_cast<double>(stopped_ms), 30);
  EXPECT_THAT(*get("recordings/" + ids[0] + "?format=csv").response.body,
              testing::StartsWith("utc,time (s),cycle,flow (m/s),flow.quality,"));
  questions = 0;
  run(5s);
  EXPECT_EQ(questions, 0);
}

TEST_F(Recordings, ThatAGatewayAwaitedAreFetchedAfterItsRestartThoughTheTurbineRunsAgain) {
  const std::string id = stop(1);
  run(3s);
  turbines[1].latch = {};
  run(28s);
  ASSERT_EQ(get("recordings/" + id).body.at("state"), "awaited");
  ASSERT_GT(questions, 0);
  kill(0);
  start(0);
  run(6s);
  expect_whole(id);
}

TEST_F(Recordings, AreTriggeredOnlyByAnEngineerAndOnlyAtTurbinesThatAreHeard) {
  add_account(0, "olga", "operator");
  const Json all{{"turbines", "all"}};
  EXPECT_EQ(call(0, "POST", "recordings", all, log_in(0, "olga")).status, 403);
  array.for_unit(1, [](auto& replica) { replica.reports = false; });
  run(1s);
  EXPECT_EQ(call(0, "POST", "recordings", {{"turbines", {1}}}).status, 503);
  loss_percent = 50;
  const Json answer = call(0, "POST", "recordings", all).body;
  EXPECT_EQ(answer.at("unheard"), Json::array({1}));
  run(10s);
  loss_percent = 0;
  run(25s);
  expect_whole(answer.at("recordings").at(0));
  EXPECT_TRUE(get("recordings").body.at("recordings").at(0).contains("triggered_by"));
}

TEST_F(Recordings, OfStopsAreFetchedBeforeTriggeredOnes) {
  ASSERT_EQ(call(0, "POST", "recordings", {{"turbines", {0}}}).status, 201);
  run(1s);
  const std::string id = stop(0);
  run(3s);
  kill(0);
  run(30s);
  start(0);
  std::vector<std::string> stored;
  for (int polls = 0; stored.empty() && polls < 100; ++polls) {
    run(100ms);
    const Json list = get("recordings").body;
    for (const Json& each : list.at("recordings")) {
      if (each.at("state") == "stored") stored.push_back(each.at("id"));
    }
  }
  EXPECT_THAT(stored, testing::ElementsAre(id));
}

TEST_F(Recordings, ThatTheTurbineLacksAreMissingAndNotAskedForAgain) {
  turbines[0].latch = {Cycle{50'000}, StopCause::overspeed};
  run(3s);
  EXPECT_EQ(get("recordings/0-50000").body.at("state"), "missing");
  EXPECT_EQ(questions, 1);
  EXPECT_EQ(get("recordings/0-50001").status, 404);
  EXPECT_EQ(get("recordings/nonsense").status, 404);
}

TEST_F(Recordings, ATraceGivesEveryCycleOnceThoughAnswersAreLost) {
  loss_percent = 20;
  const Cycle first = turbines[1].cycle + -3'000;
  Cycle after = first;
  for (int calls = 0; calls < 100 && after < turbines[1].cycle + -20; ++calls) {
    const Answered answer =
        get(fmt::format("turbines/1/trace?signals=torque,power&after={}", after.value));
    if (answer.status == 504) continue;
    for (std::size_t row = 0; row < answer.body.at("cycles").size(); ++row) {
      after = after + 1;
      ASSERT_EQ(answer.body["cycles"][row], after.value);
      ASSERT_EQ(answer.body["columns"][2]["values"][row], noise(1, after, 4));
    }
  }
  EXPECT_GE(after, turbines[1].cycle + -20);
}

TEST_F(Recordings, ATraceSaysWhatIsWrongWithItsSignalsOrItsTurbine) {
  EXPECT_THAT(get("turbines/0/trace?signals=speed").body.at("detail"), HasSubstr("rotor_speed"));
  EXPECT_EQ(get("turbines/0/trace").status, 400);
  EXPECT_EQ(get("turbines/2/trace?signals=flow").status, 404);
  EXPECT_EQ(get("turbines/0/trace?signals=flow&after=9223372036854775807").status, 200);
  loss_percent = 100;
  EXPECT_EQ(get("turbines/0/trace?signals=flow").status, 504);
}

}  // namespace
}  // namespace tidal::gateway
