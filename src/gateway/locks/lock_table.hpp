// Who has locked each turbine, why, and since when.
//
// A unit's state says whether its turbine is locked (core/unit/interlock.hpp). The ledger adds the
// text, and is one more copy for a unit that has lost its disks. An entry is written before its
// lock is requested, and is replaced by a second one once the request has an outcome. So when an
// outcome is unknown, the ledger errs towards a lock.
//
// The open entries are an observed-remove set (Shapiro and others, 2011): an ending names the very
// entries that it ends. So in whatever order entries arrive, no ending touches a later lock.
//
// A unit may lack an open entry's lock. Old disks take cycles and revisions back, so neither can
// tell why. But within one generation a unit forgets nothing. So each entry has a generation, and
// the revision at which the unit is known to have held its lock there:
//
//   the same generation, and it was held      an unlock has removed it, so the entry is ended
//   the same generation, and it was not       the unit has not taken it; the entry is ended once it
//                                             never can, if its holder has unlocked there
//   any other generation                      it is *lost*, and must be restored, unless it was
//                                             held there and an unlock in this one is on record, or
//                                             the unit's lineage shows that it had the lock
//
// A lineage is short, and a restored lock is not in it. So once a later generation has taken any
// lock and holds the entry's, the ledger records that revision too. An unlock after it is one after
// the entry. A revision of an earlier generation would not do, as old disks may have an older
// unlock.
#pragma once

#include <set>

#include "gateway/accounts/credentials.hpp"
#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

struct LockDetails {
  std::string holder;
  std::string reason;  // empty if it has been lost
  std::optional<std::int64_t> since_utc_ms;
  // It was only seen before a cold start was confirmed, so old disks may have brought it back.
  bool may_be_old = false;
  // Its request is dropped if its gateway hangs, so it cannot apply once its entry has settled.
  bool is_sent_on = false;

  friend bool operator==(const LockDetails&, const LockDetails&) = default;
};

// One turbine's part in an entry.
struct LockEntryRef {
  TurbineId turbine = 0;
  LamportStamp stamp;

  friend constexpr auto operator<=>(const LockEntryRef&, const LockEntryRef&) = default;
};

// Where in one unit's history a lock or an unlock stands.
struct LockPosition {
  TurbineId turbine = 0;
  Generation generation;  // zero if the gateway had not heard the unit
  Revision revision;      // zero if it is not known to have been decided
  // For a lock that was only seen: the last that the unit had taken. Otherwise it is the above.
  std::optional<LockRevision> last_lock;
  Cycle decided;  // of an unlock; zero if an older build recorded it
};

// The locks that the unit or its turbine has reported. Only a command tells a turbine of an unlock,
// so its copy is left out if the unit has replaced that very copy.
std::set<LockId> reported_locks(const TurbineView& view);

// Where in its unit's history the locks of `newest` are known to have been held.
LockPosition position_of(TurbineId turbine, const VersionedSetpoints& newest);

class LockTable {
 public:
  LockTable(const EventLoop& loop, Ledger& ledger, const Credentials& credentials);

  // Before a lock is requested. `settled` is called as by Ledger::append, within a second.
  std::vector<LockEntryRef> open(std::span<const LockPosition> positions,
                                 const LockDetails& details, const Ledger::Settled& settled);
  // After it, for the turbines that did not refuse. Also ends those of `earlier` that add nothing.
  void replace(std::span<const LockEntryRef> earlier, std::span<const LockPosition> outcomes,
               const LockDetails& details);
  void end(std::span<const LockEntryRef> entries);
  // Ends the entries of a lock that was refused. `done` is told within a second whether that is as
  // safe as they were: on every disk, or on this one if they never left this gateway.
  void withdraw(std::span<const LockEntryRef> entries, LocalTime opened,
                std::function<void(bool)> done);
  // Ends the holder's entries from before these unlocks, even those that have yet to arrive here.
  void record_unlocks(LockId id, std::span<const LockPosition> unlocks);
  // Likewise for those from `revisions_of` before an unlock. A unit's lineage may have dropped
  // them.
  void record_removals(LockId id, std::span<const LockPosition> locks);

  // Compares the entries with what the deciding units report, and ends those that were removed.
  void reconcile(const ArrayView& array);

  // Whether a lock that was seen there has neither a later unlock, nor an entry that is as firm and
  // as late. Its holder may have locked again since an earlier entry, which old disks could end.
  [[nodiscard]] bool lacks(LockId id, const LockPosition& seen, bool may_be_old) const;
  // For the entry of such a lock. It has a reason only if the holder has just asked for one there.
  [[nodiscard]] LockDetails details_for(LockId id, const LockPosition& seen) const;
  [[nodiscard]] std::vector<LockEntryRef> open_entries(TurbineId turbine, LockId id) const;
  // Each `last_lock` after which the holder is known to have held a lock there.
  [[nodiscard]] std::vector<LockPosition> revisions_of(TurbineId turbine, LockId id) const;
  [[nodiscard]] std::set<LockId> open_locks(TurbineId turbine) const;
  // Those of them that never make room for another.
  [[nodiscard]] std::set<LockId> firm_locks(TurbineId turbine) const;
  [[nodiscard]] std::set<TurbineId> turbines_with_open_locks() const;

