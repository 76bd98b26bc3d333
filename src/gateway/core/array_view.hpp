// What a gateway knows of the array: the last report of each replica, and what follows from them.
// Replicas report on a fixed period whoever is looking, so readers cost a controller nothing.
//
// Any one replica may be behind, cut off, restarted or wrong in its clock. So the newest setpoints
// and the newest sample are kept apart from the reports that brought them, and do not go back when
// their bearer fails. Every answer depends on `now`, so that old news cannot pass for live.
//
// What a turbine is doing, and the array's totals, are worked out here and nowhere else. The
// status, the console, the command line, Modbus and the metrics only put them into their own
// formats.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/base/time.hpp"
#include "core/wire/frames.hpp"
#include "gateway/core/calendar.hpp"
#include "gateway/core/stop_times.hpp"
#include "gateway/core/turbine_numbers.hpp"

namespace tidal::gateway {

struct Heard {
  Report report;
  LocalTime arrived;
};

enum class Condition : std::uint8_t {
  stale,        // no replica has been heard lately, so nothing else here is current
  silent,       // replicas are heard, but they hear no samples, so the measurements are old
  no_majority,  // no replica that is heard is deciding cycles
  stopped,      // a safe stop is latched, and waits for an operator's restart
  waiting,      // the unit decides, but the actuator is not taking its commands
  commanded,
  last = commanded,
};

// What a turbine is doing, in the one word that every screen gives. Modbus sends these as their
// numbers, so a new one goes last; state_of() says which wins when several apply.
enum class TurbineState : std::uint8_t {
  unheard,
  no_samples,
  held,  // its unit waits for an engineer
  safe_stop,
  not_commanded,
  switched_off,  // at rest, by an operator's order
  parked,        // at rest, until the flow is workable
  starting,
  generating,
  stopping,
  riding_through,  // in a safe stop that its unit may yet release by itself
  retired,         // for good; only its history is left
  last = retired,
};

inline constexpr std::size_t turbine_states = static_cast<std::size_t>(TurbineState::last) + 1;

// A turbine stops often if it has ridden through this many stops in this time. Even the longest
// ride-throughs have by then spent only about a third of its budget.
inline constexpr std::size_t frequent_stops_count = 3;
inline constexpr Duration frequent_stops_window = 10min;

// What one of a turbine's counts has gained. They start again with the turbine's interface.
constexpr std::uint32_t growth(std::uint32_t before, std::uint32_t after) {
  return after < before ? after : after - before;
}

struct TurbineView {
  Condition condition = Condition::stale;
  TurbineState state = TurbineState::unheard;
  Cycle cycle;  // estimated for now; zero if no replica with a sure clock was ever heard
  std::optional<Duration> age;  // of the sample if it is current, or else of the last report
  VersionedSetpoints newest;    // that any replica has told of
  Sample sample;                // likewise
  std::optional<Mode> mode;     // the control law's, while the actuator obeys it
  std::uint8_t whole_replicas = 0;
  bool stops_often = false;  // as far as this gateway has seen
  ColdStartBlock hold = ColdStartBlock::none;
  VersionedSetpoints
      at_hand;  // the newest among the replicas heard lately: what a held unit would form from
  Drain drain;  // as last decided. It stays while the drained replica is down
  ReplicaIndex leader = 0;                           // likewise
  std::array<bool, replicas_per_unit> whole{};       // by its own word, in a unit that decides
  std::array<bool, replicas_per_unit> sound{};       // whole, and with a disk that works
  Configuration configuration;                       // as last decided
  std::array<bool, replicas_per_unit> configured{};  // whole, and with that on its disk
  Hash law{};  // that is running; zero until a replica has told
  LawFault law_fault = LawFault::none;
  std::optional<std::uint32_t> restarts;  // by operators, once its unit's format counts them

  [[nodiscard]] bool is_measured() const {
    return condition != Condition::stale && condition != Condition::silent;
  }
};

// The replica that the unit has decided on, while it decides anything.
std::optional<ReplicaIndex> leader_of(const TurbineView& turbine);

// The most that it may make: its setpoint, or zero if it is ordered to stop.
std::int32_t power_limit_of(const TurbineView& turbine);

struct Summary {
  Cycle cycle;  // the median of the turbines'; zero if not yet known
  Duration cycle_length{};
  std::size_t turbines = 0;  // in service
  std::size_t commanded = 0;
  std::size_t stopped = 0;  // until a restart, whether or not their units have a majority
  std::size_t stale = 0;    // or silent
  std::size_t whole_replicas = 0;
  std::size_t drained_replicas = 0;
  std::int64_t power_w = 0;         // of those that are not stale
  std::int64_t power_limit_w = 0;   // likewise
  std::uint64_t missed_cycles = 0;  // likewise; these three sum the counts in their echoes
  std::uint64_t released_stops = 0;
  std::uint64_t deputy_commands = 0;
  std::size_t stops_often = 0;
  std::array<std::size_t, turbine_states> turbines_by_state{};
  std::array<std::size_t, replicas_per_unit + 1> units_by_whole_replicas{};
  Ratings ratings;

