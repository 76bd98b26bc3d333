// Who changed what, from what, to what, at which cycle, and what came of it.
//
// A deed is written down before it is done, and its conclusion afterwards. So a gateway that dies
// in between leaves a deed that was `begun`, and not a change that nobody made. Waiting for a disk
// would put a sync in front of every setpoint; it is enough that another gateway has the deed in
// memory.
#pragma once

#include "core/base/ids.hpp"
#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

// What somebody set out to do.
struct Deed {
  std::string action;  // like "setpoints" or "host.drain"
  std::vector<TurbineId> turbines;
  std::string subject;  // what else it was done to, like "host 7"
  nlohmann::json before;
  nlohmann::json after;
  bool is_stop = false;  // a stop is done at once, without waiting for the ledger
  std::string who;       // Call::audit fills in these two
  std::string from;      // a network address
};

enum class DeedOutcome : std::uint8_t {
  begun,    // and not yet concluded
  saved,    // done, and on two disks
  done,     // with no promise about disks
  partial,  // saved at some turbines, and refused by the rest
  refused,  // and so without any effect
  unknown,
  last = unknown,
};

struct Conclusion {
  DeedOutcome outcome = DeedOutcome::begun;
  std::string detail;
  Cycle cycle;              // from which it holds; zero for the array's present one
  nlohmann::json before;    // replaces that of the deed, if it was not known until now
  Ledger::Settled settled;  // for one who waits until the whole entry is saved
};

class AuditTrail {
 public:
  using Conclude = std::function<void(const Conclusion&)>;
  using Act = std::function<void(const Conclude&)>;

  // The ledger is the trail's own, so that accounts never wait behind years of it.
  AuditTrail(Loop& loop, Ledger& ledger, std::uint16_t gateway, std::function<Cycle()> cycle);

  // Writes the deed down and then calls `act`, which does it and concludes once, at any time. That
  // takes a few milliseconds at most, whatever the disk does, and acts keep their order. `act` may
  // run after this has returned, so it must own what it uses, and must not throw.
  void perform(const Deed& deed, const Act& act);

  // For what is over already, or was refused.
  void note(const Deed& deed, const Conclusion& conclusion);

  // Call this after the ledger's.
  void advance();

 private:
  struct Pending {
    Ledger::Place place;
    LocalTime deadline;
    Act act;
  };

  [[nodiscard]] nlohmann::json body_of(const Deed& deed, const Conclusion& conclusion) const;
  [[nodiscard]] nlohmann::json body_of(const Conclusion& conclusion) const;
  void act_on_first();

  Loop& loop_;
  Ledger& ledger_;
  std::uint16_t gateway_;
  std::function<Cycle()> cycle_;
  std::deque<Pending> pending_;
};

}  // namespace tidal::gateway
