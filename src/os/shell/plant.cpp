#include "os/shell/plant.hpp"

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "os/shell/doorbell.hpp"
#include "os/shell/plant_memory.hpp"
#include "os/shell/shell.hpp"
#include "os/termination.hpp"
#include "os/this_build.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal::os {
namespace {

constexpr Duration save_period = 1s;
constexpr Duration stand_in_grid = 500us;
constexpr Duration retired_period = 100ms;  // a thread with only such berths must still see its end

// One turbine in its shell.
class Berth {
 public:
  Berth(const NodeBrief& brief, const PlantBrief& plant, const PlantMemory& memory,
        RecordRing& records, const Inheritance& inheritance)
      : shell_(brief, records, inheritance),
        turbine_(brief.node_config,
                 {.incarnation = shell_.first_incarnation(),
                  .now = shell_.now(),
                  .sync = brief.sync,
                  .disk_state = memory.found(brief.node_config.self.unit),
                  .first_cycle = plant.first_cycle,
                  .formats = these_formats(shell_.panel())},
                 plant.sea),
        remembered_{brief.node_config.self.unit, turbine_.disk_state()} {}

  [[nodiscard]] TrueTime due() const { return due_; }

  // Does nothing if another thread has seen to it, or is doing so.
  void wake_if_due(Inbox& inbox, Doorbell& saver) {
    if (due() > true_now()) return;
    const std::unique_lock lock{turn_, std::try_to_lock};
    if (lock && due() <= true_now()) wake(inbox, saver);
  }

  void confirm_saved(const TurbineDiskState& memory) { saved_ = memory.used; }

  void record_totals() { shell_.record_totals(turbine_.traffic(), true_now()); }

  [[nodiscard]] Remembered remembered() const {
    const std::scoped_lock lock{mutex_};
    return remembered_;
  }

 private:
  void wake(Inbox& inbox, Doorbell& saver) {
    if (shell_.is_retired()) {
      due_ = true_now() + retired_period;
      return;
    }
    if (const LabPanel* panel = shell_.panel()) turbine_.set_sensor_fault(panel->sensor_fault);
    turbine_.on_saved(saved_);
    shell_.listen(turbine_, inbox);
    const Alarm alarm = shell_.advance(turbine_);
    ensure(!alarm.on_datagram, "a turbine asked to be woken by a datagram");
    due_ = alarm.at;
    shell_.transmit(turbine_);

    // If the saver is reading just now, the next cycle will do.
    if (const std::unique_lock lock{mutex_, std::try_to_lock}) {
      const TurbineDiskState before = std::exchange(remembered_.memory, turbine_.disk_state());
      if (before.latch != remembered_.memory.latch || turbine_.awaits_save()) saver.ring();
    }
  }

  std::mutex turn_;  // over the shell and the turbine
  Shell shell_;
  SimulatedTurbine turbine_;
  std::atomic<TrueTime> due_;
  std::atomic<Cycle> saved_;
  mutable std::mutex mutex_;
  Remembered remembered_;
};

// A real turbine does not stall with some core of a server. So each berth is on two threads' lists,
// and the second looks in shortly after the first should have.
struct Visit {
  Berth* berth = nullptr;
  bool standing_in = false;
  TrueTime at;

  void plan_next() {
    const TrueTime due = std::max(berth->due(), true_now());
    // On a grid, so that all of a stand-in's visits in that time take one wake.
    const TrueTime afterwards = due + 2 * stand_in_grid - due.time_since_epoch() % stand_in_grid;
    at = standing_in || due > berth->due() ? afterwards : due;
  }
};

// The body of one thread: always the visit that is due soonest.
void serve(std::vector<Visit> visits, Doorbell& saver) {
  Inbox inbox;
  while (!termination_requested()) {
    std::ranges::pop_heap(visits, std::greater{}, &Visit::at);
    Visit& next = visits.back();
    if (next.at > true_now()) sleep_until(next.at);
    next.berth->wake_if_due(inbox, saver);
    next.plan_next();
    std::ranges::push_heap(visits, std::greater{}, &Visit::at);
  }
  saver.ring();
}

using Crews = std::map<Core, std::vector<Visit>>;

// A crew's berths are shared out among all the others, so that none is overloaded by standing in.
void add_stand_ins(Crews& crews) {
  const Crews own = crews;
  if (own.size() < 2) return;
  auto stand_in = crews.begin();
  for (const auto& [core, visits] : own) {
    for (const Visit& visit : visits) {
      do {
        if (++stand_in == crews.end()) stand_in = crews.begin();
      } while (stand_in->first == core);
      stand_in->second.push_back({visit.berth, true});
    }
  }
}

bool save(std::deque<Berth>& berths, PlantMemory& memory) {
  std::vector<Remembered> memories;
  memories.reserve(berths.size());
  for (const Berth& berth : berths) memories.push_back(berth.remembered());
  if (!memory.save(memories)) return false;
  for (std::size_t i = 0; i < berths.size(); ++i) berths[i].confirm_saved(memories[i].memory);
  return true;
}

}  // namespace

void run_plant(const Inheritance& inheritance) {
  catch_termination();
  const auto brief = inheritance.brief<PlantBrief>();
  PlantMemory memory{brief.data_folder, brief.first_count};

  std::deque<Berth> berths;
  Crews crews;
  for (const NodeBrief& turbine : brief.turbines) {
    berths.emplace_back(turbine, brief, memory, inheritance.ring(turbine.records), inheritance);
    crews[turbine.core].push_back({&berths.back()});
  }
  add_stand_ins(crews);
  if (!save(berths, memory)) {
    fail_to("save to " + brief.data_folder, "a plant needs a working disk to start");
  }

  Doorbell saver;
  std::vector<std::jthread> threads;
  threads.reserve(crews.size());
  for (const auto& crew : crews) {
    threads.emplace_back([&crew, &saver] {
      become_cycle_thread(crew.first, plant_priority);
      serve(crew.second, saver);
    });
  }
  // A save that fails now stops no turbine that is running.
  while (!termination_requested()) {
    saver.wait_until(true_now() + save_period);
    save(berths, memory);
  }
  threads.clear();
  for (Berth& berth : berths) berth.record_totals();
  save(berths, memory);
}

}  // namespace tidal::os
