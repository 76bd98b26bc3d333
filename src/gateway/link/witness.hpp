// A gateway's part in keeping a turbine from running on old disks; core/unit/seal.hpp has the
// unit's. For each turbine the witness keeps one *entry*: the last state that it saw on two of the
// unit's disks. After a cold start it vouches for a unit that is not behind that entry, and objects
// to one that is. It never changes a unit by itself, and never guesses which history is the later:
//
//  1. A unit that descends from all that the entry was made of (core/unit/ancestry.hpp) is not
//     behind.
//  2. Any other is behind if its mark is lower, it lacks a restriction, or its law or a parameter
//     differs. A parameter that was set in the present hold is the later.
//  3. A confirmation unites the locks, stops and limits. It retakes a law or a parameter only where
//     that surely replaces no later order. Otherwise it needs the engineer's choice.
//
// It also objects if the turbine has lost a latched stop (watched_latch.hpp).
//
// If no disk of a unit has gone back, the unit is behind no entry, so after a power cut the site
// starts by itself. The gateways' disks may be empty, or as old as the unit's ancestry and the
// links of descent (descent_links.hpp) reach.
//
// A gateway with no entry for a turbine would vouch for anything. So it first asks the other
// gateways, and starts as a copy of the one that has seen most
// (gateway/locks/witness_handover.hpp).
//
// This class touches no file and no clock. Its shell loads the entries once, and then saves them:
//
//   witness.load(entries)                 until then it neither vouches nor objects
//   if (auto some = witness.next_save())  write them, sync, and call save_finished
#pragma once

#include <optional>
#include <vector>

#include "core/base/time.hpp"
#include "core/wire/frames.hpp"
#include "gateway/link/descent_links.hpp"
#include "gateway/link/ended_stops.hpp"
#include "gateway/link/watched_latch.hpp"

namespace tidal::gateway {

struct WitnessEntry {
  Seal seal;
  VersionedSetpoints values;
  Hash law{};
  Cycle configured;
  // The holders that the unit has shown while it was behind, or has yet to save, and that `values`
  // lacks.
  Locks added;
  // It was made from an earlier release's ledger, so it has only locks, and they have no mark.
  bool is_inherited = false;
  StopCause latched = StopCause::none;  // as WatchedLatch::cause
  Mark added_at;                        // stored, but unused
  Mark retuned_at;                      // likewise
  HistoryPoint taken_in;                // of the state that the entry was made from
  HistoryPoint added_in;  // of the last state from which anything has been added since

  // Those of `added` and of `values`, as a unit would keep them.
  [[nodiscard]] Locks locks() const;

  friend bool operator==(const WitnessEntry&, const WitnessEntry&) = default;
};

using WitnessEntries = std::vector<WitnessEntry>;  // by turbine

// The ancestors that a generation had by this point.
struct Lineage {
  HistoryPoint of;
  Ancestry ancestry;

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

// Stored beside an entry. Earlier releases had it in another file, so it may be missing or of
// another time.
struct WitnessNote {
  Lineage lineage;  // of `taken_in`
  LatchNote latch;
  Since<13, Format> format{};     // as Witness::highest_format
  Since<13, Cycle> resumption{};  // see Recollection

  friend bool operator==(const WitnessNote&, const WitnessNote&) = default;
};

using WitnessNotes = std::vector<WitnessNote>;  // by turbine

// All that a gateway keeps of one turbine, as it travels to another.
struct WitnessCopy {
  WitnessEntry entry;
  WitnessNote note;
};

using WitnessCopies = std::vector<WitnessCopy>;  // by turbine
using WitnessChanges = std::vector<std::pair<TurbineId, WitnessCopy>>;

// Whether nothing would be lost with `own`, while another gateway has `other`. That holds if the
// other has followed the unit past all that `own` was made of, or has all the same restrictions.
bool covers(const WitnessCopy& other, const WitnessCopy& own);

// Which law and parameters a confirmation keeps, where the unit's differ from the entry's.
enum class Keep : std::uint8_t { surely_later, witnessed, present };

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
  void load(const WitnessEntries& entries, const WitnessNotes& notes = {});
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }

  // All that is not known to be on the disk, if any entry has changed and no save is under way.
  std::optional<WitnessChanges> next_save();
  void save_finished(bool synced);

