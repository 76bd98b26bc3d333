#include "gateway/monitoring/status.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <functional>
#include <iterator>
#include <nlohmann/json.hpp>

#include "config/type_sections.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/shown_readings.hpp"
#include "gateway/locks/lock_table.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"
#include "os/this_build.hpp"

namespace tidal::gateway {
namespace {

using View = const TurbineView&;

constexpr Duration status_lifetime = 50ms;  // half a report period

constexpr std::size_t section_turbines = 100;

template <typename... Values>
void put(JsonText& text, fmt::format_string<Values...> format, Values&&... values) {
  text += fmt::format(format, std::forward<Values>(values)...);
}

// For the fields that every turbine has. This is ten times faster than `put`.
template <typename Value>
[[gnu::always_inline]] inline void put_field(JsonText& text, std::string_view name,
                                             const Value& value) {
  text.append(R"(,")", name, R"(":)");
  text.append_value(value);
}

void put_setpoints(JsonText& text, const VersionedSetpoints& versioned) {
  put_field(text, "formation", versioned.version.generation.value);
  put_field(text, "revision", versioned.version.revision.value);
  if (versioned.generation_id != GenerationId{}) {
    put_field(text, "generation", text_of(versioned.generation_id));
  }
  for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
    put_field(text, name, versioned.setpoints.*in_setpoints);
  });
}

void put_measurements(JsonText& text, const Sample& sample) {
  const Sensors& sensors = sample.sensors;
  put_field(text, "flow_mm_s", sensors.flow_mm_s);
  put_field(text, "speed_urad_s", sensors.rotor_speed_urad_s);
  put_field(text, "pitch_mdeg", sensors.pitch_mdeg);
  put_field(text, "power_w", shown_power_w(sample));
  const ActuatorFeedback& feedback = sample.feedback;
  put_field(text, "missed_cycles", feedback.missed_cycles);
  put_field(text, "released_stops", feedback.released_stops);
  put_field(text, "deputy_commands", feedback.deputy_commands);
  if (feedback.disk_failing) text += R"(,"disk_failing":true)";
  if (const Latch& latch = feedback.latch; latch.needs_restart()) {
    put(text, R"(,"stop":{{"since":{},"cause":"{}"{}}})", latch.since.value, name_of(latch.cause),
        latch.is_harmless ? R"(,"harmless":true)" : "");
  }
}

std::optional<std::int32_t> export_share_of(View turbine) {
  return turbine.newest.setpoints.export_share_w;
}

std::string export_json(const ExportStatus& status) {
  const auto text = [](auto watts) { return watts ? std::to_string(*watts) : "null"; };
  return fmt::format(R"({{"state":"{}","limit_w":{},"target_w":{}}})", name_of(status.state),
                     text(status.limit_w), text(status.target_w));
}

// A law's name takes a search, and neighbours nearly always have the same law.
class LawNames {
 public:
  const std::string& of(Hash law) {
    if (std::exchange(law_, law) != law || name_.empty()) name_ = law_name(law);
    return name_;
  }

 private:
  Hash law_{};
  std::string name_;
};

void put_locks(JsonText& text, TurbineId turbine, const TurbineView& view, const LockTable& locks) {
  const auto put_list = [&](const char* name, const std::set<LockId>& ids) {
    if (!ids.empty()) put(text, R"(,"{}":{})", name, locks.json(turbine, view, ids).dump());
  };
  put_list("locks", locks.locks_at(turbine, view));
  put_list("last_known_locks", locks.last_known_at(turbine, view));
  if (are_locks_unknown(view) || view.is_behind) text += R"(,"locks_unknown":true)";
}

