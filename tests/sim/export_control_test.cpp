// The export controller against the real law and the simulated rotors. There are no replicas here,
// so a large farm or hours of tide take seconds. export_limit_test.cpp has the whole system.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "config/type_sections.hpp"
#include "core/base/random.hpp"
#include "core/unit/export_allowance.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/link/export_controller.hpp"
#include "lab/check/export_means.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::lab {
namespace {

constexpr std::size_t ramp_parameter = 3;

class LimitedFarm {
 public:
  struct Turbine {
    ClosedLoop loop;
    GroundState state;
    FarmOutput output;
    bool reports = true;
    bool listens = true;
    bool samples = true;
    bool decides = true;
    double gain = 1;  // of its power over what the law assumes
    double house_load_w = 0;
    Duration meter_lag{};  // of the power that the law and the gateway are shown
    double metered_w = 0;

    Setpoints& setpoints() { return state.setpoint_state.in_force.setpoints; }
  };

  LimitedFarm(TurbineId count, SeaProfile profile, Duration head_start = 0s, std::uint64_t seed = 0)
      : LimitedFarm(count, {profile, 0.1, seed}, reference_model, head_start) {}

  // The sea first runs for `head_start`, and then the turbines do for 20 s.
  LimitedFarm(TurbineId count, SeaState sea, const Ratings& ratings, Duration head_start = 0s)
      : LimitedFarm(count, sea, one_type(ratings), head_start) {}

  LimitedFarm(TurbineId count, SeaState sea, const TurbineTypes& types, Duration head_start = 0s)
      : view_(count, cycle, types) {
    sea.seed *= 1'000;
    for (TurbineId id = 0; id < count; ++id) {
      ++sea.seed;
      const Ratings& ratings = view_.ratings(id);
      Turbine& turbine = turbines.emplace_back(Turbine{ClosedLoop{sea, cycle, 0ns, ratings}});
      turbine.setpoints() = unlimited(ratings);
      turbine.loop.model.advance(head_start, {});
      turbine.state.setpoint_state.configuration.format = newest_format;
    }
    run(20s);
  }

  // Returns when its ramp has ended.
  void limit(std::optional<double> part_of_rated, std::optional<std::int64_t> ramp_w_s = {}) {
    run(order(part_of_rated, ramp_w_s));
  }

  Duration order(std::optional<double> part_of_rated, std::optional<std::int64_t> ramp_w_s) {
    std::optional<std::int64_t> limit_w;
    if (part_of_rated) limit_w = std::llround(*part_of_rated * rated_w());
    orders_.push_back(controller_.order_for(view_, limit_w, ramp_w_s, now(), now()).value());
    run(time_to_audit);
    controller_.add_order(view_, orders_.back(), now());
    run(time_to_save);
    controller_.insist(now());
    const Duration ramp = controller_.status(view_, now()).ramp_left;
    periods_.push_back({true_now(), true_now() + ramp, limit_w});
    return ramp;
  }

  void restart_gateway() {
    controller_ = gateway::ExportController{0};
    for (const gateway::LimitOrder& order : orders_) controller_.add_order(view_, order, now());
  }

