#include "record/run_info.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "core/schedule/rating_keys.hpp"

// Times are written as integer nanoseconds, and a missing value as null.
namespace nlohmann {

template <>
struct adl_serializer<tidal::Duration> {
  static void to_json(json& out, tidal::Duration span) { out = span.count(); }
  static void from_json(const json& in, tidal::Duration& span) {
    span = tidal::Duration{in.get<std::int64_t>()};
  }
};

template <>
struct adl_serializer<tidal::TrueTime> {
  static void to_json(json& out, tidal::TrueTime time) { out = time.time_since_epoch(); }
  static void from_json(const json& in, tidal::TrueTime& time) {
    time = tidal::TrueTime{in.get<tidal::Duration>()};
  }
};

template <typename T>
struct adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) {
    out = value ? json(*value) : json(nullptr);
  }
  static void from_json(const json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional{in.get<T>()};
  }
};

}  // namespace nlohmann

namespace tidal {

// An unknown kind is read as `simulation`, which is judged most strictly.
NLOHMANN_JSON_SERIALIZE_ENUM(RunKind, {{RunKind::simulation, "simulation"},
                                       {RunKind::drill, "drill"},
                                       {RunKind::service, "service"},
                                       {RunKind::site, "site"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RestartRules, after, stagger, per_day)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Timing, cycle, slot, clock_bound, network_delay,
                                                turbine_delay, drift_ppm, horizon_cycles,
                                                ride_through, restart)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Ratings, power_w, speed_urad_s, lowest_speed_urad_s,
                                                torque_nm, pitch_rate_deg_s, gear_ratio, radius_m,
                                                inertia_kg_m2, pitch_bandwidth_hz, efficiency,
                                                density_kg_m3, cut_in_m_s, cut_out_m_s,
                                                best_power_coefficient, best_tip_speed_ratio,
                                                gearbox_efficiency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ResourceUse, controller_cores, plant_cores,
                                                gateway_cores, controller_pss_kib, steal_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SignalScale, name, unit, counts_per_unit, min, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SignalCatalog, inputs, outputs, faults)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TurbineType, name, ratings, signals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportPeriod, ordered, ramped, limit_w)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunInfo, name, commit, seed, kind, hosts, spares, spare_after,
                                   timing, phases, added_turbines, born_stopped, retired_turbines,
                                   sync_off, law, ratings, export_periods, judged_from,
                                   judged_until, records_dropped, resources, steal_percent, signals)

