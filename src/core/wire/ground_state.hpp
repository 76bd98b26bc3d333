// What a unit agrees on, besides its law's own state. Kopetz calls the two together the ground
// state: all that a node needs to be reintegrated at the boundary between two cycles. This part is
// bounded and fits one frame. core/unit/state_machine.hpp says how it changes.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/base/bounded.hpp"
#include "core/base/hash.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/control/signals.hpp"
#include "core/schedule/tdma.hpp"

namespace tidal {

// What operators have ordered.
struct Orders {
  Setpoints setpoints;
  Cycle released_stop;  // names the one latched stop that may be lifted, by the cycle it began in

  friend bool operator==(const Orders&, const Orders&) = default;
};

using Locks = Bounded<LockId, limits::locks>;

// Before format 12 a holder's id was only this, and a lock from then keeps it.
constexpr LockId short_id_of(LockId id) { return LockId{static_cast<std::uint32_t>(id)}; }
constexpr bool is_same_holder(LockId one, LockId other) {
  return one == other || one == short_id_of(other) || short_id_of(one) == other;
}

// Who has locked the turbine; see core/unit/interlock.hpp.
struct LockSet {
  Cycle changed;  // by the last lock or unlock. It orders the copies, even across cold starts
  Locks held;

  [[nodiscard]] bool is_locked() const { return !held.empty(); }
  [[nodiscard]] bool holds(LockId id) const {
    return std::ranges::any_of(held, [&](LockId each) { return is_same_holder(each, id); });
  }
  friend bool operator==(const LockSet&, const LockSet&) = default;
};
template <>
inline constexpr bool is_sparse<LockSet> = true;

struct GatewaySet {
  std::uint8_t bits = 0;
  static_assert(limits::gateways <= 8);

  static constexpr GatewaySet first(std::size_t count) {
    return {static_cast<std::uint8_t>((1U << count) - 1)};
  }
  [[nodiscard]] bool empty() const { return bits == 0; }
  [[nodiscard]] bool contains(GatewayIndex gateway) const { return (bits >> gateway & 1U) != 0; }
  [[nodiscard]] GatewaySet without(GatewaySet others) const {
    return {static_cast<std::uint8_t>(bits & ~others.bits)};
  }
  void insert(GatewayIndex gateway) { bits |= static_cast<std::uint8_t>(1U << gateway); }
  void erase(GatewayIndex gateway) { bits &= static_cast<std::uint8_t>(~(1U << gateway)); }
  friend bool operator==(GatewaySet, GatewaySet) = default;
};

// Lets a gateway tell whether a unit's disks have gone back; see core/unit/seal.hpp.
struct Seal {
  Mark top;
  // The gateways that have yet to check a cold start, and for each the top of the oldest such.
  GatewaySet owed_to;
  std::array<Mark, limits::gateways> owed{};
  GatewaySet spoken_for;  // a confirmation at another gateway has raised what these are owed
  // A bit for each parameter that people have set since the oldest cold start that is owed, and the
  // top of the first.
  std::uint8_t retuned = 0;
  Mark first_retuned;
  // Those of them that were set since the last hold began, and a top that all earlier ones precede.
  std::uint8_t newly_retuned = 0;
  Mark retuned_by;
  bool has_switched_law = false;  // since the oldest cold start that is owed
  // The rest is about the last hold, and begins anew with each cold start.
  bool is_held = false;
  std::uint8_t round = 0;  // which each testimony must name
  GatewaySet vouched;      // or were left out
  GatewaySet objected;

  static constexpr int rounds_per_hold = 16;
  [[nodiscard]] std::uint8_t hold_number() const { return round / rounds_per_hold; }
  [[nodiscard]] bool owes(GatewayIndex gateway) const { return owed_to.contains(gateway); }
  // As far as this gateway is concerned, nothing up to here has been lost.
  [[nodiscard]] Mark mark_for(GatewayIndex gateway) const {
    return owes(gateway) ? owed[gateway] : top;
  }
  [[nodiscard]] bool owes_any() const { return !owed_to.empty(); }
  friend bool operator==(const Seal&, const Seal&) = default;
};

struct HistoryPoint {
  GenerationId generation{};
  Mark top;  // of the seal