// Why a unit is held after its cold start.
void put_waits(JsonText& text, TurbineId turbine, const TurbineView& view, const LockTable* locks) {
  if (!view.awaits_locks) return;
  text += R"(,"awaits_locks":true)";
  if (view.awaits_export_limit) text += R"(,"awaits_export_limit":true)";
  if (locks == nullptr) return;
  const Witness& witness = locks->witness();
  const auto put_gateways = [&](const char* name, GatewaySet gateways) {
    if (!gateways.empty()) put(text, R"(,"{}":[{}])", name, fmt::join(numbers_in(gateways), ","));
  };
  put_gateways("awaits_gateways", GatewaySet::first(witness.gateways()).without(view.seal.vouched));
  put_gateways("objecting_gateways", view.seal.objected);
  if (!witness.objects(turbine)) return;
  const WitnessEntry& entry = witness.entry(turbine);
  put(text, R"(,"behind":{{"locks":{})", locks->json(turbine, view, ids_of(entry.locks())).dump());
  if (!entry.is_inherited) put_setpoints(text, entry.values);
  if (entry.law != Hash{}) put(text, R"(,"law":"{}")", law_name(entry.law));
  if (entry.latched != StopCause::none) put(text, R"(,"latched":"{}")", name_of(entry.latched));
  text += '}';
}

// Leaves the object open.
void put_turbine(JsonText& text, TurbineId turbine, const TurbineView& view, const LockTable* locks,
                 LawNames& law_names) {
  text += R"({"turbine":)";
  text.append_value(turbine);
  put_field(text, "state", name_of(view.state));
  put_field(text, "condition", name_of(view.condition));
  put_field(text, "whole_replicas", view.reintegrated_replicas);
  if (locks != nullptr) put_locks(text, turbine, view, *locks);
  if (view.types_differ) text += R"(,"types_differ":true)";
  if (view.cycle != Cycle{}) put_field(text, "cycle", view.cycle.value);
  if (!view.age) return;
  put_field(text, "age_ms", *view.age / 1ms);
  if (view.condition == Condition::stale) return;

  if (view.has_setpoints) {
    put_setpoints(text, view.newest);
    if (const auto share_w = export_share_of(view)) put_field(text, "export_share_w", *share_w);
    if (const auto cap_w = export_cap_of(view)) put_field(text, "export_cap_w", *cap_w);
  }
  put_waits(text, turbine, view, locks);
  if (const Format format = view.configuration.format) put_field(text, "format", format);
  if (view.is_measured()) put_measurements(text, view.sample);
  if (view.is_measured() && view.earlier_cause) {
    put_field(text, "earlier_cause", name_of(*view.earlier_cause));
  }
  if (view.law != Hash{}) put_field(text, "law", law_names.of(view.law));
  if (view.law_fault != LawFault::none) put_field(text, "law_fault", name_of(view.law_fault));
  if (view.restarts) put_field(text, "restarts", *view.restarts);
  if (const std::uint32_t made = view.last_automatic_restart.number; made > 0)
    put_field(text, "automatic_restarts", made);
  if (view.stops_often) text += R"(,"stops_often":true)";
  if (view.mode) put_field(text, "mode", name_of(*view.mode));
  if (view.blocked_by != ColdStartBlock::none) {
    put(text, R"(,"hold":{{"reason":"{}")", name_of(view.blocked_by));
    put_setpoints(text, view.best_available);
    text += '}';
  }
}

void put_report(JsonText& text, const Report& report) {
  put(text, R"(,"role":"{}","whole":{},"hold":"{}","epoch":{},"decided_cycle":{},"hash":"{:016x}")",
      name_of(report.role), report.reintegrated, name_of(report.blocked_by), report.epoch.value,
      report.decided.value, static_cast<std::uint64_t>(report.hash));
  put(text, R"(,"clock_sure":{},"clock_bound_us":{},"disk_failing":{})", report.synchronized,
      report.clock_error / 1us, report.disk_failing);
  put(text, R"(,"build":"{}")", os::name_of(report.build));
  put_setpoints(text, report.newest);
}