  // With `by`, only those whose entries have been here for so long that no ending is on its way.
  [[nodiscard]] std::set<LockId> lost_locks(TurbineId turbine, const TurbineView& view,
                                            LocalTime by = LocalTime::max()) const;

  // Those reported or lost, and while the unit is not deciding all that are open. One that only the
  // turbine reports is left out if its holder is on record as having unlocked since.
  [[nodiscard]] std::set<LockId> locks_at(TurbineId turbine, const TurbineView& view) const;

  // Takes out of the segment's locks each turbine whose entry is not open here.
  void drop_ended(LogSegment& segment) const;

  // Those of them for which there are only entries of an unfinished backlog. They bar starts, but
  // are not listed, so that a reader sees such a backlog all at once.
  [[nodiscard]] std::set<LockId> doubtful_locks(TurbineId turbine, const TurbineView& view) const;

  [[nodiscard]] std::string holder_of(LockId id) const;

  // Another name with an open entry there, which the unit could not tell from this one.
  [[nodiscard]] std::optional<std::string> colliding_holder(TurbineId turbine,
                                                            const std::string& holder) const;

  // `locks_at` but for the doubtful, as a list of what spec/openapi.json calls Lock. Null if there
  // are none.
  [[nodiscard]] nlohmann::json json(TurbineId turbine, const TurbineView& view) const;

  // Like "locked by olga (oil change) and by erin (divers)", or "not locked".
  [[nodiscard]] std::string describe(TurbineId turbine, const std::set<LockId>& ids) const;

 private:
  struct OpenEntry {
    LockDetails details;
    LockId id{};
    // As in the ledger, until this gateway sees the lock held in another generation.
    Generation generation;
    Revision held_at;
    LocalTime settled_by;
    std::optional<LockRevision> taken_by;  // a unit that descends from this has had the lock
    // If its outcome is unknown, `taken_by` follows the locks that this generation is seen to take.
    GenerationId asked_in{};
    LocalTime arrived;
    // It came in a backlog whose rest, with any ending, has yet to come.
    bool is_in_backlog = false;
    // All that an older build says of its position. It is dropped once the lock is seen held.
    Cycle asked_at{};

    void note_held(const VersionedSetpoints& newest, LocalTime now);
    void note_displaced();
  };

  // An entry without an outcome. An unlock may end it though its lock is still on the way.
  struct AskedLock {
    LockDetails details;
    Generation generation;
    std::int64_t utc_ms = 0;
  };

  // The last lock that a later generation had taken while it held an entry's.
  struct LaterHold {
    LamportStamp stamp;
    LockRevision last_lock;
  };

  void apply_lock(const LedgerEntry& entry);
  void apply_ending(const LedgerEntry& entry);
  void apply_displacement(const LedgerEntry& entry);
  void apply_later_holds(const LedgerEntry& entry);
  void record_later_holds(const ArrayView& array);
  [[nodiscard]] std::optional<LockRevision> later_hold_of(LockEntryRef ref) const;
  void apply_unlocks(const LedgerEntry& entry);
  void apply_removals(const LedgerEntry& entry);
  [[nodiscard]] std::set<LockId> standing_locks(TurbineId turbine, const TurbineView& view) const;
  void drop_unlocked(TurbineId turbine, LockId id);
  [[nodiscard]] bool was_unlocked(TurbineId turbine, const OpenEntry& entry) const;
  [[nodiscard]] bool was_unlocked_since(TurbineId turbine, const OpenEntry& entry,
                                        Generation current) const;
  [[nodiscard]] bool predates_unlock(TurbineId turbine, const OpenEntry& entry,
                                     const VersionedSetpoints& newest) const;
  // These three are for an entry whose holder a deciding unit lacks.
  [[nodiscard]] bool was_held(LockEntryRef ref, const OpenEntry& entry,
                              const VersionedSetpoints& newest) const;
  [[nodiscard]] bool was_removed(LockEntryRef ref, const OpenEntry& entry,
                                 const VersionedSetpoints& newest) const;
  [[nodiscard]] bool is_spare_copy(LockEntryRef ref, const OpenEntry& entry,
                                   const VersionedSetpoints& newest) const;
  // From the newest open entry that has a reason. Without one there is only the holder's name.
  [[nodiscard]] LockDetails details_of(TurbineId turbine, LockId id) const;
  [[nodiscard]] auto entries_at(TurbineId turbine) const;

  const EventLoop& loop_;
  Ledger& ledger_;
  const Credentials& credentials_;
  std::map<LockEntryRef, OpenEntry> open_;
  std::set<LockEntryRef> ended_;
  std::set<LockEntryRef> displaced_;
  std::map<LockEntryRef, LaterHold> later_holds_;
  std::map<std::pair<TurbineId, LockId>, AskedLock> asked_;
  std::map<std::tuple<TurbineId, LockId, Generation>, Revision> last_unlocks_;
  std::map<std::pair<TurbineId, LockId>, Cycle> unlocked_in_;  // the highest
  std::map<std::tuple<TurbineId, LockId, GenerationId>, std::uint32_t> last_removed_;
  std::map<LockId, std::string> holders_;  // of every entry, open or not
};

}  // namespace tidal::gateway