  friend bool operator==(HistoryPoint, HistoryPoint) = default;
};

// Where a generation comes from; see core/unit/ancestry.hpp.
struct Ancestry {
  Mark forgotten_top;  // the highest of the points that have made room for later ones
  Bounded<HistoryPoint, limits::ancestors> points;  // oldest first
  // A bit for each point that a confirmation has joined. The others were the unit's own states.
  Since<13, std::uint8_t> joined{};
  // A bit for each point from which a start was forced; see core/unit/cold_start.hpp.
  std::uint8_t overridden = 0;
  static_assert(limits::ancestors <= 8);

  friend bool operator==(const Ancestry&, const Ancestry&) = default;
};
template <>
inline constexpr bool is_sparse<Ancestry> = true;

// The last cycle in which an engineer's order may take effect. The replica that gets the order from
// a gateway sets it, and it then goes with the order to the leader and into the log.
using OrderExpiry = Since<13, std::optional<Cycle>>;

inline bool has_lapsed(const OrderExpiry& expiry, Cycle now) {
  return now > expiry.value.value_or(now);
}

// An engineer's word that the unit may run as it now is.
struct Confirmation {
  Seal witnessed;  // if the gateway objects; the engineer has retaken what the unit lacked
  GatewaySet left_out;
  bool has_lost_latch = false;  // the turbine lacks one that the objecting gateway has seen
  HistoryPoint witnessed_at;
  OrderExpiry expiry{};
};

// What one gateway says of a unit that is held, or that owes it.
struct Testimony {
  GenerationId generation{};
  std::uint8_t round = 0;
  GatewayIndex gateway = 0;
  GatewayIndex gateways = 0;  // how many the site has
  Mark clock;
  bool objects = false;     // or else it vouches, unless this is a confirmation
  bool keeps_held = false;  // it finds nothing lost, but the turbine lacks its export share
  std::optional<Confirmation> confirmation;
};

// As Change::export_share_w: lifts the share.
inline constexpr std::int32_t no_export_share = INT32_MAX;

// What one request alters. The rest stays as it is.
struct Change {
  std::optional<std::int32_t> power_limit_w;
  std::optional<std::int32_t> speed_limit_urad_s;
  std::optional<bool> run;
  std::optional<Cycle> release_stop;
  Tuning tuning{};        // a zero leaves that parameter as it is
  LawFamily tuned_for{};  // if that is not the setpoints' own, their tuning is dropped first
  std::optional<std::int32_t> export_share_w;
  Locks lock;                    // only with a stop
  std::optional<LockId> unlock;  // never with a lock or a start
  bool displaces = false;        // restores a lost `lock`, if need be at the cost of older holders
  // An engineer retakes it in the hold of this number. A late copy must undo no unlock.
  std::optional<std::uint8_t> only_in_hold;
  std::optional<ExportOrder> export_order;  // of the share. It never replaces a higher one's

  friend bool operator==(const Change&, const Change&) = default;
};

// Names a gateway's claim of an idempotency key (gateway/link/key_table.hpp), and orders that
// gateway's claims. Zero for none.
struct ClaimId {
  std::uint64_t value = 0;
  static constexpr unsigned number_bits = 24;

  static constexpr ClaimId of(Cycle made_in, std::uint32_t number) {
    return {made_in.value << number_bits | number % (1U << number_bits)};
  }
  [[nodiscard]] Cycle made_in() const { return {value >> number_bits}; }
  friend constexpr auto operator<=>(ClaimId, ClaimId) = default;
};

// Goes with a request that has an idempotency key, so that a key applies once even if the gateways
// are cut off from each other.
struct KeyCheck {
  std::uint8_t gateway = 0;
  bool alone = false;  // the gateway was isolated: it could not tell all the others of this key
  Cycle shared_until;  // it knows of every key that another gateway had used by this cycle
  // A stop whose key is unchecked, and that applies only while its `known_stop` is the last.
  bool needs_known_stop = false;
  ClaimId claim;
};

// Applies at most once however often it is sent, and never after its expiry.
struct Request {
  RequestId id{};
  Cycle expiry;
  Change change;
  Cycle start;                   // it is in force no earlier; zero for as soon as may be
  std::optional<Revision> seen;  // it is refused if a value that it names has been set since
  std::optional<KeyCheck> key;
  StopId known_stop{};     // saved before the request reached a gateway; the only one it can undo
  GenerationId seen_in{};  // the generation of `seen`, if the sender knows it
  std::optional<Mark> clock;    // the gateway's UTC, for a unit that is held
  Since<13, bool> only_stop{};  // the limits beside its stop are no longer wanted
  // A stop that the turbine had latched, and has lost. The unit makes it latch again.
  Since<13, std::optional<StopId>> lost_latch{};
  Since<rehearsal_format, bool> unused{};  // makes it longer in a rehearsal
};

// Why a unit has taken a request's stop without the limits beside it. The last two leave out only
// that one of two limits, since a held unit takes the other.
enum class Omission : std::uint8_t {
  none,
  overdue,
  held,
  held_power_limit,
  held_speed_limit,
  last = held_speed_limit,
};

// Never zero. Two stops of one cycle share a name.
constexpr StopId stop_id_of(Cycle cycle) {
  return static_cast<StopId>(cycle.value % UINT32_MAX + 1);
}

// Orders the saved copies of one unit's setpoints.
struct Version {
  Cycle generation;  // the cycle in which the unit last cold-started
  Revision revision;