// A type's name needs no escaping, as the config allows only plain letters.
void put_types(JsonText& text, const Summary& summary) {
  const TurbineTypes none;
  const TurbineTypes& types = summary.types ? *summary.types : none;
  text += R"("types":[)";
  for (std::size_t index = 0; index < types.all.size(); ++index) {
    const auto rows = rows_of_type(types, index, summary.numbered);
    if (rows.empty()) continue;
    const TurbineType& type = types.all[index];
    put(text,
        R"({{"name":"{}","ratings":{{"power_w":{},"speed_urad_s":{},"lowest_speed_urad_s":{},)"
        R"("cut_out_m_s":{}}},"turbines":[)",
        type.name, type.ratings.power_w, type.ratings.speed_urad_s,
        type.ratings.lowest_speed_urad_s, type.ratings.cut_out_m_s);
    for (const auto& [first, last] : rows) put(text, R"({{"first":{},"last":{}}},)", first, last);
    text.close_with(']');
    text += "},";
  }
  text.close_with(']');
  text += ',';
}

// Of each type, only what a summary says.
TurbineTypes types_in(const nlohmann::json& listed, const Ratings& widest) {
  TurbineTypes types = one_type(widest);
  for (const auto& each : listed) {
    const auto& rated = each.at("ratings");
    types.all.push_back({.ratings = {rated.at("power_w"), rated.at("speed_urad_s"),
                                     rated.at("lowest_speed_urad_s")},
                         .name = each.at("name")});
    for (const auto& row : each.at("turbines")) {
      const std::size_t end = row.at("last").get<TurbineId>() + 1U;
      types.indexes.resize(std::max(types.indexes.size(), end));
      for (std::size_t turbine = row.at("first").get<TurbineId>(); turbine < end; ++turbine)
        types.indexes[turbine] = static_cast<std::uint16_t>(types.all.size() - 1);
    }
  }
  return types;
}

// The columns of a frame. They grow side by side, so that each turbine's view is read only once.
class FrameColumns {
 public:
  void add(View turbine) {
    next_ = 0;
    const auto when = [](bool is_known, auto value) {
      return is_known ? std::optional{value} : std::nullopt;
    };
    const bool is_set = turbine.has_setpoints;
    const VersionedSetpoints& newest = turbine.newest;
    const ShownReadings shown{turbine};
    add("state", name_of(turbine.state));
    add("condition", name_of(turbine.condition));
    add("age_ms", when(turbine.age.has_value(), turbine.age.value_or(0ns) / 1ms));
    add("whole_replicas", turbine.reintegrated_replicas);
    add("leader", leader_of(turbine));
    add("mode", when(turbine.mode.has_value(), name_of(turbine.mode.value_or(Mode{}))));
    add("flow_mm_s", shown.flow_mm_s);
    add("speed_urad_s", shown.speed_urad_s);
    add("pitch_mdeg", shown.pitch_mdeg);
    add("power_w", shown.power_w);
    add("export_share_w", is_set ? export_share_of(turbine) : std::nullopt);
    add("export_cap_w", is_set ? export_cap_of(turbine) : std::nullopt);
    add("formation", when(is_set, newest.version.generation.value));
    add("revision", when(is_set, newest.version.revision.value));
    add("generation",
        when(is_set && newest.generation_id != GenerationId{}, text_of(newest.generation_id)));
    for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
      add(name, when(is_set, newest.setpoints.*in_setpoints));
    });
  }

  void append_to(JsonText& text) {
    for (JsonText& column : columns_) {
      column.close_with(']');
      text.append(column.view(), ",");
    }
  }

 private:
  void add(const char* name, const auto& value) {
    if (next_ == columns_.size()) columns_.emplace_back().append(R"(")", name, R"(":[)");
    JsonText& column = columns_[next_++];
    column.append_value(value);
    column += ',';
  }

  std::vector<JsonText> columns_;
  std::size_t next_ = 0;
};

std::shared_ptr<const std::string> shared(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

}  // namespace

