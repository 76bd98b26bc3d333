#include <gtest/gtest.h>

#include "site/peer_probe.hpp"

namespace tidal {
namespace {

using enum PeerStatus;

SiteMatch among(std::initializer_list<PeerStatus> statuses, bool on_one_machine = false) {
  std::vector<ProbeResult> probe_results;
  for (const PeerStatus status : statuses) {
    const auto ip = static_cast<std::uint32_t>(on_one_machine ? 0 : probe_results.size());
    probe_results.push_back({{.probe_address = {ip, 1}}, status});
  }
  return judge_site_match(probe_results);
}

TEST(SiteMatch, TheFirstMachineToStartWaits) {
  EXPECT_EQ(among({silent, silent, silent}), SiteMatch::undecided);
  EXPECT_EQ(among({agrees, agrees, silent}), SiteMatch::matches);
}

TEST(SiteMatch, OneMachineStopsNoOtherHoweverManyPartsItRuns) {
  EXPECT_EQ(among({other_schedule, silent}), SiteMatch::undecided);
  EXPECT_EQ(among({other_schedule, other_schedule, other_schedule}, true), SiteMatch::undecided);
  EXPECT_EQ(among({other_schedule, other_keys}, true), SiteMatch::undecided);
}

TEST(SiteMatch, AMachineDiffersIfAMajorityOfSignedRepliesSaySo) {
  EXPECT_EQ(among({other_schedule, other_schedule, agrees}), SiteMatch::differs);
  EXPECT_EQ(among({other_schedule, other_schedule, agrees, agrees}), SiteMatch::matches);
}

TEST(SiteMatch, UnsignedRepliesCountOnlyWhileNoPeerAgrees) {
  EXPECT_EQ(among({other_keys, other_keys, silent}), SiteMatch::differs);
  EXPECT_EQ(among({other_keys, other_keys, other_keys, agrees}), SiteMatch::undecided);
}

}  // namespace
}  // namespace tidal
