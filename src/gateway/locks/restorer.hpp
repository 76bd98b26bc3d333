// Gives a unit back the locks that a cold start has lost, and then lets its turbine start.
//
// If a unit and its turbine all start from old disks, none of them can tell that from a power cut.
// So after a cold start the turbine stays stopped until a gateway has *confirmed* its locks. An
// entry may be at one gateway alone, and nothing shows what a gateway that is away has. So a
// gateway confirms only when it holds all that every other gateway held after that cold start, and
// the unit has each lock that it had lost. Otherwise the turbine waits, without a limit, for the
// other gateway or for an engineer's order. One whose unit has started without the hosts that it
// last ran on is ordered to stop, and always waits for that order.
//
// A turbine that a stage has just added waits likewise. If the farm is stopped, it is stopped too
// before it is confirmed. Nor is it confirmed before the export limit has room for it. The ledger
// says which have been let start, since a unit that has had no order cannot.
#pragma once

#include "gateway/locks/last_hosts.hpp"
#include "gateway/locks/recorder.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {

class LockRestorer {
 public:
  struct OrderResult {
    std::vector<TurbineId> confirmed;
    std::vector<TurbineId> not_awaiting;
    std::vector<TurbineId> unknown;  // still waiting, or not heard
  };
  using Done = std::function<void(const OrderResult&)>;

  LockRestorer(Gateway& gateway, const EventLoop& loop, AuditLog& trail, OrderRoutes& orders,
               Ledger& ledger, LockTable& table, const ArrayConfig& config);
  LockRestorer(const LockRestorer&) = delete;
  LockRestorer& operator=(const LockRestorer&) = delete;
  ~LockRestorer() { gateway_.bar_starts({}); }

  void advance();

  // Goes by this gateway's ledger as it is. The order is only for the generation that it names
  // for each turbine, and lapses when `done` is called, within two seconds.
  void confirm_by_order(std::span<const TurbineId> turbines, std::span<const GenerationId> seen,
                        Done done);

  // Throws a 503 if no order could take effect here, so that the caller tries another gateway.
  void require_readable_ledger() const;

  // The turbine awaits its locks, and this gateway may lack the entry of one.
  [[nodiscard]] bool may_have_unknown_locks(TurbineId turbine) const;

  // Of the gateway that has most. It is zero before the farm has grown.
  [[nodiscard]] TurbineId most_turbines_planned() const;

 private:
  // A unit's wait for its locks to be confirmed.
  struct Wait {
    Generation generation;
    LocalTime first_seen;
    LocalTime ordered_until = LocalTime::min();
    bool has_had_an_order =
        false;                     // to run or to stop, as it has refused the stop of a new turbine
    bool is_stop_audited = false;  // that replaces one which former hosts may lack
  };

  struct Order {
    OrderResult result;
    std::map<TurbineId, Generation> awaited;
    LocalTime deadline;
    Done done;
  };

  // How many turbines a gateway has said that its plan has. None before the farm has grown.
  struct KnownPlan {
    LamportStamp stamp;
    TurbineId turbines = 0;
  };

  void note_waits();
  void record_plan();
  [[nodiscard]] bool is_in_every_plan(TurbineId turbine, const Wait& wait) const;
  void record_first_starts();
  void stop_new_units_of_older_builds();
  [[nodiscard]] bool is_too_old(TurbineId turbine) const;
  [[nodiscard]] bool knows_format_of_farm(TurbineId turbine) const;
  [[nodiscard]] bool is_new_and_too_old(TurbineId turbine) const;
  void confirm(TurbineId turbine, const Wait& wait);
  [[nodiscard]] bool is_on_former_hosts(TurbineId turbine) const;
  void replace_lost_stop(TurbineId turbine);
  void restore(TurbineId turbine);
  bool follow_farm(TurbineId turbine);
  void stop_unless_ordered(TurbineId turbine);
  [[nodiscard]] bool is_added(TurbineId turbine) const;
  [[nodiscard]] bool may_run_by_default(TurbineId turbine) const;
  [[nodiscard]] bool is_of_later_stage(TurbineId turbine) const;
  [[nodiscard]] TurbineId first_of_stage(TurbineId turbine) const;
  [[nodiscard]] bool awaits_export_limit(TurbineId turbine, const Wait& wait) const;
  [[nodiscard]] bool awaits_lower_shares(TurbineId turbine, const Wait& wait) const;
  [[nodiscard]] bool may_lack_share(TurbineId turbine, const Wait& wait) const;
  void confirm_blocked_units();
  void send_ahead(const AuditEvent& event, std::string_view when);
  void audit(AuditEvent event, std::string_view when, const std::set<LockId>& ids);
  bool try_to_finish(Order& order) const;
  [[nodiscard]] bool is_ordered(const Wait& wait) const { return loop_.now() < wait.ordered_until; }
  [[nodiscard]] bool has_every_entry(const Wait& wait) const;
  [[nodiscard]] bool may_be_locked(TurbineId turbine) const;
  [[nodiscard]] TurbineView view_of(TurbineId turbine) const {
    return array_.turbine(turbine, loop_.now());
  }

  Gateway& gateway_;
  const ArrayView& array_ = gateway_.view();
  const EventLoop& loop_;
  AuditLog& trail_;
  Dispatcher& dispatcher_;
  Ledger& ledger_;
  LockTable& table_;
  LockRecorder recorder_{array_, table_};
  LastHosts last_hosts_{ledger_};
  const ArrayConfig& config_;
  std::map<TurbineId, Wait> waits_;
  std::map<TurbineId, Wait> blocked_;  // units in format 10, before their cold start
  std::vector<Order> orders_;
  std::map<std::uint16_t, KnownPlan> plans_;  // by gateway
  std::set<TurbineId> started_;               // of later stages, and seen to have been let start
  std::set<TurbineId> too_old_;               // whose stops have been audited
  std::set<TurbineId> restoring_;             // a request is on its way
  std::map<TurbineId, std::set<LockId>> audited_;  // until they are back
  Format highest_format_ = 0;                      // of any unit, in this turn
  LocalTime next_turn_ = LocalTime::min();
};

}  // namespace tidal::gateway
