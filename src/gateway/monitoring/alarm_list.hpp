// The alarms as operators read them: in words, counted, sorted and searched.
#pragma once

#include <nlohmann/json.hpp>

#include "config/site_names.hpp"
#include "gateway/monitoring/alarm_rules.hpp"
#include "gateway/monitoring/alarm_table.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

inline constexpr const char* alarm_events_kind = "alarm";  // of their entries in the ledger
inline constexpr Duration alarm_events_kept = 90 * 24h;

std::string_view name_of(Priority priority);

struct AlarmQuery {
  enum class Show : std::uint8_t { current, shelved, all };

  Show show = Show::current;
  std::string search;
  std::size_t limit = 0;
};

class AlarmList {
 public:
  AlarmList(const AlarmTable& table, const ArrayConfig& config, const SiteNames& names)
      : table_(table), config_(config), names_(names) {}

  [[nodiscard]] nlohmann::json describe(const Alarm& alarm, const ClockReadings& now) const;
  [[nodiscard]] nlohmann::json counts(const ClockReadings& now) const;
  [[nodiscard]] nlohmann::json list(const AlarmQuery& query, const ClockReadings& now) const;

  // Meanwhile shelved alarms count as current too, since they may have been taken off the shelf.
  void doubt_shelves(bool doubts) { doubts_shelves_ = doubts; }

 private:
  [[nodiscard]] std::string name_of_subject(const AlarmPoint& point) const;
  [[nodiscard]] std::string message_of(const Alarm& alarm) const;
  [[nodiscard]] std::string words_of(const Alarm& alarm, const ClockReadings& now) const;
  [[nodiscard]] std::vector<const Alarm*> select(AlarmQuery::Show show,
                                                 const ClockReadings& now) const;

  const AlarmTable& table_;
  const ArrayConfig& config_;
  const SiteNames& names_;
  bool doubts_shelves_ = false;
};

// The alarm table, kept in the ledger: an alarm raised while a gateway was down is there when it
// returns, and what an operator does through one gateway shows at all of them.
class SharedAlarms {
 public:
  SharedAlarms(Ledger& ledger, const ArrayConfig& config, const SiteNames& names);

  // Applies all events that the ledger has delivered.
  void refresh();

  void write(std::span<const AlarmEvent> events, const Ledger::Settled& settled = {});

  // Meanwhile the table may have an alarm's raise, and not yet its clear.
  [[nodiscard]] bool is_catching_up() const { return ledger_.status().is_catching_up(); }

  // AlarmList::list. It names the gateways that may have saved what this one lacks.
  [[nodiscard]] nlohmann::json listed(const AlarmQuery& query, const ClockReadings& now) const;

  // Those of AlarmList, brought up to date. Null while catching up, as they may be old.
  nlohmann::json counts(const ClockReadings& now);

  [[nodiscard]] const AlarmTable& table() const { return table_; }
  [[nodiscard]] const AlarmList& list() const { return list_; }

 private:
  Ledger& ledger_;
  AlarmTable table_;
  AlarmList list_;
};

}  // namespace tidal::gateway
