// Finds entries in the audit trail, a page at a time. The trail may hold gigabytes, and the thread
// that reads it is the one that writes it, so no search may take long.
#pragma once

#include <map>
#include <optional>

#include "gateway/ledger/ledger_file.hpp"

namespace tidal::gateway {

// Empty fields match anything.
struct AuditQuery {
  std::map<std::string, std::string> exactly;  // by the entry's field
  std::optional<std::int64_t> turbine;
  std::string text;
  std::int64_t from_utc_ms = 0;
  std::int64_t until_utc_ms = INT64_MAX;
  LedgerFile::Position before;
  std::size_t limit = 100;
};

struct AuditPage {
  nlohmann::json entries = nlohmann::json::array();  // newest first
  std::optional<LedgerFile::Position> next;
};

// It reads a bounded part of the file, so a page may be short and still have a next.
AuditPage search_trail(LedgerFile& file, const AuditQuery& query);

}  // namespace tidal::gateway
