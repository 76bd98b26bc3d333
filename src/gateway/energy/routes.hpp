// The route of the energy report.
#pragma once

#include "gateway/energy/recorder.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class EnergyRoutes {
 public:
  EnergyRoutes(Router& router, const ArrayView& array, EnergyRecorder& recorder);

 private:
  void get_report(const Call& call);

  const ArrayView& array_;
  EnergyRecorder& recorder_;
};

}  // namespace tidal::gateway
