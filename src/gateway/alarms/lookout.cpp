#include "gateway/alarms/lookout.hpp"

#include <utility>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

// A gateway may start together with the array, so for this long it raises only safe stops, unless
// every turbine is commanded sooner.
constexpr Duration start_up = 10s;

// A sample from this long before a stop is no straggler: the cycles have started again from zero.
constexpr std::int64_t longest_lag_cycles = 1'000;

bool is_released(const AlarmPoint& point, const Survey& survey) {
  if (point.subject >= survey.turbines.size()) return true;
  const TurbineView& turbine = survey.turbines[point.subject];
  if (turbine.state == TurbineState::retired) return true;
  const std::int64_t since = turbine.sample.cycle - point.stop;
  return turbine.is_measured() && turbine.sample.feedback.latch.since != point.stop &&
         (since > 0 || since < -longest_lag_cycles);
}

}  // namespace

void Lookout::hear_of_stop(TurbineId turbine, const Latch& latch) {
  const AlarmPoint point{AlarmKind::safe_stop, turbine, latch.since};
  if (!book_.has_marks(point)) new_stops_.emplace(point, latch.cause);
}

std::vector<Mark> Lookout::review(const Survey& survey, const GatewayStates& gateways,
                                  bool is_history_failing) {
  const Calendar& now = survey.calendar;
  if (!quiet_until_) quiet_until_ = now.local + start_up;
  if (survey.summary.commanded == survey.summary.turbines) quiet_until_ = now.local;
  form_opinions({schedule_, survey, gateways, is_history_failing}, now.local);

  std::vector<Mark> marks;
  for (const auto& [point, cause] : std::exchange(new_stops_, {})) {
    marks.push_back({.point = point,
                     .cycle = point.stop,
                     .verb = Mark::Verb::raise,
                     .utc = now.utc_of(point.stop),
                     .note = std::string{name_of(cause)}});
  }
  if (now.local >= *quiet_until_) raise_points(now, gateways.self, marks);
  clear_points(survey, gateways, marks);
  return marks;
}

void Lookout::form_opinions(const AlarmRules& rules, LocalTime now) {
  for (const AlarmTraits& traits : alarm_traits) {
    if (traits.kind == AlarmKind::safe_stop) continue;
    std::vector<Held>& opinions = opinions_.at(static_cast<std::size_t>(traits.kind));
    opinions.resize(rules.count(traits.subject));
    for (AlarmPoint point{traits.kind}; point.subject < opinions.size(); ++point.subject) {
      const Opinion opinion = rules.opinion_on(point);
      if (opinion != opinions[point.subject].opinion) opinions[point.subject] = {opinion, now};
    }
  }
}

void Lookout::raise_points(const Calendar& now, std::uint16_t self,
                           std::vector<Mark>& marks) const {
  for (const AlarmTraits& traits : alarm_traits) {
    const std::size_t subjects = opinions_.at(static_cast<std::size_t>(traits.kind)).size();
    for (AlarmPoint point{traits.kind}; point.subject < subjects; ++point.subject) {
      if (!has_lasted(point, Opinion::abnormal, now.local)) continue;
      const auto active = book_.active().find(point);
      if (active != book_.active().end() && active->second.holders.contains(self)) continue;
      marks.push_back(
          {point, book_.next_cycle(point, now.cycle), Mark::Verb::raise, self, now.utc});
    }
  }
}

// A gateway that is gone or blind cannot take back its opinion, so whoever sees better does.
void Lookout::clear_points(const Survey& survey, const GatewayStates& gateways,
                           std::vector<Mark>& marks) const {
  const Calendar& now = survey.calendar;
  const auto may_speak_for = [&](std::uint16_t gateway) {
    return gateway == gateways.self || gateway >= gateways.is_up.size() ||
           !gateways.is_up[gateway] ||
           book_.active().contains({AlarmKind::gateway_cut_off, gateway});
  };
  for (const auto& [point, occurrence] : book_.active()) {
    const bool is_stop = point.kind == AlarmKind::safe_stop;
    if (is_stop ? !is_released(point, survey) : !has_lasted(point, Opinion::normal, now.local)) {
      continue;
    }
    for (const std::uint16_t holder : occurrence.holders) {
      if (!is_stop && !may_speak_for(holder)) continue;
      marks.push_back(
          {point, book_.next_cycle(point, now.cycle), Mark::Verb::clear, holder, now.utc});
    }
  }
}

// A point whose subject the config no longer has counts as normal, so that its alarm clears.
bool Lookout::has_lasted(const AlarmPoint& point, Opinion opinion, LocalTime now) const {
  const std::vector<Held>& opinions = opinions_.at(static_cast<std::size_t>(point.kind));
  if (point.subject >= opinions.size()) return opinion == Opinion::normal;
  const Held& held = opinions[point.subject];
  const Duration delay =
      opinion == Opinion::abnormal ? traits_of(point.kind).on_delay : alarm_off_delay;
  return held.opinion == opinion && now - held.since >= delay;
}

}  // namespace tidal::gateway
