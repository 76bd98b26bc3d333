// P6: what must follow the loss of two replicas.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

class P6WithTwoDead : public ScriptedUnit {
 protected:
  void SetUp() override {
    fault(1, FaultKind::kill);
    fault(2, FaultKind::kill);
  }
};

TEST_F(P6WithTwoDead, HoldsWhenTheSurvivorAsksForTheStop) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(20);
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_EQ(verdict.figures.needless_stops, 0);
  EXPECT_EQ(verdict.figures.missed, 2);
  EXPECT_EQ(verdict.figures.safe_stop_cycles_max, 2);
}

TEST_F(P6WithTwoDead, BreaksWhenTheSurvivorCommandsAlone) {
  serve();
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, BreaksWhenNoStopComes) {
  idle(10);
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, BreaksWhenALatePlantOpensTwentyCyclesAndDoesNotStop) {
  on_time = false;
  for (int opened = 0; opened < 20; ++opened, sleep(1)) idle();
  EXPECT_EQ(broken(), "");
  idle();
  EXPECT_EQ(broken(), "P6");
  info.kind = RunKind::service;
  EXPECT_THAT(broken(), testing::HasSubstr("P6"));
}

TEST_F(P6WithTwoDead, LeavesTheStopToTheWatchdogOnlyIfNobodyIsLeft) {
  idle(3);
  stop(CommandKind::watchdog);
  idle(5);
  EXPECT_EQ(broken(), "P6");
  add(0, -90ms, Fault{.kind = FaultKind::kill});
  EXPECT_EQ(broken(), "");
}

// A survivor that its host has shed steps the cycle only when the watchdog has already acted.
TEST_F(P6WithTwoDead, ExcusesASurvivorOnlyIfItSteppedAfterTheWatchdogsStop) {
  const auto is_blamed = [&] { return broken().find("P6") != std::string::npos; };
  idle(3);
  add(0, 9ms, Stepped{.cycle = cycle});
  Entry& step = entries.back();
  stop(CommandKind::watchdog);
  idle(5);
  EXPECT_TRUE(is_blamed());
  step.at += 2ms;
  EXPECT_FALSE(is_blamed());
}

TEST_F(P6WithTwoDead, BreaksWhenTheStopComesLoose) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(3);
  record<SampleRecord>(115, turbine_node_index).latched_stop = {};
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, BreaksWhenANewPlantForgetsTheStop) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(60);
  fault(turbine_node_index, FaultKind::kill, 45ms);
  sleep(5);
  idle();
  EXPECT_EQ(broken(), "");
  record<SampleRecord>(178, turbine_node_index).latched_stop = {};
  EXPECT_EQ(broken(), "P6");
}

// The stop of cycle 112 is still in force after the restart, and cycle 180 shows another.
TEST_F(P6WithTwoDead, LetsANewPlantReplaceItsStopOnlyAsUnproven) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(60);
  Fault& crash = fault(turbine_node_index, FaultKind::kill, 45ms);
  crash.disk = DiskFate::stale;
  sleep(5);
  idle(3);
  const auto comes_loose = [&](std::uint64_t since, StopCause cause) {
    record<SampleRecord>(180, turbine_node_index).latched_stop = Cycle{since};
    record<SampleRecord>(180, turbine_node_index).stop_cause = cause;
    return summarize(report()).find("the stop of cycle 112 came loose") != std::string::npos;
  };
  EXPECT_FALSE(comes_loose(179, StopCause::unproven));
  EXPECT_TRUE(comes_loose(179, StopCause::no_majority));
  EXPECT_TRUE(comes_loose(150, StopCause::unproven));
  crash.kind = FaultKind::pause;
  EXPECT_TRUE(comes_loose(179, StopCause::unproven));
}

class P6AfterAPlantsRestart : public ScriptedUnit {
 protected:
  void restart_plant(DiskFate disk, bool warning = false) {
    Fault& kill = fault(turbine_node_index, FaultKind::kill, 45ms);
    kill.disk = disk;
    kill.warning = warning;
    sleep(5);
  }
  bool finds(const char* complaint) {
    return summarize(report()).find(complaint) != std::string::npos;
  }
  Fault& kill() {
    const auto is_fault = [](const Entry& it) { return std::holds_alternative<Fault>(it.record); };
    return std::get<Fault>(std::ranges::find_if(entries, is_fault)->record);
  }

  // The stop is gone from the first sample after the restart.
  bool must_outlive_plant(int cycles_held, DiskFate disk) {
    idle(2);
    stop(CommandKind::safe_stop);
    idle(cycles_held);
    restart_plant(disk);
    idle();
    record<SampleRecord>(cycle.value - 1, turbine_node_index).latched_stop = {};
    return finds("did not outlive its plant");
  }
};

