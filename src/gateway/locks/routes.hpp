// The routes that lock and unlock turbines. Both are orders like any other, but each answer waits
// briefly for the turbine's own feedback, and a lock's also until this gateway has saved its text
// and what it has witnessed. The lock itself waits for no gateway's disk.
//
// It is the unit that refuses to start a locked turbine. The gateway only adds who has locked it.
#pragma once

#include "gateway/http/fields.hpp"
#include "gateway/locks/known_plans.hpp"
#include "gateway/locks/lock_table.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {

// One line of text, if the call has any.
std::optional<std::string> take_reason(Fields& fields);

class LockRoutes {
 public:
  LockRoutes(Router& router, const ArrayView& array, const EventLoop& loop,
             const Credentials& credentials, Dispatcher& dispatcher, LockTable& table,
             const KnownPlans& plans);

  // Answers the calls that have waited.
  void advance();

 private:
  using SharedReceipt = std::shared_ptr<std::optional<LedgerReceipt>>;

  // A lock or an unlock on its way.
  struct LockCall {
    Submission submission;
    LockText text;
    Respond respond;
    AuditLog::Conclude conclude;
    bool is_lock_of_all = false;
    std::vector<LockTextRef> earlier;  // the holder's texts when it was asked for
    SharedReceipt receipt;             // of a lock's text, once that has settled
    Result result;
    LocalTime deadline;  // of the waits before its answer
  };

  void get_locks(const Call& call) const;
  void post_lock(const Call& call);
  void post_unlock(const Call& call);
  void note_earlier_texts(LockCall& call) const;
  void lock(LockCall call);
  void unlock(LockCall call);
  void end_earlier_texts(const LockCall& call, const Result& result);
  void conclude(LockCall call);
  [[nodiscard]] bool is_ready_to_answer(const LockCall& call) const;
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
  const KnownPlans& plans_;
  std::vector<LockCall> unanswered_;
};

}  // namespace tidal::gateway
