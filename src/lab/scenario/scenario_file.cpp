// Reads and writes scenarios as TOML.
//
// The `describe` functions list each key once, with its unit and range. Their Form is either the
// reader or the writer, so the two cannot drift apart. An absent key leaves its field at the
// default in scenario.hpp.

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <utility>

#include "config/signal_sections.hpp"
#include "config/toml_table.hpp"
#include "core/base/overloaded.hpp"
#include "core/control/law.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/rating_keys.hpp"
#include "lab/scenario/scenario.hpp"

namespace tidal::lab {
namespace {

using Key = std::string_view;

constexpr Duration longest = 24h;
constexpr int most_copies = 100;
constexpr double most_drift_ppm = 500'000;

// The table within [expect] whose limits hold only at this horizon.
std::string horizon_table(int cycles) { return "horizon_" + std::to_string(cycles); }

template <typename Form>
void describe(Form& form, ArraySize& array) {
  form.require("turbines");
  form.require("hosts");
  form.integer("turbines", array.turbines, 1, limits::turbines);
  form.integer("hosts", array.hosts, replicas_per_unit, limits::hosts);
  form.integer("spares", array.spares, 0, limits::spares);
  form.duration("spare_after_s", array.spare_after, 1s, 500ms, longest);
  form.integer("zones", array.zones, 0, array.hosts);
  form.integer("gateways", array.gateways, 1, limits::gateways);
  form.integer("networks", array.networks, 1, most_networks);
  form.integer("turbines_per_station", array.turbines_per_station, 1, limits::turbines);
  form.by_default(array.turbines_per_controller, default_group_size(array.turbines_per_station));
  form.integer("turbines_per_controller", array.turbines_per_controller, 1,
               limits::units_per_group);
  form.flag("whole_gateways", array.whole_gateways);
  form.integer("first_cycle", array.first_cycle.value, 0, std::int64_t{1} << 36);
}

template <typename Form>
void describe(Form& form, Timing& timing) {
  form.duration("cycle_us", timing.cycle, 1us, 1us, 1s);
  form.by_default(timing.slot, default_slot(timing.cycle));
  form.duration("slot_us", timing.slot, 1us, 1us, 1s);
  form.by_default(timing.clock_bound, widest_clock_bound(timing.slot));
  form.duration("clock_bound_us", timing.clock_bound, 1us, 1us, 1s);
  form.duration("network_delay_us", timing.network_delay, 1us, 1us, 1s);
  form.by_default(timing.turbine_delay, timing.network_delay);
  form.duration("turbine_delay_us", timing.turbine_delay, 1us, 1us, 1s);
  form.number("drift_ppm", timing.drift_ppm, 0, 10'000);
  form.integer("horizon_cycles", timing.horizon_cycles, 0, limits::longest_horizon_cycles);
  form.duration("ride_through_ms", timing.ride_through, 1ms, 0ms, limits::longest_ride_through);
}

template <typename Form>
void describe(Form& form, RestartRules& policy) {
  constexpr Duration longest_wait = RestartRules::longest_wait;
  form.duration("after_s", policy.after, 1s, RestartRules::shortest_wait, longest_wait);
  form.by_default(policy.stagger, policy.after);
  form.duration("stagger_s", policy.stagger, 1s, 0s, longest_wait);
  form.integer("per_day", policy.per_day, 1, RestartRules::most_per_day);
}

template <typename Form>
void describe(Form& form, Ratings& ratings) {
  for_each_rating(ratings, [&]<typename T>(std::string_view key, T& value, T least, T most) {
    if constexpr (std::is_integral_v<T>) {
      form.integer(key, value, least, most);
    } else {
      form.number(key, value, least, most);
    }
  });
}

template <typename Form>
void describe(Form& form, ScenarioLaw& law) {
  form.require("library");
  form.require("input");
  form.text("library", law.library);
  form.text("input", law.input);
}

template <typename Form>
void describe(Form& form, Clocks& clocks) {
  form.number("drift_ppm", clocks.drift_ppm, 0, most_drift_ppm);
  form.choice("pattern", clocks.pattern, {"extremes", "uniform", "wander"});
  form.duration("offset_ms", clocks.offset, 1ms, 0s, 1h);
  bool sync = clocks.sync == Sync::on;
  form.flag("sync", sync);
  clocks.sync = sync ? Sync::on : Sync::off;
}

template <typename Form>
void describe(Form& form, NetworkDelays& network) {
  form.duration("delay_us", network.delay, 1us, 0s, 1s);
  form.duration("jitter_us", network.jitter, 1us, 0s, 1s);
  form.duration("turbine_extra_us", network.turbine_extra, 1us, 0s, 1s);
  if (form.present("link_mbit_s", network.link_mbit_s)) {
    form.number("link_mbit_s", *network.link_mbit_s, 0.001, 1e6);
  }
}

template <typename Form>
void describe(Form& form, SharedCores& cores) {
  form.integer("count", cores.count, 0, 1024);
  form.duration("wake_us", cores.wake, 1us, 0s, 1s);
  form.duration("receive_us", cores.receive, 1us, 0s, 1s);
  form.duration("send_us", cores.send, 1us, 0s, 1s);
  form.duration("replica_us", cores.replica, 1us, 0s, 1s);
}

template <typename Form>
void describe(Form& form, SeaState& sea) {
  form.choice("profile", sea.profile, {"flood", "slack", "storm"});
  form.number("turbulence", sea.turbulence, 0, 1);
}

template <typename Form>
void describe(Form& form, Operators& operators) {
  form.integer("count", operators.count, 0, 10'000);
  form.number("setpoints_per_s", operators.setpoints_per_s, 0, 100'000);
  if (form.present("setpoints_until_s", operators.setpoints_until)) {
    form.duration("setpoints_until_s", *operators.setpoints_until, 1s, 0s, longest);
  }
  form.number("zipf", operators.zipf, 0, 10);
  form.number("watch_hz", operators.watch_hz, 0, 1000);
  form.number("dispatch_hz", operators.dispatch_hz, 0, 100);
  form.number("variety", operators.variety, 0, 1);
  form.number("races_per_s", operators.races_per_s, 0, 1000);
  form.flag("plain_stops", operators.plain_stops);
  form.integer("auto_restarts", operators.auto_restarts, 0, 1'000'000);
  form.duration("auto_restart_after_ms", operators.auto_restart_after, 1ms, 0s, longest);
}

template <typename Form>
void describe(Form& form, Impairment& impairment) {
  form.number("loss_percent", impairment.loss_percent, 0, 100);
  form.duration("delay_ms", impairment.delay, 1ms, 0s, 1min);
  form.duration("jitter_ms", impairment.jitter, 1ms, 0s, 1min);
  form.number("duplicate_percent", impairment.duplicate_percent, 0, 100);
  form.number("reorder_percent", impairment.reorder_percent, 0, 100);
}

void describe_network(auto& form, std::optional<NetworkIndex>& network) {
  if (form.present("network", network)) form.integer("network", *network, 0, most_networks - 1);
}

void describe_holder(auto& form, std::string& holder) {
  form.require("holder");
  form.text("holder", holder);
}

void describe_stall(auto& form, verb::Stall& stall) {
  form.require("share_percent");
  form.require("median_ms");
  form.number("share_percent", stall.share_percent, 0, 100);
  form.duration("median_ms", stall.median, 1ms, 10us, 1h);
  form.duration("max_ms", stall.max, 1ms, 10us, 1h);
}

template <typename Form>
void describe_export_limit(Form& form, verb::ExportLimit& limit) {
  if (form.present("mw", limit.mw)) form.number("mw", *limit.mw, 0, 30'000);
  if (form.present("ramp_mw_min", limit.ramp_mw_min)) {
    form.number("ramp_mw_min", *limit.ramp_mw_min, 0.001, 1e6);
  }
}

template <typename Form>
void describe_confirmation(Form& form, verb::ConfirmLocks& confirm) {
  form.integer("gateway", confirm.gateway, 0, limits::gateways - 1);
  if (form.present("without_gateway", confirm.without_gateway)) {
    form.integer("without_gateway", *confirm.without_gateway, 0, limits::gateways - 1);
  }
}

template <typename Form>
void describe(Form& form, Verb& any_verb) {
  const auto own_keys = Overloaded{
      [&](verb::Kill& kill) {
        form.choice("disk", kill.disk, {"keep", "unsynced_lost", "empty", "stale", "corrupt"});
        form.flag("warning", kill.warning);
        if (form.present("copy", kill.copy)) form.integer("copy", *kill.copy, 1, most_copies);
      },
      [&](verb::Pause& pause) { form.flag("before_send", pause.before_send); },
      [&](verb::Stall& stall) { describe_stall(form, stall); },
      [&](verb::Cut& cut) {
        form.selectors("from", cut.from);
        form.flag("one_way", cut.one_way);
        describe_network(form, cut.network);
      },
      [&](verb::Degrade& degrade) {
        form.selectors("from", degrade.from);
        form.flag("one_way", degrade.one_way);
        describe(form, degrade.impairment);
        describe_network(form, degrade.network);
      },
      [&](verb::Clock& clock) {
        form.duration("step_us", clock.step, 1us, -longest, longest);
        if (form.present("drift_ppm", clock.drift_ppm)) {
          form.number("drift_ppm", *clock.drift_ppm, -most_drift_ppm, most_drift_ppm);
        }
      },
      [&](verb::LoseRows& lose) { form.number("loss_percent", lose.loss_percent, 0, 100); },
      [&](verb::CorruptState& corrupt) { form.flag("anywhere", corrupt.anywhere); },
      [&](verb::Garbage& garbage) {
        form.number("per_s", garbage.per_s, 0, 1'000'000);
        describe_network(form, garbage.network);
      },
      [&](verb::SlowDisk& slow) { form.duration("delay_ms", slow.delay, 1ms, 0s, 1h); },
      [&](verb::Sensor& sensor) {
        form.choice("fault", sensor.fault,
                    {"none", "stuck", "out_of_range", "spikes", "stale", "too_fast", "reported"});
      },
      [&](verb::CpuHog& hog) { form.number("steal_percent", hog.steal_percent, 0, 100); },
      [&](verb::Curtail& curtail) {
        form.require("percent");
        form.number("percent", curtail.percent, 0, 100);
      },
      [&](verb::ExportLimit& limit) { describe_export_limit(form, limit); },
      [&](verb::Lock& lock) { describe_holder(form, lock.holder); },
      [&](verb::Unlock& unlock) { describe_holder(form, unlock.holder); },
      [&](verb::DrainHost& drain) { form.flag("in_place", drain.in_place); },
      [&](verb::Grow& grow) {
        form.integer("new_turbines", grow.new_turbines, 0, limits::turbines);
        form.integer("new_hosts", grow.new_hosts, 0, limits::hosts);
      },
      [&](verb::SetLaw& set) {
        form.require("law");
        form.text("law", set.law);
      },
      [&](verb::Install& install) { form.flag("older_build", install.older_build); },
      [&](verb::CopyDisks& copy) { form.integer("copy", copy.copy, 1, most_copies); },
      [&](verb::ConfirmLocks& confirm) { describe_confirmation(form, confirm); },
      [](auto&) {}};
  std::visit(own_keys, any_verb);
}

template <typename Form>
void describe(Form& form, ScenarioEvent& event) {
  form.choice("on", event.on_acknowledgement, {"time", "acknowledgement"});
  if (!event.on_acknowledgement) form.require("at_s");
  form.duration("at_s", event.at, 1s, 0s, longest);
  form.verb("do", event.verb);
  if (traits_of(event.verb).scope != TargetScope::nothing) {
    form.require("target");
    form.selectors("target", event.target);
  }
  describe(form, event.verb);
  if (form.present("for_ms", event.lasts)) form.duration("for_ms", *event.lasts, 1ms, 0s, longest);
  form.duration("every_s", event.every, 1s, 0s, longest);
  form.integer("times", event.times, 1, 1'000'000);
}

// Everything except the events and the expectations, which are lists.
template <typename Form>
void describe(Form& form, Scenario& scenario) {
  using Signed = std::numeric_limits<std::int64_t>;  // TOML's integers are signed
  form.text("name", scenario.name);
  form.integer("seed", scenario.seed, Signed::min(), Signed::max());
  form.duration("duration_s", scenario.duration, 1s, 1ms, longest);
  form.section("array", scenario.array);
  form.section("timing", scenario.timing);
  std::optional<RestartRules>& restart = scenario.timing.restart;
  if (form.present("restart", restart)) form.section("restart", *restart);
  form.section("ratings", scenario.ratings);
  if (form.present("law", scenario.law)) form.section("law", *scenario.law);
  form.section("clocks", scenario.clocks);
  form.section("network", scenario.network);
  form.section("cores", scenario.cores);
  form.section("sea", scenario.sea);
  form.section("operators", scenario.operators);
}

template <std::size_t... I>
Verb blank_verb(std::size_t index, std::index_sequence<I...> /*alternatives*/) {
  return std::array{Verb{std::in_place_index<I>}...}.at(index);
}

class ScenarioReader {
 public:
  ScenarioReader(TomlTable table, const ArraySize& array)
      : table_(std::move(table)), array_(array) {}

  void require(Key key) {
    if (!table_.has(key)) table_.refuse(key, "is missing: add it, as docs/scenarios.md shows");
  }

  template <typename T>
  bool present(Key key, std::optional<T>& value) {
    if (table_.has(key)) value.emplace();
    return value.has_value();
  }

  // For a default that follows from a key above.
  static void by_default(auto& value, auto implied) { value = implied; }

  void text(Key key, std::string& value) { value = table_.text(key, value); }
  void flag(Key key, bool& value) { value = table_.boolean(key, value); }
  void number(Key key, double& value, double least, double most) {
    value = table_.number(key, least, most, value);
  }

  template <typename T>
  void integer(Key key, T& value, std::int64_t least, std::int64_t most) {
    value = static_cast<T>(table_.integer(key, least, most, static_cast<std::int64_t>(value)));
  }

  void duration(Key key, Duration& value, Duration unit, Duration least, Duration most) {
    if (!table_.has(key)) return;
    const std::chrono::duration<double, std::nano> step = unit;
    value = Duration{std::llround(table_.number(key, least / step, most / step) * step.count())};
  }

  template <typename T>
  void choice(Key key, T& value, const std::vector<std::string_view>& names) {
    value = static_cast<T>(table_.choice(key, names, static_cast<std::size_t>(value)));
  }

  void verb(Key key, Verb& value) {
    std::vector<std::string_view> names;
    names.reserve(verb_traits.size());
    for (const VerbTraits& traits : verb_traits) names.push_back(traits.name);
    value = blank_verb(table_.choice(key, names), std::make_index_sequence<verb_traits.size()>{});
  }

  void selectors(Key key, std::vector<Selector>& value) {
    for (const std::string& text : table_.texts(key)) {
      try {
        value.push_back(parse_selector(text, array_));
      } catch (const InputError& error) {
        table_.refuse(key, error.what());
      }
    }
  }

  template <typename T>
  void section(Key key, T& value) {
    TomlTable inner = table_.table(key);
    ScenarioReader reader{inner, array_};
    describe(reader, value);
    inner.refuse_other_keys();
  }

 private:
  TomlTable table_;
  const ArraySize& array_;
};

// Writes every key, so that a later change of a default does not change the file's meaning.
class ScenarioWriter {
 public:
  static void require(Key /*key*/) {}
  static void by_default(auto /*value*/, auto /*implied*/) {}
  static bool present(Key /*key*/, const auto& value) { return value.has_value(); }

  void text(Key key, std::string_view value) { line(key, value); }
  void flag(Key key, bool value) { line(key, value); }
  void number(Key key, double value, auto... /*range*/) { line(key, value); }
  void integer(Key key, auto value, auto... /*range*/) {
    line(key, static_cast<std::int64_t>(value));
  }
  void verb(Key key, const Verb& value) { line(key, traits_of(value).name); }

  void duration(Key key, Duration value, Duration unit, auto... /*range*/) {
    line(key, value / std::chrono::duration<double, std::nano>{unit});
  }

  void choice(Key key, auto value, const std::vector<std::string_view>& names) {
    line(key, names.at(static_cast<std::size_t>(value)));
  }

  void selectors(Key key, const std::vector<Selector>& value) {
    nlohmann::json texts;
    for (const Selector& selector : value) texts.push_back(to_string(selector));
    if (!texts.empty()) line(key, texts);
  }

  void heading(Key key) { toml_ += fmt::format("\n[{}]\n", key); }

  void section(Key key, auto& value) {
    heading(key);
    describe(*this, value);
  }

  [[nodiscard]] const std::string& toml() const { return toml_; }

 private:
  // JSON's strings, numbers and lists are TOML's too, and its numbers read back exactly.
  void line(Key key, const nlohmann::json& value) {
    toml_ += fmt::format("{} = {}\n", key, value.dump());
  }

  std::string toml_;
};

// Advice for the user, if the verb cannot be applied to what the selector names.
std::optional<std::string_view> advice_for(const Verb& verb, const Selector& selector) {
  using NodeKind = Selector::NodeKind;
  const auto* pause = std::get_if<verb::Pause>(&verb);
  const TargetScope scope =
      pause != nullptr && pause->before_send ? TargetScope::replicas : traits_of(verb).scope;
  const bool is_gateway = selector.kind == NodeKind::gateway;
  const bool is_turbine = selector.kind == NodeKind::turbine;
  if (scope == TargetScope::replicas &&
      (is_gateway || is_turbine || selector.kind == NodeKind::plant)) {
    return "name replicas, such as leader:0, unit:0 or host:0";
  }
  if (scope == TargetScope::disks && is_gateway) {
    return "name replicas or the plant, such as leader:0, host:0 or plant";
  }
  const bool takes_whole_plant = scope == TargetScope::processes || scope == TargetScope::disks;
  if (takes_whole_plant && is_turbine && selector.pick != Selector::Pick::all) {
    return "one turbine is no process, so name the plant, or unit:N for its controllers";
  }
  if (scope == TargetScope::hosts && selector.kind != NodeKind::host &&
      selector.kind != NodeKind::spare && selector.kind != NodeKind::hosts_of) {
    return "name hosts, such as host:0 or hosts-of:0:2";
  }
  const bool is_numbered = selector.pick == Selector::Pick::numbered;
  if (scope == TargetScope::plan &&
      !(is_numbered && (is_turbine || selector.kind == NodeKind::host))) {
    return "name turbines and hosts by number, such as turbine:0 or host:0";
  }
  if (scope == TargetScope::parts && is_gateway) {
    return "name replicas or turbines, such as leader:0 or turbine:0";
  }
  if (scope == TargetScope::turbines && is_gateway) {
    return "name turbines, such as turbine:0 or turbine:all";
  }
  return std::nullopt;
}

void check_target(const TomlTable& table, const ScenarioEvent& event, const ArraySize& array) {
  const bool may_name_gateways =
      array.whole_gateways && std::holds_alternative<verb::SlowDisk>(event.verb);
  for (const Selector& selector : event.target) {
    if (may_name_gateways && selector.kind == Selector::NodeKind::gateway) continue;
    if (const auto advice = advice_for(event.verb, selector)) {
      table.refuse("target", fmt::format("\"{}\" does not go with this {}: {}", to_string(selector),
                                         traits_of(event.verb).name, *advice));
    }
    if (selector.pick == Selector::Pick::acknowledged && !event.on_acknowledgement) {
      table.refuse("target", "names the acknowledged turbine: add on = \"acknowledgement\"");
    }
  }
}

template <typename... Verbs>
bool is_any_of(const Verb& verb) {
  return (std::holds_alternative<Verbs>(verb) || ...);
}

void check_gateways(const TomlTable& table, const ScenarioEvent& event, const ArraySize& array) {
  using namespace verb;
  if (!array.whole_gateways && is_any_of<CopyDisks, ConfirmLocks, WriteLogbook>(event.verb)) {
    table.refuse("do", "needs whole gateways: add whole_gateways = true to [array]");
  }
  if (array.whole_gateways &&
      is_any_of<DrainHost, UndrainHost, HandBack, Grow, Retire, SetLaw, Install, RaiseFormat>(
          event.verb)) {
    table.refuse(
        "do", "is maintenance, which whole gateways are not asked for: leave out whole_gateways");
  }
  const auto* confirm = std::get_if<ConfirmLocks>(&event.verb);
  if (confirm != nullptr &&
      std::max(confirm->gateway, confirm->without_gateway.value_or(0)) >= array.gateways) {
    table.refuse("do", fmt::format("names a gateway that is not there: count from 0 to {}",
                                   array.gateways - 1));
  }
}

void check_copy(const TomlTable& table, const ScenarioEvent& event, const Scenario& scenario) {
  const auto* kill = std::get_if<verb::Kill>(&event.verb);
  if (kill == nullptr || !kill->copy) return;
  if (kill->disk != DiskFate::stale)
    table.refuse("copy", "is for a stale disk: add disk = \"stale\"");
  const auto takes_it = [&](const ScenarioEvent& other) {
    const auto* copy = std::get_if<verb::CopyDisks>(&other.verb);
    return copy != nullptr && copy->copy == kill->copy && other.at <= event.at;
  };
  if (std::ranges::none_of(scenario.events, takes_it)) {
    table.refuse("copy", "has not been taken by then: list a copy_disks event above this one");
  }
}

void check_law(const TomlTable& table, const ScenarioEvent& event, const Scenario& scenario) {
  const auto* set = std::get_if<verb::SetLaw>(&event.verb);
  if (set == nullptr || set->law == first_law(scenario)) return;
  if (set->law == ScenarioLaw::name) table.refuse("law", "names no library: add a [law] table");
  if (std::ranges::count(linked_laws(), set->law, &ControlLaw::name) == 0) {
    table.refuse("law",
                 fmt::format("is not in this build: see `tidal law list --build`{}",
                             scenario.law ? ", or write \"library\" for that of [law]" : ""));
  }
}

// Each stage is planned from the one before it, and all of them before the run.
void check_stage(const TomlTable& table, const ScenarioEvent& event, Scenario scenario) {
  if (event.times > 1 || event.lasts || event.on_acknowledgement) {
    table.refuse("do",
                 "happens once, at at_s, and is never undone: leave out times, on and for_ms");
  }
  const auto is_later = [&](const ScenarioEvent& other) {
    return is_stage(other) && other.at > event.at;
  };
  if (std::ranges::any_of(scenario.events, is_later)) {
    table.refuse("at_s", "is before that of a grow or retire above it: list them in order");
  }
  scenario.events.push_back(event);
  try {
    plan(stage_configs(scenario).back());
  } catch (const InputError& error) {
    table.refuse("do", fmt::format("leaves no possible array: {}", error.what()));
  }
}

ScenarioEvent read_event(TomlTable& table, const Scenario& scenario) {
  ScenarioEvent event;
  const ArraySize so_far = full_size(scenario);
  ScenarioReader reader{table, so_far};
  describe(reader, event);
  table.refuse_other_keys();
  check_target(table, event, scenario.array);
  check_gateways(table, event, scenario.array);
  check_copy(table, event, scenario);
  const auto* sensor = std::get_if<verb::Sensor>(&event.verb);
  if (sensor != nullptr && sensor->fault == SensorFault::reported &&
      scenario.signals.faults.empty()) {
    table.refuse("fault", "needs a fault to report: add a [[fault]] with its name");
  }
  if (table.integer("network", 0, most_networks - 1, 0) >= scenario.array.networks) {
    table.refuse("network", "names a network that is not there: add networks = 2 to [array]");
  }
  if (event.at > scenario.duration) {
    table.refuse("at_s", "is after the end: lower it, or raise duration_s");
  }
  if (event.every > 0s && !table.has("times")) {
    table.refuse("times", "is missing: say how often an event with every_s fires");
  }
  if (event.times > 1 && event.every == 0s && !event.on_acknowledgement) {
    table.refuse("every_s", "must be above 0 for an event that fires more than once");
  }
  if (std::holds_alternative<verb::Clock>(event.verb) && !table.has("step_us") &&
      !table.has("drift_ppm")) {
    table.refuse("do", "would leave the clock as it is: add step_us or drift_ppm");
  }
  const auto* limit = std::get_if<verb::ExportLimit>(&event.verb);
  const double rated_mw = so_far.turbines * (scenario.ratings.power_w / 1e6);
  if (limit != nullptr && limit->mw > rated_mw) {
    table.refuse("mw", fmt::format("is above the farm's rated {}: lower it", rated_mw));
  }
  if (is_stage(event)) check_stage(table, event, scenario);
  if (table.has("holder") && table.text("holder", "").empty()) {
    table.refuse("holder", "is empty: name whoever holds the lock");
  }
  check_law(table, event, scenario);
  return event;
}

void locate(ScenarioLaw& law, const TomlTable& root, const std::filesystem::path& scenario_file) {
  law.place = root.place("law");
  const std::filesystem::path folder = absolute(scenario_file).parent_path();
  law.library = folder / law.library;
  law.input = folder / law.input;
}

std::vector<Expectation> read_expectations(TomlTable expect) {
  constexpr double most = 1e15;
  std::vector<std::string> figures = expect.keys();
  std::vector<Expectation> found;
  for (int horizon = 0; horizon <= limits::longest_horizon_cycles; ++horizon) {
    const std::string name = horizon_table(horizon);
    if (std::erase(figures, name) == 0) continue;
    TomlTable table = expect.table(name);
    for (const std::string& figure : table.keys()) {
      found.push_back({figure, table.number(figure, 0, most), horizon});
    }
  }
  for (const std::string& figure : figures)
    found.push_back({figure, expect.number(figure, 0, most)});
  return found;
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::string& file_name) {
  TomlTable root = TomlTable::parse(text, file_name);
  Scenario scenario{.name = std::filesystem::path{file_name}.stem()};
  ScenarioReader reader{root, scenario.array};
  describe(reader, scenario);
  scenario.signals = read_catalog(root);
  if (scenario.law) locate(*scenario.law, root, file_name);
  for (TomlTable& event : root.tables("event")) {
    scenario.events.push_back(read_event(event, scenario));
  }
  scenario.expectations = read_expectations(root.table("expect"));
  root.refuse_other_keys();
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& file) {
  return parse_scenario(read_text_file(file), file.string());
}

std::string to_toml(const Scenario& scenario) {
  Scenario copy = scenario;  // `describe` takes a mutable reference
  ScenarioWriter writer;
  describe(writer, copy);
  for (ScenarioEvent& event : copy.events) writer.section("[event]", event);
  if (!copy.expectations.empty()) writer.heading("expect");
  for (const Expectation& expected : copy.expectations) {
    const std::string table =
        expected.horizon_cycles ? horizon_table(*expected.horizon_cycles) + '.' : "";
    writer.number(table + expected.figure, expected.at_most);
  }
  return writer.toml() + to_toml(scenario.signals);
}

}  // namespace tidal::lab
