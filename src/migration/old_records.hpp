// Converts the records of earlier formats to the live types. A record names its law and its format
// as they were then, since it is evidence.
#pragma once

#include "migration/to_live.hpp"
#include "record/records.hpp"

namespace tidal::migration {

Entry to_live(const EntryV11& old);
Entry to_live(const EntryV13& old);

// The parts that the two have in common.
Record to_live(const RecordV11& old);
Sensors to_live(const SensorsV11& old);
Actuation to_live(const ActuationV11& old);

inline TrueTime time_of(std::int64_t ns) { return TrueTime{Duration{ns}}; }

// A RequestedV11 and a RequestedV13 differ only in these two fields.
Requested requested_of(const auto& old, const Change& change, GenerationId seen_in) {
  using enum RequestOutcome;
  return {.request = RequestId{old.request},
          .change = change,
          .curtailment = old.curtailment,
          .outcome = chosen(old.outcome, saved, refused, unknown),
          .revision = {old.revision},
          .start = {old.start},
          .due = time_of(old.due),
          .sent = time_of(old.sent),
          .retried = old.retried,
          .seen = revision_of(old.seen),
          .named_start = {old.named_start},
          .before = old.before ? std::optional{to_live(*old.before)} : std::nullopt,
          .conflict = old.conflict,
          .seen_in = seen_in};
}

}  // namespace tidal::migration