  // The others are derated until the limit has settled, and have just been let go.
  void leave_all_to_the_first(double part_of_rated) {
    for (TurbineId id = 1; id < turbines.size(); ++id) turbines[id].setpoints().power_limit_w = 0;
    limit(part_of_rated, 1'000'000'000);
    run(42s);
    for (Turbine& turbine : turbines) turbine.setpoints().power_limit_w = reference_model.power_w;
  }

  void run(Duration span) {
    for (; span > 0s; span -= cycle) {
      cycle_ = cycle_ + 1;
      for (TurbineId id = 0; id < turbines.size(); ++id) step(id);
      if (has_gateway) obey(controller_.advance(view_, now()));
    }
  }

  [[nodiscard]] ExportErrors errors() const {
    FarmOutput farm;
    for (const Turbine& turbine : turbines) farm.merge(turbine.output);
    return farm.errors(periods_, true_now(), view_.types().own().ratings);
  }

  [[nodiscard]] double rated_w() const { return static_cast<double>(view_.summary(now()).rated_w); }
  [[nodiscard]] gateway::ExportStatus status() const { return controller_.status(view_, now()); }

  std::deque<Turbine> turbines;
  bool has_gateway = true;
  Duration time_to_audit{};
  Duration time_to_save{};  // an order in the ledger

 private:
  static constexpr Duration cycle = 10ms;

  [[nodiscard]] TrueTime true_now() const { return TrueTime{cycle * (cycle_ - Cycle{})}; }
  [[nodiscard]] LocalTime now() const { return LocalTime{true_now().time_since_epoch()}; }

  // Only one replica of each unit reports, so the controller's view is as old as it can be.
  void step(TurbineId id) {
    Turbine& turbine = turbines[id];
    turbine.state.cycle = cycle_;
    drop_spent_allowance(turbine.state);
    turbine.loop.setpoints = effective_setpoints(turbine.state);
    Sensors sensors;
    std::int32_t power_w = 0;
    turbine.loop.step([&](LawMemory& memory, LawInput input) {
      power_w =
          static_cast<std::int32_t>(input.sensors.power_w * turbine.gain - turbine.house_load_w);
      turbine.metered_w +=
          (power_w - turbine.metered_w) * in_s(cycle) / in_s(turbine.meter_lag + cycle);
      input.sensors.power_w = rounded(turbine.metered_w);
      sensors = input.sensors;
      input.export_cap_w = export_cap_for_law(turbine.state);
      return turbine.loop.law(memory, input);
    });
    const bool is_generating = turbine.loop.actuation.mode == Mode::generating;
    const double offered_w =
        offered_power_w(view_.ratings(id), turbine.setpoints(), sensors.flow_mm_s / 1e3);
    turbine.output.add(true_now(), power_w, is_generating ? offered_w : 0, turbine.setpoints());
    if (!turbine.reports || (cycle_.value + id) % limits::report_period_cycles != 0) return;
    Report report{
        .cycle = cycle_,
        .role = Role::leading,
        .synchronized = true,
        .reintegrated = true,
        .sample = {.cycle = cycle_, .sensors = sensors, .feedback = {.accepted_cycle = cycle_}},
        .decided = cycle_,
        .actuation = turbine.loop.actuation.standard(),
        .newest = {{Cycle{1}, Revision{cycle_.value}}, turbine.setpoints()},
        .configuration = turbine.state.setpoint_state.configuration,
        .allowance = turbine.state.allowance};
    report.newest.export_order = turbine.state.setpoint_state.export_order;
    report.type = view_.tag_of(id);
    if (!turbine.samples) report.sample = {};
    if (!turbine.decides) report.decided = {};
    view_.observe(NodeId::replica(id, 0), report, now());
  }

  void obey(const gateway::ExportController::Actions& actions) {
    for (const auto& [id, message] : actions.allowances) {
      if (turbines[id].listens) grant(turbines[id].state, message.allowance);
    }
    if (!actions.shares) return;
    gateway::Result result;
    for (const TurbineId id : actions.shares->turbines) {
      if (!turbines[id].listens) continue;
      Orders& orders = turbines[id].state.setpoint_state.in_force;
      orders = with(orders, actions.shares->change);
      turbines[id].state.setpoint_state.export_order =
          actions.shares->change.export_order.value_or(ExportOrder{});
      result.turbines.push_back({id, RequestOutcome::saved});
    }
    controller_.conclude(result);
  }

  Cycle cycle_{1'000};
  gateway::ArrayView view_;
  gateway::ExportController controller_{0};
  std::vector<gateway::LimitOrder> orders_;
  std::vector<ExportPeriod> periods_;
};

// An absent figure fails, unless the flow is not expected to offer enough.
void expect_within_band(const LimitedFarm& farm, bool is_ample = true) {
  const ExportErrors errors = farm.errors();
  fmt::print("10 s means from {:+.2f}% to {:+.2f}%\n", -errors.under_percent.value_or(NAN),
             errors.over_percent.value_or(NAN));
  EXPECT_LE(errors.over_percent.value_or(100), 0.5);
  EXPECT_LE(errors.under_percent.value_or(is_ample ? 100 : 0), 2);
}

// Four of the reference model, two of 1.5 MW and a wind turbine.
TurbineTypes mixed_types() {
  TomlTable root =
      TomlTable::parse(read_text_file(TIDAL_SOURCE_DIR "/examples/types/tidal-1500.toml") +
                           read_text_file(TIDAL_SOURCE_DIR "/examples/types/nrel-5mw.toml"),
                       "the examples");
  return read_types(root);
}

TEST(AMixedFarm, GivesEachTypesRatedPowerInTheFlowThatItIsBuiltFor) {
  LimitedFarm farm{7, SeaState{.turbulence = 0}, mixed_types()};
  farm.run(120s);
  for (const LimitedFarm::Turbine& turbine : farm.turbines) {
    const Ratings& ratings = turbine.loop.rotor().ratings();
    EXPECT_NEAR(turbine.metered_w / ratings.power_w, 1, 0.01) << ratings.power_w;
    EXPECT_LT(turbine.loop.top_speed_rad_s, ratings.overspeed_rad_s()) << ratings.power_w;
  }
  EXPECT_NEAR(farm.turbines[4].loop.model.read_sensors().flow_mm_s, 3'450, 50);
}

TEST(AMixedFarm, KeepsToOneLimitAndUsesAllOfIt) {
  for (const double part_of_rated : {0.1, 0.5, 0.8}) {
    LimitedFarm farm{7, SeaState{}, mixed_types()};
    farm.run(60s);
    farm.limit(part_of_rated);
    farm.run(300s);
    expect_within_band(farm);
  }
}

struct FarmCase {
  TurbineId turbines;
  SeaProfile profile;
  double part_of_rated;
  Duration head_start{};
};

class EveryFarm : public testing::TestWithParam<FarmCase> {
 protected:
  // A small farm needs longer to meet its worst gusts.
  const Duration span = GetParam().turbines < 100 ? 600s : 45s;
  LimitedFarm farm{GetParam().turbines, GetParam().profile, GetParam().head_start};
};

TEST_P(EveryFarm, KeepsToItsLimit) {
  farm.limit(GetParam().part_of_rated);
  farm.run(span);
  // A storm keeps some turbines cut out.
  expect_within_band(farm,
                     GetParam().profile != SeaProfile::storm || GetParam().part_of_rated < 0.5);
}

TEST_P(EveryFarm, StaysUnderItsLimitWithNoGateway) {
  farm.limit(GetParam().part_of_rated);
  farm.run(25s);
  farm.has_gateway = false;
  farm.run(span - 25s);
  const double over_percent = farm.errors().over_percent.value_or(100);
  fmt::print("10 s means up to {:+.2f}%\n", over_percent);
  EXPECT_LE(over_percent, 0);
}

std::vector<FarmCase> farm_cases() {
  using enum SeaProfile;
  std::vector<FarmCase> cases{{400, flood, 0.15}, {400, flood, 0.85}, {400, storm, 0.02}};
  for (const TurbineId turbines : std::to_array<TurbineId>({1, 3, 8})) {
    for (const double part : {0.02, 0.3, 0.85}) {
      cases.insert(cases.end(), {{turbines, flood, part}, {turbines, storm, part}});
    }
    cases.push_back({turbines, slack, 0.03, 35min});
    cases.push_back({turbines, flood, 0.45, 90min});  // which has ebbed to well below rated flow
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(ExportControl, EveryFarm, testing::ValuesIn(farm_cases()),
                         [](const auto& each) {
                           const FarmCase& it = each.param;
                           return fmt::format("{}_turbines_{}_{:.0f}_percent", it.turbines,
                                              name_among(it.profile, "flood", "slack", "storm"),
                                              100 * it.part_of_rated);
                         });

// Found by the audit: the lifted turbines rose faster than the others could shed.
TEST(ExportControl, StaysUnderTheLimitWhenMostDeratesAreLiftedAtOnce) {
  for (const auto& [count, derated, limit] :
       {std::tuple{8, 6, 0.225}, {8, 7, 0.125}, {60, 45, 0.225}}) {
    LimitedFarm farm{static_cast<TurbineId>(count), SeaProfile::flood};
    for (int id = 0; id < derated; ++id) farm.turbines[id].setpoints().power_limit_w = 20'000;
    farm.limit(limit);
    farm.run(45s);
    for (auto& turbine : farm.turbines) turbine.setpoints().power_limit_w = 500'000;
    farm.run(25s);
    expect_within_band(farm);
  }
}

TEST(ExportControl, GivesWhatTheRampsCanReachWhenAFarmFarBelowItsLimitIsLetGo) {
  const auto under_percent = [](std::uint16_t ramp_kw_s, bool has_gateway) {
    LimitedFarm farm{8, SeaProfile::flood};
    for (TurbineId id = 1; id < 8; ++id) farm.turbines[id].setpoints().power_limit_w = 50'000;
    farm.limit(0.6);
    farm.run(42s);
    farm.has_gateway = has_gateway;
    for (auto& turbine : farm.turbines) {
      turbine.setpoints().tuning[ramp_parameter] = ramp_kw_s;
      turbine.setpoints().power_limit_w = reference_model.power_w;
    }
    farm.run(40s);
    EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
    return farm.errors().under_percent.value_or(100);
  };
  EXPECT_LE(under_percent(150, true), 2);
  EXPECT_LE(under_percent(20, true), 2);
  EXPECT_GT(under_percent(150, false), 10);  // the lapsed allowances hold the turbines back
}

class DrawnFarm : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Most turbines are derated or stopped under a settled limit, and then all are let go at once.
  void lift_most(LimitedFarm& farm, double part_of_rated) {
    const bool stops = random.chance(0.3);
    const auto derate_w = static_cast<std::int32_t>(random.chance(0.5) ? 0 : random.below(60'000));
    for (TurbineId id = 0; id < held_back; ++id) {
      farm.turbines[id].setpoints().run = !stops;
      farm.turbines[id].setpoints().power_limit_w = derate_w;
    }
    farm.limit(part_of_rated);
    farm.run(42s);
    for (auto& turbine : farm.turbines) {
      turbine.setpoints().run = true;
      turbine.setpoints().power_limit_w = reference_model.power_w;
    }
  }

  Random random{GetParam()};
  const TurbineId count = static_cast<TurbineId>(2 + random.below(random.chance(0.8) ? 7 : 30));
  const TurbineId held_back = static_cast<TurbineId>(1 + random.below(count - 1));
};

// The others can give the limit by themselves, so no ramp of a turbine's own excuses a dip.
TEST_P(DrawnFarm, KeepsWithinBothBoundsWhenTurbinesAreLetGo) {
  LimitedFarm farm{count, SeaProfile::flood, 0s, GetParam()};
  lift_most(farm, random.between(0.1, 0.9) * (count - held_back) / count);
  farm.run(40s);
  expect_within_band(farm);
}

TEST_P(DrawnFarm, StaysUnderItsLimitWhenTurbinesAreLetGoAsTheLastGatewayFails) {
  LimitedFarm farm{count, random.chance(0.3) ? SeaProfile::storm : SeaProfile::flood, 0s,
                   GetParam()};
  lift_most(farm, 0.02 * std::pow(45, random.fraction()));
  farm.run(10ms * random.below(random.chance(0.5) ? 40 : 500));
  farm.has_gateway = false;
  farm.run(35s);
  EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
}

TEST_P(DrawnFarm, StaysUnderItsLimitHoweverSlowTheTurbinesOwnRampsAre) {
  LimitedFarm farm{count, random.chance(0.5) ? SeaProfile::storm : SeaProfile::flood, 0s,
                   GetParam()};
  const auto ramp_kw_s =
      static_cast<std::uint16_t>(random.chance(0.5) ? 10 : 10 + random.below(60));
  for (auto& turbine : farm.turbines) turbine.setpoints().tuning[ramp_parameter] = ramp_kw_s;
  farm.limit(0.02 * std::pow(45, random.fraction()), 1'000'000'000);
  farm.run(10ms * random.below(4'000) + 1s);
  farm.has_gateway = random.chance(0.7);
  farm.run(35s);
  EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
}

INSTANTIATE_TEST_SUITE_P(ExportControl, DrawnFarm, testing::Range<std::uint64_t>(5'000, 5'030));

TEST(ExportControl, GivesWhatStoppedAndDeratedTurbinesLeaveToTheOthers) {
  for (const TurbineId count : std::to_array<TurbineId>({8, 40})) {
    LimitedFarm farm{count, SeaProfile::flood};
    farm.limit(0.4);
    farm.run(35s);
    for (TurbineId id = 0; id < count; id += 4) farm.turbines[id].setpoints().run = false;
    farm.run(20s);
    for (TurbineId id = 1; id < count; id += 4)
      farm.turbines[id].setpoints().power_limit_w = 50'000;
    farm.run(20s);
    for (TurbineId id = 0; id < count; id += 4) farm.turbines[id].setpoints().run = true;
    farm.run(30s);
    for (auto& turbine : farm.turbines) turbine.setpoints().power_limit_w = 500'000;
    farm.run(20s);
    expect_within_band(farm);
  }
}

TEST(ExportControl, DoesNotOvershootWhenTheWholeFarmStartsAtOnce) {
  for (const double part : {0.02, 0.3, 0.8}) {
    LimitedFarm farm{20, SeaProfile::flood};
    farm.limit(part);
    for (auto& turbine : farm.turbines) turbine.setpoints().run = false;
    farm.run(40s);
    for (auto& turbine : farm.turbines) turbine.setpoints().run = true;
    farm.run(40s);
    EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5) << part;
  }
}

TEST(ExportControl, LeavesADerateToTheTurbinesOwnRampWhileTheLimitHasRoom) {
  const auto power_after_derate_w = [](std::optional<double> part_of_rated) {
    LimitedFarm farm{3, SeaProfile::flood};
    farm.order(part_of_rated, std::nullopt);
    farm.turbines[0].setpoints().tuning[ramp_parameter] = 10;
    farm.turbines[1].setpoints().run = false;
    farm.run(40s);
    farm.turbines[0].setpoints().power_limit_w = 0;
    farm.run(10s);
    return farm.turbines[0].loop.rotor().power_w();
  };
  EXPECT_GT(power_after_derate_w(std::nullopt), 350'000);
  EXPECT_NEAR(power_after_derate_w(0.9), power_after_derate_w(std::nullopt), 5'000);
}

TEST(ExportControl, FollowsTheTideThroughItsTurn) {
  LimitedFarm farm{4, SeaProfile::flood, 140min};
  farm.limit(0.04);
  farm.run(46min);
  EXPECT_EQ(farm.status().output_w, 0);
  farm.run(50min);
  EXPECT_GT(farm.status().output_w, 78'000);
  expect_within_band(farm);
}

TEST(ExportControl, CountsSilentTurbinesAtTheirCaps) {
  LimitedFarm farm{8, SeaProfile::flood};
  farm.limit(0.3);
  farm.turbines[0].setpoints().run = farm.turbines[1].setpoints().run = false;
  farm.run(35s);
  farm.turbines[2].reports = farm.turbines[3].reports = false;
  farm.run(30s);
  EXPECT_EQ(farm.status().silent, 2);
  expect_within_band(farm);
}

TEST(ExportControl, CountsASilentTurbineUntilItHasShedItsLapsedAllowance) {
  for (const SeaProfile profile : {SeaProfile::flood, SeaProfile::storm}) {
    LimitedFarm farm{6, profile};
    farm.leave_all_to_the_first(0.15);
    farm.turbines[0].reports = farm.turbines[0].listens = false;
    farm.run(20s);
    EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
  }
}

TEST(ExportControl, GivesAwayASilentTurbinesRoomAsFastAsItShedsWhateverItsOwnRamp) {
  const auto under_percent = [](std::uint16_t ramp_kw_s) {
    LimitedFarm farm{6, SeaProfile::flood};
    farm.leave_all_to_the_first(0.15);
    farm.turbines[0].setpoints().tuning[ramp_parameter] = ramp_kw_s;
    farm.run(200ms);
    farm.turbines[0].reports = farm.turbines[0].listens = false;
    farm.run(20s);
    EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
    return farm.errors().under_percent.value();
  };
  EXPECT_NEAR(under_percent(10), under_percent(150), 0.1);
  EXPECT_LT(under_percent(150), 4);
}

TEST(ExportControl, KeepsRoomForTheSharesOfTurbinesThatItHearsButCannotReach) {
  LimitedFarm farm{6, SeaProfile::flood};
  farm.leave_all_to_the_first(0.15);
  for (TurbineId id = 1; id < 6; ++id) farm.turbines[id].listens = false;
  farm.run(30s);
  EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
  EXPECT_GT(farm.status().output_w, 441'000);
}

// The silent turbine has the share of the second order, which is the newest for less than a round.
TEST(ExportControl, CountsASilentTurbineAtTheShareOfAnOrderThatWasReplacedAtOnce) {
  LimitedFarm farm{6, SeaProfile::flood};
  farm.limit(0.3, 1'000'000'000);
  farm.run(5s);
  farm.turbines[0].reports = farm.turbines[0].listens = false;
  farm.run(1s);
  farm.order(0.9, std::nullopt);
  farm.turbines[0].setpoints().export_share_w = 447'750;
  farm.limit(0.3);
  farm.run(45s);
  EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
  EXPECT_EQ(farm.status().lacking, std::vector<TurbineId>{0});
}

TEST(ExportControl, FollowsTheRampDownAndUpAndOff) {
  constexpr std::int64_t ramp_w_s = 100'000;
  LimitedFarm farm{20, SeaProfile::flood};
  for (const std::optional<double> part : {std::optional{0.2}, {0.6}, {}}) {
    const auto from_w = static_cast<double>(farm.status().output_w.value());
    const double sign = part == 0.2 ? -1 : 1;
    const Duration ramp = farm.order(part, ramp_w_s);
    for (int second = 1; second <= 20; ++second) {
      farm.run(1s);
      EXPECT_NEAR(static_cast<double>(farm.status().output_w.value()),
                  from_w + sign * ramp_w_s * second, 1.5 * ramp_w_s);
    }
    farm.run(ramp - 15s);
  }
  EXPECT_EQ(farm.status().state, gateway::ExportState::off);
  for (auto& turbine : farm.turbines) {
    EXPECT_EQ(effective_setpoints(turbine.state), unlimited(reference_model));
  }
}

TEST(ExportControl, HoldsNoTurbineBackOnceTheLimitIsLiftedWithNoRamp) {
  LimitedFarm farm{4, SeaProfile::flood};
  farm.limit(0.2);
  farm.run(5s);
  farm.limit(std::nullopt, 1'000'000'000'000);
  farm.run(3s);
  EXPECT_EQ(effective_setpoints(farm.turbines[0].state), unlimited(reference_model));
}

TEST(ExportControl, AllowsForATurbineThatIgnoresItsCapAndSaysWhenItCannot) {
  LimitedFarm farm{20, SeaProfile::flood};
  farm.turbines[0].loop.law = [](LawMemory& memory, const LawInput& input) {
    LawInput free = input;
    free.setpoints.power_limit_w = reference_model.power_w;
    free.export_cap_w = {};
    return pitch_and_brake_law(memory, free);
  };
  farm.limit(0.2);
  farm.run(45s);
  expect_within_band(farm);
  EXPECT_FALSE(farm.status().is_exceeded);
  farm.limit(0.02);
  farm.run(15s);
  EXPECT_TRUE(farm.status().is_exceeded);
}

TEST(ExportControl, KeepsToEachLimitThoughTurbinesGiveMoreOrLessThanTheLawAssumes) {
  for (const auto& [first, second] :
       {std::pair{1.03, 1.03}, {1.05, 1.0}, {0.97, 0.97}, {1.2, 1.2}}) {
    SCOPED_TRACE(first);
    LimitedFarm farm{2, SeaProfile::flood};
    farm.turbines[0].gain = first;
    farm.turbines[1].gain = second;
    for (const double part_of_rated : {0.85, 0.2, 0.6}) {
      farm.limit(part_of_rated);
      farm.run(60s);
    }
    expect_within_band(farm);
  }
}

TEST(ExportControl, StaysUnderItsLimitWithNoGatewayThoughTurbinesGiveMoreThanTheLawAssumes) {
  for (const double gain : {1.01, 1.03, 1.2}) {
    for (const double part_of_rated : {0.02, 0.3, 0.8}) {
      for (const Duration lag : {0s, 1s}) {
        SCOPED_TRACE(fmt::format("{} {} {}", gain, part_of_rated, in_s(lag)));
        LimitedFarm farm{2, SeaProfile::flood};
        for (auto& turbine : farm.turbines) {
          turbine.gain = gain;
          turbine.meter_lag = lag;
        }
        farm.limit(part_of_rated);
        farm.run(25s);
        farm.has_gateway = false;
        farm.run(60s);
        expect_within_band(farm);
      }
    }
  }
}

TEST(ExportControl, ReachesItsLimitThoughTurbinesLoseMuchMoreThanTheLawAssumes) {
  for (const auto& [first, second] : {std::pair{0.92, 0.92}, {0.9, 1.0}, {0.82, 0.85}}) {
    SCOPED_TRACE(first);
    LimitedFarm farm{2, SeaProfile::flood};
    farm.turbines[0].gain = first;
    farm.turbines[1].gain = second;
    for (const double part_of_rated : {0.8 * first, 0.2, 0.6}) {
      farm.limit(part_of_rated);
      farm.run(60s);
    }
    expect_within_band(farm);
  }
}

// Only the rating tells such turbines from sound ones with a faulty meter, as below.
TEST(ExportControl, ReachesItsLimitThoughTurbinesLoseAThirdOfTheirPower) {
  const Ratings lossy{.power_w = 335'000, .efficiency = 0.67 * reference_model.efficiency};
  for (const double gain : {0.9, 1.0, 1.1}) {
    SCOPED_TRACE(gain);
    LimitedFarm farm{2, {}, lossy};
    for (auto& turbine : farm.turbines) turbine.gain = gain;
    farm.limit(500.0 / 670);
    farm.run(90s);
    expect_within_band(farm);
  }
}

TEST(ExportControl, KeepsToItsLimitWithEveryPitchDrive) {
  for (const double bandwidth_hz : {0.5, 1.0, 2.0}) {
    for (const SeaProfile profile : {SeaProfile::flood, SeaProfile::storm}) {
      SCOPED_TRACE(bandwidth_hz);
      LimitedFarm farm{8, {profile}, {.pitch_bandwidth_hz = bandwidth_hz}};
      farm.limit(0.3);
      farm.run(300s);
      expect_within_band(farm);
    }
  }
}

// Each wave outruns the blades of every turbine at once, and only more load can hold the rotors.
TEST(ExportControl, StaysUnderItsLimitInWavesThatOutrunThePitch) {
  for (const double bandwidth_hz : {0.5, 2.0, 10.0}) {
    for (const double chop : {0.25, 0.3}) {
      for (const double part_of_rated : {0.3, 0.5}) {
        for (const TurbineId count : {TurbineId{1}, TurbineId{8}}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", bandwidth_hz, chop, part_of_rated, count));
          LimitedFarm farm{count, {.chop = chop}, {.pitch_bandwidth_hz = bandwidth_hz}};
          farm.limit(part_of_rated);
          farm.run(300s);
          EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
          EXPECT_LE(farm.errors().under_percent.value_or(100), 50);
        }
      }
    }
  }
}

TEST(ExportControl, GivesBackItsHeadroomOnceTheWavesHaveGone) {
  gateway::ExportHeadroom headroom;
  LocalTime now;
  double room_w = 0;
  for (int round = 0; round < 20; ++round) room_w = headroom.advance(100'000, now += 100ms);
  EXPECT_NEAR(room_w, 1.25 * 19'000, 1);
  for (int round = 0; round < 600; ++round) room_w = headroom.advance(0, now += 100ms);
  EXPECT_GT(room_w, 19'000) << "the next wave may come a minute later";
  for (int round = 0; round < 12'000; ++round) room_w = headroom.advance(0, now += 100ms);
  EXPECT_LT(room_w, 500);
}

TEST_P(DrawnFarm, StaysUnderItsLimitWhenLossyTurbinesAreLetGo) {
  LimitedFarm farm{count, SeaProfile::flood, 0s, GetParam()};
  for (auto& turbine : farm.turbines) turbine.gain = random.between(0.8, 1.05);
  lift_most(farm, random.between(0.05, 0.7));
  farm.run(10ms * random.below(1'500));
  farm.has_gateway = random.chance(0.5);
  farm.run(35s);
  EXPECT_LE(farm.errors().over_percent.value_or(100), 0.5);
}

// As when a meter has lost one phase of three.
TEST(ExportControl, MakesUpForNoLossThatOnlyAFaultyMeterCouldShow) {
  LimitedFarm farm{2, SeaProfile::flood};
  farm.limit(0.6);
  farm.run(20s);
  for (auto& turbine : farm.turbines) turbine.gain = 0.67;
  for (int second = 0; second < 40; ++second) {
    farm.run(1s);
    ASSERT_LE(static_cast<double>(farm.status().output_w.value()) / 0.67, 0.66 * farm.rated_w());
  }
}

TEST(ExportControl, KeepsToALowLimitAndSharesItEvenlyDespiteHouseLoad) {
  for (const double part_of_rated : {0.1, 0.05, 0.025}) {
    LimitedFarm farm{4, SeaProfile::flood};
    for (auto& turbine : farm.turbines) turbine.house_load_w = 2'000;
    farm.limit(part_of_rated);
    farm.run(90s);
    expect_within_band(farm);
    for (const auto& turbine : farm.turbines) {
      EXPECT_GT(turbine.state.allowance.value().power_w, part_of_rated * farm.rated_w() / 5);
    }
  }
}

TEST(ExportControl, KeepsTheRateOfAFallingRampThroughManyOrders) {
  LimitedFarm farm{4, SeaProfile::flood};
  farm.limit(0.8);
  farm.run(20s);
  for (int second = 0; second < 20; ++second) {
    farm.time_to_save = 100ms * (second % 2);
    farm.order(0.15, 3'333);
    farm.run(1s - farm.time_to_save);
  }
  EXPECT_NEAR(0.8 * farm.rated_w() - static_cast<double>(farm.status().target_w.value()),
              20 * 3'333, 10'000);
}

TEST(ExportControl, KeepsTheRateOfAFallingRampThroughOrdersWhileATurbineIsSilent) {
  LimitedFarm farm{6, SeaProfile::flood};
  farm.limit(0.8);
  farm.run(20s);
  farm.turbines[5].samples = false;
  farm.run(5s);
  farm.time_to_save = 100ms;
  for (int second = 0; second < 20; ++second) {
    farm.order(0.2, 5'000);
    farm.run(900ms);
  }
  EXPECT_NEAR(0.8 * farm.rated_w() - static_cast<double>(farm.status().target_w.value()),
              20 * 5'000, 10'000);
}

TEST(ExportControl, KeepsTheRateOfARampThroughThreeOrdersASecond) {
  for (const auto& [from, to] : {std::pair{0.8, 0.2}, {0.2, 0.8}}) {
    LimitedFarm farm{4, SeaProfile::flood};
    farm.limit(from);
    farm.run(20s);
    farm.time_to_audit = 20ms;
    for (int order = 0; order < 100; ++order) {
      farm.order(to, 5'000);
      farm.run(310ms);
    }
    EXPECT_NEAR(
        std::abs(from * farm.rated_w() - static_cast<double>(farm.status().target_w.value())),
        33 * 5'000, 2'000);
  }
}

TEST(ExportControl, DoesNotCallALimitExceededWhileTheFarmShedsAfterAStep) {
  LimitedFarm farm{4, SeaProfile::flood};
  for (const double part_of_rated : {0.6, 0.05}) {
    farm.order(part_of_rated, 1'000'000'000'000);
    for (int tenth = 0; tenth < 300; ++tenth) {
      farm.run(100ms);
      ASSERT_FALSE(farm.status().is_exceeded) << tenth;
    }
  }
}

TEST(ExportControl, DoesNotShowTheLimitAsOffWhileAUnitIsHeldAndItsOwnOrdersAreUnread) {
  const LocalTime now{10s};
  Report report{.cycle = Cycle{1'000},
                .role = Role::leading,
                .synchronized = true,
                .reintegrated = true,
                .decided = Cycle{1'000},
                .newest = {{Cycle{1}, Revision{1}}}};
  report.configuration.format = newest_format;
  report.seal.is_held = true;
  gateway::ArrayView view{1, 10ms};
  view.observe(NodeId::replica(0, 0), report, now);
  gateway::ExportController controller{0};
  EXPECT_EQ(controller.status(view, now).state, gateway::ExportState::off);
  controller.set_has_read_orders(false);
  EXPECT_EQ(controller.status(view, now).state, gateway::ExportState::unknown);
}

TEST(ExportControl, RampsOnAfterThePlantHasBeenOff) {
  LimitedFarm farm{4, SeaProfile::flood};
  farm.limit(0.2);
  farm.run(10s);
  farm.order(0.9, 5'000);
  for (const bool is_on : {true, false, true}) {
    for (auto& turbine : farm.turbines) turbine.samples = is_on;
    farm.run(20s);
  }
  EXPECT_NEAR(static_cast<double>(farm.status().target_w.value()), 400'000 + 60 * 5'000, 5'000);
  EXPECT_LE(farm.status().output_w, farm.status().target_w);
}

TEST(ExportControl, RampsOnAfterItsGatewayHasRestartedWhileThePlantWasOff) {
  for (const Duration still_off : {0s, 2s}) {
    LimitedFarm farm{4, SeaProfile::flood};
    farm.limit(0.2);
    farm.run(10s);
    farm.order(0.9, 5'000);
    farm.run(20s);
    for (auto& turbine : farm.turbines) {
      turbine.samples = turbine.decides = false;
      turbine.setpoints().run = false;
    }
    farm.run(20s - still_off);
    farm.restart_gateway();
    farm.run(still_off);
    for (auto& turbine : farm.turbines) {
      turbine.samples = turbine.decides = true;
      turbine.setpoints().run = true;
    }
    farm.run(20s);
    EXPECT_NEAR(static_cast<double>(farm.status().target_w.value()), 400'000 + 60 * 5'000, 5'000);
    EXPECT_LE(farm.status().output_w, farm.status().target_w);
  }
}

}  // namespace
}  // namespace tidal::lab
