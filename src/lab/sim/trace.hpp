// For debugging: prints one unit's rows, records and faults, a line each. In the text, c is a
// cycle, e an epoch, v a revision, and # the last digits of a hash.
#pragma once

#include <ostream>
#include <string>
#include <string_view>

#include "core/link/plain_frame.hpp"
#include "lab/scenario/network_faults.hpp"
#include "record/records.hpp"

namespace tidal::lab::sim {

// Prints nothing while `out` is null.
struct Trace {
  std::ostream* out = nullptr;
  TurbineId unit = 0;
  TrueTime from;
  TrueTime until = TrueTime::max();
};

// Prints one run's trace. It must be shown every datagram, since a row may refer to earlier ones.
class Tracer {
 public:
  // `group` is that of the traced unit.
  Tracer(const Trace& trace, const Group& group) : trace_(trace), group_(group) {}

  void datagram(TrueTime sent, const Datagram& datagram, NetworkIndex network,
                const CopyDelays& arrivals);
  void record(TrueTime now, const Entry& entry) const;
  void fault(TrueTime now, Instance node, std::string_view what) const;

 private:
  [[nodiscard]] bool is_own(NodeId node) const {
    return node.is_in_unit() && node.unit == group_.first;
  }
  [[nodiscard]] Instance part_of(Instance node) const;
  void print(TrueTime time, Instance instance, std::string_view line) const;

  Trace trace_;
  Group group_;
  Eavesdropper eavesdropper_;
};

// Short names: r7.2@5 is replica 2 of unit 7 on host 5, t7 its turbine, g0 a gateway, and m9 the
// monitor of host 9. An unknown host is left out.
std::string describe(Instance instance);

}  // namespace tidal::lab::sim