namespace {

bool is_fractional_rating(std::string_view name) {
  bool found = false;
  for_each_rating(reference_model,
                  [&]<typename T>(std::string_view key, T /*value*/, auto... /*range*/) {
                    found = found || (key == name && std::is_floating_point_v<T>);
                  });
  return found;
}

bool is_possible(const Ratings& ratings) {
  bool possible = ratings.lowest_speed_urad_s <= ratings.speed_urad_s;
  for_each_rating(ratings, [&](auto /*key*/, auto value, auto least, auto most) {
    possible = possible && least <= value && value <= most;
  });
  return possible;
}

// The JSON library casts any floating-point number to an integer, even one too large to fit. So
// such a number in an integer field is replaced by a string, which the library rejects.
nlohmann::json parse_without_stray_fractions(std::istream& file) {
  using Json = nlohmann::json;
  std::string key;
  return Json::parse(file, [&key](int /*depth*/, Json::parse_event_t event, Json& value) {
    if (event == Json::parse_event_t::key) key = value;
    const bool takes_fractions = key.ends_with("_ppm") || key.ends_with("_cores") ||
                                 key.ends_with("_kib") || key.starts_with("steal_") ||
                                 is_fractional_rating(key) || key == "min" || key == "max" ||
                                 key == "counts_per_unit";
    if (value.is_number_float() && !takes_fractions) value = "a fraction";
    return true;
  });
}

bool is_possible(const TurbineType& type) {
  return is_possible(type.ratings) && type.signals.all_inputs() <= max_input_signals &&
         type.signals.outputs.size() <= max_output_signals - standard_output::count;
}

void add_type(RunInfo& info, const TurbineType& type) {
  const auto is_alike = [&](const auto& other) {
    return other.ratings == type.ratings && other.signals == type.signals;
  };
  if (!is_alike(info) && std::ranges::none_of(info.other_types, is_alike))
    info.other_types.push_back(type);
}

bool is_possible(const RunInfo& info) {
  using Retired = decltype(info.retired_turbines)::value_type;
  const Timing& timing = info.timing;
  const auto fits_a_cycle = [&](Duration span) { return 0ns <= span && span <= timing.cycle; };
  const auto is_a_time = [](std::optional<TrueTime> time) {
    return !time || is_within_a_run(time->time_since_epoch());
  };
  return !info.phases.empty() && info.phases.size() <= limits::turbines && 1us <= timing.cycle &&
         timing.cycle <= 1min && fits_a_cycle(timing.slot) && fits_a_cycle(timing.clock_bound) &&
         fits_a_cycle(timing.network_delay) && fits_a_cycle(timing.turbine_delay) &&
         std::ranges::all_of(info.phases, fits_a_cycle) && is_within_a_run(info.spare_after) &&
         std::ranges::all_of(info.retired_turbines, is_a_time, &Retired::second) &&
         std::ranges::all_of(info.export_periods, is_a_time, &ExportPeriod::ordered) &&
         std::ranges::all_of(info.export_periods, is_a_time, &ExportPeriod::ramped) &&
         is_a_time(info.judged_from) && is_a_time(info.judged_until) &&
         is_possible(TurbineType{info.ratings, info.signals}) &&
         std::ranges::all_of(info.other_types, [](const auto& type) { return is_possible(type); });
}

constexpr std::array files_of_a_run = {
    "records",          "report.json",  "report.html", "commands.csv",     "hashes.csv",
    "setpoints.csv",    "events.csv",   "faults.csv",  "plant_faults.csv", "gaps.csv",
    "late_samples.csv", "clocks.csv",   "moves.csv",   "restarts.csv",     "unconfirmed.csv",
    "signals.csv",      "seconders.csv"};

// A run of any release may be replaced, so nothing but its kind is taken from its run.json.
void keep_only_kind(nlohmann::json& old, const nlohmann::json& /*defaults*/) {
  old = RunInfo{.kind = old.at("kind"), .phases = {0ns}};
}

// Only a drill makes the folder `data`, and only a drill needs it.
void clear_earlier_run(const std::filesystem::path& run, RunKind next) {
  const std::optional<RunInfo> earlier =
      exists(run / "run.json") ? std::optional{read_run_info(run, keep_only_kind)} : std::nullopt;
  const bool holds_an_experiment = earlier && earlier->is_experiment();
  if (holds_an_experiment && earlier->kind == RunKind::drill) {
    remove_all(run / "data");
  } else if (!holds_an_experiment || next == RunKind::drill) {
    refuse_if_present(run / "data");
  }
  for (const char* name : files_of_a_run) {
    if (holds_an_experiment) {
      remove_all(run / name);
    } else {
      refuse_if_present(run / name);
    }
  }
}

}  // namespace

[[gnu::weak]] const char* this_commit() { return "unknown"; }

RunInfo describe_run(std::string name, RunKind kind, const Schedule& schedule) {
  RunInfo info{.name = std::move(name),
               .commit = this_commit(),
               .kind = kind,
               .hosts = static_cast<HostId>(schedule.config.hosts.size()),
               .spares = schedule.config.hosts_that_are(HostRole::spare),
               .spare_after = schedule.config.spare_after,
               .timing = schedule.config.timing,
               .ratings = schedule.config.types.own().ratings,
               .signals = schedule.config.types.own().signals};
  for (const TurbineType& type : schedule.config.types.all) add_type(info, type);
  for (const UnitPlan& unit : schedule.units) info.phases.push_back(unit.phase);
  for (std::size_t first = 0; first < schedule.units.size(); first += info.group_sizes.back()) {
    info.group_sizes.push_back(schedule.units[first].group.size);
  }
  if (const auto& stages = schedule.config.earlier_stages; !stages.empty()) {
    info.born_stopped = static_cast<TurbineId>(schedule.config.turbines - stages.front().turbines);
  }
  return info;
}

