// One gateway's wall clock may be wrong, and the others' can outvote it.
#pragma once

#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

// A time within a minute of most connected gateways' clocks, or else `own`. Between an even number
// of them, `kept` decides: the time that this gateway would have if its clock had not been stepped.
inline UtcTime believed_time(const Ledger& ledger, UtcTime own, std::optional<UtcTime> kept = {}) {
  std::vector<UtcTime> votes{own};
  for (const LedgerPeer& peer : ledger.peers()) {
    if (const std::optional<UtcTime> theirs = peer.utc()) votes.push_back(*theirs);
  }
  if (kept && votes.size() % 2 == 0) votes.insert(votes.begin() + 1, *kept);
  for (const UtcTime time : votes) {
    const auto is_close = [&](UtcTime other) { return abs(other - time) <= 1min; };
    if (2 * std::ranges::count_if(votes, is_close) > std::ssize(votes)) return time;
  }
  return own;
}

}  // namespace tidal::gateway
