// One experiment: an array, its load and its faults. The simulator and the drill both run these.
// docs/scenarios.md describes the file that they are read from.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/clock/array_clock.hpp"
#include "lab/scenario/links.hpp"
#include "lab/scenario/selector.hpp"
#include "record/records.hpp"
#include "turbine/machine.hpp"

namespace tidal::lab {

enum class DriftPattern : std::uint8_t { extremes, uniform, wander };

struct Clocks {
  double drift_ppm = 200;
  DriftPattern pattern = DriftPattern::uniform;
  Duration offset = 1s;  // the most that two clocks differ by at the start
  Sync sync = Sync::on;
};

// The simulator's healthy network: each trip takes `delay` and up to `jitter` more.
struct Network {
  Duration delay = 30us;
  Duration jitter = 40us;
};

struct Operators {
  std::uint16_t count = 0;
  double setpoints_per_s = 0;
  std::optional<Duration> setpoints_until;
  double zipf = 0;
  double watch_hz = 0;
  double dispatch_hz = 0;  // array-wide power limits
  double variety = 0;  // the share of their setpoints that are something else: see Workload::vary
  double races_per_s = 0;    // orders to run with a stop close behind: see Workload::plan_race
  bool plain_stops = false;  // the stops in those races have no id
  // They restart each stopped turbine at most this many times, this long after they see the stop.
  std::uint32_t auto_restarts = 0;
  Duration auto_restart_after = 1s;
};

namespace verb {

struct Kill {
  DiskFate disk = DiskFate::keep;
};
struct Pause {
  bool before_send = false;  // not at once, but between a command's last check and its sending
};
// Pauses that come again and again, at each host independently: see StallSeries.
struct Stall {
  double share_percent = 0;  // of the time
  Duration median{};
  Duration max = 1h;
};
struct Cut {
  std::vector<Selector> from;  // empty for everything else
  bool one_way = false;
};
struct Degrade {
  std::vector<Selector> from;  // empty for all of the target's links
  bool one_way = false;
  Impairment impairment;
};
struct Clock {
  Duration step{};  // once, and never undone
  std::optional<double> drift_ppm;
};
struct CorruptState {
  bool anywhere = false;  // in the protocol's state, and not only in the law's memory
};
struct Garbage {
  double per_s = 1000;  // shared by the target's nodes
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
struct RestartTurbine {};
struct Reform {};    // an engineer overrides the hold of a unit that will not form by itself
struct Drain {};     // undone by an undrain
struct HandBack {};  // the seats that the plan gives a host, from the spares that took them
struct Grow {
  TurbineId new_turbines = 0;
  HostId new_hosts = 0;  // numbered after all others, spares included
};
struct Retire {};
struct SetLaw {
  std::string law;  // undone by asking for the build's first
};
// Which build a node runs from its next start. This one acts as the older, by speaking its format.
struct Install {
  bool older_build = false;
};
struct RaiseFormat {};  // to the newest, in every unit
struct Undrain {};

}  // namespace verb

using Verb =
    std::variant<verb::Kill, verb::Pause, verb::Stall, verb::Cut, verb::Degrade, verb::Clock,
                 verb::CorruptState, verb::Garbage, verb::SlowDisk, verb::FullDisk,
                 verb::FailingDisk, verb::Sensor, verb::CpuHog, verb::Curtail, verb::RestartTurbine,
                 verb::Reform, verb::Drain, verb::HandBack, verb::Grow, verb::Retire, verb::SetLaw,
                 verb::Install, verb::RaiseFormat, verb::Undrain>;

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
  std::optional<int> horizon_cycles;  // the only one at which it holds
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration duration = 10s;  // like every time here, from when all turbines are first commanded
  ArraySize array;
  Timing timing;
  Ratings ratings;
  Clocks clocks;
  Network network;
  SeaState sea;  // see sea_of
  Operators operators;
  std::vector<ScenarioEvent> events;
  std::vector<Expectation> expectations;
};

// Each use of the seed has a stream of its own, so adding load does not change whom faults hit.
enum class Purpose : std::uint8_t {
  crystals,
  events,
  operators,
  sea,
  variety,
  ledger,
  stalls,
  races,
  laws
};
Random random_for(const Scenario& scenario, Purpose purpose);

// How long after the first commands the scenario begins. The judged window opens with the first
// cycle that is whole at every turbine, and an event that would come before that has to wait.
Duration lead_in(const Scenario& scenario);

// The scenario's sea, with eddies drawn from the scenario's seed.
SeaState sea_of(const Scenario& scenario);

// The scenario's array on one machine, ready for `plan`.
ArrayConfig array_config(const Scenario& scenario);

// Whether it grows the array, or retires a part.
bool is_stage(const ScenarioEvent& event);

// The config as each such event leaves it, with its stage in progress. Throws InputError.
std::vector<ArrayConfig> stage_configs(const Scenario& scenario);

// Those of the first schedule, and of every stage.
Instances all_instances(const Scenario& scenario, const Schedule& first);

// With all that it grows to have, and all that it retires.
ArraySize full_size(const Scenario& scenario);

}  // namespace tidal::lab