std::string to_json(const Cycles& cycles) {
  std::string text = fmt::format(R"({{"cycle_us":{},"cycles":[)", cycles.length / 1us);
  for (const Cycle cycle : cycles.by_turbine)
    text.append(fmt::format_int{cycle.value}.c_str()) += ',';
  text.back() = ']';
  text += R"(,"unheard":)" + nlohmann::json(cycles.unheard).dump();
  if (cycles.horizon_cycles > 0)
    text += fmt::format(R"(,"horizon_cycles":{})", cycles.horizon_cycles);
  text += R"(,"known_stops":[)";
  for (const KnownStops& known : cycles.known_stops)
    text.append(R"(")").append(text_of(known)).append(R"(",)");
  if (text.back() == ',') text.pop_back();
  return text + "]}";
}

std::string to_json(const Summary& summary) {
  JsonText text;
  put(text,
      R"({{"cycle":{},"cycle_us":{},"turbines":{},"commanded":{},"stopped":{},"stale":{},)"
      R"("whole_replicas":{},"drained_replicas":{},"power_w":{},"power_limit_w":{},)",
      summary.cycle.value, summary.cycle_length / 1us, summary.turbines, summary.commanded,
      summary.stopped, summary.stale, summary.reintegrated_replicas, summary.drained_replicas,
      summary.power_w, summary.power_limit_w);
  put(text, R"("ratings":{{"power_w":{},"speed_urad_s":{},"lowest_speed_urad_s":{}}},)",
      summary.ratings.power_w, summary.ratings.speed_urad_s, summary.ratings.lowest_speed_urad_s);
  put(text, R"("stopped_for_control":{},)", summary.stopped_for_control);
  put(text, R"("rated_w":{},)", summary.rated_w);
  put_types(text, summary);
  put(text,
      R"("missed_cycles":{},"released_stops":{},"deputy_commands":{},"stops_often":{},"states":{{)",
      summary.missed_cycles, summary.released_stops, summary.deputy_commands, summary.stops_often);
  for (std::size_t number = 0; number < turbine_states; ++number) {
    const auto state = static_cast<TurbineState>(number);
    put(text, R"("{}":{},)", name_of(state), summary.count(state));
  }
  text.close_with('}');
  text += '}';
  return std::string{text.view()};
}

TextPieces ArrayStatus::json(LocalTime now, const std::vector<NetworkHealth>& networks) {
  const bool is_old = std::exchange(turbines_, array_.turbines()) != array_.turbines() ||
                      now - oldest_ >= status_lifetime;
  if (!is_old && updates_ == array_.setpoint_updates()) return text_;
  if (is_old) oldest_ = now;
  sections_.resize((turbines_ + section_turbines - 1) / section_turbines);
  Summary summary = array_.empty_summary(now);
  text_.assign(1, nullptr);
  for (TurbineId first = 0; Section & section : sections_) {
    const auto end =
        static_cast<TurbineId>(std::min<std::size_t>(first + section_turbines, turbines_));
    bool has_changed = is_old;
    for (TurbineId id = first; id < end; ++id) has_changed |= array_.last_update(id) > updates_;
    if (has_changed) section = section_of(first, end, now);
    summary.add(section.summary);
    text_.push_back(section.lines);
    first = end;
  }
  updates_ = array_.setpoint_updates();
  text_.front() = shared(R"({"summary":)" + to_json(summary) + R"(,"turbines":[)");
  text_.push_back(
      shared(networks.empty() ? "]}" : R"(],"networks":)" + networks_json(networks).dump() + '}'));
  if (length_of(text_) <= short_body_bytes) text_ = {shared(joined(text_))};
  return text_;
}

