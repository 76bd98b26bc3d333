// Reads the keys that form.hpp lists, then checks that the events make sense for this array.
#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "config/toml_table.hpp"
#include "core/control/law.hpp"
#include "core/schedule/plan.hpp"
#include "lab/scenario/form.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/scenario/verbs.hpp"

namespace tidal::lab {
namespace {

using Key = TomlTable::Key;

template <std::size_t... I>
Verb blank_verb(std::size_t index, std::index_sequence<I...> /*alternatives*/) {
  return std::array{Verb{std::in_place_index<I>}...}.at(index);
}

class Reader {
 public:
  Reader(TomlTable table, const ArraySize& array) : table_(std::move(table)), array_(array) {}

  void require(Key key) {
    if (!table_.has(key)) table_.refuse(key, "is missing: add it, as docs/scenarios.md shows");
  }

  template <typename T>
  bool present(Key key, std::optional<T>& value) {
    if (table_.has(key)) value.emplace();
    return value.has_value();
  }

  void text(Key key, std::string& value) { value = table_.text(key, value); }
  void flag(Key key, bool& value) { value = table_.boolean(key, value); }
  void number(Key key, double& value, double least, double most) {
    value = table_.number(key, least, most, value);
  }

  template <typename T>
  void whole(Key key, T& value, std::int64_t least, std::int64_t most) {
    value = static_cast<T>(table_.integer(key, least, most, static_cast<std::int64_t>(value)));
  }

  void span(Key key, Duration& value, Duration unit, Duration least, Duration most) {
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
    Reader reader{inner, array_};
    form::describe(reader, value);
    inner.refuse_other_keys();
  }

 private:
  TomlTable table_;
  const ArraySize& array_;
};

// What to write instead, if the verb cannot be done to what the selector names.
std::optional<std::string_view> remedy_for(const Verb& verb, const Selector& selector) {
  using Kind = Selector::Kind;
  const auto* pause = std::get_if<verb::Pause>(&verb);
  const Reach reach =
      pause != nullptr && pause->before_send ? Reach::replicas : traits_of(verb).reach;
  const bool is_gateway = selector.kind == Kind::gateway;
  const bool is_turbine = selector.kind == Kind::turbine;
  if (reach == Reach::replicas && (is_gateway || is_turbine || selector.kind == Kind::plant)) {
    return "name replicas, such as leader:0, unit:0 or host:0";
  }
  if (reach == Reach::processes && is_turbine && selector.pick != Selector::Pick::all) {
    return "one turbine is no process, so name the plant, or unit:N for its controllers";
  }
  if (reach == Reach::hosts && selector.kind != Kind::host && selector.kind != Kind::spare &&
      selector.kind != Kind::hosts_of) {
    return "name hosts, such as host:0 or hosts-of:0:2";
  }
  const bool is_numbered = selector.pick == Selector::Pick::numbered;
  if (reach == Reach::plan && !(is_numbered && (is_turbine || selector.kind == Kind::host))) {
    return "name turbines and hosts by number, such as turbine:0 or host:0";
  }
  if (reach == Reach::turbines && is_gateway) {
    return "name turbines, such as turbine:0 or turbine:all";
  }
  return std::nullopt;
}

void check_target(const TomlTable& table, const ScenarioEvent& event) {
  for (const Selector& selector : event.target) {
    if (const auto remedy = remedy_for(event.verb, selector)) {
      table.refuse("target", fmt::format("\"{}\" does not go with this {}: {}", to_string(selector),
                                         traits_of(event.verb).name, *remedy));
    }
    if (selector.pick == Selector::Pick::acknowledged && !event.on_acknowledgement) {
      table.refuse("target", "names the acknowledged turbine: add on = \"acknowledgement\"");
    }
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
  Reader reader{table, so_far};
  form::describe(reader, event);
  table.refuse_other_keys();
  check_target(table, event);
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
  if (is_stage(event)) check_stage(table, event, scenario);
  const auto* set = std::get_if<verb::SetLaw>(&event.verb);
  if (set != nullptr && std::ranges::count(linked_laws(), set->law, &ControlLaw::name) == 0) {
    table.refuse("law", "is not in this build: see `tidal law list --build`");
  }
  return event;
}

std::vector<Expectation> read_expectations(TomlTable expect) {
  constexpr double most = 1e15;
  std::vector<std::string> figures = expect.keys();
  std::vector<Expectation> found;
  for (int horizon = 0; horizon <= limits::start_lead_cycles; ++horizon) {
    const std::string name = form::horizon_table(horizon);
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
  Reader reader{root, scenario.array};
  form::describe(reader, scenario);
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

}  // namespace tidal::lab