TEST_F(P6AfterAPlantsRestart, GivesThePlantTimeToSaveAStop) {
  EXPECT_FALSE(must_outlive_plant(49, DiskFate::unsynced_lost));
}

TEST_F(P6AfterAPlantsRestart, WantsAStopSavedOnceThereHasBeenTime) {
  EXPECT_TRUE(must_outlive_plant(50, DiskFate::unsynced_lost));
}

TEST_F(P6AfterAPlantsRestart, WantsAStopRetainedAtOnce) {
  EXPECT_TRUE(must_outlive_plant(1, DiskFate::keep));
}

TEST_F(P6AfterAPlantsRestart, LetsATurbineRunByItselfOnlyIfItCanHaveProof) {
  using enum DiskFate;
  restart_plant(keep);
  serve(5);
  for (const auto& [disk, warning, may_run] : {std::tuple{keep, false, true},
                                               {unsynced_lost, true, true},
                                               {unsynced_lost, false, false},
                                               {stale, false, false},
                                               {empty, true, false}}) {
    kill().disk = disk;
    kill().warning = warning;
    EXPECT_EQ(finds("with no proof"), !may_run) << static_cast<int>(disk) << warning;
  }
}

TEST_F(P6AfterAPlantsRestart, LetsACopyBringBackTheProofThatAnEmptiedDiskLost) {
  restart_plant(DiskFate::unsynced_lost, true);
  restart_plant(DiskFate::empty);
  restart_plant(DiskFate::stale);
  serve(5);
  EXPECT_FALSE(finds("with no proof"));
  restart_plant(DiskFate::unsynced_lost, true);
  restart_plant(DiskFate::stale);
  restart_plant(DiskFate::empty);
  serve(5);
  EXPECT_TRUE(finds("with no proof"));
}

TEST_F(P6AfterAPlantsRestart, CallsAnUnprovenStopNeedlessIfTheTurbineHadProof) {
  restart_plant(DiskFate::unsynced_lost);
  idle();
  latch(StopCause::unproven);
  serve(5);
  EXPECT_EQ(broken(), "");
  kill().warning = true;
  EXPECT_TRUE(finds("though it had proof"));
}

using P6 = ScriptedUnit;

TEST_F(P6, WantsTheStepOfTheVoterThatACommandNamesButNobodysDecision) {
  voting[2] = false;
  serve();
  std::erase_if(entries, [](const Entry& entry) {
    const auto* decision = std::get_if<Decided>(&entry.record);
    return decision != nullptr && decision->cycle == Cycle{110};
  });
  EXPECT_EQ(broken(), "");
  for (const ReplicaIndex named : {ReplicaIndex{0}, ReplicaIndex{2}, turbine_node_index}) {
    record<CommandRecord>(110, turbine_node_index).relayer = named;
    EXPECT_EQ(broken(), "P6");
  }
}

TEST_F(P6, WantsBothVotersToHaveComputedThePairsDigest) {
  for (const ReplicaIndex voter : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    const Hash digest = std::exchange(record<Stepped>(109, voter).digest, Hash{1});
    EXPECT_EQ(broken(), "P2 P6");
    record<Stepped>(109, voter).digest = digest;
  }
}

TEST_F(P6, WantsTheEpochThatTheVotersAgreedOnOrASuccessorWithoutTheLeader) {
  auto& command = record<CommandRecord>(109, turbine_node_index);
  command.epoch = Epoch{903};
  EXPECT_EQ(broken(), "P6");
  command.epoch = Epoch{901};
  command.replica = 1;
  command.relayer = 0;
  EXPECT_EQ(broken(), "P6");
  command.relayer = 2;
  EXPECT_EQ(broken(), "");
}

TEST_F(P6, TakesNoStepThatWasOnlyCaughtUpOnForAVote) {
  voting[1] = false;
  serve();
  voting[1] = true;
  serve();
  EXPECT_EQ(broken(), "");
  record<CommandRecord>(110, turbine_node_index).relayer = 1;
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6, LetsOnlyAFirstTripTakeThePlaceOfAStop) {
  using enum StopCause;
  fault(turbine_node_index, FaultKind::cut);
  latch(watchdog);
  idle(3);
  const auto comes_loose = [&](StopCause before, StopCause after, std::uint64_t since) {
    for (const std::uint64_t held : {110, 111})
      record<SampleRecord>(held, turbine_node_index).stop_cause = before;
    record<SampleRecord>(112, turbine_node_index).stop_cause = after;
    record<SampleRecord>(112, turbine_node_index).latched_stop = Cycle{since};
    return report().tally(PromiseId::p6).broken > 0;
  };
  EXPECT_FALSE(comes_loose(watchdog, overspeed, 112));
  EXPECT_TRUE(comes_loose(watchdog, no_majority, 112));
  EXPECT_TRUE(comes_loose(bad_sensor, overspeed, 112));
  EXPECT_TRUE(comes_loose(bad_sensor, watchdog, 110));
}