  [[nodiscard]] std::size_t count(TurbineState state) const {
    return turbines_by_state.at(static_cast<std::size_t>(state));
  }
};

class ArrayView {
 public:
  ArrayView(TurbineId turbines, Duration cycle_length, const Ratings& ratings = {});

  // Takes on a new plan's turbines, and forgets all that it has heard of those that it retires.
  void follow(TurbineNumbers numbers);

  void hear(NodeId replica, const Report& report, LocalTime arrived);
  void hear(TurbineId turbine, const VersionedSetpoints& edition, LocalTime arrived);
  void hear(NodeId replica, SavedStop saved, LocalTime arrived) {
    units_[replica.unit].stops.hear(replica.index, saved.stop, arrived);
  }

  // Grows whenever any turbine's newest setpoints change.
  [[nodiscard]] std::uint64_t editions_heard() const { return editions_heard_; }

  [[nodiscard]] TurbineView turbine(TurbineId turbine, LocalTime now) const;
  [[nodiscard]] Summary summary(LocalTime now) const;
  [[nodiscard]] Calendar calendar(LocalTime now, UtcTime utc) const {
    return {now, utc, median_cycle(now), cycle_length_};
  }
  [[nodiscard]] const std::optional<Heard>& replica(TurbineId turbine, ReplicaIndex index) const {
    return units_[turbine].replicas[index];
  }
  [[nodiscard]] bool is_fresh(const std::optional<Heard>& heard, LocalTime now) const;

  // Whether it stays out of its unit because it lacks the control law that runs there.
  [[nodiscard]] bool is_refused_for_its_law(TurbineId turbine, ReplicaIndex index,
                                            LocalTime now) const;

  // Whether it stays out because it does not speak the format that another replica there is in.
  [[nodiscard]] bool is_refused_for_its_format(TurbineId turbine, ReplicaIndex index,
                                               LocalTime now) const;

  // Each turbine's cycle. The median stands in for any that is not known, and is zero if none is.
  [[nodiscard]] std::vector<Cycle> cycles(LocalTime now) const;

  // The stops that an order may undo if it arrived at `time`.
  [[nodiscard]] KnownStops known_stops(TurbineId turbine, LocalTime time) const {
    return units_[turbine].stops.known_by(time);
  }
  [[nodiscard]] std::vector<KnownStops> known_stops(std::span<const TurbineId> turbines,
                                                    LocalTime time) const;

  // True only after listening for long enough that a working majority would have been heard.
  [[nodiscard]] bool surely_lacks_majority(TurbineId turbine, LocalTime now) const;

  [[nodiscard]] TurbineId turbines() const { return static_cast<TurbineId>(units_.size()); }
  [[nodiscard]] const TurbineNumbers& numbers() const { return numbers_; }
  [[nodiscard]] const Ratings& ratings() const { return ratings_; }
  [[nodiscard]] Duration cycle_length() const { return cycle_length_; }
  [[nodiscard]] Duration stale_after() const;

 private:
  struct Unit {
    std::array<std::optional<Heard>, replicas_per_unit> replicas;
    std::optional<LocalTime> undecided_since;  // all reports from then on, unbroken, said so
    bool is_undecided_after_silence = false;   // and nothing was heard just before them
    Cycle cycle;                               // as last told by a replica that should know
    LocalTime cycle_told;
    Mode mode{};
    Membership membership;        // the newest decided
    Configuration configuration;  // likewise
    Hash law{};
    LawFault law_fault{};
    Cycle membership_decided;
    LocalTime membership_told;
    VersionedSetpoints newest;
    LocalTime formation_told;  // when a replica last named that of `newest`
    Sample sample;
    LocalTime sample_taken;
    std::optional<std::uint32_t> released_stops;  // in the last sample that was current
    std::array<std::optional<LocalTime>, frequent_stops_count>
        releases_heard;  // the latest, oldest first
    StopTimes stops;
    std::optional<std::uint32_t> restarts;
  };

  void note_majority(Unit& unit, const Report& report, LocalTime arrived) const;
  void note_sample(Unit& unit, const Report& report, LocalTime arrived) const;
  static void note_releases(Unit& unit, LocalTime arrived);
  void note_decisions(Unit& unit, const Report& report, LocalTime arrived) const;

  [[nodiscard]] Condition condition_of(TurbineId turbine, LocalTime now) const;
  [[nodiscard]] Cycle median_cycle(LocalTime now) const;
  [[nodiscard]] bool is_heard(const Unit& unit, LocalTime now) const;
  [[nodiscard]] bool is_heard_deciding(const Unit& unit, LocalTime now) const;
  [[nodiscard]] Cycle cycle_of(const Unit& unit, LocalTime now) const;

  TurbineNumbers numbers_;
  std::vector<Unit> units_;  // never fewer, as work under way may name any
  Duration cycle_length_;
  Ratings ratings_;
  std::uint64_t editions_heard_ = 0;
};

}  // namespace tidal::gateway
