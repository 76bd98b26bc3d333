// Energy logs under random clocks, old disks and restores, against what the turbine really did.
#include <gtest/gtest.h>

#include <set>

#include "core/base/random.hpp"
#include "gateway/energy/energy_log.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

constexpr UtcTime first_date = std::chrono::sys_days{std::chrono::year{2027} / 3 / 1} + 22h;
constexpr AccountingRules rules{reference_model, 10ms, 30s};
constexpr UtcTime::duration step_time = 20s;
constexpr int steps = 500;
constexpr std::int64_t first_meter_j = 1;

// What the turbine showed at the end of one step, and what it did in that step.
struct Moment {
  EnergyReading reading;  // by a right clock
  std::int64_t made_j = 0;
  bool is_heard = true;
};

// The steps whose ends a log has been told of, and those that it knows to have been observed.
struct Knowledge {
  std::set<int> read;
  std::set<int> observed;

  void add(const Knowledge& more) {
    read.insert(more.read.begin(), more.read.end());
    observed.insert(more.observed.begin(), more.observed.end());
  }
};

struct Faults {
  bool wrong_clocks = false;
  bool old_meters = false;  // and cycles that begin again
};

std::vector<Moment> life_of_a_turbine(Random& random, Faults faults) {
  std::vector<Moment> life;
  std::vector<std::uint64_t> saved_j{0};
  EnergyReading now{{first_date, Cycle{1'000}, first_meter_j}, {}, false, RunId{1}, first_meter_j};
  for (int step = 0, silent_for = 0; step < steps; ++step) {
    now.at += step_time;
    now.cycle = now.cycle + step_time / 10ms;
    if (random.chance(0.03)) {
      now.point.category =
          random.chance(0.3) ? TimeCategory::requested_shutdown : TimeCategory::full_performance;
    }
    if (random.chance(0.015)) {
      silent_for = 1 + static_cast<int>(random.below(10));
      if (random.chance(0.3)) now.cycle = now.cycle + 1h / 10ms;
      if (faults.old_meters && random.chance(0.2)) now.cycle = Cycle{1'000};
      saved_j.push_back(now.meter_j);
      if (faults.old_meters) now.meter_j = saved_j.at(random.below(saved_j.size()));
      now.run = static_cast<RunId>(1 + random.below(1'000'000'000));
      now.meter_at_start_j = now.meter_j;
    }
    const bool is_heard = silent_for == 0;
    silent_for = std::max(silent_for - 1, 0);
    const bool makes = is_heard && now.point.category == TimeCategory::full_performance;
    const std::uint64_t made_j = makes ? 1 + random.below(9'000'000) : 0;
    now.meter_j += made_j;
    if (random.chance(0.01)) saved_j.push_back(now.meter_j);
    life.push_back({now, static_cast<std::int64_t>(made_j), is_heard});
  }
  return life;
}

class GatewayDisk {
 public:
  explicit GatewayDisk(fs::path folder) : folder_(std::move(folder)) { replace(false); }

  EnergyLog& log() { return *log_; }

  void restart() {
    log_.emplace(folder_ / "live" / "energy.db", rules);
    last_read = -2;
  }

  void take_image() {
    log_.reset();
    remove_all(folder_ / "image");
    copy(folder_ / "live", folder_ / "image");
    image_ = knowledge;
    restart();
  }

  void replace(bool by_image) {
    log_.reset();
    remove_all(folder_ / "live");
    create_directories(folder_ / "live");
    if (by_image && image_) copy(folder_ / "image", folder_ / "live");
    knowledge = by_image ? image_.value_or(Knowledge{}) : Knowledge{};
    restart();
  }

  Knowledge knowledge;
  bool is_up = true;
  UtcTime::duration clock_error{};
  int last_read = -2;

 private:
  fs::path folder_;
  std::optional<EnergyLog> log_;
  std::optional<Knowledge> image_;
};

void sweep(EnergyLog& log, std::uint16_t gateway, EnergyLog& other) {
  for (bool is_last = false; !is_last;) {
    const EnergyChanges changes = changes_in(to_message(other.changes_after(log.mark_of(gateway))));
    is_last = log.merge(gateway, changes, log.reopenings()) && changes.is_last;
  }
}

using Backup = std::string;
Backup backup_of(EnergyLog& log) { return to_message(log.changes_after({}).records); }
void restore(EnergyLog& log, const Backup& backup) { log.merge(records_in(backup)); }

class RandomSite {
 public:
  RandomSite(std::uint64_t seed, Faults faults)
      : random_(seed), faults_(faults), life_(life_of_a_turbine(random_, faults)) {}

  void run() {
    for (int step = 0; step < steps && !testing::Test::HasFailure(); ++step) {
      for (std::uint16_t own = 0; own < 2; ++own) {
        disturb(own);
        read(disks_.at(own), step);
        if (step % 50 == 49) check(disks_.at(own));
      }
    }
  }

 private:
  void disturb(std::uint16_t own) {
    GatewayDisk& disk = disks_.at(own);
    GatewayDisk& other = disks_.at(1 - own);
    if (random_.chance(0.03)) {
      disk.is_up = !disk.is_up;
      disk.restart();
      constexpr auto errors = std::to_array<UtcTime::duration>(
          {0h, 0h, 0h, 7min, -2h, 2h, -48h, 400 * 24h, -50 * 365 * 24h});
      if (faults_.wrong_clocks) disk.clock_error = errors.at(random_.below(errors.size()));
    }
    if (random_.chance(0.005)) disk.take_image();
    if (random_.chance(0.006)) disk.replace(random_.chance(0.6));
    if (random_.chance(0.005)) backups_.emplace_back(backup_of(disk.log()), disk.knowledge);
    if (!backups_.empty() && random_.chance(0.01)) {
      const auto& [backup, knowledge] = backups_.at(random_.below(backups_.size()));
      restore(disk.log(), backup);
      disk.knowledge.add(knowledge);
    }
    if (disk.is_up && other.is_up && random_.chance(0.05)) {
      sweep(disk.log(), 1 - own, other.log());
      disk.knowledge.add(other.knowledge);
    }
  }

  void read(GatewayDisk& disk, int step) {
    if (!disk.is_up || !life_.at(step).is_heard) return;
    EnergyReading reading = life_.at(step).reading;
    reading.at += disk.clock_error;
    disk.log().record({{0, {reading}}}, reading.at);
    disk.knowledge.read.insert(step);
    if (std::exchange(disk.last_read, step) == step - 1) disk.knowledge.observed.insert(step);
  }

  [[nodiscard]] std::int64_t made_j(int after, int until) const {
    std::int64_t sum_j = 0;
    for (int step = after + 1; step <= until; ++step) sum_j += life_.at(step).made_j;
    return sum_j;
  }

  // What the readings prove. Each run counts from its start, but for one that was first.
  [[nodiscard]] std::int64_t proven_j(const Knowledge& knowledge) const {
    std::map<RunId, std::pair<std::int64_t, std::int64_t>> first_and_last_j;
    for (const int step : knowledge.read) {
      const EnergyReading& reading = life_.at(step).reading;
      const auto since_start_j =
          static_cast<std::int64_t>(reading.meter_j - reading.meter_at_start_j.value());
      first_and_last_j.try_emplace(reading.run, since_start_j, 0).first->second.second =
          since_start_j;
    }
    const RunId first_run = life_.at(*knowledge.read.begin()).reading.run;
    std::int64_t sum_j = 0;
    for (const auto& [run, seen_j] : first_and_last_j) {
      // Where no gateway saw one run follow another, only the dates say which was first.
      const bool may_be_first = run == first_run || faults_.wrong_clocks;
      sum_j += seen_j.second - (may_be_first ? seen_j.first : 0);
    }
    return sum_j;
  }

  void check(GatewayDisk& disk) {
    const Knowledge& knowledge = disk.knowledge;
    if (knowledge.read.empty()) return;
    const int first = *knowledge.read.begin();
    const int last = *knowledge.read.rbegin();
    EnergyTotals shown;
    disk.log().for_each_part(one_day, {}, first_date + 500 * 24h, 0,
                             [&](const EnergyRow& row) { shown += row.totals; });
    EnergyTotals observed;
    for (const int step : knowledge.observed) {
      const auto category = static_cast<std::size_t>(life_.at(step).reading.point.category);
      observed.time_ms.at(category) += step_time / 1ms;
      observed.energy_j += life_.at(step).made_j;
    }
    EXPECT_EQ(shown.time_ms, observed.time_ms);
    EXPECT_EQ(shown.energy_j - shown.gap_energy_j, observed.energy_j);
    EXPECT_GE(shown.energy_j, proven_j(knowledge));
    // A meter that rises between runs may have counted that before the first reading.
    EXPECT_LE(shown.energy_j, first_meter_j + made_j(-1, last));
    if (faults_.wrong_clocks) return;
    if (!faults_.old_meters) {
      EXPECT_EQ(shown.energy_j, made_j(first, last));
    }
    if (shown.energy_j != made_j(first, last)) {
      EXPECT_LT(shown.metered_ms, (last - first) * step_time / 1ms) << "it must say so";
    }
    check_periods(disk.log());
  }

  void check_periods(EnergyLog& log) const {
    for (const EnergyRow& row : log.rows(ten_minutes, first_date, first_date + 24h)) {
      if (row.totals.observed_ms() < ten_minutes / 1ms) continue;
      const auto after = static_cast<int>((row.start - first_date) / step_time) - 1;
      EXPECT_EQ(row.totals.energy_j, made_j(after, after + static_cast<int>(10min / step_time)));
    }
  }

  Random random_;
  Faults faults_;
  std::vector<Moment> life_;
  ScratchFolder folder_;
  std::array<GatewayDisk, 2> disks_{GatewayDisk{folder_ / "0"}, GatewayDisk{folder_ / "1"}};
  std::vector<std::pair<Backup, Knowledge>> backups_;
};

class EnergyAgainstTheTruth : public testing::TestWithParam<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(WrongClocksAndOldMeters, EnergyAgainstTheTruth,
                         testing::Combine(testing::Bool(), testing::Bool()));

// DOCK-6, LOGBOOK-4 and LISTED-16.
TEST_P(EnergyAgainstTheTruth, EveryFigureIsRightOrMarkedAsUnknown) {
  // The last four have counted a rise of the meter twice, when dates and cycles ordered the runs.
  for (const std::uint64_t seed : {0, 1, 2, 3, 4, 5, 6, 7, 19, 50, 107, 246}) {
    SCOPED_TRACE(seed);
    RandomSite{seed, {std::get<0>(GetParam()), std::get<1>(GetParam())}}.run();
  }
}

// A gateway that reads every tenth cycle, and writes every hundredth.
struct Watcher {
  EnergyLog log{{}, rules};
  std::vector<EnergyReading> unwritten;
  EnergyTotals shown;

  void show() {
    EnergyTotals totals;
    for (const EnergyRow& row : log.rows(one_day, {}, first_date + 24h)) totals += row.totals;
    const EnergyTotals gained = totals - std::exchange(shown, totals);
    EXPECT_GE(std::ranges::min(gained.time_ms), 0);
  }

  void check(const EnergyTotals& truth) {
    EXPECT_LT(std::abs(shown.energy_j / 100 - shown.observed_ms()), 10) << "shares are rounded";
    for (const std::int64_t error_ms : (shown - truth).time_ms)
      EXPECT_LE(std::abs(error_ms), 2'000);
    EXPECT_LE(log.changes_after({}).records.spans.size(), 40U);
  }
};

void watch_from_two_gateways(Random random, double change_chance) {
  std::array<Watcher, 2> watchers;
  EnergyTotals truth;
  EnergyReading now{{first_date, Cycle{1'000}, 1}, {}, false, RunId{1}, 1};
  for (int cycle = 0; cycle < 20'000; ++cycle) {
    now.at += 10ms;
    now.cycle = now.cycle + 1;
    now.meter_j += 1'000;
    if (random.chance(change_chance))
      now.point.category = static_cast<TimeCategory>(random.below(time_category_names.size()));
    truth.time_ms.at(static_cast<std::size_t>(now.point.category)) += 10;
    for (std::uint16_t own = 0; own < 2; ++own) {
      Watcher& watcher = watchers.at(own);
      if (cycle % 10 == 4 * own) watcher.unwritten.push_back(now);
      if (cycle % 100 != 40 * own) continue;
      watcher.log.record({{0, std::exchange(watcher.unwritten, {})}}, now.at);
      if (random.chance(0.1)) sweep(watchers.at(1 - own).log, own, watcher.log);
      std::ranges::for_each(watchers, &Watcher::show);
    }
  }
  for (Watcher& watcher : watchers) watcher.check(truth);
}

// WRACK-4. Two gateways read one turbine at different moments, and each may be the further on.
TEST(EnergyOfTwoWatchers, NeverTakesBackTimeFromACategoryAndNeedsFewSpans) {
  for (std::uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    watch_from_two_gateways(Random{seed}, seed % 2 == 0 ? 0.0003 : 0.01);
  }
}

}  // namespace
}  // namespace tidal::gateway
