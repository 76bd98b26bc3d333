// Converts the records of earlier formats to the live types. A record names its law and its format
// as they were then, since it is evidence.
#pragma once

#include "migration/format_13.hpp"
#include "record/records.hpp"

namespace tidal::migration {

Entry to_live(const EntryV11& old);
Entry to_live(const EntryV13& old);

// The parts that the two have in common.
Record to_live(const RecordV11& old);
Sensors to_live(const SensorsV11& old);
Actuation to_live(const ActuationV11& old);

inline TrueTime time_of(std::int64_t ns) { return TrueTime{Duration{ns}}; }

}  // namespace tidal::migration
