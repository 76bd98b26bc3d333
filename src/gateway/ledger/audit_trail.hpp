// Who changed what, from what, to what, at which cycle, and what came of it.
#pragma once

#include "base/ids.hpp"
#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

// What somebody set out to do.
struct Deed {
  std::string action;  // like "setpoints" or "host.drain"
  std::vector<TurbineId> turbines;
  std::string subject;  // what else it was done to, like "host 7"
  nlohmann::json before;
  nlohmann::json after;
  bool is_stop = false;  // and so may wait for nothing
  std::string who;       // Call::audit fills in these two
  std::string from;      // a network address
};

struct Conclusion {
  std::string outcome;  // "saved", "done", "refused" or "unknown"
  std::string detail;
  Cycle cycle;  // from which it holds; zero for the array's present one
};

class AuditTrail {
 public:
  using Conclude = std::function<void(const Conclusion&)>;
  using Act = std::function<void(const Conclude&)>;

  explicit AuditTrail(Ledger& ledger) : ledger_(ledger) {}

  // Writes the deed down and then calls `act`, which does it and concludes once, at any time. That
  // takes a few milliseconds at most, whatever the disk does, and acts keep their order. `act` may
  // run after this has returned, so it must own what it uses, and must not throw.
  void perform(const Deed& deed, const Act& act);

  // For what is over already, or was refused.
  void note(const Deed& deed, const Conclusion& conclusion);

 private:
  Ledger& ledger_;
};

}  // namespace tidal::gateway
