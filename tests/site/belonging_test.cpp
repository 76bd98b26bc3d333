#include <gtest/gtest.h>

#include "os/roll_call/caller.hpp"

namespace tidal::os {
namespace {

using enum Stance;

Belonging among(std::initializer_list<Stance> stances, bool on_one_machine = false) {
  std::vector<Hearing> hearings;
  for (const Stance stance : stances) {
    const auto ip = static_cast<std::uint32_t>(on_one_machine ? 0 : hearings.size());
    hearings.push_back({{.roll_call = {ip, 1}}, stance});
  }
  return judge_belonging(hearings);
}

TEST(Belonging, TheFirstMachineToStartWaits) {
  EXPECT_EQ(among({silent, silent, silent}), Belonging::undecided);
  EXPECT_EQ(among({agrees, agrees, silent}), Belonging::belongs);
}

TEST(Belonging, OneMachineDrivesNobodyAwayHoweverManyPartsItRuns) {
  EXPECT_EQ(among({other_schedule, silent}), Belonging::undecided);
  EXPECT_EQ(among({other_schedule, other_schedule, other_schedule}, true), Belonging::undecided);
  EXPECT_EQ(among({other_schedule, other_keys}, true), Belonging::undecided);
}

TEST(Belonging, AProvedMajorityMakesAStranger) {
  EXPECT_EQ(among({other_schedule, other_schedule, agrees}), Belonging::stranger);
  EXPECT_EQ(among({other_schedule, other_schedule, agrees, agrees}), Belonging::belongs);
}

TEST(Belonging, UnprovedClaimsCountOnlyWhileNoPeerAgrees) {
  EXPECT_EQ(among({other_keys, other_keys, silent}), Belonging::stranger);
  EXPECT_EQ(among({other_keys, other_keys, other_keys, agrees}), Belonging::undecided);
}

}  // namespace
}  // namespace tidal::os
