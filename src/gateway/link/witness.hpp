// A gateway's part in keeping a turbine from running on old disks; core/unit/seal.hpp has the
// unit's. For each turbine the witness keeps one *entry*: the last state that it saw on two of the
// unit's disks. After a cold start it vouches for a unit that is not behind that entry, and objects
// to one that is. It never changes a unit by itself, and tells other gateways nothing.
//
// The rule: a unit has all that an entry has if it descends from the entry's generation, and has
// reached the entry's mark. With a lower mark it is behind. Any other unit is of a history that
// cannot be ordered against the entry, and is behind if it lacks anything that the entry has. So
// after a power cut the site starts by itself, and no wall clock has a say.
//
// An order is answered as saved only once this gateway's disk has it too: see `awaits_copy`.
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
  Mark latched_at;  // the highest mark at which that stop was seen, and in which generation
  GenerationId latched_in{};
  GenerationId generation{};  // whose marks `seal` counts
  // It has orders that `seal` does not count, since a unit took them while it was behind.
  bool is_merged = false;
  Mark retuned_at;  // the highest top at which such an order set a parameter

  // Those of `added` and of `values`, as a unit would keep them.
  [[nodiscard]] Locks locks() const;

  friend bool operator==(const WitnessEntry&, const WitnessEntry&) = default;
};

using WitnessEntries = std::vector<WitnessEntry>;  // by turbine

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

  // No answer waits for a disk that is absent or has failed: that is the loss of this one copy.
  void set_disk_works(bool works) { disk_works_ = works; }

  [[nodiscard]] bool has_saved_all() const { return saved_changes_ == changes_; }

  // ---- For the link ----

  // The unit's state as a replica has just decided it. That is what testimonies are about.
  void on_decided(TurbineId turbine, const SealedState& state);
  // What a deciding replica has on its disk. An entry takes only what two of them have.
  void on_saved(NodeId replica, const SealedState& state);

  // The turbine's feedback, from the report that was last given to `on_decided`.
  void on_feedback(TurbineId turbine, const ActuatorFeedback& feedback);
  // A stop that needs a restart, as any replica reports it, and the seal on that replica's disk.
  void on_latch(TurbineId turbine, StopCause cause, const Seal& saved);

  // What the unit has yet to be told, if anything.
  [[nodiscard]] std::optional<Testimony> testimony(TurbineId turbine, LocalTime now,
                                                   bool may_release = true) const;

  // A logical clock: a mark that is higher than any in the entry.
  [[nodiscard]] Mark clock_for(TurbineId turbine) const;

  // Whether this gateway's disk has yet to get that revision, or that law.
  [[nodiscard]] bool awaits_copy(TurbineId turbine, GenerationId generation,
                                 Revision revision) const;
  [[nodiscard]] bool awaits_copy(TurbineId turbine, Hash law) const;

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

  // The newest state of a unit that an entry has taken in.
  struct Copied {
    GenerationId generation{};
    Revision revision;
    Hash law{};
    friend bool operator==(const Copied&, const Copied&) = default;
  };

  struct Unit {
    Copied in_memory, being_saved, on_disk;
    WitnessEntry entry;
    SealedState decided;
    std::array<SealedState, replicas_per_unit> disks;
    std::optional<Order> order;
    StopCause latched = StopCause::none;  // as the turbine now shows
    bool has_objected = false;            // since this gateway started
    VersionedSetpoints recorded;          // the last that two disks had
    // Of the last saved state that owed this gateway and was not behind.
    std::optional<GenerationId> checked_generation;
    Mark checked_top;
  };

  [[nodiscard]] static bool lacks_the_latch(const Unit& unit);
  [[nodiscard]] bool descends_from(const SealedState& state, GenerationId generation) const;
  [[nodiscard]] bool is_behind(const SealedState& state, const Unit& unit) const;
  [[nodiscard]] bool has_forgotten_its_objection(const Unit& unit) const;
  void record(Unit& unit, const SealedState& state);
  Unit& at(TurbineId turbine);
  [[nodiscard]] const Unit& of(TurbineId turbine) const;

  GatewayIndex self_;
  GatewayIndex gateways_;
  bool is_loaded_ = false;
  std::vector<Unit> units_;
  std::uint64_t changes_ = 0;
  std::uint64_t saved_changes_ = 0;
  std::optional<std::uint64_t> saving_;
  bool disk_works_ = false;
};

}  // namespace tidal::gateway
