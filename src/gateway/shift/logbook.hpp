// The logbook, in which one shift leaves notes for the next. Entries are never changed or removed.
// They are in the ledger, so every gateway has them all, in the same order.
#pragma once

#include <set>

#include "config/site_names.hpp"
#include "gateway/http/router.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class LogbookRoutes {
 public:
  LogbookRoutes(Router& router, Ledger& ledger, const ArrayConfig& config, const SiteNames& names);

 private:
  struct LogbookEntry {
    std::string id;
    UtcTime at;
    std::string author;
    std::string text;
    std::optional<TurbineId> turbine;
  };

  // A call that was sent again is in the ledger twice, with the same body. One copy shows: the
  // first that was chosen for an answer of `saved`, or else the first of all. Two attempts at once
  // may choose differently, but all copies have one id, and the entry shows every chosen date.
  struct Copies {
    std::map<LamportStamp, LogbookEntry> by_stamp;
    std::set<LamportStamp> chosen;

    [[nodiscard]] LamportStamp shown() const;
  };

  void apply(const LedgerEntry& entry);
  void apply_choice(const LedgerEntry& entry);
  void show_one_of(const Copies& copies);
  void save(const nlohmann::json& body, const Ledger::Settled& settled);
  void get_entries(const Call& call) const;
  void post_entry(const Call& call);
  [[nodiscard]] static nlohmann::json describe(const Copies& copies);
  [[nodiscard]] LamportStamp before_in(const Call& call) const;

  Ledger& ledger_;
  const ArrayConfig& config_;
  const SiteNames& names_;
  std::map<std::string, Copies> copies_by_digest_;
  std::map<std::string, const Copies*> copies_by_id_;
  std::map<LamportStamp, const Copies*> entries_;  // by the stamp of the copy that shows
  RateLimiter writes_by_author_{60, 10s};  // since every entry is kept for good, and in memory
};

}  // namespace tidal::gateway