  friend constexpr auto operator<=>(const Version&, const Version&) = default;
};

struct DiskVersion {
  Version setpoints;
  Mark seal;
  Cycle configuration;
  Cycle assignment;
  std::uint16_t turbine_runs = 0;
  Cycle ceiling;
  bool is_move_seated = false;  // the last one that was decided
  // NOLINTNEXTLINE(readability-implicit-bool-conversion): the compiler's own comparison does that
  friend constexpr auto operator<=>(const DiskVersion&, const DiskVersion&) = default;
};

// The setpoints as one revision left them.
struct VersionedSetpoints {
  Version version;
  Setpoints setpoints;
  Cycle start;
  LockSet locks;
  GenerationId generation_id{};
  bool has_restarted = false;
  ExportOrder export_order{};

  friend bool operator==(const VersionedSetpoints&, const VersionedSetpoints&) = default;
};

// What a gateway witnesses.
struct SealedState {
  Seal seal;
  VersionedSetpoints values;
  Hash law{};
  Cycle configured;   // the `since` of the Configuration that names it
  Ancestry ancestry;  // only while the unit owes a gateway

  [[nodiscard]] HistoryPoint point() const { return {values.generation_id, seal.top}; }
};

// Proof that a request became a revision. The state has many, so they are small.
struct Receipt {
  RequestId request{};
  std::uint8_t start_low_byte = 0;  // SetpointState::start_of knows the rest
};

// The revisions that last set each value. Parameters are tuned together, so they count as one.
struct LastSet {
  Revision power_limit;
  Revision speed_limit;
  Revision run;
  Revision tuning;
  Revision export_share;
};

// When keyed requests were last taken from isolated gateways.
struct IsolatedUse {
  std::uint8_t gateway = 0;  // the latest such
  Cycle latest;
  Cycle latest_of_others;

  [[nodiscard]] Cycle latest_but_for(std::uint8_t one) const {
    return one == gateway ? latest_of_others : latest;
  }
  friend bool operator==(const IsolatedUse&, const IsolatedUse&) = default;
};

// The last use of a key, isolated or not.
struct KeyUse {
  std::uint8_t gateway = 0;
  Cycle latest;
  std::array<ClaimId, limits::gateways> claims{};  // each gateway's newest that has been used
  Cycle leapt_to;  // by the last leap of the cycles, which makes a use look older than it is

