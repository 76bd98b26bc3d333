// What a gateway knows about the array: the last report from each replica, and what follows from
// those reports. Replicas report on a fixed period whether or not anyone is watching, so readers
// cost a controller nothing.
//
// Any one replica may be behind, cut off, restarted or wrong about the time. So the newest
// setpoints and the newest sample are stored apart from the reports that carried them, and do not
// go back when that replica fails. Every query takes `now`, so that old data cannot be shown as
// live.
//
// A turbine's state and the array's totals are computed here and nowhere else. The status, the
// console, the command line, Modbus and the metrics only format them.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/time.hpp"
#include "core/schedule/schedule.hpp"
#include "core/wire/frames.hpp"
#include "gateway/link/known_stops.hpp"
#include "record/names.hpp"

namespace tidal::gateway {

// A report is shown for this long after it may have been sent, so on a fast link three may be lost.
// One whose round trip was longer is not taken.
inline constexpr std::int64_t stale_cycles = 4 * limits::report_period_cycles;

// A gateway's three clocks, read together. They map cycles to UTC to within about one cycle. The
// wall clock can be stepped either way at any moment, so UTC is only for display: ordering and
// timeouts use `local` within a gateway, and `cycle` between gateways.
struct ClockReadings {
  LocalTime local;  // never steps, but means nothing to another gateway or after a reboot
  UtcTime utc;
  Cycle cycle;  // the same at every gateway; zero until the first report
  Duration cycle_length{};

  // Valid back to the last time that the whole site was down, when cycles jumped ahead.
  [[nodiscard]] UtcTime utc_of(Cycle other) const {
    if (cycle == Cycle{}) return utc;
    return utc + std::chrono::round<UtcTime::duration>(cycle_length * (other - cycle));
  }
};

// Turbines are numbered from zero. A retired turbine keeps its number, and its entry in every list
// that is indexed by turbine, so that no other turbine's number changes.
struct TurbineNumbers {
  TurbineId count = 0;             // including the retired ones
  std::vector<TurbineId> retired;  // sorted
  TurbineId first_stage = 0;       // so many were there before the farm grew; zero if not known

  [[nodiscard]] bool is_retired(TurbineId turbine) const {
    return std::ranges::binary_search(retired, turbine);
  }

  // What an operator means by "all".
  [[nodiscard]] std::vector<TurbineId> in_service() const {
    std::vector<TurbineId> turbines;
    for (TurbineId turbine = 0; turbine < count; ++turbine) {
      if (!is_retired(turbine)) turbines.push_back(turbine);
    }
    return turbines;
  }
};

// A unit's life from one cold start to the next. Old disks take cycles back, so two of these can
// only be told apart: their order is for maps.
struct Generation {
  Cycle began;
  GenerationId id{};

  friend constexpr auto operator<=>(const Generation&, const Generation&) = default;
};

inline Generation generation_of(const VersionedSetpoints& versioned) {
  return {versioned.version.generation, versioned.generation_id};
}

struct ReceivedReport {
  Report report;
  LocalTime arrived;
  LocalTime sent;  // at the earliest; see send_times.hpp
};

// The few fields of a replica's last report that are read for every turbine many times a second.
// A whole report has 2 KB, and a large farm's do not fit the processor's caches.
struct ReportGist {
  ReportGist(const Report& report, LocalTime arrival, LocalTime sending);

