// Means of the declared signals, with their quality. They are many, so their steps are longer than
// those of the standard readings.
//
// A row holds one step of one turbine, and names the list of signals that it had then. So a signal
// keeps its past for as long as it keeps its name and unit.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "gateway/monitoring/farm_signals.hpp"
#include "gateway/monitoring/trends.hpp"

namespace tidal::gateway {

class SignalTrends {
 public:
  static constexpr std::string_view schema = R"(
    CREATE TABLE signal_trends (step INT, at INT, turbine INT, list INT, means BLOB,
                                PRIMARY KEY (step, at, turbine));
    CREATE TABLE signal_lists (list INTEGER PRIMARY KEY, headings TEXT))";

  // Once a second. A step is written as the next one begins.
  void record(Database& database, Seconds second, const FarmSignals& signals);
  static void prune(Database& database);

  // The query's series is the turbine. Gives `step_ms` and `signals` as in spec/openapi.json, and
  // the beginning of each step.
  static std::pair<nlohmann::ordered_json, std::vector<Seconds>> read(Database& database,
                                                                      const TrendQuery& query,
                                                                      const SignalCatalog& catalog);

  // Of the good values only.
  struct SignalMean {
    double sum = 0;
    std::int32_t good = 0;
    MeasurementQuality quality = MeasurementQuality::good;  // the last that was not

    void add(const DeclaredReading& reading);
    [[nodiscard]] DeclaredReading result() const;
  };

 private:
  struct TurbineMeans {
    std::int64_t list = 0;
    std::int64_t seconds = 0;
    std::vector<SignalMean> means;
  };

  struct OpenStep {
    Seconds at{};
    std::map<TurbineId, TurbineMeans> turbines;
  };

  std::array<OpenStep, 2> open_;  // by tier
};

}  // namespace tidal::gateway
