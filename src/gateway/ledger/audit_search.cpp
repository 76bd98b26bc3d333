#include "gateway/ledger/audit_search.hpp"

#include <fmt/format.h>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t bytes_per_search = std::size_t{4} << 20U;

// A deed, overwritten with its conclusion if it has one.
Json entry_of(const LedgerFile::Bundle& bundle) {
  Json entry{{"id", fmt::format("{:x}-{}", bundle.position.life, bundle.rows.front().number)},
             {"utc_ms", bundle.rows.front().utc_ms}};
  for (const LedgerRow& row : bundle.rows) entry.update(Json::parse(row.body));
  return entry;
}

bool fits(const Json& entry, const AuditQuery& query) {
  if (!entry.contains("action")) return false;  // a conclusion that has outlasted its deed
  if (entry.at("utc_ms") < query.from_utc_ms) return false;
  for (const auto& [field, value] : query.exactly) {
    if (entry.value(field, "") != value) return false;
  }
  const Json turbines = entry.value("turbines", Json::array());
  return (!query.turbine ||
          std::find(turbines.begin(), turbines.end(), *query.turbine) != turbines.end()) &&
         (query.text.empty() || entry.dump().find(query.text) != std::string::npos);
}

}  // namespace

AuditPage search_trail(LedgerFile& file, const AuditQuery& query) {
  AuditPage page{.next = query.before};
  for (std::size_t bytes = 0;;) {
    const std::vector<LedgerFile::Bundle> bundles =
        file.read_before(*page.next, query.until_utc_ms);
    if (bundles.empty()) return {std::move(page.entries)};
    for (const LedgerFile::Bundle& bundle : bundles) {
      // A tick counts microseconds, and is never behind the date of its entry.
      if (bundle.position.tick / 1000 < query.from_utc_ms) return {std::move(page.entries)};
      if (page.entries.size() == query.limit || bytes > bytes_per_search) return page;
      page.next = bundle.position;
      for (const LedgerRow& row : bundle.rows) bytes += bytes_of(row);
      Json entry = entry_of(bundle);
      if (fits(entry, query)) page.entries.push_back(std::move(entry));
    }
  }
}

}  // namespace tidal::gateway
