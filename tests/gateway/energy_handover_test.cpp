// Gateways whose disks are replaced in turn keep all the energy records, whatever their clocks say.
#include "core/base/random.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

// Its turbines each make 400 kW. The same seed gives the same clocks, whether or not it keeps
// disks.
class ProducingSite : public Site {
 public:
  ProducingSite(std::uint64_t seed, bool keeps_disks) : random_(seed), keeps_disks_(keeps_disks) {}

  // The finished periods in which the clocks were right, and the energy of the whole year.
  Json outcome() {
    // Threads decide how long the start took, and twins must read their turbines at the same times.
    pass(ScriptedArray{}.now + ScriptedArray::warm_up + 1s - machines[0].array.now);
    produce_for(1s);
    leap(40 * 24h);
    for (int period = 0; period < 3; ++period) {
      produce_for(1s);
      leap(10min);
    }
    produce_for(1s);
    if (random_.chance(0.5)) silence_turbine(1);
    const std::size_t finished = report(0, "")["steps"].size() - 1;
    leap(20min);
    for (const int gateway : {0, 1}) restart(gateway, false);
    for (const int gateway : {0, 1, 0}) restart(gateway, !keeps_disks_);
    leap(3h);
    for (const int gateway : {0, 1}) restart(gateway, false, /*is_clock_right=*/true);
    Json found;
    for (const int gateway : {0, 1}) {
      const Json steps = report(gateway, "")["steps"];
      found[gateway]["period"] = steps.at(finished - 1);
      found[gateway]["first day"] = report(gateway, "day=2027-01-15")["time_s"];
      const double kwh = report(gateway, "year=2027&turbine=0")["energy_kwh"];
      EXPECT_NEAR(kwh, static_cast<double>(meter_j_ - 1) / 3.6e6, 0.02) << gateway;
    }
    return found;
  }

 private:
  void TestBody() override {}

  void show_meters() {
    for (Machine& machine : machines) {
      for (TurbineId id = 0; id < 2; ++id) {
        machine.array.for_unit(id, [&](ScriptedArray::Replica& replica) {
          replica.report.sample.feedback.run = RunId{1};
          replica.report.sample.feedback.energy_j = meter_j_;
          replica.report.sample.feedback.energy_at_start_j = {1};
        });
      }
    }
  }

  void produce_for(Duration span) {
    for (; span > 0s; span -= 10ms) {
      show_meters();
      pass(10ms);
      meter_j_ += 4'000;
    }
    show_meters();
    pass(200ms);
  }

  void silence_turbine(TurbineId id) {
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [](auto& replica) { replica.reports = false; });
    }
  }

  // By the three steps of docs/security.md.
  void restart(int gateway, bool loses_disk, bool is_clock_right = false) {
    constexpr auto errors = std::to_array<UtcTime::duration>({-2h, -2h, -72h, 2h, 0h});
    const UtcTime::duration error = is_clock_right ? 0h : errors.at(random_.below(errors.size()));
    ASSERT_TRUE(until([&] { return is_current(1 - gateway); }));
    Api& api = *machines[gateway].api;
    api.leave();
    ASSERT_TRUE(until([&] { return api.departure() != Departure::under_way; }));
    EXPECT_EQ(api.departure(), Departure::done);
    kill(gateway);
    if (loses_disk) remove_all(folder(gateway));
    machines[gateway].loop.step_wall_clock(error - std::exchange(errors_.at(gateway), error));
    start(gateway);
    produce_for(300ms);
  }

  Json report(int gateway, const std::string& query) {
    return call(gateway, "GET", "report?" + query).body;
  }

  Random random_;
  bool keeps_disks_;
  std::uint64_t meter_j_ = 1;
  std::array<UtcTime::duration, 2> errors_{};
};

// QUAY-6 and DOCK-5.
TEST(GatewaysWhoseDisksAreReplacedInTurn, ReportWhatATwinSiteDoesThatKeptThem) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    const nlohmann::json kept = ProducingSite{seed, true}.outcome();
    EXPECT_GT(kept[0]["period"]["energy_kwh"], 0.2);
    EXPECT_EQ((ProducingSite{seed, false}.outcome()), kept);
  }
}

}  // namespace
}  // namespace tidal::gateway