RunInfo describe_run(std::string name, RunKind kind, const Schedule& first, const Schedule& last) {
  RunInfo info = describe_run(std::move(name), kind, last);
  for (const HostId spare : first.config.hosts_that_are(HostRole::spare)) {
    if (!last.is_spare(spare)) info.spares.push_back(spare);
  }
  info.added_turbines = static_cast<TurbineId>(last.config.turbines - first.config.turbines);
  return info;
}

RunTypes::RunTypes(const RunInfo& info) {
  const TurbineType own{info.ratings, info.signals};
  own_ = by_tag_.emplace(own.tag(), own).first->first;
  for (const TurbineType& type : info.other_types) by_tag_.emplace(type.tag(), type);
}

void keep_earlier_types(RunInfo& info, const std::filesystem::path& run) try {
  const RunTypes earlier{read_run_info(run)};
  for (const auto& [tag, type] : earlier.all()) add_type(info, type);
} catch (const InputError&) {
  return;  // the folder has no run yet, or cannot say what its records were made under
}

void write_run_info(const std::filesystem::path& run, const RunInfo& info) {
  nlohmann::json json = info;
  json["format"] = oldest_format;
  json["group_sizes"] = info.group_sizes;
  if (!info.other_types.empty()) json["other_types"] = info.other_types;
  write_text(run / "run.json", json.dump() + '\n');
}

RunInfo read_run_info(const std::filesystem::path& run, RunInfoUpgrade upgrade) {
  const std::filesystem::path path = run / "run.json";
  const auto refuse = [&](const char* why) {
    return InputError(fmt::format(
        "{}: {}; name the folder of an array, drill or sim that has ended", path.string(), why));
  };
  std::ifstream file{path};
  if (!file) throw refuse("cannot be read");
  try {
    nlohmann::json written = parse_without_stray_fractions(file);
    if (!written.contains("format")) {
      if (upgrade != nullptr) upgrade(written, RunInfo{});
    } else if (!Formats{}.reads_marked_file(written["format"].get<int>())) {
      throw InputError(
          fmt::format("{}: this build cannot read format {}; use the tidal that wrote it",
                      path.string(), written["format"].dump()));
    }
    auto info = written.get<RunInfo>();
    if (written.contains("group_sizes")) written["group_sizes"].get_to(info.group_sizes);
    if (written.contains("other_types")) written["other_types"].get_to(info.other_types);
    if (!is_possible(info)) throw refuse("describes no possible array");
    return info;
  } catch (const nlohmann::json::exception& error) {
    throw refuse(error.what());
  }
}

void write_text(const std::filesystem::path& path, std::string_view text) {
  if (!(std::ofstream{path} << text << std::flush)) throw unwritable(path);
}

InputError unwritable(const std::filesystem::path& path) {
  return InputError{fmt::format("{}: cannot be written; check the folder's rights and free space",
                                path.string())};
}

void refuse_if_present(const std::filesystem::path& path) {
  if (!exists(path)) return;
  throw InputError(fmt::format(
      "{}: no simulation or drill left this; move it, or choose another --out", path.string()));
}

void claim_run_folder(const std::filesystem::path& run, const RunInfo& info) {
  try {
    create_directories(run);
    clear_earlier_run(run, info.kind);
  } catch (const std::filesystem::filesystem_error& error) {
    throw InputError(fmt::format("{}: {}; choose another --out", error.path1().string(),
                                 error.code().message()));
  }
  write_run_info(run, info);
}

}  // namespace tidal
