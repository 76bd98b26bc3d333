// What keeps the reading of a large farm from holding up its orders.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/http/shared_reads.hpp"
#include "gateway/manual_loop.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// Each answer takes 2 ms to make, and says when that began.
class SlowReads : public testing::Test {
 protected:
  void ask(const std::string& subject) {
    const auto check = [this, subject, asked = now](const HttpResponse& response) {
      EXPECT_GE(LocalTime{1us * std::stoll(*response.body)}, asked);
      longest_wait = std::max(longest_wait, now - asked);
      ++answered[subject];
    };
    reads.answer(subject, check, [this](LocalTime began) {
      now += 2ms;
      busy += 2ms;
      return json_response(std::to_string(began.time_since_epoch() / 1us));
    });
  }

  LocalTime now;
  ManualLoop loop{now};
  SharedReads reads{loop};
  Duration busy{};
  Duration longest_wait{};
  std::map<std::string, int> answered;
};

TEST_F(SlowReads, AreAnsweredAtOnceWhileTheyAreFew) {
  for (int count = 1; count <= 3; ++count, now += 10ms) {
    ask("status");
    EXPECT_EQ(answered["status"], count);
  }
}

TEST_F(SlowReads, TakeAFifthOfTheLoopHoweverManyAskAndNobodyGetsAnEarlierAnswer) {
  constexpr int rounds = 10'000;
  for (int round = 0; round < rounds; ++round, now += 100us) {
    ask("status");
    ask("metrics");
    reads.advance();
  }
  EXPECT_LE(5 * busy, now.time_since_epoch() + 10ms);
  for (int turn = 0; turn < 20; ++turn, now += 1ms) reads.advance();
  EXPECT_EQ(answered["status"], rounds);
  EXPECT_EQ(answered["metrics"], rounds);
  EXPECT_LE(longest_wait, 25ms);
}

TEST(ALargeFarmsStatus, ShowsANewSetpointAtOnceAndWritesOnlyItsPieceAgain) {
  ScriptedArray array{250};
  array.run(1s);
  ArrayView view = array.gateway.view();
  ArrayStatus status{view};
  const TextPieces before = status.json(array.now);

  VersionedSetpoints ordered = view.newest(137);
  ordered.version.revision = ordered.version.revision + 1;
  ordered.setpoints.power_limit_w = 123'000;
  view.observe(137, ordered, array.now);
  const TextPieces after = status.json(array.now);

  const Json shown = Json::parse(joined(after));
  ASSERT_EQ(shown["turbines"].size(), 250);
  EXPECT_EQ(shown["turbines"][137]["power_limit_w"], 123'000);
  EXPECT_EQ(shown["summary"], Json::parse(to_json(view.summary(array.now))));
  EXPECT_EQ(joined(after), joined(ArrayStatus{view}.json(array.now)));
  EXPECT_THAT(after, testing::ElementsAre(testing::_, before[1], testing::Ne(before[2]), before[3],
                                          testing::_));
}

}  // namespace
}  // namespace tidal::gateway
