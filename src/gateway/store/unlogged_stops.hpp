// A stop waits for no disk, and a lower limit does not wait for one that has failed. So a power cut
// can leave either in force without an entry in the audit trail. Once after each start, a gateway
// looks for the entry of every turbine's stop and limits (sought_orders.hpp). Where it has read the
// whole trail and there is none, it records what it has found.
#pragma once

#include <map>

#include "gateway/store/sought_orders.hpp"

namespace tidal::gateway {

class UnloggedStops {
 public:
  UnloggedStops(const EventLoop& loop, const ArrayView& array, Ledger& ledger, AuditLog& trail);

  void advance();

 private:
  [[nodiscard]] bool has_whole_trail() const;
  void begin_search();
  void read_page();
  void take_page(const AuditPage& page);
  void record_found();

  const EventLoop& loop_;
  const ArrayView& array_;
  Ledger& ledger_;
  AuditLog& trail_;

  LocalTime due_;
  std::map<TurbineId, GenerationId> taken_up_;
  SoughtOrders sought_;
  LocalTime sought_since_;
  LedgerFile::Position position_;
  std::optional<std::int64_t> first_tick_;  // of the newest entry, when the search began
  bool has_read_to_end_ = false;
  bool is_reading_ = false;
};

}  // namespace tidal::gateway
