// Converts what earlier formats stored to the live types, with one function for each type. When a
// live type changes, this is where to say what an old value means now. Records are in
// old_records.hpp.
#pragma once

#include "core/actuator/turbine_node.hpp"
#include "migration/format_13.hpp"

namespace tidal::migration {

// Old units, and what a gateway inherits of them, are all equally far along.
inline constexpr Seal first_seal{.top = Mark{1}};

DiskState to_live(const DiskStateV11& old);
DiskState to_live(const DiskStateV13& old);
TurbineDiskState to_live(const SavedTurbineV11& old);
TurbineDiskState to_live(const SavedTurbineV13& old);

// The shipped laws compute otherwise since format 14, so they have new fingerprints. Any other law,
// such as a library, keeps its own.
Hash successor_of_law(std::uint64_t old);

// Zero stands for a unit that has never run, and stays so.
constexpr Format format_after(std::uint8_t old) { return old == 0 ? 0 : oldest_format; }

// With both of those changes.
Configuration back_in_service(const ConfigurationV11& old);

// Records or witnesses have these too.
Orders to_live(const OrdersV11& old);
Assignment to_live(const AssignmentV11& old);
IsolatedUse to_live(const IsolatedUseV11& old);
Setpoints to_live(const SetpointsV11& old);
Version to_live(const VersionV11& old);
Configuration to_live(const ConfigurationV11& old);
Locks to_live(const std::vector<std::uint32_t>& old);
LockSet to_live(const LockSetV11& old);
StopCause to_live(StopCauseV11 old);
Latch to_live(const LatchV11& old);
Seal to_live(const SealV13& old);
HistoryPoint to_live(const HistoryPointV13& old);
Ancestry to_live(const AncestryV13& old);
Locks to_live(const std::vector<std::uint64_t>& old);
LockSet to_live(const LockSetV13& old);
StopCause to_live(StopCauseV13 old);
Latch to_live(const LatchV13& old);

std::optional<Revision> revision_of(std::optional<std::uint64_t> old);

// The lists that a live type has less room for are oldest first, so their newest items are kept.
template <typename List>
List newest_of(const auto& old, auto convert) {
  List live;
  for (const auto& item : std::span{old}.last(std::min(old.size(), List::capacity))) {
    live.push_back(convert(item));
  }
  return live;
}

// Takes the live value for each of the old ones, in their old order.
template <std::size_t Count, typename Live, typename... More>
Live chosen(Choice<Count> old, Live first, More... more) {
  return std::array<Live, Count>{std::array{first, more...}}[old.index];
}

}  // namespace tidal::migration