  static KeyUse of(const KeyCheck& key, Cycle cycle) {
    KeyUse use{key.gateway, cycle};
    if (key.gateway < limits::gateways) use.claims[key.gateway] = key.claim;
    return use;
  }
  [[nodiscard]] KeyUse merged_with(const KeyUse& other) const {
    KeyUse both = other.latest > latest ? other : *this;
    std::ranges::transform(claims, other.claims, both.claims.begin(), std::ranges::max);
    both.leapt_to = std::max(leapt_to, other.leapt_to);
    return both;
  }
  friend bool operator==(const KeyUse&, const KeyUse&) = default;
};
template <>
inline constexpr bool is_sparse<KeyUse> = true;

enum class StopCause : std::uint8_t {
  none,
  no_majority,  // a lone replica asked for it
  watchdog,     // nobody was left to ask
  overspeed,
  bad_sensor,
  faulty_law,
  unproven,       // the turbine restarted with no proof that it had no stop
  turbine_fault,  // one that it reports by itself, such as a leak
  untested,       // a real turbine with no proof test: see core/sensors/proof_test.hpp
  last = untested,
};

constexpr bool is_trip(StopCause cause) {
  return cause == StopCause::overspeed || cause == StopCause::bad_sensor ||
         cause == StopCause::faulty_law || cause == StopCause::turbine_fault ||
         cause == StopCause::untested;
}

// Names one run of a turbine, from a start to the next. It is random, and zero means none.
enum class RunId : std::uint32_t {};

// No run has this id. A unit names it to make its turbine latch a stop that both had lost.
inline constexpr RunId refuted_run{UINT32_MAX};

constexpr RunId run_id_of(Incarnation turbine) {
  return static_cast<RunId>(static_cast<std::uint64_t>(turbine) % (UINT32_MAX - 1) + 1);
}

template <>
inline constexpr bool is_sparse<TestNumber> = true;

// The last run of its turbine that a unit has seen; see core/actuator/proof.hpp.
struct TurbineRun {
  RunId id{};
  // Of the runs, proof tests and automatic restarts of this generation. It orders the saved copies.
  std::uint16_t count = 0;
};

// The last stop that the unit has ended by itself, for the audit trail.
struct LastAutomaticRestart {
  std::uint32_t number = 0;  // of all that it has ever made
  Cycle cycle;
  StopCause cause = StopCause::none;

  friend bool operator==(const LastAutomaticRestart&, const LastAutomaticRestart&) = default;
};
template <>
inline constexpr bool is_sparse<LastAutomaticRestart> = true;

// Which host runs each replica of a unit.
struct Assignment {
  Cycle since;  // when a replica last moved. While it is zero, the schedule's hosts apply
  UnitHosts hosts{};

  friend bool operator==(const Assignment&, const Assignment&) = default;
};

// What a unit is made of. It changes as core/unit/reconfiguration.hpp describes.
struct Configuration {
  Cycle since;  // when it was decided, which orders all of one unit's
  Assignment assignment;
  Hash law{};         // see core/control/installed_law.hpp
  Format format = 0;  // in which the state is hashed, saved and sent within the unit
  Since<rehearsal_format, bool> unused{};  // makes a rehearsal's frames and stores differ

  friend bool operator==(const Configuration&, const Configuration&) = default;
};

// A replica whose move is decided, but who is not yet seated.
struct Newcomer {
  ReplicaIndex replica = 0;
  HostId old_host = no_host;
};

// The part of the state that cannot be recomputed, and so the part that goes to disk.
struct SetpointState {
  Version version;
  Orders in_force;
  // These end at the newest revision and run oldest first, so they need no number.
  Bounded<Receipt, limits::receipts> receipts;
  Cycle newest_start;   // of the newest revision
  Cycle dropped_start;  // of the newest whose receipt is gone
  LastSet last_set;
  StopId last_stop{};  // the newest, even if it found the turbine stopped or has been lifted
  IsolatedUse isolated_use;
  Configuration configuration;
  std::uint32_t restarts = 0;  // of the turbine, by operators
  LockSet locks;
  GenerationId generation_id{};
  bool has_restarted = false;  // this is not the unit's first generation
  ExportOrder export_order{};  // of the newest share
  TurbineRun turbine_run;
  Seal seal;
  std::optional<Newcomer> newcomer;
  Ancestry ancestry;
  Since<13, StopId> relatched{};  // the last stop that the turbine was made to latch again
  // From a revision's entry to its start; see core/unit/in_force.hpp.
  Since<13, std::uint8_t> delay_cycles{};
  TestNumber
      last_test{};  // the last proof test that was begun; see core/actuator/device_control.hpp
  // The automatic restarts that count against the last day, oldest first.
  Bounded<Cycle, RestartRules::most_per_day> counted_restarts{};
  LastAutomaticRestart last_automatic_restart{};