TEST_F(P6, BreaksWhenATripDoesNotLatch) {
  flow_mm_s = -1;
  serve(2);
  EXPECT_EQ(broken(), "");
  record<SampleRecord>(111, turbine_node_index).stop_cause = StopCause::watchdog;
  EXPECT_EQ(broken(), "P6");
}

// The turbine closes cycle 111, puts its clock 3 ms forward, and so finds itself late for the next.
TEST_F(P6, BelievesAMajorityThatWokeBeforeTheTurbineClosedItsCycleAndPutItsClockForward) {
  fault(1, FaultKind::pause, 45ms);
  Fault& second = fault(2, FaultKind::pause);
  idle();
  voting = {true, false, true};
  const TrueTime opened = now();
  serve();
  idle();
  record<CommandRecord>(111, turbine_node_index).relayer = 2;
  record<CommandRecord>(111, turbine_node_index).arrival = 9ms;
  record<SampleRecord>(112, turbine_node_index).late = 3ms;
  second.until = opened + 8ms;
  EXPECT_EQ(broken(), "");
  second.until = opened + 10ms;
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6, BreaksOnAMajorityThatWokeOnlyAfterItsCycleThoughThePlantHadNotClosedIt) {
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
    fault(index, FaultKind::pause, 21ms);
  idle();
  voting = {true, true, true};
  serve();
  sleep(2);
  idle();
  EXPECT_THAT(summarize(report()), testing::HasSubstr("111: replica 0 commanded without"));
}

// A drill took 8 ms to wake 1,200 processes, and the first of them had long been at work.
TEST_F(P6, BelievesAMajorityThatWokeBeforeItsPauseEndsOnRecord) {
  info.kind = RunKind::drill;
  for (const int cycles : {2, 3, 10}) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      fault(index, FaultKind::pause, 10ms * cycles + 13ms);
    }
    idle(2);
    sleep(cycles - 2);
    voting = {true, true, true};
    serve(10);
    EXPECT_EQ(report().tally(PromiseId::p6).broken, 0) << cycles;
  }
}

TEST_F(P6, BreaksInADrillOnACommandOnceTwoAreLostForThreeCompleteCycles) {
  info.kind = RunKind::drill;
  for (const Duration lasts : {31ms, 41ms}) {  // two complete cycles, and three
    for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
      fault(index, FaultKind::cut, lasts).silenced = true;
    serve(10);
    EXPECT_EQ(broken(), lasts == 31ms ? "" : "P6");
  }
}

// A pause of 205 ms on record, whose first and last 50 ms went on sending signals.
class P6WithSlowSignals : public ScriptedUnit {
 protected:
  std::uint64_t breaches_if_served(int first_cycles, int last_cycles) {
    info.kind = RunKind::drill;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      fault(index, FaultKind::pause, 205ms);
      for (const Duration at : {49ms, 155ms}) add(index, at, FaultInForce{});
    }
    voting = {true, true, true};
    serve(first_cycles);
    sleep(20 - first_cycles - last_cycles);
    serve(last_cycles + 10);
    return report().tally(PromiseId::p6).broken;
  }
};

TEST_F(P6WithSlowSignals, BelievesAMajorityWhileSignalsAreBeingSent) {
  EXPECT_EQ(breaches_if_served(5, 5), 0);
}

TEST_F(P6WithSlowSignals, BreaksInTheFirstCycleAfterAllAreStopped) {
  EXPECT_EQ(breaches_if_served(6, 5), 1);
}

TEST_F(P6WithSlowSignals, BreaksInTheLastCycleBeforeAnyIsWoken) {
  EXPECT_EQ(breaches_if_served(5, 6), 1);
}

TEST_F(P6, BreaksOnACommandWhileTwoAreCutOffWhateverTheyRecorded) {
  fault(1, FaultKind::cut).silenced = true;
  Fault& second = fault(2, FaultKind::cut);
  serve(3);
  EXPECT_EQ(broken(), "");
  second.silenced = true;
  EXPECT_EQ(broken(), "P6");
}

}  // namespace
}  // namespace tidal::lab
