// The records from before format 14, which name no run.
//
// They are kept as the totals that each period showed, and nothing is added to them. Only the date
// says which of two gateways' rows are of the same time, and the fuller one counts. The turbine's
// last reading of that time is kept too, so that its first run continues from there.
#pragma once

#include "gateway/energy/tables.hpp"

namespace tidal::gateway {

// Books the gaps and last readings that an earlier format left in the file, if there are any.
void convert_old_readings(EnergyTables& tables);

void merge_dated_row(EnergyTables& tables, const DatedRow& theirs);

// Keeps the later of this and the one that the log has. True if it is this one.
bool merge_last_dated_reading(EnergyTables& tables, const EnergySpan& reading);

}  // namespace tidal::gateway