  LocalTime arrived;
  LocalTime sent;
  Cycle cycle;
  Cycle decided;
  Duration clock_error;
  Configuration configuration;
  std::pair<decltype(Build::release), std::uint32_t> build;  // its release and id
  LinkHealth links;
  std::array<bool, replicas_per_unit> present{};  // in its membership
  ColdStartBlock blocked_by;
  Format turbine_format;
  bool is_deciding;
  bool synchronized;
  bool reintegrated;
  bool disk_failing;
  bool losing_records;
  bool configuration_saved;
};

enum class Condition : std::uint8_t {
  stale,        // no replica has reported lately, so nothing else in the view is current
  silent,       // replicas report, but receive no samples, so the measurements are old
  no_majority,  // none of the replicas that report is deciding cycles
  stopped,      // a safe stop is latched, and waits for an operator's restart
  waiting,      // the unit decides, but the actuator is not taking its commands
  commanded,
  last = commanded,
};

constexpr std::string_view name_of(Condition condition) {
  return name_among(condition, "stale", "silent", "no_majority", "stopped", "waiting", "commanded");
}

// What a turbine is doing, in the one word that every screen shows. Modbus sends the numeric
// values, so add new ones at the end. state_of() says which wins when several apply.
enum class TurbineState : std::uint8_t {
  unheard,
  no_samples,
  held,  // its unit's cold start is blocked until an engineer forces it
  safe_stop,
  not_commanded,
  switched_off,  // at rest, by an operator's order
  parked,        // at rest, until the flow is workable
  starting,
  generating,
  stopping,
  riding_through,  // in a safe stop that its unit may still release by itself
  retired,         // permanently; only its history is left
  awaiting_locks,  // kept stopped after a cold start, until every gateway has vouched for it
  last = awaiting_locks,
};

constexpr std::string_view name_of(TurbineState state) {
  return name_among(state, "unheard", "no_samples", "held", "safe_stop", "not_commanded",
                    "switched_off", "parked", "starting", "generating", "stopping",
                    "riding_through", "retired", "awaiting_locks");
}

inline constexpr std::size_t turbine_states = static_cast<std::size_t>(TurbineState::last) + 1;

// A turbine "stops often" if it has ridden through this many stops in this time. Even with the
// longest ride-throughs it has by then used only about a third of its budget.
inline constexpr std::size_t frequent_stops_count = 3;
inline constexpr Duration frequent_stops_window = 10min;

// How much one of a turbine's counters has grown. They reset when the turbine's interface restarts.
constexpr std::uint32_t growth(std::uint32_t before, std::uint32_t after) {
  return after < before ? after : after - before;
}

struct TurbineView {
  Condition condition = Condition::stale;
  TurbineState state = TurbineState::unheard;
  Cycle cycle;  // estimated for now; zero if no synchronized replica has ever reported
  std::int64_t cycle_lag = 0;   // how far it may be too low, as its report was some time on its way
  std::optional<Duration> age;  // of the sample if that is current, or else of the last report
  VersionedSetpoints newest;    // the newest that any replica has reported
  Sample sample;                // the newest that any replica has reported
  std::optional<Mode> mode;     // the control law's, while the actuator obeys it
  std::uint8_t reintegrated_replicas = 0;
  // Whether `newest` is current. If not, replicas that this gateway cannot hear may know better.
  bool has_setpoints = false;
  bool is_behind = false;     // what the unit has decided may be more than one report ahead of this
  Seal seal;                  // as last decided; see core/unit/seal.hpp
  bool awaits_locks = false;  // it is held, and that is current
  bool awaits_export_limit = false;  // it is held, and the limit has no room for it yet
  bool stops_often = false;          // as far as this gateway has observed
  // Of a stop that a gateway last saw latched, and that has come back as `unproven`.
  std::optional<StopCause> earlier_cause;
  GatewaySet awaited_for_cause;  // these may know of one, and have yet to answer
  ColdStartBlock blocked_by = ColdStartBlock::none;
  // If it is blocked, the newest setpoints among the replicas that a forced cold start would use.
  VersionedSetpoints best_available;
  Drain drain;              // as last decided; it stays while the drained replica is down
  ReplicaIndex leader = 0;  // as last decided
  // By replica index. Each is according to the replica's own report, in a unit that is deciding.
  std::array<bool, replicas_per_unit> reintegrated{};
  std::array<bool, replicas_per_unit> healthy{};  // reintegrated, and its disk works
  Configuration configuration;                    // as last decided
  // Reintegrated, and has saved that configuration.
  std::array<bool, replicas_per_unit> configured{};
  Cycle law_since;  // the date of the first configuration with its law that this gateway has seen
  Hash law{};       // the running law; zero until a replica has reported it
  LawFault law_fault = LawFault::none;
  std::optional<std::uint32_t> restarts;  // by operators
  LastAutomaticRestart last_automatic_restart;
  std::optional<Allowance> allowance;         // as last decided, until it lapses
  std::optional<Allowance> lapsed_allowance;  // while it still holds the cap down
  Ratings ratings{};
  bool types_differ = false;  // a replica has another than the turbine, or than this gateway

