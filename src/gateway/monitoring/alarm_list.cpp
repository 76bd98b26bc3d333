#include "gateway/monitoring/alarm_list.hpp"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>

#include "record/names.hpp"

#include "config/typed_text.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t events_per_entry = 50;
constexpr Duration unshelving_delay = 3s;  // in which it should have reached every gateway

std::string_view name_of(Subject subject) {
  return name_among(subject, "Turbine", "Plant", "Host", "Zone", "Gateway", "Array", "Network");
}

std::string_view state_of(const Alarm& alarm) {
  if (alarm.is_acknowledged()) return alarm.is_active() ? "acknowledged" : "cleared";
  return alarm.is_active() ? "unacknowledged" : "returned";
}

// The latest of its occurrences' events of this kind, if each has one.
const AlarmEvent* last_event(const Alarm& alarm, std::optional<AlarmEvent> Occurrence::*which) {
  const AlarmEvent* last = nullptr;
  for (const Occurrence& one : alarm.occurrences) {
    const std::optional<AlarmEvent>& event = one.*which;
    if (!event) return nullptr;
    if (last == nullptr || event->utc > last->utc) last = &*event;
  }
  return last;
}

// A flood of stops may have several causes.
std::string advice_on(const Alarm& alarm) {
  if (alarm.traits().kind != AlarmKind::safe_stop) return std::string{alarm.traits().advice};
  std::set<std::string_view> advice;
  for (const Occurrence& one : alarm.occurrences) advice.insert(advice_on_stop(one.raised().note));
  return fmt::to_string(fmt::join(advice, " Or: "));
}

}  // namespace

std::string_view name_of(Priority priority) {
  return name_among(priority, "high", "medium", "low");
}

Json AlarmList::describe(const Alarm& alarm, const ClockReadings& now) const {
  const AlarmTraits& traits = alarm.traits();
  const std::vector<Zone> zones = zones_of(config_);
  std::set<int> turbines;
  std::set<int> hosts;
  std::vector<std::string> stops;
  const bool is_active = alarm.is_active();
  for (const Occurrence& one : alarm.occurrences) {
    const auto& [kind, subject, stop] = one.raised().point;
    if (kind == AlarmKind::safe_stop) {
      stops.push_back(fmt::format("{}-{}", subject, stop.value));
    }
    if (is_active && one.cleared && one.acknowledged) continue;
    if (traits.subject == Subject::turbine) turbines.insert(subject);
    if (traits.subject == Subject::host) hosts.insert(subject);
    if (traits.subject == Subject::zone && subject < zones.size()) {
      hosts.insert(zones[subject].hosts.begin(), zones[subject].hosts.end());
    }
  }
  Json json{{"id", alarm.id},
            {"kind", traits.name},
            {"priority", name_of(traits.priority)},
            {"state", state_of(alarm)},
            {"active", alarm.is_active()},
            {"message", message_of(alarm)},
            {"advice", advice_on(alarm)},
            {"turbines", turbines},
            {"hosts", hosts},
            {"stops", stops},
            {"raised_cycle", alarm.raised().cycle.value},
            {"raised_utc_ms", milliseconds_of(alarm.raised().utc)}};
  if (const AlarmEvent* event = last_event(alarm, &Occurrence::cleared)) {
    json["returned_utc_ms"] = milliseconds_of(event->utc);
  }
  if (const AlarmEvent* event = last_event(alarm, &Occurrence::acknowledged)) {
    json["acknowledged"] = {{"by", event->by}, {"utc_ms", milliseconds_of(event->utc)}};
  }
  if (const Shelving* shelving = table_.shelf_of(alarm, now)) {
    json["shelved"] = {{"by", shelving->made.by},
                       {"reason", shelving->made.note},
                       {"until_utc_ms", milliseconds_of(now.utc_of(shelving->until))}};
  }
  return json;
}

Json AlarmList::counts(const ClockReadings& now) const {
  const std::vector<const Alarm*> current = select(AlarmQuery::Show::current, now);
  Json json{{"unacknowledged", std::ranges::count(current, false, &Alarm::is_acknowledged)},
            {"shelved", select(AlarmQuery::Show::shelved, now).size()},
            {"version", 2 * table_.version(now) + (doubts_shelves_ ? 1 : 0)}};
  for (const Priority priority : {Priority::high, Priority::medium, Priority::low}) {
    json[name_of(priority)] = std::ranges::count(
        current, priority, [](const Alarm* it) { return it->traits().priority; });
  }
  return json;
}

Json AlarmList::list(const AlarmQuery& query, const ClockReadings& now) const {
  std::vector<std::string> wanted;
  boost::split(wanted, folded(query.search), boost::is_space());
  const auto matches = [&](const Alarm& alarm) {
    const std::string words = words_of(alarm, now);
    return std::ranges::all_of(wanted, [&](const std::string& word) {
      // A number must match in full, so that turbine 1 is not found in 12.
      const bool is_number = !word.empty() && boost::all(word, boost::is_digit());
      return words.find(is_number ? ' ' + word + ' ' : word) != std::string::npos;
    });
  };
  Json json{{"alarms", Json::array()}, {"counts", counts(now)}, {"more", false}};
  for (const Alarm* alarm : select(query.show, now)) {
    if (!query.search.empty() && !matches(*alarm)) continue;
    if (json["alarms"].size() == query.limit) {
      json["more"] = true;
      break;
    }
    json["alarms"].push_back(describe(*alarm, now));
  }
  return json;
}

