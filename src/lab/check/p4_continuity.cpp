// P4: with one replica failed, at most two cycles in a row are missed, and nothing stops.
#include "lab/check/promises.hpp"

namespace tidal::lab {

void check_continuity(const Service& service, Findings& findings) {
  findings.credit(PromiseId::p4, count(service.cycles));
  for (const auto& [cycles, excuse] : service.long_gaps) {
    findings.expect(excuse != Excuse::none, PromiseId::p4, first_of(cycles),
                    "missed {} cycles in a row, with at most one replica lost", count(cycles));
  }
  for (const StopVerdict& each : service.stops) {
    findings.expect(each.excuse != Excuse::none, PromiseId::p4, each.stop.latch.since, "{}",
                    is_trip(each.stop.latch.cause) ? "tripped, with no cause in the samples"
                    : each.stop.held_needlessly    ? "stayed stopped, though it could ride through"
                                                   : "stopped, with at most one replica lost");
  }
}

}  // namespace tidal::lab
