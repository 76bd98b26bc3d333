// Who has locked each turbine, why, and since when.
//
// A unit's state says whether its turbine is locked (core/unit/interlock.hpp). The ledger adds the
// text, and is one more copy for a unit that has lost its disks. An entry is written before its
// lock is requested, and is *open* until the request is refused or the lock removed. So when an
// outcome is unknown, the ledger errs towards a lock.
//
// The open entries are an observed-remove set (Shapiro and others, 2011): an ending names the very
// entries that it ends. So in whatever order entries arrive, no ending touches a later lock.
#pragma once

#include <set>

#include "gateway/accounts/credentials.hpp"
#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

struct LockDetails {
  std::string holder;
  std::string reason;  // empty if it has been lost
  std::optional<std::int64_t> since_utc_ms;
  Cycle cycle;  // in which it was asked for; zero if that is unknown
};

// One turbine's part in an entry.
struct LockEntryRef {
  TurbineId turbine = 0;
  LamportStamp stamp;

  friend constexpr auto operator<=>(const LockEntryRef&, const LockEntryRef&) = default;
};

// The locks that the unit or its turbine has reported.
std::set<LockId> reported_locks(const TurbineView& view);

class LockTable {
 public:
  LockTable(Ledger& ledger, const Credentials& credentials);

  // `settled` is called as by Ledger::append, within a second.
  LamportStamp open(std::span<const TurbineId> turbines, const LockDetails& details,
                    Ledger::Settled settled);
  void end(std::span<const LockEntryRef> entries);

  [[nodiscard]] std::vector<LockEntryRef> open_entries(TurbineId turbine, LockId id) const;
  [[nodiscard]] std::set<LockId> open_locks(TurbineId turbine) const;

  // The open locks that a deciding unit lacks because it has cold-started from older disks.
  [[nodiscard]] std::set<LockId> lost_locks(TurbineId turbine, const TurbineView& view) const;
  [[nodiscard]] std::set<TurbineId> turbines_with_open_locks() const;

  // Those reported, and while the unit is not deciding also those that are open.
  [[nodiscard]] std::set<LockId> locks_at(TurbineId turbine, const TurbineView& view) const;

  // From the newest open entry. Without one there is only the holder's name.
  [[nodiscard]] LockDetails details_of(TurbineId turbine, LockId id) const;

  // `locks_at` as a list of the objects that spec/openapi.json calls Lock. Null if there are none.
  [[nodiscard]] nlohmann::json json(TurbineId turbine, const TurbineView& view) const;

  // Like "locked by olga (oil change) and by erin (divers)", or "not locked".
  [[nodiscard]] std::string describe(TurbineId turbine, const std::set<LockId>& ids) const;

 private:
  void apply_lock(const LedgerEntry& entry);
  void apply_ending(const LedgerEntry& entry);
  [[nodiscard]] std::string holder_of(LockId id) const;
  [[nodiscard]] auto entries_at(TurbineId turbine) const;

  Ledger& ledger_;
  const Credentials& credentials_;
  std::map<LockEntryRef, LockDetails> open_;
  std::set<LockEntryRef> ended_;
  std::map<LockId, std::string> holders_;  // of every entry, open or not
};

}  // namespace tidal::gateway
