// A gateway of an array whose turbines are of different types.
#include <gmock/gmock.h>

#include "gateway/modbus/register_map.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Ratings large{.power_w = 5'000'000, .speed_urad_s = 1'000'000, .torque_nm = 100'000};

class MixedArray : public testing::Test, protected ScriptedArray {
 protected:
  void retype_at_the_gateway() {
    ArrayConfig config = schedule.config;
    config.types = types;
    schedule = plan(config);
    gateway.relink(gateway_node_config_of(0, schedule, site_key, os::installed_laws()));
    run(1s);
  }

  void retype_the_unit() {
    for_unit(1, [&](Replica& one) {
      one.report.type = types.of(1).tag();
      one.report.newest.setpoints = unlimited(large);
    });
    run(1s);
  }

  TurbineView shown(TurbineId turbine) { return gateway.view().turbine(turbine, now); }

  const TurbineTypes types{{TurbineType{}, TurbineType{.ratings = large, .name = "large"}}, {0, 1}};
};

TEST_F(MixedArray, BelievesNothingOfAUnitThatHasAnotherTypeAndSaysSo) {
  run(1s);
  retype_at_the_gateway();
  EXPECT_EQ(shown(0).condition, Condition::commanded);
  EXPECT_FALSE(shown(0).types_differ);
  EXPECT_EQ(shown(1).condition, Condition::stale);
  EXPECT_TRUE(shown(1).types_differ);

  retype_the_unit();
  EXPECT_EQ(shown(1).condition, Condition::commanded);
  EXPECT_FALSE(shown(1).types_differ);
  EXPECT_EQ(gateway.view().summary(now).rated_w, 5'500'000);
}

TEST_F(MixedArray, CurtailsEachTurbineByItsOwnRating) {
  const Submission order = parse_curtailment(R"({"turbines":"all","percent":60})", {2}, types);
  EXPECT_EQ(order.change_for(0).power_limit_w, 300'000);
  EXPECT_EQ(order.change_for(1).power_limit_w, 3'000'000);
  EXPECT_EQ(parse_setpoints(to_json(order), {2}, types).change_for(1), order.change_for(1));

  retype_at_the_gateway();
  retype_the_unit();
  gateway.submit(order, now);
  run(100ms);
  EXPECT_EQ(replica(0, 0).requests.at(0).change.power_limit_w, 300'000);
  EXPECT_EQ(replica(1, 0).requests.at(0).change.power_limit_w, 3'000'000);
}

TEST_F(MixedArray, TakesOnlyALimitThatSuitsEveryTurbineNamed) {
  const auto parse = [&](const char* body) { return parse_setpoints(body, {2}, types); };
  EXPECT_EQ(parse(R"({"turbines":[1],"power_limit_w":4000000})").change.power_limit_w, 4'000'000);
  for (const auto& bad : std::initializer_list<std::pair<const char*, const char*>>{
           {R"({"turbines":"all","power_limit_w":4000000})", "0 to 500000"},
           {R"({"turbines":[1],"speed_limit_urad_s":1100000})", "to 1000000"},
           {R"({"turbines":[1,0],"power_limit_w":[5,4000000]})", "of turbine 0"},
           {R"({"turbines":"all","power_limit_w":[5]})", "one for each"}}) {
    EXPECT_THAT([&] { parse(bad.first); }, ThrowsMessage<InputError>(HasSubstr(bad.second)));
  }
}

TEST_F(MixedArray, TakesModbusWritesInEachTurbinesOwnSteps) {
  retype_at_the_gateway();
  retype_the_unit();
  const auto order = [&](std::optional<TurbineId> owner, std::uint16_t value) {
    return modbus::order_of({owner, 15}, std::array{value}, gateway.view()).value();
  };
  EXPECT_EQ(order(0, 4'000).change_for(0).power_limit_w, 400'000);
  EXPECT_EQ(order(1, 4'000).change_for(1).power_limit_w, 4'000'000);
  EXPECT_EQ(order({}, 5'000).change_for(0).power_limit_w, 250'000);
  EXPECT_EQ(order({}, 5'000).change_for(1).power_limit_w, 2'500'000);
}

}  // namespace
}  // namespace tidal::gateway
