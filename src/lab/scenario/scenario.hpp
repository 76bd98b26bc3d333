// One experiment: an array, its load and its faults. The simulator and the drill both run these.
// docs/scenarios.md describes the file that they are read from.
#pragma once

#include <array>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/clock/array_clock.hpp"
#include "lab/scenario/network_faults.hpp"
#include "lab/scenario/selector.hpp"
#include "os/clocks.hpp"
#include "plant/sea.hpp"
#include "plant/simulated_device.hpp"
#include "record/records.hpp"

namespace tidal::lab {

enum class DriftPattern : std::uint8_t { extremes, uniform, wander };

struct Clocks {
  double drift_ppm = 200;
  DriftPattern pattern = DriftPattern::uniform;
  Duration offset = 1s;  // the most that two clocks differ by at the start
  Sync sync = Sync::on;
};

// The simulator's healthy network: each trip takes `delay` and up to `jitter` more.
struct NetworkDelays {
  Duration delay = 30us;
  Duration jitter = 40us;
  Duration turbine_extra{};  // added to each trip to or from a turbine
  // What each machine's link carries in each direction on each network. The planner is not told, so
  // it may be less than the plan asks for.
  std::optional<double> link_mbit_s{};
};

// The cores that the simulator's replicas share, and the mean time that each piece of work takes of
// one. journal/simulated-overload.md fits the defaults to drills.
struct SharedCores {
  // Zero gives every process a core of its own. Gain: with more, an overload can be repeated. Off,
  // because the costs fit only one machine. Set it to compare designs that are short of CPU.
  std::uint16_t count = 0;
  Duration wake = 15us;
  Duration receive = 3us;  // for each frame
  Duration send = 8us;
  Duration replica = 10us;  // added to a wake for each replica of a group after the first
};

// A DISCON library, which every turbine runs from the start. Its files need exist only for a run.
struct ScenarioLaw {
  static constexpr std::string_view name = "library";

