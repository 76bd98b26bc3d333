// The routes that lock and unlock turbines. Both are orders like any other, with two more steps: a
// lock first goes into the ledger, and each answer waits briefly for the turbine's own feedback.
//
// It is the unit that refuses to start a locked turbine. The gateway only adds who has locked it.
#pragma once

#include "gateway/locks/restorer.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {

class LockRoutes {
 public:
  LockRoutes(Router& router, const ArrayView& array, const EventLoop& loop,
             const Credentials& credentials, Dispatcher& dispatcher, LockTable& table,
             LockRestorer& restorer);

  // Answers the calls that have waited for feedback.
  void advance();

 private:
  // A lock or an unlock on its way.
  struct LockCall {
    Submission submission;
    LockDetails details;
    Respond respond;
    AuditLog::Conclude conclude;
    bool is_lock_of_all = false;
    std::map<TurbineId, Generation> asked_in;
    std::vector<LockEntryRef> earlier;     // the holder's entries when it was asked for
    std::vector<LockPosition> held;        // and the revisions of those, for an unlock
    std::vector<LockEntryRef> opened;      // by a lock
    std::optional<LedgerReceipt> receipt;  // of those
    LocalTime opened_at;
    Result result;
    LocalTime deadline;  // for the turbines' feedback
  };

  void get_locks(const Call& call) const;
  void post_lock(const Call& call);
  void post_unlock(const Call& call);
  void post_confirmation(const Call& call);
  void require_distinct(const std::string& holder, std::span<const TurbineId> turbines) const;
  void note_beginning(LockCall& call) const;
  void lock(LockCall call);
  void unlock(LockCall call);
  void stop_where_lock_was_lost(LockCall call);
  void conclude(LockCall call);
  void on_lock_result(const std::shared_ptr<LockCall>& call);
  void record_lock(const LockCall& call);
  void record_unlock(const LockCall& call);
  [[nodiscard]] bool is_confirmed(const LockCall& call, const TurbineResult& one) const;
  void answer(const LockCall& call) const;

  void name_holders(Result& result) const;

  [[nodiscard]] TurbineView view_of(TurbineId turbine) const {
    return array_.turbine(turbine, loop_.now());
  }

  const ArrayView& array_;
  const EventLoop& loop_;
  const Credentials& credentials_;
  Dispatcher& dispatcher_;
  LockTable& table_;
  LockRestorer& restorer_;
  std::vector<LockCall> awaiting_feedback_;
};

}  // namespace tidal::gateway