  [[nodiscard]] Cycle start_of(const Receipt& receipt) const {
    return newest_start - static_cast<std::uint8_t>(newest_start.value - receipt.start_low_byte);
  }
  [[nodiscard]] Revision last_without_receipt() const {
    return version.revision - std::ssize(receipts);
  }
  [[nodiscard]] VersionedSetpoints newest_setpoints() const {
    return {version,       in_force.setpoints, newest_start, locks,
            generation_id, has_restarted,      export_order};
  }
  [[nodiscard]] Ancestry ancestry_to_check() const {
    return seal.owes_any() ? ancestry : Ancestry{};
  }
  [[nodiscard]] SealedState sealed() const {
    return {seal, newest_setpoints(), configuration.law, configuration.since, ancestry_to_check()};
  }
};

// Whose store it is. A site's id is zero if its config names none.
struct StoreOwner {
  std::uint32_t site = 0;
  TurbineId turbine = 0;

  [[nodiscard]] bool may_be(const StoreOwner& other) const {
    return turbine == other.turbine && (site == other.site || site == 0 || other.site == 0);
  }
  friend bool operator==(const StoreOwner&, const StoreOwner&) = default;
};

// The last few generations that a replica knew of before its present one, oldest first.
using EarlierGenerations = Bounded<GenerationId, 4>;

// The generation that a replica held last before its present one, and that one. Zero for none.
using RecentGenerations = std::array<GenerationId, 2>;

struct KeyedStop {
  RequestId receipt{};
  Revision revision;
  Cycle start;

  friend bool operator==(const KeyedStop&, const KeyedStop&) = default;
};

// What one replica has seen of idempotency keys; see core/unit/revision_log.hpp.
struct UsedKeys {
  KeyUse last_use;
  Bounded<KeyedStop, limits::keyed_stops> stops;  // of its present generation, oldest first

  friend bool operator==(const UsedKeys&, const UsedKeys&) = default;
};

// All that a replica saves.
struct DiskState {
  SetpointState setpoint_state;
  Assignment assignment;  // as announced. During a move, the one in `setpoint_state` is ahead
  // While the turbine cannot save its own: a cycle that it has not reached. See cycle_lease.hpp.
  Cycle ceiling;
  std::optional<StoreOwner> owner;  // written and checked by the shell
  EarlierGenerations earlier_generations;
  UsedKeys used_keys;
  // A cycle that the unit has not reached. Time resumes there if no running clock has kept it.
  Cycle resumption;
  // An earlier write with this assignment was synced, whether or not this one has been.
  Since<13, bool> was_assignment_synced{};
  Duration lead{};  // of the unit's cycles over its group's clock

  [[nodiscard]] DiskVersion version() const {
    return {setpoint_state.version,
            setpoint_state.seal.top,
            setpoint_state.configuration.since,
            assignment.since,
            setpoint_state.turbine_run.count,
            ceiling,
            setpoint_state.configuration.assignment.since != Cycle{} && !setpoint_state.newcomer};
  }
};

struct Member {
  Incarnation incarnation{};  // the last of this replica that the log has named
  bool present = false;       // its vote matched one of the last two pairs
  bool matched = false;       // the last one
  Cycle stable_since;         // present and not deposed
};

// Stands for whoever made a drain; zero for nobody. Only gateways interpret it.
enum class DrainOwner : std::uint16_t {};

// The one host of a unit that engineers may take out of service. Its replica votes as before, but
// leads only if nobody else can. If a spare is idle, the replica is *evacuated*: it moves there,
// and returns once the drain has ended.
struct Drain {
  std::optional<ReplicaIndex> replica;  // while it runs on the drained host
  Cycle since;                          // when this was last decided
  DrainOwner owner{};
  std::optional<HostId> host;
  bool in_place = false;                        // the engineer wants no spare to be used
  std::optional<ReplicaIndex> evacuated;        // from the decision to move it until it is back
  Since<13, std::uint32_t> owner_rest{};        // more bits of the owner
  Since<13, std::uint8_t> evacuated_earlier{};  // a bit for each other that has yet to return

