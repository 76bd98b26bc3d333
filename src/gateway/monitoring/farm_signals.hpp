// The declared signals of the whole farm at one moment, and the two forms in which programs get
// them.
#pragma once

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

class Exposition;

// An output is `good` while the turbine obeys a value for it, and otherwise `missing`.
struct DeclaredReading {
  std::optional<double> value;
  MeasurementQuality quality = MeasurementQuality::missing;

  [[nodiscard]] std::optional<double> good_value() const {
    return quality == MeasurementQuality::good ? value : std::nullopt;
  }
};

// The declared inputs, and then the declared outputs.
std::vector<SignalScale> declared_signals(const SignalCatalog& catalog);

struct FarmSignals {
  struct OfTurbine {
    TurbineId turbine = 0;
    std::vector<DeclaredReading> readings;  // in that order, or none if they are not current
  };

  std::shared_ptr<const TurbineTypes> types;
  std::vector<OfTurbine> turbines;  // those in service that declare any
};

// For /api/v1/signals.
std::string signals_json(const FarmSignals& signals, UtcTime utc);
void add_signal_metrics(Exposition& out, const FarmSignals& signals);

}  // namespace tidal::gateway
