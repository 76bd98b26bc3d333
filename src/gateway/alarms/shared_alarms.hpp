// The alarm book, kept in the ledger: an alarm raised while a gateway was down is there when it
// returns, and what an operator does through one gateway shows at all of them.
#pragma once

#include "gateway/alarms/alarm_list.hpp"
#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {

class SharedAlarms {
 public:
  SharedAlarms(Ledger& ledger, const ArrayConfig& config);

  // Takes in all that the ledger has brought.
  void refresh() { book_.refresh(); }

  void write(std::span<const Mark> marks, const Ledger::Settled& settled = {});

  // Meanwhile the book may have the raising of an alarm, and not yet its end.
  [[nodiscard]] bool is_catching_up() const { return ledger_.standing().is_catching_up(); }

  // Those of AlarmList, brought up to date. Null while catching up, as they may be old.
  nlohmann::json counts(const Calendar& now);

  [[nodiscard]] const AlarmBook& book() const { return book_; }
  [[nodiscard]] const AlarmList& list() const { return list_; }

 private:
  Ledger& ledger_;
  AlarmBook book_;
  AlarmList list_;
};

}  // namespace tidal::gateway