  [[nodiscard]] bool is_evacuated(ReplicaIndex index) const {
    return evacuated == index || (evacuated_earlier.value >> index & 1U) != 0;
  }
  // The drained host's replica, wherever that runs.
  [[nodiscard]] std::optional<ReplicaIndex> subject() const {
    return replica || !host ? replica : evacuated;
  }
  [[nodiscard]] bool has_emptied_host() const { return host && !replica; }
};

// Counts only against the Drain that its sender saw, so one that is late, repeated or overtaken by
// another engineer's does nothing.
struct DrainOrder {
  // With a host and no replica, it drains a host that the unit does not use. With neither, it ends
  // the drain.
  std::optional<ReplicaIndex> replica;
  Cycle seen;
  DrainOwner owner{};
  std::optional<HostId> host;  // by default the one that runs the replica
  bool in_place = false;
  Since<13, std::uint32_t> owner_rest{};
  OrderExpiry expiry{};
};

using Incarnations = std::array<Incarnation, replicas_per_unit>;  // by index

struct Membership {
  std::array<Member, replicas_per_unit> members;
  ReplicaIndex leader = 0;
  Drain drain;
};

// The law that a unit runs.
struct LawState {
  Hash fingerprint{};
  // It stays off until the turbine is restarted, or the law replaced.
  LawFault fault = LawFault::none;
  // The law's state may hold a stop that the turbine has yet to latch, so it must not be erased.
  bool may_hold_stop = false;
  // Only in a base: the digest of that state, if a member still has it. See state_machine.hpp.
  Hash kept{};
};

// A gateway's lease of export capacity to one turbine; see core/unit/export_allowance.hpp.
struct Allowance {
  std::int32_t power_w = 0;
  Cycle until;  // its last cycle
  std::uint32_t priority = 0;
  ExportOrder order{};  // that it serves
  // For this long after it lapses, a higher share is not yet used, so that the others can shed.
  std::uint16_t hold_cycles = 0;
  std::int32_t ramp_left_kw = 0;  // how far below its limit the farm's target was; for gateways

  friend bool operator==(const Allowance&, const Allowance&) = default;
};

// One unbroken log. Its number is a ballot, as in Paxos; see core/unit/base_search.hpp.
struct LogRun {
  std::uint32_t number = 0;
  Incarnation turbine{};  // that opened it

  friend bool operator==(const LogRun&, const LogRun&) = default;
};

// A replica on its way to another host; see core/unit/reconfiguration.hpp.
struct Relocation {
  ReplicaIndex replica = 0;
  HostId host = no_host;  // of its learner
  Version began;          // the last for which the old host may answer
};

// What the law goes by until a later revision starts; see core/unit/in_force.hpp.
struct Outgoing {
  Cycle until;  // its last cycle
  Revision revision;
  Orders orders;
  bool is_held = false;

  friend bool operator==(const Outgoing&, const Outgoing&) = default;
};

// How far a unit has come with ending one stop; see core/unit/automatic_restart.hpp.
struct RestartWait {
  enum class RestartStage : std::uint8_t { waiting, counted, granted, refused, last = refused };

  Cycle stop;  // zero for none
  StopCause cause = StopCause::none;
  Cycle quiet_since;
  Cycle last_pair;
  RestartStage stage = RestartStage::waiting;

  friend bool operator==(const RestartWait&, const RestartWait&) = default;
};
template <>
inline constexpr bool is_sparse<RestartWait> = true;

struct GroundState {
  LogRun run;
  Place place;  // of the last entry that was stepped; zero in the run's base
  Cycle cycle;
  Hash lineage{};   // covers the cold start and every entry since, and so names this step
  Hash note_key{};  // identifies the run's; see core/unit/note.hpp
  Epoch epoch;      // of the leader
  Membership membership;
  LawState law;
  std::uint8_t discords = 0;  // cycles since the last pair in which all three votes differed
  Actuation actuation;        // this cycle's
  SetpointState setpoint_state;
  std::optional<Allowance> allowance;  // includes one that has lapsed, and still holds the cap down
  Assignment seated;                   // whose votes the turbine is to count
  std::optional<Relocation> move;
  bool is_run_saved = false;  // two disks have the present `turbine_run.count`
  Since<13, Bounded<Outgoing, limits::longest_horizon_cycles>> outgoing{};  // oldest first
  // A rehearsal loses this if it picks a wrong format.
  Since<rehearsal_format, bool> is_rehearsed{};
  RestartWait restart{};

  [[nodiscard]] bool is_held() const { return setpoint_state.seal.is_held; }
  [[nodiscard]] const Configuration& configuration() const { return setpoint_state.configuration; }
};

// In the state's own format, so that every build which speaks that gets the same hash.
Hash hash_of(const GroundState& state);

// Never zero.
constexpr GenerationId generation_id_from(Hash unique) {
  return static_cast<GenerationId>(static_cast<std::uint64_t>(unique) % UINT32_MAX + 1);
}

}  // namespace tidal
