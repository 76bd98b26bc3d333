#include "gateway/monitoring/signal_trends.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

const SignalScale oil{"oil", "degC", 10};
const SignalScale leak{"leak", "l", 10};

class SignalTrend : public testing::Test {
 protected:
  // Each signal reads its position plus `base`.
  void run(Seconds span, const SignalCatalog& catalog, double base) {
    FarmSignals signals{std::make_shared<const TurbineTypes>(one_type({}, catalog)), {{7}}};
    for (std::size_t index = 0; index < catalog.inputs.size(); ++index)
      signals.turbines[0].readings.push_back(
          {base + static_cast<double>(index), MeasurementQuality::good});
    for (const Seconds end = now + span; now < end; ++now) trends.record(database, now, signals);
  }

  Json values(Seconds span, std::int64_t points, const SignalScale& signal) {
    const TrendQuery query{7, now - 1s - span, now, now, points};
    return SignalTrends::read(database, query, {{signal}}).first["signals"][0]["values"];
  }

  Database database{"", std::array{SignalTrends::schema}};
  SignalTrends trends;
  Seconds now{0};
};

TEST_F(SignalTrend, FollowsItsNameAndUnitWhenTheTurbinesTypeChanges) {
  run(10s, {{oil}}, 40);
  run(10s, {{leak, oil}}, 50);
  run(11s, {{{"oil", "K", 10}}}, 300);
  EXPECT_EQ(values(30s, 3, oil), Json::parse("[40.0, 51.0, null]"));
  EXPECT_EQ(values(30s, 3, leak), Json::parse("[null, 50.0, null]"));
}

TEST_F(SignalTrend, IsKeptInShortStepsForHalfADayAndInLongOnesBeyond) {
  run(1h, {{oil}}, 40);
  run(13h + 1s, {{oil}}, 50);
  SignalTrends::prune(database);
  EXPECT_THAT(database.query<int>("SELECT count(*) FROM signal_trends GROUP BY step ORDER BY step"),
              testing::ElementsAre(std::tuple{4'320}, std::tuple{168}));
  EXPECT_EQ(values(14h, 14, oil).front(), 40.0);
  EXPECT_EQ(values(14h, 14, oil).back(), 50.0);
}

}  // namespace
}  // namespace tidal::gateway
