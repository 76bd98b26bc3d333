// A gateway's part in keeping a turbine from running on old disks; core/unit/seal.hpp has the
// unit's. For each turbine the witness keeps one *entry*: the last state that it saw on two of the
// unit's disks. After a cold start it vouches for a unit that is not behind that entry, and objects
// to one that is. It never changes a unit by itself, and tells other gateways nothing.
//
// A unit is behind if its mark is lower than the entry's. It is also behind if it does not descend
// from the entry (core/unit/ancestry.hpp), and lacks one of its locks, limits or other orders.
//
// If no disk of a unit has gone back, the unit is behind no entry, so after a power cut the site
// starts by itself. The gateways' disks may be empty, or as old as the unit's ancestry reaches.
//
// This class touches no file and no clock. Its shell loads the entries once, and then saves them:
//
//   witness.load(entries)                 until then it neither vouches nor objects
//   if (auto all = witness.next_save())   write them, sync, and call save_finished
#pragma once

#include <optional>
#include <vector>

#include "core/base/time.hpp"
#include "core/wire/frames.hpp"

namespace tidal::gateway {

struct WitnessEntry {
  Seal seal;
  VersionedSetpoints values;
  Hash law{};
  Cycle configured;
  // The holders that the unit has shown while it was behind, and that `values` lacks.
  Locks added;
  // It was made from an earlier release's ledger, so it has only locks, and they have no mark.
  bool is_inherited = false;
  // The cause of a stop that the turbine has latched. A unit that has gone back cannot tell that
  // its turbine's proof is from an old disk too (core/actuator/proof.hpp).
  StopCause latched = StopCause::none;
  // The highest top at which a latch, or an order to a unit that was behind, has been added.
  Mark added_at;
  Mark retuned_at;        // likewise, for a parameter that `seal` does not count
  HistoryPoint taken_in;  // of the state that the entry was made from
  HistoryPoint added_in;  // of the last state from which anything has been added since

  // Those of `added` and of `values`, as a unit would keep them.
  [[nodiscard]] Locks locks() const;

  friend bool operator==(const WitnessEntry&, const WitnessEntry&) = default;
};

using WitnessEntries = std::vector<WitnessEntry>;  // by turbine

// How far an entry has followed its unit.
struct CopiedState {
  GenerationId generation{};
  Revision revision;
  Cycle configured;

  [[nodiscard]] bool covers(const CopiedState& other) const {
    return generation == other.generation && revision >= other.revision &&
           configured >= other.configured;
  }
  friend bool operator==(const CopiedState&, const CopiedState&) = default;
};

class Witness {
 public:
  Witness(GatewayIndex self, GatewayIndex gateways) : self_(self), gateways_(gateways) {}

  // ---- For its shell ----

  // An empty disk gives no entries. A disk that cannot be read must not be taken for empty.
  void load(const WitnessEntries& entries);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }

  // All entries, if any has changed and no save is under way.
  std::optional<WitnessEntries> next_save();
  void save_finished(bool synced);

  // These two count the changes of entries. One is on disk once the second has reached the first.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] std::uint64_t saved_changes() const { return saved_changes_; }
  [[nodiscard]] bool has_save_failed() const { return has_save_failed_; }  // the last that ended
  [[nodiscard]] CopiedState on_disk(TurbineId turbine) const { return of(turbine).on_disk; }

  void set_utc(UtcTime utc, LocalTime now);

  // ---- For the link ----

  // The unit's state as a replica has just decided it. That is what testimonies are about.
  void on_decided(TurbineId turbine, const SealedState& state);
  // What a deciding replica has on its disk. An entry takes only what two of them have.
  void on_saved(NodeId replica, const SealedState& state);

  // The turbine's feedback, from the report that was last given to `on_decided`.
  void on_feedback(TurbineId turbine, const ActuatorFeedback& feedback);
  // A stop that needs a restart, as any replica reports it, and the seal on that replica's disk.
  void on_latch(TurbineId turbine, StopCause cause, const Seal& saved, LocalTime now);

  // What the unit has yet to be told, if anything.
  [[nodiscard]] std::optional<Testimony> testimony(TurbineId turbine, LocalTime now,
                                                   bool may_release = true) const;

  // UTC, as a mark. Zero if the shell has not set it.
  [[nodiscard]] Mark clock(LocalTime now) const;
  // The same for an order, which is later than the entry even if UTC is behind.
  [[nodiscard]] Mark clock_for(TurbineId turbine, LocalTime now) const;

  // ---- For an engineer ----

  // Whether the unit is held or owes this gateway, and is behind the entry.
  [[nodiscard]] bool objects(TurbineId turbine) const;
  [[nodiscard]] const WitnessEntry& entry(TurbineId turbine) const { return of(turbine).entry; }

  // The order that gives a unit to which this gateway objects the witnessed locks, and any stop or
  // lower limit. None if it has them all. A turbine that has lost a latch is switched off too,
  // since the latch comes back as `unproven`, and only this gateway may know its real cause.
  [[nodiscard]] std::optional<Change> retaking(TurbineId turbine) const;

  // Likewise for the law and its parameters, but for what has been set again since. The unit may
  // be unable to take these, so `confirm` does not insist on them.
  [[nodiscard]] std::optional<Hash> lost_law(TurbineId turbine) const;
  [[nodiscard]] std::optional<Change> lost_parameters(TurbineId turbine) const;

  // Whether it would run on a law or a parameter that may be older than the witnessed one.
  [[nodiscard]] bool would_run_outdated(TurbineId turbine) const;

  // Has the testimonies carry an engineer's confirmation, until the unit takes it or `until`
  // passes. False unless this generation is held, and there is nothing left to retake. A gateway
  // that has not loaded its entries can only leave itself out.
  bool confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out, LocalTime until);

  // Whether the unit has taken a confirmation from this gateway in its present generation.
  [[nodiscard]] bool was_confirmed(TurbineId turbine) const;

  [[nodiscard]] GatewayIndex self() const { return self_; }
  [[nodiscard]] GatewayIndex gateways() const { return gateways_; }

 private:
  struct Order {
    GenerationId generation{};
    std::uint8_t round = 0;
    GatewaySet left_out;
    LocalTime until;
  };

  struct Unit {
    WitnessEntry entry;
    CopiedState in_memory, being_saved, on_disk;
    SealedState decided;
    std::array<SealedState, replicas_per_unit> disks;
    std::optional<Order> order;
    StopCause latched = StopCause::none;  // as the turbine now shows
    GenerationId latch_dated_in{};
    bool has_objected = false;    // since this gateway started
    VersionedSetpoints recorded;  // the last that two disks had
    // Of the last saved state that owed this gateway and was not behind.
    std::optional<GenerationId> checked_generation;
    Mark checked_top;
  };

  [[nodiscard]] static bool lacks_the_latch(const Unit& unit);
  [[nodiscard]] bool is_behind(const SealedState& state, const Unit& unit) const;
  [[nodiscard]] bool has_forgotten_its_objection(const Unit& unit) const;
  void record(Unit& unit, const SealedState& state);
  Unit& at(TurbineId turbine);
  [[nodiscard]] const Unit& of(TurbineId turbine) const;

  GatewayIndex self_;
  GatewayIndex gateways_;
  bool is_loaded_ = false;
  bool has_save_failed_ = false;
  std::vector<Unit> units_;
  std::uint64_t changes_ = 0;
  std::uint64_t saved_changes_ = 0;
  std::optional<std::uint64_t> saving_;
  std::optional<Duration> utc_offset_;
  LocalTime utc_set_at_;
};

}  // namespace tidal::gateway