ArrayStatus::Section ArrayStatus::section_of(TurbineId first, TurbineId end, LocalTime now) {
  Section section;
  LawNames law_names;
  scratch_.clear();
  for (TurbineId turbine = first; turbine < end; ++turbine) {
    const TurbineView view = array_.turbine(turbine, now);
    section.summary.add(view);
    scratch_ += turbine == 0 ? "\n" : ",\n";
    put_turbine(scratch_, turbine, view, locks_, law_names);
    scratch_ += '}';
  }
  section.lines = shared(std::string{scratch_.view()});
  return section;
}

std::string turbine_json(const ArrayView& array, TurbineId turbine, const Schedule& schedule,
                         LocalTime now, const LockTable* locks) {
  JsonText text;
  LawNames law_names;
  const TurbineView view = array.turbine(turbine, now);
  put_turbine(text, turbine, view, locks, law_names);
  put_field(text, "type", array.types().of(turbine).name);
  const UnitHosts replica_hosts = replica_hosts_of(turbine, view, schedule);
  text += R"(,"replicas":[)";
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array.replica(turbine, index);
    const bool is_fresh = array.is_fresh(received, now);
    put(text, R"({}{{"replica":{},"host":{},"stale":{})", index == 0 ? "" : ",", index,
        replica_hosts[index], !is_fresh);
    put(text, R"(,"planned_host":{})", schedule.planned({turbine, index}).host);
    put(text, R"(,"drained":{})", view.drain.replica == index);
    if (received) put(text, R"(,"age_ms":{})", std::max(now - received->sent, 0ns) / 1ms);
    if (received && is_fresh) put_report(text, received->report);
    if (is_fresh && array.is_refused_for_its_law(turbine, index, now)) {
      text += R"(,"refused":"other_law")";
    } else if (is_fresh && array.is_refused_for_its_format(turbine, index, now)) {
      text += R"(,"refused":"other_format")";
    }
    text += '}';
  }
  text += "]}";
  return std::string{text.view()};
}

std::optional<Cycles> cycles_from(std::string_view json) try {
  const auto body = nlohmann::json::parse(json);
  Cycles cycles{body.at("cycle_us").get<std::int32_t>() * 1us};
  for (const auto& cycle : body.at("cycles")) cycles.by_turbine.push_back({cycle});
  cycles.known_stops = known_stops_from(body.value("known_stops", nlohmann::json::array()));
  cycles.unheard = body.value("unheard", cycles.unheard);
  cycles.horizon_cycles = body.value("horizon_cycles", 0);
  if (cycles.length <= 0ns || cycles.by_turbine.empty()) return std::nullopt;
  return cycles;
} catch (const std::exception&) {
  return std::nullopt;
}

