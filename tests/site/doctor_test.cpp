#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "config/config.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/link_rates.hpp"
#include "core/schedule/plan.hpp"
#include "os/scratch_folder.hpp"
#include "site/doctor.hpp"

namespace tidal {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Doctor : public ::testing::Test {
 protected:
  Doctor() {
    for (const ArrayPart& peer : parts_of(schedule_, {.hosts = {1, 2}, .gateways = {0}})) {
      measured_.probe_results.push_back(
          {peer, PeerStatus::agrees, std::vector<Duration>(1000, 100us)});
    }
  }

  [[nodiscard]] Diagnosis diagnosis() const {
    return diagnose(measured_, schedule_, {.hosts = {0}});
  }

  [[nodiscard]] std::vector<std::string> problems() const {
    std::vector<std::string> subjects;
    for (const Finding& found : diagnosis().findings) {
      if (!found.remedy.empty()) subjects.push_back(found.subject);
    }
    return subjects;
  }

  // What it saw, if it advises a longer horizon.
  [[nodiscard]] std::string reason_for_deputies() const {
    const auto findings = diagnosis().findings;
    const Finding& found = *std::ranges::find(findings, "horizon", &Finding::subject);
    return found.advice.empty() ? "" : found.seen;
  }

  Schedule schedule_ = plan(loopback_config(3, 3));
  Measurements measured_{
      .real_time = true, .lateness = {50us, 200us, 5ms}, .disk_sync = {1ms, 3ms, 9ms}};
};

TEST_F(Doctor, AMachineIsHeldToTheCoresMemoryAndRateOfThePlan) {
  ArrayConfig config = loopback_config(1000, 3);
  config.turbines_per_station = config.turbines_per_controller = 50;
  schedule_ = plan(config);
  const Capacity needed = host_needs_of(schedule_)[0].built_in;
  const double mbit_s = link_rates_of(schedule_).of(config.hosts[0].ports);
  const auto problems_with = [&](const Hardware& hardware) {
    measured_.hardware = hardware;
    return problems();
  };
  EXPECT_THAT(problems_with({needed, {{"eth0", mbit_s}}}), IsEmpty());
  EXPECT_THAT(problems_with({{needed.cores - 0.1, needed.memory_mib}}), ElementsAre("cores"));
  EXPECT_THAT(problems_with({{needed.cores, needed.memory_mib - 1}}), ElementsAre("memory"));
  EXPECT_THAT(problems_with({needed, {{"eth0", mbit_s}, {"eth1", mbit_s - 1}}}),
              ElementsAre("rate"));
  measured_.has_libraries = true;
  EXPECT_THAT(problems_with({needed}), ElementsAre("cores", "memory"));
}

TEST(Hardware, HasTheRateOfEachInterfaceThatStatesOne) {
  const ScratchFolder root;
  for (const auto& [name, speed] : {std::pair{"eth0", "1000\n"}, std::pair{"virtual", "-1\n"}}) {
    std::filesystem::create_directory(root / name);
    std::ofstream{root / name / "speed"} << speed;
  }
  const Hardware found = hardware_of({"eth0", "virtual", "gone"}, root.path());
  EXPECT_THAT(found.link_mbit_s, ElementsAre(testing::Pair("eth0", 1000)));
  EXPECT_GE(found.capacity.cores, 1);
  EXPECT_GT(found.capacity.memory_mib, 100);
}

TEST_F(Doctor, AFitMachineIsToldToChangeNothingHoweverFarItsGateway) {
  measured_.probe_results.back().round_trips.assign(1000, 20ms);
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_FALSE(diagnosis().timing);
  EXPECT_THAT(reason_for_deputies(), IsEmpty());
}

TEST_F(Doctor, APeerThatAnswersOnOneNetworkOfTwoOrAnUnfitKernelMustChange) {
  schedule_ = plan(with_second_loopback_network(schedule_.config));
  EXPECT_THAT(problems(), IsEmpty());
  measured_.probe_results[0].silent_network = 1;
  measured_.unfit_settings = {"net.core.rmem_max is 212992, not 4194304"};
  EXPECT_THAT(problems(), ElementsAre("links", "kernel"));
  EXPECT_THAT(diagnosis().in_words(), HasSubstr("network 1 does not reach host 1"));
}

TEST_F(Doctor, AStallLossOrASlowRoundTripCallsForDeputiesUnlessTheSiteHasThem) {
  measured_.lateness.worst = 30ms;
  EXPECT_THAT(reason_for_deputies(), HasSubstr("30000 us late"));
  measured_.probe_results[0].round_trips.back() = 12ms;
  EXPECT_THAT(reason_for_deputies(), HasSubstr("took 12000 us"));
  measured_.probe_results[1].lost_probes = 20;
  EXPECT_THAT(reason_for_deputies(), HasSubstr("20 of 2020 probes"));
  EXPECT_THAT(diagnosis().in_words(), HasSubstr("checked by no second replica"));
  EXPECT_TRUE(diagnosis().is_healthy());

  schedule_.config.timing.horizon_cycles = 3;
  EXPECT_THAT(reason_for_deputies(), IsEmpty());
}

TEST_F(Doctor, TurbinesThatWaitOnlyForLostControlCallForRestartsUnlessTheSiteHasThem) {
  const auto advises_restarts = [&] {
    const auto findings = diagnosis().findings;
    return !std::ranges::find(findings, "restart", &Finding::subject)->advice.empty();
  };
  measured_.array_after = ArrayCounters{};
  EXPECT_FALSE(advises_restarts());
  measured_.array_after = ArrayCounters{.stopped_for_control = 2};
  EXPECT_TRUE(advises_restarts());
  EXPECT_TRUE(diagnosis().is_healthy());
  schedule_.config.timing.restart = RestartRules{};
  EXPECT_FALSE(advises_restarts());
}

TEST_F(Doctor, OnlyWhatARunningArrayMissesMeanwhileCallsForDeputies) {
  ArrayCounters array{
      .cycle = {5000}, .turbines = 400, .missed_cycles = 9000, .released_stops = 400};
  measured_.array_before = array;
  array.cycle = {6000};
  array.missed_cycles += 10;
  measured_.array_after = array;
  EXPECT_THAT(reason_for_deputies(), IsEmpty());

  array.missed_cycles += 90;
  array.released_stops += 2;
  measured_.array_after = array;
  EXPECT_THAT(reason_for_deputies(), testing::AllOf(HasSubstr("2 stops were ridden through"),
                                                    HasSubstr("missed 100 of 400000 cycles")));
}

TEST_F(Doctor, EachProblemIsNamed) {
  measured_.taken_ports = {schedule_.gateways[0]};
  measured_.probe_results[1].status = PeerStatus::silent;
  measured_.real_time = false;
  measured_.lateness.p99 = 1001us;
  measured_.certificate_left = std::chrono::days{30};
  measured_.disk_sync.p99 = 87ms;
  EXPECT_THAT(problems(), ElementsAre("ports", "peers", "rights", "wake-up", "tls", "disk"));
}

TEST_F(Doctor, SaysToStopTheSiteBesideAnEarlierRelease) {
  measured_.probe_results[0].status = PeerStatus::earlier_release;
  EXPECT_THAT(problems(), ElementsAre("peers"));
  EXPECT_THAT(describe_mismatch(measured_.probe_results), HasSubstr("stop the whole site"));
}

TEST_F(Doctor, OneSlowPeerAmongManyFastAnswersGetsATimingToPasteIntoTheConfig) {
  schedule_.config.timing.clock_bound = 250us;
  measured_.probe_results[0].round_trips.assign(5, 2200us);
  EXPECT_THAT(problems(), ElementsAre("network"));

  const std::string words = diagnosis().in_words();
  std::string config = to_toml({schedule_.config});
  config.replace(config.find("[timing]"),
                 config.find("\n\n", config.find("[timing]")) - config.find("[timing]"),
                 words.substr(words.find("[timing]")));
  const Schedule slower = plan(parse_config(config).array);
  EXPECT_EQ(slower.config.timing.network_delay, 1100us);
  EXPECT_TRUE(diagnose(measured_, slower, {.hosts = {0}}).is_healthy());
}

TEST_F(Doctor, ANetworkThatIsSlowerThanStatedIsFitWhileTheClockBoundHasRoom) {
  measured_.probe_results[0].round_trips.assign(1000, 2200us);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Doctor, AdvisesAgainstANarrowClockBound) {
  EXPECT_THAT(diagnosis().in_words(), testing::Not(HasSubstr("remove clock_bound_us")));
  schedule_.config.timing.clock_bound = 250us;
  EXPECT_THAT(diagnosis().in_words(), HasSubstr("remove clock_bound_us"));
  EXPECT_TRUE(diagnosis().is_healthy());
}

TEST_F(Doctor, DistantTurbinesRaiseOnlyTheTurbinesDelay) {
  measured_.probe_results.push_back({parts_of(schedule_, {.plants = {0}}).at(0), PeerStatus::agrees,
                                     std::vector<Duration>(1000, 6ms)});
  EXPECT_THAT(problems(), ElementsAre("turbines"));
  const Timing advised = diagnosis().timing.value();
  EXPECT_EQ(advised.turbine_delay, 3ms);
  EXPECT_EQ(advised.network_delay, Timing{}.network_delay);
}

TEST_F(Doctor, ThePlannerAcceptsEveryTimingThatItAdvises) {
  ArrayConfig config = schedule_.config;
  for (Duration delay = 10us; delay < 100ms; delay = delay * 3 / 2) {
    for (Duration lateness = 10us; lateness < 100ms; lateness *= 3) {
      config.timing = timing_for({}, delay, 2 * delay, lateness);
      EXPECT_NO_THROW(plan(config));
      EXPECT_GE(config.timing.network_delay, delay);
      EXPECT_GE(config.timing.turbine_delay, 2 * delay);
      EXPECT_GE(config.timing.slot, lateness);
    }
  }
}

}  // namespace
}  // namespace tidal