  // A shell that can reach the other gateways calls this before `load`. It then gives each one's
  // entries to `take_copies`, for as long as any turbine `began_empty`.
  void expect_copies();
  [[nodiscard]] GatewaySet uncopied() const { return uncopied_; }
  [[nodiscard]] bool began_empty(TurbineId turbine) const { return of(turbine).began_empty; }
  void take_copies(GatewayIndex from, const WitnessCopies& copies);
  [[nodiscard]] WitnessCopy copy_of(TurbineId turbine) const;

  // These two count the changes of entries. One is on disk once the second has reached the first.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] std::uint64_t saved_changes() const { return saved_changes_; }
  [[nodiscard]] bool has_save_failed() const { return has_save_failed_; }  // the last that ended
  [[nodiscard]] CopiedState on_disk(TurbineId turbine) const { return of(turbine).on_disk; }

  void set_utc(UtcTime utc, LocalTime now);

  // What the units' last cold starts have added to the links. Every gateway should be given them.
  std::vector<std::pair<TurbineId, DescentLink>> take_new_links();
  void add_link(TurbineId turbine, const DescentLink& link) { at(turbine).links.add(link); }
  // Likewise for the stops that have ended.
  std::vector<std::pair<TurbineId, EndedStop>> take_new_ends();
  void add_end(TurbineId turbine, const EndedStop& end);

  // ---- For the link ----

  // The unit's state as a replica has just decided it. That is what testimonies are about.
  void on_decided(TurbineId turbine, const SealedState& state);
  // What a deciding replica has on its disk. An entry takes only what two of them have.
  void on_saved(NodeId replica, const SealedState& state);
  // A frame that was overtaken must be dropped unless this holds, or it would replace later news.
  [[nodiscard]] bool is_present(TurbineId turbine, GenerationId generation) const {
    return of(turbine).decided.values.generation_id == generation;
  }

  // A report with a current sample. If its replica is deciding, call `on_decided` first.
  void on_sample(TurbineId turbine, const Report& report, bool is_deciding);
  // A replica is unheard, so another gateway may see what this one does not.
  void on_silence(TurbineId turbine) { at(turbine).latch.note_silence(); }

  // What the unit has yet to be told, if anything.
  [[nodiscard]] std::optional<Testimony> testimony(TurbineId turbine, LocalTime now,
                                                   bool may_release = true) const;

  // UTC as a mark, for the unit's seal. Zero if the shell has not set it. No rule here reads it.
  [[nodiscard]] Mark clock(LocalTime now) const;

  // The highest that the unit has been seen to have saved, or zero if that is only the first.
  [[nodiscard]] Format highest_format(TurbineId turbine) const { return of(turbine).format; }
  // Keeps a cycle that the unit has not reached, as its replicas do
  // (core/clock/reserved_cycles.hpp).
  void reserve_cycles(TurbineId turbine, Cycle reached, Duration cycle_length);
  [[nodiscard]] Recollection recollection(TurbineId turbine) const;

  // ---- Latched stops ----

  [[nodiscard]] const WatchedLatch& latch(TurbineId turbine) const { return of(turbine).latch; }
  // As WatchedLatch::hear.
  void on_cause(TurbineId turbine, GatewayIndex gateway, Cycle since, StopCause cause);
  // Those that may know of an earlier cause of an `unproven` stop, and have yet to say so.
  [[nodiscard]] GatewaySet awaited_for_a_cause(TurbineId turbine) const;

  // The answer to the deciding replica's report that `on_sample` has just had, if that asks for one
  // and this gateway can tell.
  [[nodiscard]] std::optional<RunCheck> check_run(TurbineId turbine, const Report& report) const;
  // The turbine has lost a latch, and its unit takes no objection. A request must restore it.
  [[nodiscard]] bool runs_without_its_latch(TurbineId turbine) const;

  // ---- For an engineer ----

  // Whether the unit is held or owes this gateway, and is behind the entry or has lost a latch.
  [[nodiscard]] bool objects(TurbineId turbine) const;
  [[nodiscard]] const WitnessEntry& entry(TurbineId turbine) const { return of(turbine).entry; }

  // False if it has not read its disk, or no longer knows why it objected to the unit.
  [[nodiscard]] bool can_speak_for_itself(TurbineId turbine) const;

  // The order that gives a unit to which this gateway objects the witnessed locks, and any stop or
  // lower limit. None if it has them all. A turbine that has lost a latch is switched off too,
  // since the latch comes back as `unproven`, and only this gateway may know its real cause.
  [[nodiscard]] std::optional<Change> retaking(TurbineId turbine) const;

