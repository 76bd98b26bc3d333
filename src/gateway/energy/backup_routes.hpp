// The routes by which `tidal backup` reads the energy log, and `tidal restore` gives it back. A
// restored record is merged as another gateway's would be, so a repeat counts nothing twice.
#pragma once

#include "gateway/energy/recorder.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

inline constexpr const char* energy_log_path = "/api/v1/ledgers/energy/periods";

void add_energy_backup_routes(Router& router, const ArrayView& array, EnergyRecorder& recorder);

}  // namespace tidal::gateway
