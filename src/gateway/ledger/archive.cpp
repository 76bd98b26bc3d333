#include "gateway/ledger/archive.hpp"

#include <fmt/format.h>

#include "gateway/storage/complain.hpp"

namespace tidal::gateway {
namespace {

// Writes are gathered, because controllers may share the disk, and operators wait for their syncs.
constexpr Duration write_period = 20ms;
constexpr Duration retry_period = 1s;
constexpr Duration prune_period = 1s;
constexpr Duration check_period = 24h;
constexpr Duration recheck_period = 10s;
constexpr Duration hung_after = 5s;
constexpr std::size_t most_unwritten_bytes = std::size_t{64} << 20U;

}  // namespace

Archive::Archive(Loop& loop, std::filesystem::path file, Retention retention, Opened opened)
    : loop_(loop),
      path_(std::move(file)),
      retention_(retention),
      opened_(std::move(opened)),
      started_(loop.now()),
      started_utc_(loop.utc()),
      next_write_(started_),
      next_prune_(started_),
      worker_(loop),
      checker_(loop) {}

void Archive::add(Stretch stretch) {
  for (const LedgerRow& row : stretch.rows) unwritten_bytes_ += bytes_of(row);
  unwritten_.push_back(std::move(stretch));
  if (unwritten_bytes_ <= most_unwritten_bytes) return;
  for (const Stretch& lost : std::exchange(unwritten_, {})) dropped_ += lost.rows.size();
  unwritten_bytes_ = 0;
  needs_opening_ = true;
}

void Archive::advance(bool in_a_hurry) {
  const LocalTime now = loop_.now();
  if (working_since_) return;
  const bool is_due = now >= next_write_ || (!has_failed_ && (in_a_hurry || !reads_.empty()));
  if (is_due && needs_opening_) return open();
  if (now >= next_check_) check();
  if (is_due && !unwritten_.empty()) {
    write();
  } else if (is_due && now >= next_prune_) {
    prune();
  }
  for (const auto& start : std::exchange(reads_, {})) start();
}

bool Archive::holds(const Watermarks& marks) const {
  return health_ == Health::sound && !needs_opening_ && synced_.cover(marks);
}

bool Archive::is_failing() const {
  return has_failed_ || (working_since_ && loop_.now() - *working_since_ > hung_after);
}

bool Archive::is_behind() const { return unwritten_bytes_ > most_unwritten_bytes / 4; }

void Archive::open() {
  working_since_ = loop_.now();
  ++openings_;
  next_check_ = LocalTime::max();
  const auto load = [this, found = std::exchange(health_, Health::unknown)] {
    if (found == Health::damaged) set_aside();
    try {
      file_.emplace(path_);
      Contents contents{file_->marks(), file_->last_tick()};
      if (wants_stretches_) {
        file_->read_all([&](Stretch stretch) { contents.stretches.push_back(std::move(stretch)); });
      }
      return contents;
    } catch (const DiskError& error) {
      if (!error.is_damage()) throw;
      set_aside();
      file_.emplace(path_);
      return Contents{};
    }
  };
  const auto loaded = [this](Contents contents) {
    working_since_.reset();
    needs_opening_ = has_failed_ = false;
    next_check_ = loop_.now();
    synced_ = contents.marks;
    for (const Stretch& stretch : unwritten_) contents.marks.extend(stretch);
    opened_(contents);
  };
  worker_.run(load, loaded, std::bind_front(&Archive::fail, this));
}

void Archive::write() {
  working_since_ = loop_.now();
  next_write_ = loop_.now() + write_period;
  const auto batch = std::make_shared<std::vector<Stretch>>(std::exchange(unwritten_, {}));
  const std::size_t bytes = std::exchange(unwritten_bytes_, 0);
  const auto written = [this, batch] {
    working_since_.reset();
    has_failed_ = false;
    for (const Stretch& stretch : *batch) synced_.extend(stretch);
    if (loop_.now() >= next_prune_) prune();
  };
  const auto failed = [this, batch, bytes](const std::string& why) {
    unwritten_.insert(unwritten_.begin(), batch->begin(), batch->end());
    unwritten_bytes_ += bytes;
    fail(why);
    prune();  // which may make room
  };
  worker_.run([this, batch] { on_file([&](LedgerFile& file) { file.write(*batch); }); }, written,
              failed);
}

// A wall clock that is stepped forward must not make years of entries expire.
void Archive::prune() {
  next_prune_ = loop_.now() + prune_period;
  const auto uptime = std::chrono::floor<UtcTime::duration>(loop_.now() - started_);
  const UtcTime now =
      uptime < retention_.grace ? UtcTime{} : std::min(loop_.utc(), started_utc_ + uptime);
  const auto job = [this, now](LedgerFile& file) {
    file.prune(now.time_since_epoch().count(), retention_.most_bytes);
  };
  worker_.run([this, job] { on_file(job); }, [] {}, [](const std::string&) {});
}

void Archive::check() {
  next_check_ = loop_.now() + check_period;
  const auto judge = [this, opening = openings_](Health health) {
    if (opening != openings_) return;
    health_ = health;
    if (health == Health::damaged) needs_opening_ = true;
    if (health == Health::unknown) next_check_ = loop_.now() + recheck_period;
  };
  const auto failed = [judge](const std::string& why) {
    complain(why);
    judge(Health::unknown);
  };
  using Connection = std::shared_ptr<LedgerFile>;
  const auto scan = [](Connection& connection) {
    try {
      std::exchange(connection, {})->read_all([](const Stretch&) {});
      return Health::sound;
    } catch (const DiskError& error) {
      if (!error.is_damage()) throw;
      return Health::damaged;
    }
  };
  // The worker connects, so that this cannot fall into the midst of setting the file aside.
  const auto connect = [this](LedgerFile&) { return std::make_shared<LedgerFile>(path_); };
  worker_.run([this, connect] { return on_file(connect); },
              [=, this](Connection connection) {
                checker_.run(std::bind_front(scan, std::move(connection)), judge, failed);
              },
              failed);
}

void Archive::fail(const std::string& why) {
  working_since_.reset();
  next_write_ = loop_.now() + retry_period;
  if (!std::exchange(has_failed_, true)) complain(why);
}

void Archive::set_aside() {
  complain(
      fmt::format("{0} is damaged; it is kept as {0}.damaged, and begun anew", path_.string()));
  file_.reset();
  Database::set_aside(path_);
  needs_opening_ = true;
}

}  // namespace tidal::gateway
