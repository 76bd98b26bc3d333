// The routes that lock and unlock turbines. Both are orders like any other, with two more steps: a
// lock first goes into the ledger, and each answer waits briefly for the turbine's own feedback.
//
// It is the unit that refuses to start a locked turbine. The gateway only adds who has locked it.
#pragma once

#include "gateway/locks/lock_table.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {

class LockRoutes {
 public:
  LockRoutes(Router& router, Gateway& gateway, const EventLoop& loop, AuditLog& trail,
             OrderRoutes& orders, LockTable& table);

  // Answers the calls that have waited for feedback, and restores the locks that a cold start lost.
  void advance();

 private:
  // A lock or an unlock on its way.
  struct LockCall {
    Submission submission;
    std::string holder;
    Respond respond;
    AuditLog::Conclude conclude;
    std::vector<LockEntryRef> entries;     // that it has opened, or is to end
    std::optional<LedgerReceipt> receipt;  // of a lock's entry
    Result result;
    LocalTime deadline;  // for the turbines' feedback
  };

  // Locks that the ledger knows, and the disks of a cold start lacked.
  struct Relock {
    Change change;
    LocalTime deadline;
    std::optional<LocalTime> due;  // none while it is submitted
  };

  void get_locks(const Call& call) const;
  void post_lock(const Call& call);
  void post_unlock(const Call& call);
  void lock(const LockCall& call, const LockDetails& details);
  void unlock(LockCall call);
  void on_result(LockCall call);
  [[nodiscard]] bool is_confirmed(const LockCall& call, const TurbineResult& one) const;
  void answer(const LockCall& call) const;

  void name_holders(Result& result) const;

  void relock(const Call& call, TurbineId turbine);
  void find_lost_locks();
  void repeat_relocks();

  [[nodiscard]] TurbineView view_of(TurbineId turbine) const {
    return array_.turbine(turbine, loop_.now());
  }

  Gateway& gateway_;
  const ArrayView& array_ = gateway_.view();
  const EventLoop& loop_;
  AuditLog& trail_;
  Dispatcher& dispatcher_;
  LockTable& table_;
  std::vector<LockCall> awaiting_feedback_;
  std::map<TurbineId, Relock> relocks_;
  LocalTime next_search_ = LocalTime::min();
};

}  // namespace tidal::gateway
