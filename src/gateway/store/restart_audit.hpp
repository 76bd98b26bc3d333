// A unit restarts its turbine without any gateway (core/unit/automatic_restart.hpp), and keeps the
// last such restart on its disks. A gateway that finds it in a report writes its audit entry, and
// notes in the ledger that it has, so that the other gateways and its own next start do not.
#pragma once

#include <map>
#include <set>

#include "gateway/http/call.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class RestartAudit {
 public:
  RestartAudit(const EventLoop& loop, const ArrayView& array, Ledger& notes, AuditLog& trail);

  void advance();

 private:
  // A restart's number and its cycle. Old disks may bring either back, but hardly both.
  using RestartName = std::pair<std::uint32_t, std::uint64_t>;

  [[nodiscard]] bool is_its_turn(LocalTime seen) const;
  void record(TurbineId turbine, const LastAutomaticRestart& restart);

  const EventLoop& loop_;
  const ArrayView& array_;
  Ledger& notes_;
  AuditLog& trail_;
  LocalTime due_ = LocalTime::min();
  std::map<TurbineId, std::set<RestartName>> recorded_;
  std::map<std::pair<TurbineId, RestartName>, std::pair<LastAutomaticRestart, LocalTime>> seen_;
};

}  // namespace tidal::gateway
