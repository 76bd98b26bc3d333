// The rules that say whether something is wrong right now, as one gateway sees it, and the delays
// that turn their answers into alarms.
//
// A rule may answer "unknown", which neither raises nor clears an alarm. That keeps one cause to
// one alarm: the replicas of a lost host, the hosts of a lost zone, the turbines of a lost plant,
// and everything behind a cut-off gateway are unknown. So is a drained host that is down, since
// that was planned. Frequent stops are one alarm for the whole array, because the same stalls bring
// each turbine to the threshold at a different time. A host that a spare has replaced stays lost
// until it sends again, and stays replaced until its replicas are moved back.
#pragma once

#include <string>
#include <vector>

#include "gateway/monitoring/alarm_table.hpp"
#include "gateway/monitoring/snapshot.hpp"

namespace tidal::gateway {

enum class Evaluation : std::uint8_t { unknown, normal, abnormal };

struct Zone {
  std::string name;
  std::vector<HostId> hosts;
};

// An alarm about a zone has the zone's index in this list as its subject.
std::vector<Zone> zones_of(const ArrayConfig& config);

class AlarmRules {
 public:
  AlarmRules(const Schedule& schedule, const Snapshot& snapshot, const GatewayStates& gateways,
             bool is_history_failing);

  [[nodiscard]] std::size_t count(Subject subject) const;

  // For any point but a safe stop, which is reported as a fact and needs no rule.
  [[nodiscard]] Evaluation evaluate(const AlarmPoint& point) const;

 private:
  [[nodiscard]] Evaluation on_turbine(AlarmKind kind, TurbineId id) const;
  [[nodiscard]] Evaluation on_replicas_of(TurbineId id) const;
  [[nodiscard]] Evaluation on_host(AlarmKind kind, HostId id) const;
  [[nodiscard]] Evaluation on_zone(const Zone& zone) const;
  [[nodiscard]] Evaluation on_array(AlarmKind kind) const;
  [[nodiscard]] Evaluation on_gateway(AlarmKind kind, std::uint16_t index) const;

  const Schedule& schedule_;
  const Snapshot& snapshot_;
  const GatewayStates& gateways_;
  bool is_history_failing_;
  bool is_cut_off_ = true;
  std::vector<Zone> zones_;
  std::vector<Evaluation> silent_plants_;
  std::vector<Evaluation> plant_records_;
  std::vector<Evaluation> plant_disks_;
};

// Turns one gateway's evaluations into alarm events, once they have lasted for the on-delay or the
// off-delay.
//
// It compares them with the alarm table, not with its own earlier events. So after a restart, or
// when events arrive late, it simply adds whichever are missing.
class AlarmDebouncer {
 public:
  AlarmDebouncer(const Schedule& schedule, const AlarmTable& table)
      : schedule_(schedule), table_(table) {}

  // Every stop that needs a restart raises an alarm, however briefly it was latched.
  void observe_stop(TurbineId turbine, const Latch& latch);

  // The events that the table lacks.
  std::vector<AlarmEvent> review(const Snapshot& snapshot, const GatewayStates& gateways,
                                 bool is_history_failing);

 private:
  struct TimedEvaluation {
    Evaluation evaluation = Evaluation::unknown;
    LocalTime since;
    // The latest that was followed by a whole off-delay of being normal, since this one's last
    // raise.
    Cycle normal_at;
    Cycle watched_from;  // the first since it was last unknown
    std::optional<std::pair<Cycle, UtcTime>>
        own_raise;  // tells the last from any of an earlier run
  };

  [[nodiscard]] bool may_miss_stops(const ClockReadings& now, const GatewayStates& gateways) const;
  void evaluate_all(const AlarmRules& rules, const ClockReadings& now, bool misses_stops);
  void raise_stops(const Snapshot& snapshot, bool is_catching_up, std::vector<AlarmEvent>& events);
  void raise_points(const ClockReadings& now, const GatewayStates& gateways,
                    std::vector<AlarmEvent>& events);
  void raise_point(const AlarmPoint& point, const ClockReadings& now, const GatewayStates& gateways,
                   std::vector<AlarmEvent>& events);
  void leave(const Occurrence& occurrence, bool is_seen_over, const ClockReadings& now,
             const GatewayStates& gateways, std::vector<AlarmEvent>& events) const;
  void clear_points(const Snapshot& snapshot, const GatewayStates& gateways,
                    std::vector<AlarmEvent>& events) const;
  void record_all_well(const ClockReadings& now, std::uint16_t self,
                       std::vector<AlarmEvent>& events) const;
  [[nodiscard]] bool is_absent(std::uint16_t gateway, const GatewayStates& gateways) const;
  [[nodiscard]] bool would_raise_again(std::uint16_t raiser, const AlarmPoint& point,
                                       const GatewayStates& gateways) const;
  [[nodiscard]] bool has_lasted(const AlarmPoint& point, Evaluation evaluation,
                                LocalTime now) const;

  const Schedule& schedule_;
  const AlarmTable& table_;
  std::array<std::vector<TimedEvaluation>, alarm_traits.size()>
      evaluations_;  // by kind, then subject
  std::map<AlarmPoint, Latch> new_stops_;
  std::map<AlarmPoint, LocalTime> unalarmed_since_;  // stops that are latched, but not active
  LocalTime last_review_;
  Cycle last_cycle_;
  ClockReadings first_heard_;
  std::optional<LocalTime> quiet_until_;
};

}  // namespace tidal::gateway
