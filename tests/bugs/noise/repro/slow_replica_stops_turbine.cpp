// One replica of a unit is slow: half of its wakes are up to 12 ms late. The other two are never
// late by the two slots that a drill counts as a stall: half of their wakes are 1.9 ms late. The
// turbine is on time, and no frame is lost. P4 then allows two missed cycles in a row, and no stop.
//
// The search is seeded, in virtual time, and uses only the core. It keeps copies of the unit after
// one missed cycle and after two, and tries many continuations of each. The controls are the same
// search with that replica dead, and with the other two only 1 ms late.
#include <cstdio>
#include <map>
#include <random>

#include "core/control/shipped_laws.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/replica.hpp"
#include "plant/simulated_turbine.hpp"

using namespace tidal;

namespace {

constexpr ReplicaIndex turbine = turbine_node_index;
constexpr Duration trip = 50us;
constexpr int tries = 60'000;
constexpr std::size_t kept = 200;

struct Case {
  ReplicaIndex failed = turbine;  // none
  bool dead = false;
  Duration others_late{};
};

class Unit {
 public:
  int missed_in_a_row = 0;
  bool stopped = false;

  Unit() {
    static const Schedule schedule = plan(loopback_config(6, 9));
    static const std::array laws{install(pitch_and_brake), install(storm_control)};
    const auto config = [](ReplicaIndex index) {
      return node_config_of(NodeId{0, index}, schedule, SiteKey{7});
    };
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      replicas_[index].emplace(config(index),
                               ReplicaStart{.incarnation = Incarnation{index + 1u}, .laws = laws});
    }
    turbine_.emplace(config(turbine), TurbineStart{.incarnation = Incarnation{9}}, SeaState{});
    tick_ = schedule.config.timing.tick();
  }

  // Until the turbine has woken once more.
  void run_cycle(const Case& how, std::mt19937_64& random) {
    const auto lateness = [&](ReplicaIndex index) -> Duration {
      if (index == turbine) return 0ns;
      if (index == how.failed && how.dead) return 1h;
      if (random() % 2 == 0) return 0ns;
      return index == how.failed ? static_cast<int>(random() % 12'000) * 1us : how.others_late;
    };
    for (ReplicaIndex next = 0; next != turbine;) {
      const auto first = static_cast<ReplicaIndex>(std::ranges::min_element(due_) - due_.begin());
      if (!in_flight_.empty() && in_flight_.begin()->first <= due_[first]) {
        const auto frame = in_flight_.extract(in_flight_.begin());
        const auto& [to, bytes] = frame.mapped();
        now_ = frame.key();
        to == turbine ? turbine_->receive(bytes, now_) : replicas_[to]->receive(bytes, now_);
        if (std::exchange(awaits_datagram_[to], false))
          due_[to] = std::min(due_[to], now_ + lateness(to));
        continue;
      }
      next = first;
      now_ = due_[next];
      const Wake wake = next == turbine ? wake_turbine() : wake_replica(*replicas_[next]);
      const bool on_tick = next != turbine && !wake.on_datagram;
      const LocalTime at = wake.at + 1us;
      due_[next] = (on_tick ? at + (tick_ - at.time_since_epoch() % tick_) : at) + lateness(next);
      awaits_datagram_[next] = wake.on_datagram;
    }
  }

 private:
  Wake serve(auto& node) {
    const Wake wake = node.advance(now_);
    while (const auto datagram = node.transmit(now_)) {
      if (datagram->to.is_gateway() || datagram->to.unit != 0) continue;
      in_flight_.insert(
          {now_ + trip, {datagram->to.index, {datagram->bytes.begin(), datagram->bytes.end()}}});
    }
    return wake;
  }

  Wake wake_replica(Replica& replica) {
    const Wake wake = serve(replica);
    replica.clear_log_entries();
    if (replica.next_save() != nullptr) replica.save_finished(true);
    return wake;
  }

  Wake wake_turbine() {
    turbine_->on_saved(turbine_->disk_state().used);
    const Wake wake = serve(*turbine_);
    ++missed_in_a_row;
    for (const TurbineLogEntry& entry : turbine_->log_entries()) {
      const auto* command = std::get_if<CommandRecord>(&entry);
      if (command == nullptr || command->verdict != Verdict::accepted) continue;
      stopped = command->kind != CommandKind::control;
      if (!stopped) missed_in_a_row = 0;
    }
    turbine_->clear_log_entries();
    return wake;
  }

  LocalTime now_;
  Duration tick_{};
  std::array<std::optional<Replica>, replicas_per_unit> replicas_;
  std::optional<SimulatedTurbine> turbine_;
  std::array<LocalTime, turbine + 1> due_{};
  std::array<bool, turbine + 1> awaits_datagram_{};
  std::multimap<LocalTime, std::pair<ReplicaIndex, std::vector<std::byte>>> in_flight_;
};

// Returns the longest run of missed cycles that it found, up to three.
int search(const Unit& start, const Case& how) {
  std::mt19937_64 random{1};
  std::vector<Unit> found;
  Unit unit = start;
  std::array<int, 4> counts{};
  int stops = 0;
  for (int gap = 1; gap <= 3 && (gap == 1 || !found.empty()); ++gap) {
    std::vector<Unit> longer;
    for (int i = 0; i < tries; ++i) {
      if (gap > 1) unit = found[i % found.size()];
      if (gap == 1 && (i % 200 == 0 || unit.stopped)) unit = start;
      unit.run_cycle(how, random);
      if (unit.missed_in_a_row != gap) continue;
      ++counts[gap];
      stops += unit.stopped;
      if (longer.size() < kept) longer.push_back(unit);
    }
    found = std::move(longer);
  }
  std::printf(
      "replica %d %s, the others %.1f ms late: of %d tries each, %d missed a cycle, %d a second, "
      "%d a third; %d stops\n",
      how.failed, how.dead ? "dead" : "slow", static_cast<double>(how.others_late.count()) / 1e6,
      tries, counts[1], counts[2], counts[3], stops);
  return static_cast<int>(std::ranges::count_if(counts, [](int count) { return count > 0; }));
}

}  // namespace

int main() {
  static Unit start;
  std::mt19937_64 random{0};
  for (int cycle = 0; cycle < 600; ++cycle) start.run_cycle({}, random);
  if (start.missed_in_a_row > 0 || start.stopped) return std::puts("the unit did not start"), 2;

  int dead = 0;
  int prompt = 0;
  int slow = 0;
  for (ReplicaIndex failed = 0; failed < replicas_per_unit; ++failed) {
    dead = std::max(dead, search(start, {failed, true, 1900us}));
    prompt = std::max(prompt, search(start, {failed, false, 1000us}));
    slow = std::max(slow, search(start, {failed, false, 1900us}));
  }
  std::printf(
      "most cycles missed in a row: %d with one replica slow (%d with it dead; %d with the others "
      "1 ms late)\n",
      slow, dead, prompt);
  return std::max({slow, dead, prompt}) > 2 ? 1 : 0;
}
