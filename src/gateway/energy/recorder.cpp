#include "gateway/energy/recorder.hpp"

#include "gateway/store/believed_time.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration reading_period = 100ms;
constexpr Duration write_period = 1s;
constexpr Duration longest_sync_wait = 8s;

// A wall clock that has moved by more than this has been stepped, and may be stepped back.
constexpr Duration least_step = 1s;
constexpr Duration step_followed_after = 1min;

}  // namespace

EnergyRecorder::EnergyRecorder(const ArrayView& array, EventLoop& loop,
                               const std::filesystem::path& folder, const Ledger& ledger)
    : array_(array),
      loop_(loop),
      ledger_(ledger),
      log_(
          folder.empty() ? folder : folder / "energy.db",
          {array.widest_ratings(), array.cycle_length(), 2 * array.stale_after() + reading_period}),
      worker_(loop),
      syncer_(loop) {
  log_.follow(*types_);
}

void EnergyRecorder::advance() {
  const LocalTime now = loop_.now();
  if (now < reading_due_) return;
  reading_due_ = now + reading_period;

  while (!waiters_.empty() && now >= waiters_.front().deadline) {
    take_waiter().failed("its disk is too slow");
  }
  follow_wall_clock(now);
  note_retirements();
  if (std::exchange(types_, array_.shared_types()) != array_.shared_types()) {
    worker_.run([this, types = types_] { log_.follow(*types); }, [] {}, [](const std::string&) {});
  }
  const ClockReadings clocks{
      .local = now, .utc = utc_of(now), .cycle_length = array_.cycle_length()};
  readers_.resize(array_.turbines());
  unwritten_.resize(array_.turbines());
  for (TurbineId id = 0; id < array_.turbines(); ++id) {
    const auto reading = readers_[id].read(array_.turbine(id, now), array_.types().of(id), clocks);
    if (!reading) continue;
    unwritten_[id].reserve(write_period / reading_period + 1);
    unwritten_[id].push_back(*reading);
  }
  if (now >= write_due_) write();
}

void EnergyRecorder::follow_wall_clock(LocalTime now) {
  const UtcTime own = loop_.utc();
  const UtcTime wall = believed_time(ledger_, own, utc_of(now));
  const bool has_stepped = std::chrono::abs(wall - utc_of(now)) / 1ms > least_step / 1ms;
  if (has_stepped && now < agreed_at_ + step_followed_after) return;
  agreed_at_ = now;
  agreed_utc_ = wall;
}

void EnergyRecorder::note_retirements() {
  if (array_.numbers().retired == retired_) return;
  for (const TurbineId id : array_.numbers().retired) {
    if (std::ranges::binary_search(retired_, id)) continue;
    worker_.run([this, id, now = utc()] { log_.note_retired(id, now); }, [] {},
                [](const std::string& why) { log_error("the energy log is failing: " + why); });
  }
  retired_ = array_.numbers().retired;
}

void EnergyRecorder::write() {
  write_due_ = loop_.now() + write_period;
  ReadingsByTurbine readings;
  for (TurbineId id = 0; std::vector<EnergyReading> & each : unwritten_) {
    if (!each.empty()) readings.emplace_hint(readings.end(), id, std::exchange(each, {}));
    ++id;
  }
  if (readings.empty() || worker_.backlog() >= most_jobs) return;
  worker_.run([this, readings = std::move(readings), now = utc()] { log_.record(readings, now); },
              [this] { is_failing_ = false; },
              [this](const std::string& why) {
                if (!std::exchange(is_failing_, true))
                  log_error("the energy log is failing: " + why);
              });
}

void EnergyRecorder::after_sync(std::function<void()> synced, Worker::Failed failed) {
  waiters_.push_back(
      {syncs_begun_ + 1, loop_.now() + longest_sync_wait, std::move(synced), std::move(failed)});
  start_sync();
}

void EnergyRecorder::start_sync() {
  if (waiters_.empty() || std::exchange(is_syncing_, true)) return;
  ++syncs_begun_;
  syncer_.run([this] { log_.sync(); }, [this] { end_sync(std::nullopt); },
              [this](const std::string& why) { end_sync(why); });
}

void EnergyRecorder::end_sync(const std::optional<std::string>& failure) {
  while (!waiters_.empty() && waiters_.front().sync <= syncs_begun_) {
    const SyncWaiter waiter = take_waiter();
    if (failure) {
      waiter.failed(*failure);
    } else {
      waiter.synced();
    }
  }
  is_syncing_ = false;
  start_sync();
}

EnergyRecorder::SyncWaiter EnergyRecorder::take_waiter() {
  SyncWaiter waiter = std::move(waiters_.front());
  waiters_.pop_front();
  return waiter;
}

}  // namespace tidal::gateway
