// The logbook, in which one shift leaves notes for the next. Entries are never changed or removed.
// They are in the ledger, so every gateway has them all, in the same order.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class LogbookRoutes {
 public:
  LogbookRoutes(Router& router, Ledger& ledger, const ArrayConfig& config);

 private:
  struct LogbookEntry {
    UtcTime at;
    std::string author;
    std::string text;
    std::optional<TurbineId> turbine;
  };

  void apply(const LedgerEntry& entry);
  void get_entries(const Call& call) const;
  void post_entry(const Call& call);
  [[nodiscard]] nlohmann::json describe(LamportStamp stamp) const;

  Ledger& ledger_;
  const ArrayConfig& config_;
  std::map<LamportStamp, LogbookEntry> entries_;
  // A call that was sent again is in the ledger twice, with the same body. Only the first shows.
  std::map<std::string, LamportStamp> first_by_digest_;
  RateLimiter writes_by_author_{60, 10s};  // since every entry is kept for good, and in memory
};

}  // namespace tidal::gateway