  [[nodiscard]] bool is_measured() const {
    return condition != Condition::stale && condition != Condition::silent;
  }
  // A standard input's value. None if it is old, or if the turbine finds it bad: a sample then has
  // whatever a failed sensor gives, or a dead device's last value.
  [[nodiscard]] std::optional<std::int32_t> reading(unsigned input) const {
    const Sensors& all = sample.sensors;
    if (!is_measured() || all.is_suspect(input)) return std::nullopt;
    return std::array{all.flow_mm_s, all.rotor_speed_urad_s, all.pitch_mdeg, all.torque_nm,
                      all.power_w}
        .at(input);
  }
  [[nodiscard]] std::optional<std::int32_t> power_w() const {
    return reading(standard_input::power);
  }
  [[nodiscard]] bool is_metered() const { return power_w().has_value(); }
  [[nodiscard]] StopCause first_cause_of_stop() const {
    return earlier_cause.value_or(sample.feedback.latch.cause);
  }
};

// A majority has decided a cycle close to the one on the sender's clock, so both are plausible.
bool is_deciding(const Report& report);

// Whether the turbine was taking some majority's commands.
bool is_obeyed(const Sample& sample);

// The leader that the unit has decided on. None while the unit is not deciding.
std::optional<ReplicaIndex> leader_of(const TurbineView& turbine);

// What the farm's export limit allows the turbine now: its allowance, or else its share as far
// as a lapsed allowance lets it rise.
std::optional<std::int32_t> export_cap_of(const TurbineView& turbine);

// The most power that the turbine may produce: the lower of its setpoint and that cap, or zero if
// it is ordered to stop.
std::int32_t power_limit_of(const TurbineView& turbine);

// The power to show and to book. A dead device's last reading stays in its samples for good, so
// once the turbine is stopped a bad reading counts as zero, as it does in the turbine's meter. The
// export limit counts it at its cap, since the rotor may in fact still turn.
std::int32_t shown_power_w(const Sample& sample);

// The hosts of a unit's replicas, by replica index. They differ from the plan while a spare stands
// in for a dead host, and while the array grows, so the plan is used only until the unit has
// reported its own decision.
UnitHosts replica_hosts_of(TurbineId turbine, const TurbineView& view, const Schedule& schedule);

struct Summary {
  Cycle cycle;  // the median of the turbines'; zero if not yet known
  Duration cycle_length{};
  std::size_t turbines = 0;  // in service
  std::size_t commanded = 0;
  std::size_t stopped = 0;  // waiting for a restart, whether or not their units have a majority
  std::size_t stopped_for_control = 0;  // those of them whose only cause is that they lost control
  std::size_t stale = 0;                // or silent
  std::size_t reintegrated_replicas = 0;
  std::size_t drained_replicas = 0;
  // This sum and the next four leave out turbines that are stale or silent.
  std::int64_t power_w = 0;
  std::int64_t power_limit_w = 0;
  std::uint64_t missed_cycles = 0;
  std::uint64_t released_stops = 0;
  std::uint64_t deputy_commands = 0;
  std::size_t stops_often = 0;
  std::array<std::size_t, turbine_states> turbines_by_state{};
  std::array<std::size_t, replicas_per_unit + 1> units_by_reintegrated_replicas{};
  Ratings ratings;           // the widest of the turbines in service
  std::int64_t rated_w = 0;  // of all of those
  std::shared_ptr<const TurbineTypes> types{};
  TurbineId numbered = 0;  // the turbines, including the retired ones

  void add(const TurbineView& turbine);
  void add(const Summary& part);  // all the turbines that were added to that

  [[nodiscard]] std::size_t count(TurbineState state) const {
    return turbines_by_state.at(static_cast<std::size_t>(state));
  }
};

class ArrayView {
 public:
  ArrayView(TurbineId turbines, Duration cycle_length, TurbineTypes types = {},
            std::int64_t horizon_cycles = 0);

  // Adopts a new plan's turbines, and forgets everything about the retired ones.
  void follow(TurbineNumbers numbers);
  // Forgets what it was told of each turbine whose type changes.
  void follow_types(const TurbineTypes& types);

  // `delay` is how long it may have been on its way.
  void observe(NodeId replica, const Report& report, LocalTime arrived, Duration delay = {});
  // `is_deciding` is false if the sender may have them only from its disk, which may be of any age.
  void observe(TurbineId turbine, const VersionedSetpoints& versioned, LocalTime arrived,
               bool is_deciding = true, Duration delay = {});
  void observe(NodeId replica, SavedStop saved, LocalTime arrived) {
    units_[replica.unit].stops.observe(replica.index, saved.stop, arrived);
  }
  void observe(TurbineId turbine, const SignalValues& signals);

  // A replica keeps its type for as long as its incarnation. Its reports are to be read only once
  // one of them has shown the type that this gateway has for its unit.
  void observe_type(NodeId replica, Incarnation incarnation, const Report& report,
                    LocalTime arrived);
  [[nodiscard]] bool is_of_own_type(NodeId replica, Incarnation incarnation) const {
    return units_[replica.unit].types[replica.index] ==
           std::pair{incarnation, tag_of(replica.unit)};
  }

