#include "migration/records.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "migration/format_2.hpp"
#include "migration/old_records.hpp"

namespace tidal::migration {
namespace {

Entry take_entry(OldDecoder& decoder, int format) {
  if (format == 2) return to_live(lifted(decoder.take<EntryV2>()));
  return format <= 11 ? to_live(decoder.take<EntryV11>()) : to_live(decoder.take<EntryV13>());
}

bool decode_old_entries(Bytes plain, int version, const std::function<void(const Entry&)>& take) {
  const int format = version == record_version_v2 ? 2 : version;
  if (!is_old_format(format) || version == 2) {
    throw InputError(fmt::format(
        "no release wrote records of format {}; use the tidal that wrote them", version));
  }
  for (OldDecoder decoder{plain, format}; !decoder.is_at_end();) {
    const Entry entry = take_entry(decoder, format);
    if (decoder.has_failed()) return false;
    take(entry);
  }
  return true;
}

// Earlier releases had no use for the keys that they lack, and the defaults say so. But format 2
// had no ride-through, which is on by default. And one delay stood for all links.
void upgrade_run_info(nlohmann::json& old, const nlohmann::json& defaults) {
  old.at("timing").emplace("ride_through", 0);
  old.at("timing").emplace("turbine_delay", old.at("timing").at("network_delay"));
  for (const auto& [key, value] : defaults.at("timing").items()) old["timing"].emplace(key, value);
  for (const auto& [key, value] : defaults.items()) old.emplace(key, value);
}

}  // namespace

RecordLosses read_any_records(const std::filesystem::path& run,
                              const std::function<void(const Entry&)>& take,
                              const Progress& progress, const Lanes& lanes) {
  return read_records(run, take, progress, lanes, decode_old_entries);
}

// A turbine recorded its traffic at each whole second, and once more after its last wake.
std::map<TurbineId, OldShutdown> shutdowns_on_record(const std::filesystem::path& run) {
  std::map<TurbineId, OldShutdown> latest;
  std::map<TurbineId, OldShutdown> ended;
  const auto take = [&](const Entry& entry) {
    if (!entry.node.is_turbine()) return;
    const TurbineId turbine = entry.node.unit;
    ended.erase(turbine);
    if (const auto* sample = std::get_if<SampleRecord>(&entry.record)) {
      latest[turbine] = {sample->cycle, sample->latched_stop};
    } else if (const auto* change = std::get_if<LatchChanged>(&entry.record)) {
      latest[turbine].latched_since = change->latch.since;
    } else if (std::holds_alternative<TrafficTotals>(entry.record) &&
               entry.at.time_since_epoch() % 1s != 0ns) {
      ended[turbine] = latest[turbine];
    }
  };
  read_latest_records(run, take, decode_old_entries);
  return ended;
}

RunInfo read_any_run_info(const std::filesystem::path& run) {
  return read_run_info(run, upgrade_run_info);
}

}  // namespace tidal::migration
