// The rare ways through a replica, counted so that a test campaign can show that it reached them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidal {

enum class Branch : std::uint8_t {
  took_over,
  took_over_in_second_turn,
  took_over_in_third_turn,
  took_handover,
  adopted_later_value,
  proposed_again,
  built_on_undecided,
  repeated_proposal,
  accepted_late,
  stood_in,
  promised_by_newcomer,
  voided_promise,
  outbid,
  stood_down_without_vote,
  stood_down_on_echo,
  stood_down_for_newcomer,
  refused_outranked,
  refused_mismatch,
  refused_impossible_epoch,
  evicted,
  found_state_corrupt,
  forwarded_request,
  cold_started,
  forced_cold_start,
  held_for_lost_setpoints,
  asked_for_safe_stop,
  withheld_while_unsure,
  last = withheld_while_unsure,
};

inline constexpr auto branch_names = std::to_array<std::string_view>({
    "took_over",
    "took_over_in_second_turn",
    "took_over_in_third_turn",
    "took_handover",
    "adopted_later_value",
    "proposed_again",
    "built_on_undecided",
    "repeated_proposal",
    "accepted_late",
    "stood_in",
    "promised_by_newcomer",
    "voided_promise",
    "outbid",
    "stood_down_without_vote",
    "stood_down_on_echo",
    "stood_down_for_newcomer",
    "refused_outranked",
    "refused_mismatch",
    "refused_impossible_epoch",
    "evicted",
    "found_state_corrupt",
    "forwarded_request",
    "founded",
    "founded_on_override",
    "held_for_lost_setpoints",
    "asked_for_safe_stop",
    "withheld_while_unsure",
});
static_assert(branch_names.size() == static_cast<std::size_t>(Branch::last) + 1);

using BranchCounts = std::array<std::uint64_t, branch_names.size()>;

}  // namespace tidal