std::string AlarmList::name_of_subject(const AlarmPoint& point) const {
  const Subject subject = traits_of(point.kind).subject;
  if (subject == Subject::turbine) return names_.turbine(point.subject);
  if (subject == Subject::host) return names_.host(point.subject);
  const std::vector<Zone> zones = zones_of(config_);
  const bool is_zone = point.kind == AlarmKind::zone_lost && point.subject < zones.size();
  return is_zone ? zones[point.subject].name : std::to_string(point.subject);
}

// An active flood names only the subjects at which it still stands, and counts the others.
std::string AlarmList::message_of(const Alarm& alarm) const {
  const AlarmTraits& traits = alarm.traits();
  const std::string noun{name_of(traits.subject)};
  if (traits.subject == Subject::array) return fmt::format("{}: {}", noun, traits.description);
  std::set<std::uint16_t> subjects;
  std::set<std::uint16_t> all_subjects;
  std::set<std::string> causes;
  const bool is_active = alarm.is_active();
  for (const Occurrence& one : alarm.occurrences) {
    all_subjects.insert(one.raised().point.subject);
    if (is_active && one.cleared) continue;
    subjects.insert(one.raised().point.subject);
    std::string cause = one.raised().note;
    std::replace(cause.begin(), std::ranges::find(cause, ':'), '_',
                 ' ');  // but not in a signal's name
    if (!cause.empty()) causes.insert(cause);
  }
  const std::string who =
      subjects.size() == 1
          ? fmt::format("{} {}", noun, name_of_subject({traits.kind, *subjects.begin()}))
          : fmt::format("{} {}s", subjects.size(), boost::to_lower_copy(noun));
  const std::string why = causes.empty() ? "" : fmt::format(" ({})", fmt::join(causes, ", "));
  const std::size_t returned = all_subjects.size() - subjects.size();
  const std::string rest = returned == 0 ? "" : fmt::format("; over at {} more", returned);
  return fmt::format("{}: {}{}{}", who, traits.description, why, rest);
}

// All that a search may find it by, in lower case.
std::string AlarmList::words_of(const Alarm& alarm, const ClockReadings& now) const {
  std::string words = fmt::format(" {} {} {} {} ", alarm.id, name_of(alarm.traits().priority),
                                  state_of(alarm), message_of(alarm));
  for (const Occurrence& one : alarm.occurrences) {
    const AlarmPoint& point = one.raised().point;
    words += fmt::format("{} {} ", name_of_subject(point), point.subject);
    if (one.acknowledged) words += one.acknowledged->by + ' ';
  }
  if (const Shelving* shelving = table_.shelf_of(alarm, now))
    words += shelving->made.by + ' ' + shelving->made.note + ' ';
  return folded(words);
}

std::vector<const Alarm*> AlarmList::select(AlarmQuery::Show show, const ClockReadings& now) const {
  using enum AlarmQuery::Show;
  std::vector<const Alarm*> chosen;
  for (const Alarm& alarm : table_.alarms()) {
    const bool is_shelved = table_.shelf_of(alarm, now) != nullptr;
    const bool is_current = (!is_shelved || doubts_shelves_) && !alarm.is_over();
    if (show == all || (show == shelved ? is_shelved : is_current)) {
      chosen.push_back(&alarm);
    }
  }
  std::ranges::reverse(chosen);
  if (show == all) return chosen;
  std::ranges::stable_sort(chosen, {}, [](const Alarm* alarm) {
    return std::tuple{alarm->is_acknowledged(), alarm->traits().priority, !alarm->is_active()};
  });
  return chosen;
}

SharedAlarms::SharedAlarms(Ledger& ledger, const ArrayConfig& config, const SiteNames& names)
    : ledger_(ledger), list_(table_, config, names) {
  ledger.subscribe(alarm_events_kind,
                   [this](const LedgerEntry& entry) { table_.add_entry(entry.body, entry.stamp); });
}

void SharedAlarms::refresh() {
  table_.refresh();
  list_.doubt_shelves(ledger_.may_lack_saved(unshelving_delay));
}

Json SharedAlarms::listed(const AlarmQuery& query, const ClockReadings& now) const {
  const Json list = list_.list(query, now);
  return ledger_.may_lack_saved(unshelving_delay) ? ledger_.with_gaps_named(list) : list;
}

Json SharedAlarms::counts(const ClockReadings& now) {
  if (is_catching_up()) return nullptr;
  refresh();
  return list_.counts(now);
}

// Entries are saved in order, so the last one's receipt covers all.
void SharedAlarms::write(std::span<const AlarmEvent> events, const Ledger::Settled& settled) {
  while (!events.empty()) {
    Json body = Json::array();
    for (; !events.empty() && body.size() < events_per_entry; events = events.subspan(1)) {
      body.push_back(to_json(events.front()));
    }
    ledger_.append(alarm_events_kind, body, alarm_events_kept, events.empty() ? settled : nullptr);
  }
  table_.refresh();
}

}  // namespace tidal::gateway
