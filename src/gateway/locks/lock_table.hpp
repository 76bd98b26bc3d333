// Who has locked each turbine, why, and since when.
//
// Only a unit says whether its turbine is locked (core/unit/interlock.hpp), and it knows a holder
// by a hash. The ledger adds the *text*: the holder's name, the reason and the date. A text has no
// authority, so one that is lost or left over locks and unlocks nothing.
//
// The texts are an observed-remove set (Shapiro and others, 2011): an ending names the very texts
// that it ends. So in whatever order entries arrive, no ending touches a later lock's. A lock's
// text is written before the lock is sent, in case the gateway dies. An unlock may overtake the
// lock and end that copy, so the text is written again once the unit has answered.
#pragma once

#include <set>

#include "gateway/accounts/credentials.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"
#include "gateway/link/witness.hpp"

namespace tidal::gateway {

struct LockText {
  std::string holder;
  std::string reason;  // empty if it has been lost
  std::optional<std::int64_t> since_utc_ms;
};

// One turbine's part in an entry of the ledger.
struct LockTextRef {
  TurbineId turbine = 0;
  LamportStamp stamp;

  friend constexpr auto operator<=>(const LockTextRef&, const LockTextRef&) = default;
};

// The locks that the unit or its turbine is known to have now.
std::set<LockId> reported_locks(const TurbineView& view);
bool confirms_lock(const TurbineView& view, LockId id);

// Whether the turbine may have locks that this gateway does not list.
inline bool are_locks_unknown(const TurbineView& view) {
  return view.state != TurbineState::retired && (!view.has_setpoints || view.awaits_locks);
}

class LockTable {
 public:
  LockTable(Ledger& ledger, const Credentials& credentials, const Witness& witness);

  std::vector<LockTextRef> add(std::span<const TurbineId> turbines, const LockText& text);
  // Replaces the texts that were `added` for an order, where that was not refused. `settled` is
  // called as by Ledger::append, within a second.
  void settle(std::span<const LockTextRef> added, const LockText& text, const Result& result,
              const Ledger::Settled& settled);
  void end(std::span<const LockTextRef> texts, const Ledger::Settled& settled = {});
  [[nodiscard]] std::vector<LockTextRef> texts_of(TurbineId turbine, LockId id) const;

  // Follows the units' locks, since a gateway that is cut off from the others gets no endings.
  void advance(const ArrayView& array, LocalTime now);

  // Those reported, and the witnessed ones of a unit that this gateway holds back.
  [[nodiscard]] std::set<LockId> locks_at(TurbineId turbine, const TurbineView& view) const;

  // The others that a unit had when it was last heard, if it is not heard now.
  [[nodiscard]] std::set<LockId> last_known_at(TurbineId turbine, const TurbineView& view) const;

  // A list of what spec/openapi.json calls Lock.
  [[nodiscard]] nlohmann::json json(TurbineId turbine, const TurbineView& view,
                                    const std::set<LockId>& ids) const;

  // Like "locked by olga (oil change) and by erin (divers)", or "not locked".
  [[nodiscard]] std::string describe(TurbineId turbine, const std::set<LockId>& ids) const;

  [[nodiscard]] const Witness& witness() const { return witness_; }

 private:
  // Where a lock came in its unit's history.
  struct LockDecision {
    GenerationId generation{};
    Revision revision;
    Cycle cycle;
  };

  struct OpenText {
    LockText text;
    LamportStamp first_written;
    std::optional<LockDecision> decision;
    std::optional<GenerationId> seen_in;  // the last in which this gateway saw the lock
    // The unit has been without the lock since. That lasts only for the generation, as a power cut
    // may undo an unlock that was not yet saved.
    bool is_removed = false;

    [[nodiscard]] bool is_later_than(const OpenText& other) const;
  };

  struct SeenLockChange {
    Cycle cycle;  // LockSet::changed
    LocalTime seen;
  };

  [[nodiscard]] const OpenText* latest_text(TurbineId turbine, LockId id) const;
  [[nodiscard]] bool may_be_outdated(TurbineId turbine, LockId id, Cycle changed) const;
  void apply_text(const LedgerEntry& entry);
  void apply_ending(const LedgerEntry& entry);
  // The newest that has a reason. Without one there is only the holder's name.
  [[nodiscard]] LockText text_of(TurbineId turbine, LockId id) const;
  [[nodiscard]] std::string holder_of(LockId id) const;

  Ledger& ledger_;
  const Credentials& credentials_;
  const Witness& witness_;
  std::map<LockTextRef, OpenText> open_;
  std::map<TurbineId, SeenLockChange> changes_;
  LocalTime next_review_ = LocalTime::min();
  std::set<LockTextRef> ended_;
  std::set<std::string> holders_;  // of every text, open or not
};

inline std::set<LockId> ids_of(const Locks& locks) { return {locks.begin(), locks.end()}; }

}  // namespace tidal::gateway
