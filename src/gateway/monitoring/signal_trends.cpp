#include "gateway/monitoring/signal_trends.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/hash.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;
using SignalMean = SignalTrends::SignalMean;

constexpr std::array tiers{TrendTier{10s, 12h}, TrendTier{5min, 31 * 24h}};

// The quality is stored by its number, which is also that on the wire.
struct StoredMean {
  std::uint32_t float_bits = 0;  // of NaN if no value was good
  MeasurementQuality quality{};
};

Blob pack(std::span<const SignalMean> means) {
  Blob row;
  for (const SignalMean& mean : means) {
    const auto [value, quality] = mean.result();
    const StoredMean stored{std::bit_cast<std::uint32_t>(static_cast<float>(value.value_or(NAN))),
                            quality};
    std::ranges::copy(Encoded{stored}.bytes(), std::back_inserter(row));
  }
  return row;
}

std::vector<StoredMean> unpack(const Blob& row) {
  std::vector<StoredMean> means;
  Decoder decoder{row};
  for (StoredMean mean; !decoder.rest().empty() && decoder.get(mean);) means.push_back(mean);
  return means;
}

std::vector<std::string> headings_of(const SignalCatalog& catalog) {
  std::vector<std::string> headings;
  for (const SignalScale& each : declared_signals(catalog)) headings.push_back(heading_of(each));
  return headings;
}

// By type.
std::vector<std::int64_t> record_lists(Database& database, const TurbineTypes& types) {
  std::vector<std::int64_t> lists;
  for (const TurbineType& type : types.all) {
    const std::string headings = Json(headings_of(type.signals)).dump();
    lists.push_back(static_cast<std::int64_t>(hash_bytes(as_bytes(std::span{headings}))));
    database.execute("INSERT OR IGNORE INTO signal_lists VALUES (?, ?)", lists.back(), headings);
  }
  return lists;
}

// For each signal of a stored list, where it is among those that are wanted.
std::vector<std::size_t> places_of(Database& database, std::int64_t list,
                                   const std::vector<std::string>& wanted) {
  std::vector<std::size_t> places;
  for (const auto& [text] :
       database.query<std::string>("SELECT headings FROM signal_lists WHERE list = ?", list)) {
    for (const std::string heading : Json::parse(text))
      places.push_back(
          static_cast<std::size_t>(std::ranges::find(wanted, heading) - wanted.begin()));
  }
  return places;
}

struct PointMean {
  SignalMean mean;
  std::int64_t parts = 0;

  void add(const StoredMean& stored) {
    ++parts;
    const auto value = std::bit_cast<float>(stored.float_bits);
    if (!std::isnan(value)) mean.add({value, MeasurementQuality::good});
    mean.add({std::nullopt, stored.quality});
  }
};

Json json_of(const SignalScale& signal, std::span<const PointMean> points, std::int64_t parts) {
  Json values = Json::array();
  Json qualities = Json::array();
  for (const PointMean& point : points) {
    const auto [value, quality] = point.mean.result();
    const bool is_known = is_nearly_whole(point.parts, parts);
    // A stored mean has only these digits.
    values.push_back(is_known && value ? Json(std::stod(fmt::format("{:.7g}", *value))) : Json{});
    qualities.push_back(is_known ? Json(name_of(quality)) : Json{});
  }
  return {
      {"name", signal.name}, {"unit", signal.unit}, {"values", values}, {"qualities", qualities}};
}

}  // namespace

void SignalMean::add(const DeclaredReading& reading) {
  if (reading.quality != MeasurementQuality::good) quality = reading.quality;
  if (const std::optional<double> value = reading.good_value()) {
    sum += *value;
    ++good;
  }
}

DeclaredReading SignalMean::result() const {
  return {good > 0 ? std::optional{sum / good} : std::nullopt, quality};
}

void SignalTrends::record(Database& database, Seconds second, const FarmSignals& signals) {
  if (signals.turbines.empty()) return;
  const std::vector<std::int64_t> lists = record_lists(database, *signals.types);
  for (std::size_t tier = 0; tier < tiers.size(); ++tier) {
    const Seconds step = tiers.at(tier).step;
    if (const Seconds at = second - second % step; at != open_.at(tier).at) {
      const OpenStep ended = std::exchange(open_.at(tier), {at, {}});
      for (const auto& [turbine, its] : ended.turbines) {
        if (!is_nearly_whole(its.seconds, step.count())) continue;
        database.execute("INSERT OR REPLACE INTO signal_trends VALUES (?, ?, ?, ?, ?)",
                         step.count(), ended.at.count(), turbine, its.list, pack(its.means));
      }
    }
    for (const auto& [turbine, readings] : signals.turbines) {
      if (readings.empty()) continue;
      TurbineMeans& its = open_.at(tier).turbines[turbine];
      const std::int64_t list = lists[signals.types->index_of(turbine)];
      if (its.seconds == 0 || its.list != list)
        its = {list, 0, std::vector<SignalMean>(readings.size())};
      ++its.seconds;
      for (std::size_t index = 0; index < readings.size(); ++index)
        its.means[index].add(readings[index]);
    }
  }
}

// As for the other trends, retention counts steps, so that no wrong clock can delete anything.
void SignalTrends::prune(Database& database) {
  for (const TrendTier& tier : tiers) {
    database.execute(R"(
      WITH RECURSIVE steps (time, count) AS (
        SELECT max(at), 0 FROM signal_trends WHERE step = ?1
        UNION ALL
        SELECT (SELECT max(at) FROM signal_trends WHERE step = ?1 AND at < time), count + 1
        FROM steps WHERE count < ?2 AND time IS NOT NULL)
      DELETE FROM signal_trends WHERE step = ?1 AND at <= (SELECT time FROM steps WHERE count = ?2))",
                     tier.step.count(), tier.kept / tier.step);
  }
}

std::pair<Json, std::vector<Seconds>> SignalTrends::read(Database& database,
                                                         const TrendQuery& query,
                                                         const SignalCatalog& catalog) {
  const TrendGrid grid = grid_for(query, tiers);
  const std::vector<std::string> wanted = headings_of(catalog);
  std::vector<std::vector<PointMean>> means(wanted.size(), std::vector<PointMean>(grid.points));
  std::map<std::int64_t, std::vector<std::size_t>> places;
  for (const auto& [at, list, row] : database.query<std::int64_t, std::int64_t, Blob>(
           one_row_of_each_step("signal_trends", "list, means", "turbine"), grid.tier_step.count(),
           grid.first.count(), grid.end().count(), query.series)) {
    if (!places.contains(list)) places[list] = places_of(database, list, wanted);
    const std::vector<StoredMean> stored = unpack(row);
    for (std::size_t index = 0; index < std::min(stored.size(), places[list].size()); ++index) {
      if (const std::size_t place = places[list][index]; place < wanted.size())
        means[place].at(grid.point_of(Seconds{at})).add(stored[index]);
    }
  }
  Json json{{"step_ms", grid.step / 1ms}, {"signals", Json::array()}};
  for (std::size_t index = 0; const SignalScale& signal : declared_signals(catalog))
    json["signals"].push_back(json_of(signal, means[index++], grid.step / grid.tier_step));
  std::vector<Seconds> times;
  for (Seconds at = grid.first; at < grid.end(); at += grid.step) times.push_back(at);
  return {std::move(json), times};
}

}  // namespace tidal::gateway
