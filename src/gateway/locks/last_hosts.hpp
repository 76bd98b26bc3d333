// Remembers the hosts on which each unit last ran, once any of its replicas has moved.
//
// A cold start reads the disks of the hosts that it takes for the unit's. If every disk that knew
// of a move is lost, those are former hosts, and a saved stop may be on none of them. The unit
// cannot tell. So the ledger has one more copy of its assignment, and the gateways do not end the
// hold of a unit that has gone back from that.
//
// A unit may also move while it is held. That must not replace the record, since the gateway that
// sees it may lack an entry by which the unit is on former hosts. So for each held generation the
// ledger has the assignments that it was seen with. A generation is judged by its first, and if
// that passes, the next one is judged against its last.
#pragma once

#include "gateway/link/array_view.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class LastHosts {
 public:
  explicit LastHosts(Ledger& ledger);
  LastHosts(const LastHosts&) = delete;
  LastHosts& operator=(const LastHosts&) = delete;

  // Saves the assignments of the units, where those have changed.
  void record(const ArrayView& array, LocalTime now);

  // Whether a unit that is held after a cold start may lack what its last hosts saved.
  [[nodiscard]] bool are_left_out(TurbineId turbine, const TurbineView& view) const;

  // From now on `are_left_out` holds for any assignment, until the unit has been let run. A later
  // move would otherwise hide the loss, though it brings no setpoints back.
  void record_as_left_out(TurbineId turbine);

 private:
  struct KnownAssignment {
    LamportStamp stamp;
    Assignment assignment;
    Cycle began;  // of the generation that had it; zero if that is not on record
  };

  struct HeldGeneration {
    LamportStamp stamp;  // of its newest entry
    Cycle began;
    Assignment first;
    Assignment last;
  };

  struct UnitEntries {
    std::optional<KnownAssignment> known;
    std::map<GenerationId, HeldGeneration> held;

    // Those that are newer than `known`, oldest first.
    [[nodiscard]] std::vector<HeldGeneration> held_since(GenerationId but_for) const;
    [[nodiscard]] bool is_news_when_held(const TurbineView& view) const;
    [[nodiscard]] bool is_news_when_let_run(const Assignment& assignment) const;
  };

  void apply_held(const LedgerEntry& entry);
  void append(const char* kind, const nlohmann::json& units);

  Ledger& ledger_;
  std::map<TurbineId, UnitEntries> units_;
};

}  // namespace tidal::gateway
