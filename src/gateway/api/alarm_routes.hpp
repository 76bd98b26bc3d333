// Alarms, kept in the ledger: one raised while a gateway was down is there when it returns, and
// what an operator does through one gateway shows at all of them.
#pragma once

#include "gateway/alarms/alarm_list.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class AlarmRoutes {
 public:
  AlarmRoutes(Router& router, Loop& loop, Ledger& ledger, const ArrayView& array,
              const ArrayConfig& config);

  // Takes in all that the ledger has brought.
  void refresh() { book_.refresh(); }

  [[nodiscard]] const AlarmBook& book() const { return book_; }
  [[nodiscard]] const AlarmList& list() const { return list_; }

  void write(std::span<const Mark> marks, const Ledger::Settled& settled = {});

 private:
  void get_alarms(const Call& call);
  void post_acknowledge(const Call& call);
  void post_shelve(const Call& call);

  [[nodiscard]] Calendar calendar() const { return array_.calendar(loop_.now(), loop_.utc()); }
  Alarm alarm_named_in(const Call& call);
  void perform(const Call& call, const Alarm& alarm, Deed deed, std::vector<Mark> marks);

  Loop& loop_;
  Ledger& ledger_;
  const ArrayView& array_;
  AlarmBook book_;
  AlarmList list_;
};

}  // namespace tidal::gateway