std::optional<Summary> summary_from(std::string_view json) try {
  const auto body = nlohmann::json::parse(json);
  Summary summary{.cycle = {body.at("cycle")},
                  .cycle_length = body.at("cycle_us").get<std::int32_t>() * 1us,
                  .turbines = body.at("turbines"),
                  .commanded = body.at("commanded"),
                  .stopped = body.at("stopped"),
                  .stopped_for_control = body.value("stopped_for_control", std::size_t{0}),
                  .stale = body.at("stale"),
                  .reintegrated_replicas = body.at("whole_replicas"),
                  .drained_replicas = body.at("drained_replicas"),
                  .power_w = body.at("power_w"),
                  .power_limit_w = body.at("power_limit_w"),
                  .missed_cycles = body.at("missed_cycles"),
                  .released_stops = body.at("released_stops"),
                  .deputy_commands = body.at("deputy_commands"),
                  .stops_often = body.at("stops_often")};
  const auto& rated = body.at("ratings");
  summary.ratings = {rated.at("power_w"), rated.at("speed_urad_s"),
                     rated.at("lowest_speed_urad_s")};
  summary.rated_w = body.value("rated_w", std::int64_t{0});
  summary.types = std::make_shared<const TurbineTypes>(
      types_in(body.value("types", nlohmann::json::array()), summary.ratings));
  const auto& states = body.at("states");
  for (std::size_t number = 0; number < turbine_states; ++number) {
    summary.turbines_by_state.at(number) =
        states.value(name_of(static_cast<TurbineState>(number)), std::size_t{0});
  }
  return summary;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::optional<TurbineNumbers> numbers_from(std::string_view array_json) try {
  const auto body = nlohmann::json::parse(array_json);
  TurbineNumbers numbers;
  for (const auto& turbine : body.at("turbines")) {
    if (turbine.at("state") == name_of(TurbineState::retired))
      numbers.retired.push_back(numbers.count);
    ++numbers.count;
  }
  return numbers;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::vector<Latch> latches_from(std::string_view array_json) try {
  const auto body = nlohmann::json::parse(array_json);
  std::vector<Latch> latches;
  for (const auto& turbine : body.at("turbines")) {
    Latch& latch = latches.emplace_back();
    if (const auto stop = turbine.find("stop"); stop != turbine.end()) {
      latch = {{stop->at("since")}, named(stop->value("cause", ""), StopCause::none)};
    }
  }
  return latches;
} catch (const nlohmann::json::exception&) {
  return {};
}

std::optional<Version> blocked_version_from(std::string_view turbine_json) try {
  const auto hold = nlohmann::json::parse(turbine_json).at("hold");
  return Version{{hold.at("formation")}, {hold.at("revision")}};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::vector<TurbineId> locked_turbines(const Snapshot& snapshot, const LockTable* locks) {
  std::vector<TurbineId> locked;
  for (TurbineId id = 0; View turbine : snapshot.turbines) {
    if (!(locks != nullptr ? locks->locks_at(id, turbine) : reported_locks(turbine)).empty())
      locked.push_back(id);
    ++id;
  }
  return locked;
}

std::string frame_json(const Snapshot& snapshot, std::string_view alarm_counts_json,
                       const std::optional<std::vector<TurbineId>>& locked) {
  JsonText stops;
  std::vector<std::size_t> held;
  std::vector<std::size_t> stops_often;
  std::vector<std::size_t> awaiting_locks;
  FrameColumns columns;
  for (std::size_t id = 0; id < snapshot.turbines.size(); ++id) {
    View turbine = snapshot.turbines[id];
    const Latch& latch = turbine.sample.feedback.latch;
    if (turbine.is_measured() && latch.needs_restart()) {
      put(stops, R"({{"turbine":{},"since":{},"cause":"{}")", id, latch.since.value,
          name_of(latch.cause));
      if (turbine.earlier_cause) put_field(stops, "earlier_cause", name_of(*turbine.earlier_cause));
      stops += "},";
    }
    if (turbine.blocked_by != ColdStartBlock::none) held.push_back(id);
    if (turbine.stops_often) stops_often.push_back(id);
    if (turbine.awaits_locks) awaiting_locks.push_back(id);
    columns.add(turbine);
  }
  stops.close_with(']');
  JsonText text;
  put(text,
      R"({{"utc_ms":{},"export_limit":{},)"
      R"("summary":{},"power_limit_w":{},"flow_mm_s":{},"alarms":{},)"
      R"("stops":[{},"held":[{}],"stops_often":[{}],"locked":[{}],)"
      R"("awaiting_locks":[{}],"turbines":{{)",
      milliseconds_of(snapshot.clocks.utc), export_json(snapshot.export_limit),
      to_json(snapshot.summary), snapshot.summary.power_limit_w,
      snapshot.flow_mm_s ? std::to_string(*snapshot.flow_mm_s) : "null", alarm_counts_json,
      stops.view(), fmt::join(held, ","), fmt::join(stops_often, ","),
      fmt::join(locked ? *locked : locked_turbines(snapshot, nullptr), ","),
      fmt::join(awaiting_locks, ","));
  columns.append_to(text);
  text.close_with('}');
  text += '}';
  return std::string{text.view()};
}

}  // namespace tidal::gateway
