// The routes that show and set the farm's export limit. An order goes into the ledger, from which
// every gateway's link/export_controller.hpp takes it. Its caller is answered once it is
// safe there, and each turbine has saved its share.
#pragma once

#include <map>
#include <set>

#include "gateway/http/router.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

inline constexpr const char* export_limit_path = "/api/v1/export-limit";

// The body to post there. No limit lifts it, and no ramp rate keeps the last one.
std::string export_order_json(std::optional<std::int64_t> limit_w,
                              std::optional<std::int64_t> ramp_w_s);

bool is_export_order(const LedgerRow& row);

// The ledger's entries for the orders that stand.
using StandingEntries = std::map<ExportOrder, LedgerEntry>;

// The orders among some entries of the ledger, such as a backup's.
class KnownExportOrders {
 public:
  void add(const LogSegment& segment);

  // Whether a gateway's status names no other order, in its ledger or at the units.
  [[nodiscard]] bool includes(const nlohmann::json& status) const;

  // Removes every order but those that stand.
  void drop_replaced(LogSegment& segment) const;

  // A gateway may follow an order whose successor was dropped. Lets those that are left name it.
  void replace_followed(LogSegment& segment, const nlohmann::json& status) const;

 private:
  OrderHistory history_;
  StandingEntries standing_;
  std::map<std::string, ExportOrder> entries_;
  std::set<std::string> ordinals_;
};

class ExportRoutes {
 public:
  ExportRoutes(Router& router, Gateway& gateway, const EventLoop& loop, Ledger& ledger);

  // Answers the calls whose shares have been written.
  void advance();

 private:
  struct OpenOrder {
    ExportOrder ordinal;
    LedgerReceipt receipt;
    Respond respond;
    AuditLog::Conclude conclude;
  };

  bool may_follow_a_newer_order(const Call& call);
  void require_unchanged(const nlohmann::json& seen, LocalTime now) const;
  void post_order(const Call& call);
  void carry_out(const LimitOrder& order, const std::string& by, const Respond& respond,
                 const AuditLog::Conclude& conclude);
  void apply_order(const LedgerEntry& entry);
  [[nodiscard]] const LedgerEntry* followed_entry() const;
  [[nodiscard]] bool is_followed(ExportOrder ordinal) const;
  void answer(const OpenOrder& order) const;
  [[nodiscard]] nlohmann::json status_json() const;

  ExportController& controller_;
  const ArrayView& array_;
  const EventLoop& loop_;
  Ledger& ledger_;
  StandingEntries standing_;
  int auditing_ = 0;  // orders that were taken, and are not in the ledger yet
  std::vector<OpenOrder> open_;
};

}  // namespace tidal::gateway