  // Likewise for the law and its parameters. With Keep::witnessed, these are all that differ.
  [[nodiscard]] std::optional<Hash> lost_law(TurbineId turbine,
                                             Keep keep = Keep::surely_later) const;
  [[nodiscard]] std::optional<Change> lost_parameters(TurbineId turbine,
                                                      Keep keep = Keep::surely_later) const;

  // Has the testimonies carry an engineer's confirmation, until the unit takes it or `until`
  // passes. False unless this generation is held, there is nothing left to retake, and no law or
  // parameter differs that the engineer does not keep. A gateway that cannot speak for itself
  // must be among those that are left out.
  bool confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out, LocalTime until,
               Keep keep = Keep::surely_later);
  // Ends the confirmation that was given this `until`, before its time.
  void withdraw(TurbineId turbine, LocalTime until, LocalTime now);

  // Whether the unit has yet to take the last confirmation, and that has not run out.
  [[nodiscard]] bool is_confirming(TurbineId turbine, LocalTime now) const;

  [[nodiscard]] GatewayIndex self() const { return self_; }
  [[nodiscard]] GatewayIndex gateways() const { return gateways_; }

 private:
  struct Order {
    GenerationId generation{};
    std::uint8_t round = 0;
    GatewaySet left_out;
    LocalTime until;
    Keep keep = Keep::surely_later;
  };

  struct Unit {
    WitnessEntry entry;
    CopiedState in_memory, being_saved, on_disk;
    bool is_unsaved = false;  // it is in `unsaved_`
    // For each disk that holds `decided`, if the entry was made of that and the unit owes nothing.
    std::array<bool, replicas_per_unit> is_recorded{};
    SealedState decided;
    std::array<SealedState, replicas_per_unit> disks;
    std::optional<Order> order;
    WatchedLatch latch;
    EndedStops ended;
    Lineage of_entry, of_present;
    DescentLinks links;
    GenerationId linked{};           // the last whose ancestry was noted
    std::vector<DescentLink> noted;  // from that, and not yet among the links
    Format format = 0;
    Cycle resumption;
    bool began_empty = true;      // its disk had no entry
    bool is_copied = false;       // the entry is another gateway's, and no state has replaced it
    bool has_objected = false;    // since this gateway started
    GenerationId reported_in{};   // the last of which a deciding replica has reported
    GenerationId stopped_in{};    // the last that has shown a stop which was an order
    VersionedSetpoints recorded;  // the last that two disks had
    // Of the last saved state that owed this gateway and was not behind.
    std::optional<GenerationId> checked_generation;
    Mark checked_top;
  };

  [[nodiscard]] static bool lacks_the_stop(const SealedState& state, const Unit& unit);
  [[nodiscard]] bool is_on_history_of_latch(const Unit& unit) const;
  [[nodiscard]] bool has_lost_latch(const Unit& unit) const;
  [[nodiscard]] bool has_only_gone_back(const Unit& unit) const;
  [[nodiscard]] bool is_ready_to_confirm(TurbineId turbine, Keep keep) const;
  static void look_for_an_end(Unit& unit);
  void update_latch(Unit& unit, const auto& update);
  [[nodiscard]] bool is_behind(const SealedState& state, const Unit& unit) const;
  [[nodiscard]] bool has_forgotten_its_objection(const Unit& unit) const;
  bool add_unsaved_locks(Unit& unit) const;
  static void note_descent(Unit& unit);
  [[nodiscard]] bool awaits_a_copy(const Unit& unit, GatewaySet left_out = {}) const;
  void take_copy(TurbineId turbine, const WitnessCopy& copy);
  void record_again(TurbineId turbine);
  [[nodiscard]] static WitnessNote note_of(const Unit& unit);
  void record(Unit& unit, const SealedState& state);
  void note_change(Unit& unit);
  void include_in_next_save(Unit& unit);
  Unit& at(TurbineId turbine);
  [[nodiscard]] const Unit& of(TurbineId turbine) const;

  GatewayIndex self_;
  GatewayIndex gateways_;
  bool is_loaded_ = false;
  bool has_save_failed_ = false;
  GatewaySet uncopied_;
  std::vector<Unit> units_;
  Unit unheard_;  // stands for any beyond those
  std::uint64_t changes_ = 0;
  std::uint64_t saved_changes_ = 0;
  std::optional<std::uint64_t> saving_;
  std::vector<TurbineId> unsaved_;
  std::vector<TurbineId> being_saved_;
  std::optional<Duration> utc_offset_;
};

}  // namespace tidal::gateway
