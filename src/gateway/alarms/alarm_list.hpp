// The alarm book as operators read it: in words, counted, sorted and searched.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/alarms/alarm_book.hpp"
#include "gateway/alarms/rules.hpp"

namespace tidal::gateway {

struct AlarmQuery {
  enum class Show : std::uint8_t { current, shelved, all };

  Show show = Show::current;
  std::string search;
  std::size_t limit = 0;
};

class AlarmList {
 public:
  AlarmList(const AlarmBook& book, const ArrayConfig& config) : book_(book), config_(config) {}

  [[nodiscard]] nlohmann::json describe(const Alarm& alarm, const Calendar& now) const;
  [[nodiscard]] nlohmann::json counts(const Calendar& now) const;
  [[nodiscard]] nlohmann::json list(const AlarmQuery& query, const Calendar& now) const;

 private:
  [[nodiscard]] std::string name_of_subject(const AlarmPoint& point) const;
  [[nodiscard]] std::string message_of(const Alarm& alarm) const;
  [[nodiscard]] std::string words_of(const Alarm& alarm, const Calendar& now) const;
  [[nodiscard]] std::vector<const Alarm*> select(AlarmQuery::Show show, const Calendar& now) const;

  const AlarmBook& book_;
  const ArrayConfig& config_;
};

}  // namespace tidal::gateway