  // Of the path between a host and this gateway. None unless the host has been heard lately.
  void observe_path(HostId host, SilentNetworks silent, LocalTime arrived);
  [[nodiscard]] std::optional<SilentNetworks> silent_networks_to(HostId host, LocalTime now) const;

  void set_witnessed_cause(TurbineId turbine, StopCause cause, GatewaySet awaited) {
    units_[turbine].witnessed_cause = cause;
    units_[turbine].awaited_for_cause = awaited;
  }
  // This gateway has passed on another's answer, so it must show no earlier revision from now on.
  void note_acknowledged(TurbineId turbine, GenerationId generation, Revision revision);
  void set_awaits_export_limit(TurbineId turbine, bool awaits) {
    units_[turbine].awaits_export_limit = awaits;
  }

  // Grows whenever any turbine's newest setpoints change.
  [[nodiscard]] std::uint64_t setpoint_updates() const { return setpoint_updates_; }
  // What that count was just after this turbine's last change.
  [[nodiscard]] std::uint64_t last_update(TurbineId turbine) const {
    return last_updates_[turbine];
  }

  [[nodiscard]] const LastAutomaticRestart& last_automatic_restart(TurbineId id) const {
    return units_[id].last_automatic_restart;
  }
  [[nodiscard]] TurbineView turbine(TurbineId turbine, LocalTime now) const;
  // These two are as in the turbine's view, and far cheaper.
  [[nodiscard]] const VersionedSetpoints& newest(TurbineId turbine) const {
    return units_[turbine].newest;
  }
  [[nodiscard]] const Sample& sample(TurbineId turbine) const { return units_[turbine].sample; }
  [[nodiscard]] Summary summary(LocalTime now) const;
  [[nodiscard]] Summary empty_summary(LocalTime now) const;  // to which no turbine has been added
  [[nodiscard]] ClockReadings clocks(LocalTime now, UtcTime utc) const {
    return {now, utc, median_cycle(now), cycle_length_};
  }
  // Without its black box entries.
  [[nodiscard]] const std::optional<ReceivedReport>& replica(TurbineId turbine,
                                                             ReplicaIndex index) const {
    return reports_[turbine][index];
  }
  // Null unless that report is fresh.
  [[nodiscard]] const ReportGist* fresh_gist(TurbineId turbine, ReplicaIndex index,
                                             LocalTime now) const {
    const std::optional<ReportGist>& gist = units_[turbine].gists[index];
    return is_fresh(gist, now) ? &*gist : nullptr;
  }
  [[nodiscard]] bool is_fresh(const std::optional<ReceivedReport>& received, LocalTime now) const;

  // Whether the turbine's view rests on no report that may be from before `time`. It then shows all
  // that had happened by that time, or shows that it does not know. That is true of every turbine
  // once the older reports have gone stale.
  [[nodiscard]] bool has_caught_up(TurbineId turbine, LocalTime time, LocalTime now) const;

  // Whether the replica cannot join because it lacks the control law that its unit runs.
  [[nodiscard]] bool is_refused_for_its_law(TurbineId turbine, ReplicaIndex index,
                                            LocalTime now) const;

  // Whether the replica cannot join because it does not speak the format that its unit uses.
  [[nodiscard]] bool is_refused_for_its_format(TurbineId turbine, ReplicaIndex index,
                                               LocalTime now) const;

  // Each turbine's cycle. An unknown one is given as the median, which is zero if all are unknown.
  [[nodiscard]] std::vector<Cycle> cycles(LocalTime now) const;

  // The stops that an order may undo if it arrived at `time`.
  [[nodiscard]] KnownStops known_stops(TurbineId turbine, LocalTime time) const {
    return units_[turbine].stops.known_by(time);
  }
  [[nodiscard]] std::vector<KnownStops> known_stops(std::span<const TurbineId> turbines,
                                                    LocalTime time) const;

  // True only once the gateway has listened for long enough that a working majority would have
  // reported.
  [[nodiscard]] bool is_known_to_lack_majority(TurbineId turbine, LocalTime now) const;

  [[nodiscard]] TurbineId turbines() const { return static_cast<TurbineId>(units_.size()); }
  [[nodiscard]] const TurbineNumbers& numbers() const { return numbers_; }
  [[nodiscard]] const TurbineTypes& types() const { return *types_; }
  // The same, for another thread or a later time. A change of the types replaces it.
  [[nodiscard]] const std::shared_ptr<const TurbineTypes>& shared_types() const { return types_; }
  [[nodiscard]] const Ratings& ratings(TurbineId turbine) const {
    return types_->of(turbine).ratings;
  }
  [[nodiscard]] TypeTag tag_of(TurbineId turbine) const { return tags_[types_->index_of(turbine)]; }
  // These two are of the turbines in service.
  [[nodiscard]] const Ratings& widest_ratings() const { return widest_; }
  [[nodiscard]] std::int64_t rated_w() const { return rated_w_; }
  [[nodiscard]] Duration cycle_length() const { return cycle_length_; }
  [[nodiscard]] std::int64_t horizon_cycles() const { return horizon_cycles_; }
  [[nodiscard]] Duration stale_after() const { return cycle_length_ * stale_cycles; }