  std::string library;  // both paths are absolute
  std::string input;
  std::string place;               // of its table, for errors
  std::filesystem::path programs;  // the folder of tidal-law-host, if it is not this program's
};

struct Operators {
  std::uint16_t count = 0;
  double setpoints_per_s = 0;
  std::optional<Duration> setpoints_until;
  double zipf = 0;
  double watch_hz = 0;
  double dispatch_hz = 0;    // array-wide power limits
  double variety = 0;        // the share of requests that Workload::vary alters
  double races_per_s = 0;    // orders to run with a stop close behind: see Workload::plan_race
  bool plain_stops = false;  // the stops in those races have no id
  // Operators restart each stopped turbine at most this many times, this long after they see it
  // stop.
  std::uint32_t auto_restarts = 0;
  Duration auto_restart_after = 1s;
};

namespace verb {

struct Kill {
  DiskFate disk = DiskFate::keep;  // with any other, a plant loses its retained memory too
  bool warning = false;            // a plant first writes its power-fail record
  std::optional<int> copy;         // that a stale disk holds; see CopyDisks
};
struct Pause {
  bool before_send = false;  // not at once, but between a command's last check and its sending
};
// Repeated pauses, independent for each host: see StallSeries.
struct Stall {
  double share_percent = 0;  // of the time
  Duration median{};
  Duration max = 1h;
};
struct Cut {
  std::vector<Selector> from;  // empty for everything else
  bool one_way = false;
  std::optional<NetworkIndex> network{};  // none for both
};
struct Degrade {
  std::vector<Selector> from;  // empty for all of the target's links
  bool one_way = false;
  Impairment impairment;
  std::optional<NetworkIndex> network{};  // none for both
};
// A replica or a turbine loses rows that have reached its node, while the rest of its group loses
// none. Only the simulator can do this.
struct LoseRows {
  double loss_percent = 100;
};
struct Clock {
  Duration step{};  // once, and never undone
  std::optional<double> drift_ppm;
};
struct CorruptState {
  bool anywhere = false;  // in the protocol's state, and not only in the law's memory
};
struct Garbage {
  double per_s = 1000;                    // shared by the target's nodes, and by the networks
  std::optional<NetworkIndex> network{};  // none for both
};
struct SlowDisk {
  Duration delay = 200ms;  // added to each save
};
struct FullDisk {};
struct FailingDisk {};
struct Sensor {
  SensorFault fault = SensorFault::stuck;
};
struct CpuHog {
  double steal_percent = 0;  // of the core, taken ahead of every replica on it
  bool operator==(const CpuHog&) const = default;
};
struct Curtail {
  double percent = 100;  // undone by asking for 100
};
struct ExportLimit {
  std::optional<double> mw;  // none lifts the limit, as undoing it does
  std::optional<double> ramp_mw_min;
};
struct RestartTurbine {};
struct Lock {
  std::string holder;  // undone by that holder's unlock
};
struct Unlock {
  std::string holder;
};
struct OrderColdStart {};  // an engineer's order to a unit whose cold start is blocked
struct DrainHost {         // undone by an undrain
  bool in_place = false;
};
struct HandBack {};  // moves a host's planned replicas back from the spares
struct Grow {
  TurbineId new_turbines = 0;
  HostId new_hosts = 0;  // numbered after all others, spares included
};
struct Retire {};
struct SetLaw {
  std::string law;  // undone by switching to the scenario's first law
};
// Selects the build that a node runs from its next start. The present build stands in for the next
// one by also speaking the rehearsal format. Every node begins on the older of the two.
struct Install {
  bool older_build = false;
};
struct RaiseFormat {};  // to the newest, in every unit
struct UndrainHost {};
// These three need whole gateways.
struct CopyDisks {
  int copy = 1;  // its number
};
struct ConfirmLocks {
  std::uint16_t gateway = 0;  // at which the engineer gives the order
  std::optional<std::uint16_t> without_gateway;
};
struct WriteLogbook {};

}  // namespace verb

using Verb =
    std::variant<verb::Kill, verb::Pause, verb::Stall, verb::Cut, verb::Degrade, verb::Clock,
                 verb::CorruptState, verb::Garbage, verb::SlowDisk, verb::FullDisk,
                 verb::FailingDisk, verb::Sensor, verb::CpuHog, verb::Curtail, verb::ExportLimit,
                 verb::RestartTurbine, verb::Lock, verb::Unlock, verb::OrderColdStart,
                 verb::DrainHost, verb::HandBack, verb::Grow, verb::Retire, verb::SetLaw,
                 verb::Install, verb::RaiseFormat, verb::UndrainHost, verb::CopyDisks,
                 verb::ConfirmLocks, verb::WriteLogbook, verb::LoseRows>;

// What a verb can be applied to.
enum class TargetScope : std::uint8_t {
  nodes,
  processes,  // replicas, gateways and the entire plant
  clocks,     // replicas and turbines; other nodes keep no array time
  disks,      // replicas, the entire plant, and whole gateways
  replicas,   // of single units, and not their nodes
  parts,      // likewise, and turbines too
  hosts,
  turbines,  // each selected node stands for its unit's turbine
  plan,      // turbines and hosts, by number
  nothing,   // it takes no target
};

struct VerbTraits {
  std::string_view name;
  TargetScope scope = TargetScope::nodes;
  std::optional<FaultKind> fault;  // how it is recorded; none for operators' actions
};

// In the order of Verb's alternatives.
inline constexpr std::array<VerbTraits, std::variant_size_v<Verb>> verb_traits{{
    {"kill", TargetScope::processes, FaultKind::kill},
    {"pause", TargetScope::processes, FaultKind::pause},
    {"stall", TargetScope::processes, FaultKind::pause},  // each of its pauses
    {"cut", TargetScope::nodes, FaultKind::cut},
    {"degrade", TargetScope::nodes, FaultKind::degrade},
    {"clock", TargetScope::clocks, FaultKind::clock},
    {"corrupt_state", TargetScope::replicas, FaultKind::corrupt_state},
    {"garbage", TargetScope::nodes, FaultKind::garbage},
    {"slow_disk", TargetScope::disks, FaultKind::slow_disk},
    {"full_disk", TargetScope::disks, FaultKind::full_disk},
    {"failing_disk", TargetScope::disks, FaultKind::failing_disk},
    {"sensor", TargetScope::turbines, FaultKind::sensor},
    {"cpu_hog", TargetScope::nodes, FaultKind::cpu_hog},
    {"curtail", TargetScope::turbines},
    {"export_limit", TargetScope::nothing},
    {"restart_turbine", TargetScope::turbines},
    {"lock", TargetScope::turbines},
    {"unlock", TargetScope::turbines},
    {"reform", TargetScope::turbines},
    {"drain", TargetScope::hosts},
    {"hand_back", TargetScope::hosts},
    {"grow", TargetScope::nothing},
    {"retire", TargetScope::plan},
    {"set_law", TargetScope::turbines},
    {"install", TargetScope::processes},
    {"raise_format", TargetScope::nothing},
    {"undrain", TargetScope::hosts},
    {"copy_disks", TargetScope::processes},
    {"confirm_locks", TargetScope::turbines},
    {"write_logbook", TargetScope::nothing},
    {"lose_rows", TargetScope::parts, FaultKind::degrade},
}};

constexpr const VerbTraits& traits_of(const Verb& verb) { return verb_traits.at(verb.index()); }

struct ScenarioEvent {
  Duration at{};
  Verb verb;
  std::vector<Selector> target;
  std::optional<Duration> lasts;  // none: to the end
  Duration every{};
  std::uint32_t times = 1;
  bool on_acknowledgement = false;  // each firing waits for the next setpoint to be acknowledged
};

// A run fails if this figure of its report is higher.
struct Expectation {
  std::string figure;
  double at_most = 0;
  std::optional<int> horizon_cycles;  // if set, it applies only at this horizon
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration duration = 10s;  // like every time here, from when all turbines are first commanded
  ArraySize array;
  Timing timing;
  Ratings ratings;
  std::optional<ScenarioLaw> law;
  Clocks clocks;
  NetworkDelays network;
  SharedCores cores;
  SeaState sea;  // see sea_of
  Operators operators;
  std::vector<ScenarioEvent> events;
  std::vector<Expectation> expectations;
  SignalCatalog signals{};
};

// Both throw an InputError that names the file, the line, the key and the remedy.
Scenario load_scenario(const std::filesystem::path& file);
Scenario parse_scenario(std::string_view text, const std::string& file_name);

// The name of the law that the turbines start with.
std::string_view first_law(const Scenario& scenario);

// TOML that parses back to the same scenario.
std::string to_toml(const Scenario& scenario);

// Each use of the seed has a random stream of its own, so that adding load does not change which
// nodes the faults hit.
enum class RandomStream : std::uint8_t {
  clocks,
  events,
  operators,
  sea,
  variety,
  key_replication,
  stalls,
  races,
  laws,
  locks,
  export_limits,
  plant_disks,
  lasting_faults,
  whole_gateways,
  wiring,
  groups,
  restarts
};
Random random_for(const Scenario& scenario, RandomStream stream);

// The delay from the first commands to the scenario's start. The judged window opens with the first
// cycle that is complete at every turbine, so a scenario with an earlier event starts later.
Duration lead_in(const Scenario& scenario);

// The scenario's sea, with eddies drawn from the scenario's seed.
SeaState sea_of(const Scenario& scenario);

// The offset and drift of a node's clock before any fault. They depend only on the scenario's seed,
// its [clocks] table and the node. The offset is never negative.
os::Crystal clock_error_of(const Scenario& scenario, NodeId node);

// The scenario's array on one machine, ready for `plan`.
ArrayConfig array_config(const Scenario& scenario);

// Whether the event grows the array or retires a part of it.
bool is_stage(const ScenarioEvent& event);

// The config after each such event, with its stage in progress. Throws InputError.
std::vector<ArrayConfig> stage_configs(const Scenario& scenario);

// The config after all stages.
ArrayConfig last_config(const Scenario& scenario);

// Every plan on the way to `last`: the first, and then two for each stage, with the stage in
// progress and with it finished.
std::vector<Schedule> plans_up_to(const ArrayConfig& last);

// The nodes' instances in the first schedule and in every stage.
Instances all_instances(const Scenario& scenario, const Schedule& first);

// The array's size with all its growth, and without any retirement.
ArraySize full_size(const Scenario& scenario);

// Call before the run. Throws InputError if [expect] names something that a report has no figure
// for.
void require_known_figures(const Scenario& scenario, const nlohmann::json& any_report);

// Compares report.json with the scenario's [expect] table. Returns a sentence for each figure that
// is over its limit, absent, or null (as CPU time is in a simulation).
std::vector<std::string> missed_expectations(const Scenario& scenario,
                                             const nlohmann::json& report);

// A smaller array or a shorter run. Unset fields stay as the scenario has them.
struct Resize {
  std::optional<TurbineId> turbines;
  std::optional<HostId> hosts;
  std::optional<double> duration_s;

  [[nodiscard]] bool is_asked() const { return turbines || hosts || duration_s; }
};

// Scales the operators and their requests with the turbines, wraps selectors' numbers around, and
// drops firings past the new end. Also drops the expectations, which were stated for another array.
// Throws InputError if no such array is possible.
Scenario resized(Scenario scenario, const Resize& resize);

}  // namespace tidal::lab