 private:
  // As last reported by a replica that is deciding, or else synchronized. Every audit entry takes
  // the median of these, so they lie side by side, and not in the units' large records.
  struct ReportedCycle {
    Cycle cycle;
    LocalTime arrived;
  };

  using UnitReports = std::array<std::optional<ReceivedReport>, replicas_per_unit>;

  struct UnitRecord {
    std::array<std::optional<ReportGist>, replicas_per_unit> gists;
    std::optional<LocalTime> undecided_since;  // every report since then has shown no decisions
    bool is_undecided_after_silence = false;   // and no report came just before those
    Mode mode{};
    std::int64_t cycle_lag = 0;
    LocalTime decided_by;  // every decision from before this time has been reported
    Drain drain;           // these three are the newest decided
    ReplicaIndex leader = 0;
    Configuration configuration;
    Cycle law_since;
    Hash law{};
    LawFault law_fault{};
    Cycle membership_decided;
    LocalTime membership_reported;
    VersionedSetpoints newest;
    std::optional<LocalTime> newest_reported;  // when a deciding replica last reported as much
    LocalTime newest_sent;  // how early the latest such report may have been sent
    std::pair<GenerationId, Revision> acknowledged;
    Seal seal;
    bool awaits_export_limit = false;
    bool is_flow_bad = false;
    StopCause witnessed_cause = StopCause::none;
    GatewaySet awaited_for_cause;
    Sample sample;
    LocalTime sample_taken;                       // at the earliest
    std::optional<std::uint32_t> released_stops;  // in the last sample that was current
    // When the latest ride-throughs were reported, oldest first.
    std::array<std::optional<LocalTime>, frequent_stops_count> release_times;
    StopTimes stops;
    std::optional<std::uint32_t> restarts;
    LastAutomaticRestart last_automatic_restart;
    std::optional<Allowance> allowance;
    std::array<std::pair<Incarnation, TypeTag>, replicas_per_unit> types{};
    std::optional<LocalTime> other_type_heard;
  };

  void add_up_ratings();
  [[nodiscard]] bool is_overtaken(const UnitRecord& unit, const Report& report,
                                  LocalTime arrived) const;
  void update_majority(UnitRecord& unit, const Report& report, LocalTime arrived) const;
  void update_sample(UnitRecord& unit, const Report& report, LocalTime arrived,
                     LocalTime sent) const;
  static void update_releases(UnitRecord& unit, LocalTime arrived);
  void update_decisions(UnitRecord& unit, const Report& report, LocalTime arrived) const;

  [[nodiscard]] bool is_fresh(const std::optional<ReportGist>& gist, LocalTime now) const {
    return gist && now - gist->sent < stale_after();
  }
  [[nodiscard]] bool has_setpoints(TurbineId turbine, LocalTime now) const;
  [[nodiscard]] VersionedSetpoints best_available(TurbineId turbine, LocalTime now) const;
  [[nodiscard]] Condition condition_of(TurbineId turbine, LocalTime now) const;
  [[nodiscard]] Cycle median_cycle(LocalTime now) const;
  [[nodiscard]] bool is_reporting(const UnitRecord& unit, LocalTime now) const;
  [[nodiscard]] bool is_reporting_decisions(const UnitRecord& unit, LocalTime now) const;
  [[nodiscard]] Cycle cycle_of(TurbineId turbine, LocalTime now) const;

  TurbineNumbers numbers_;
  std::vector<UnitRecord> units_;      // never shrinks, as pending work may name any turbine
  std::vector<UnitReports> reports_;   // by turbine
  std::vector<ReportedCycle> cycles_;  // by turbine
  std::map<HostId, std::pair<SilentNetworks, LocalTime>> paths_;
  Duration cycle_length_;
  std::int64_t horizon_cycles_;
  std::shared_ptr<const TurbineTypes> types_;
  std::vector<TypeTag> tags_;  // of each of those
  Ratings widest_;
  std::int64_t rated_w_ = 0;
  std::uint64_t setpoint_updates_ = 0;
  std::vector<std::uint64_t> last_updates_;  // by turbine
};

}  // namespace tidal::gateway
