#include "gateway/store/persister.hpp"

#include <fmt/format.h>

#include "gateway/http/event_loop.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration retry_period = 1s;
constexpr Duration prune_period = 1s;
constexpr Duration scrub_period = 24h;
constexpr std::chrono::hours scrub_lasts = 25h;  // until the next has ended
constexpr Duration rescrub_period = 10s;
constexpr Duration slow_after = 100ms;
constexpr Duration hung_after = 5s;
constexpr std::size_t most_unwritten_bytes = std::size_t{64} << 20U;

}  // namespace

LedgerPersister::LedgerPersister(EventLoop& loop, std::filesystem::path file, Retention retention,
                                 Opened opened)
    : loop_(loop),
      path_(std::move(file)),
      retention_(retention),
      opened_(std::move(opened)),
      started_(loop.now()),
      started_utc_(loop.utc()),
      next_prune_(started_),
      worker_(loop),
      scrubber_(loop) {}

std::int64_t LedgerPersister::wait_for_last_tick(Duration patience) {
  const std::future<void> dropped = tick_awaited_.emplace().get_future();
  open();
  dropped.wait_for(patience);
  return found_tick_;
}

void LedgerPersister::add(LogSegment segment, Duration patience) {
  const LocalTime due = loop_.now() + patience;
  write_due_ = unwritten_.empty() ? due : std::min(write_due_, due);
  for (const LedgerRow& row : segment.rows) unwritten_bytes_ += bytes_of(row);
  unwritten_.push_back(std::move(segment));
  if (unwritten_bytes_ <= most_unwritten_bytes) return;
  for (const LogSegment& lost : std::exchange(unwritten_, {})) dropped_ += lost.rows.size();
  unwritten_bytes_ = 0;
  needs_opening_ = true;
}

void LedgerPersister::advance() {
  const LocalTime now = loop_.now();
  const bool is_due = !has_failed_ || now >= next_retry_;
  if (writes_counted_ < writes_to_count_ && now >= next_count_) sync_count();
  if (working_since_) return;
  if (is_due && needs_opening_) return open();
  if (now >= next_scrub_) scrub();
  if (is_due && !unwritten_.empty() && (now >= write_due_ || !reads_.empty())) {
    write();
  } else if (is_due && now >= next_prune_) {
    prune();
  }
  for (const auto& start : std::exchange(reads_, {})) start();
}

std::optional<LogSegment> LedgerPersister::unwritten_after(const VersionVector& versions) const {
  LogSegment found;
  std::size_t bytes = 0;
  const auto gather = [&](const LogSegment& next) {
    const bool is_first = found.through == found.after;
    if (bytes > segment_bytes || (!is_first && next.log != found.log)) return;
    const std::int64_t reached = is_first ? versions.of(next.log) : found.through;
    if (next.after > reached || next.through <= reached) return;
    if (is_first) found = {next.log, reached};
    found.through = next.through;
    for (const LedgerRow& row : next.rows) {
      if (row.number > reached) bytes += bytes_of(found.rows.emplace_back(row));
    }
  };
  if (being_written_) std::ranges::for_each(*being_written_, gather);
  std::ranges::for_each(unwritten_, gather);
  return found.through == found.after ? std::nullopt : std::optional{std::move(found)};
}

bool LedgerPersister::holds(const VersionVector& versions) const {
  return !needs_opening_ && synced_.dominates(versions);
}

bool LedgerPersister::is_failing() const {
  return has_failed_ || has_count_failed_ ||
         (working_since_ && loop_.now() - *working_since_ > hung_after);
}

bool LedgerPersister::is_slow() const {
  const Duration so_far = loop_.now() - working_since_.value_or(loop_.now());
  return !is_failing() && std::max(last_write_took_, so_far) >= slow_after;
}

bool LedgerPersister::is_behind() const { return unwritten_bytes_ > most_unwritten_bytes / 4; }

// What was found is synced before it counts as a copy, as a process that crashed may not have.
LedgerPersister::FileContents LedgerPersister::load(UtcTime utc, bool was_read) {
  auto awaited = std::exchange(tick_awaited_, {});
  found_tick_ = file_.emplace(path_).last_tick();
  awaited.reset();
  file_->require_nothing_lost();
  FileContents contents{file_->versions(), found_tick_};
  try {
    file_->sync_what_was_found();
  } catch (const DiskError& error) {
    if (error.is_damage() || was_read) throw;
    contents.sync_failure = error.what();
  }
  if (const std::optional<UtcTime> scrubbed = file_->last_scrub()) {
    contents.was_scrubbed_lately = utc >= *scrubbed && utc <= *scrubbed + scrub_lasts;
  }
  if (wants_segments_) {
    file_->read_all([&](LogSegment segment) { contents.segments.push_back(std::move(segment)); });
  }
  return contents;
}

void LedgerPersister::open() {
  working_since_ = loop_.now();
  ++openings_;
  next_scrub_ = LocalTime::max();
  const auto load_or_replace = [this, utc = loop_.utc(), was_read = found_unsynced_.has_value(),
                                found = std::exchange(health_, FileHealth::unknown)] {
    if (found == FileHealth::damaged) set_aside();
    try {
      return load(utc, was_read);
    } catch (const DiskError& error) {
      if (!error.is_damage()) throw;
      set_aside();
      file_.emplace(path_).sync_what_was_found();
      return FileContents{};
    }
  };
  const auto loaded = [this](FileContents contents) {
    if (contents.sync_failure) {
      found_unsynced_ = contents.versions;
      fail(*contents.sync_failure);
    } else {
      found_unsynced_.reset();
      working_since_.reset();
      needs_opening_ = has_failed_ = has_count_failed_ = false;
      writes_counted_ = writes_to_count_;
      next_scrub_ = loop_.now();
      if (contents.was_scrubbed_lately) health_ = FileHealth::intact;
      synced_ = contents.versions;
      synced_lately_.clear();
      past_grace_ = {};
      note_synced();
    }
    for (const LogSegment& segment : unwritten_) contents.versions.extend(segment);
    opened_(contents);
  };
  worker_.run(load_or_replace, loaded, std::bind_front(&LedgerPersister::fail, this));
}

void LedgerPersister::write() {
  working_since_ = loop_.now();
  const auto batch = std::make_shared<std::vector<LogSegment>>(std::exchange(unwritten_, {}));
  const std::size_t bytes = std::exchange(unwritten_bytes_, 0);
  being_written_ = batch;
  const auto written = [this, batch, began = loop_.now()] {
    last_write_took_ = loop_.now() - began;
    being_written_.reset();
    working_since_.reset();
    has_failed_ = false;
    for (const LogSegment& segment : *batch) synced_.extend(segment);
    note_synced();
    if (retention_.count_sync == CountSync::in_background) ++writes_to_count_;
    if (loop_.now() >= next_prune_) prune();
  };
  const auto failed = [this, batch, bytes](const std::string& why) {
    being_written_.reset();
    unwritten_.insert(unwritten_.begin(), batch->begin(), batch->end());
    unwritten_bytes_ += bytes;
    fail(why);
    prune();  // which may make room
  };
  const auto job = [this, batch](LedgerFile& file) {
    file.write(*batch);
    if (retention_.count_sync == CountSync::with_each_write) file.sync_count();
  };
  worker_.run([this, job] { on_file(job); }, written, failed);
}

void LedgerPersister::sync_count() {
  next_count_ = LocalTime::max();
  const auto synced = [this, writes = writes_to_count_, opening = openings_] {
    next_count_ = loop_.now();
    has_count_failed_ = false;
    counted_opening_ = opening;
    writes_counted_ = std::max(writes_counted_, writes);
  };
  const auto failed = [this](const std::string& why) {
    next_count_ = loop_.now() + retry_period;
    if (!std::exchange(has_count_failed_, true)) log_error(why);
  };
  counter_.run(
      [this, with_name = counted_opening_ != openings_] { sync_count_of(path_, with_name); },
      synced, failed);
}

// Only the last note of each short span is kept, so an entry may stay that much longer.
void LedgerPersister::note_synced() {
  const LocalTime now = loop_.now();
  const Duration span = std::max<Duration>(retention_.grace / 60, prune_period);
  const auto span_of = [&](LocalTime time) { return (time - started_) / span; };
  if (!synced_lately_.empty() && span_of(synced_lately_.back().first) == span_of(now)) {
    synced_lately_.pop_back();
  }
  synced_lately_.emplace_back(now, synced_);
}

// A wall clock that is stepped forward must not make years of entries expire.
void LedgerPersister::prune() {
  next_prune_ = loop_.now() + prune_period;
  for (; !synced_lately_.empty() && loop_.now() - synced_lately_.front().first >= retention_.grace;
       synced_lately_.pop_front()) {
    past_grace_ = std::move(synced_lately_.front().second);
  }
  const auto uptime = std::chrono::floor<UtcTime::duration>(loop_.now() - started_);
  const UtcTime now = std::min(loop_.utc(), started_utc_ + uptime);
  const auto job = [this, now, among = past_grace_](LedgerFile& file) {
    if (!among.by_log.empty()) file.drop_expired(now.time_since_epoch().count(), among);
    file.drop_oldest(retention_.most_bytes);
  };
  worker_.run([this, job] { on_file(job); }, [] {}, [](const std::string&) {});
}

void LedgerPersister::scrub() {
  next_scrub_ = loop_.now() + scrub_period;
  const auto set_health = [this, opening = openings_](FileHealth health) {
    if (opening != openings_) return;
    health_ = health;
    if (health == FileHealth::intact) note_scrub();
    if (health == FileHealth::damaged) needs_opening_ = true;
    if (health == FileHealth::unknown) next_scrub_ = loop_.now() + rescrub_period;
  };
  const auto failed = [set_health](const std::string& why) {
    log_error(why);
    set_health(FileHealth::unknown);
  };
  using Connection = std::shared_ptr<LedgerFile>;
  const auto scan = [](Connection& connection) {
    try {
      std::exchange(connection, {})->read_all([](const LogSegment&) {});
      return FileHealth::intact;
    } catch (const DiskError& error) {
      if (!error.is_damage()) throw;
      return FileHealth::damaged;
    }
  };
  // The worker opens the connection, so that this cannot happen while it is renaming a damaged
  // file.
  const auto connect = [this](LedgerFile&) { return std::make_shared<LedgerFile>(path_); };
  worker_.run([this, connect] { return on_file(connect); },
              [=, this](Connection connection) {
                scrubber_.run(std::bind_front(scan, std::move(connection)), set_health, failed);
              },
              failed);
}

void LedgerPersister::note_scrub() {
  const auto job = [this, utc = loop_.utc()](LedgerFile& file) {
    if (file.bytes() >= retention_.long_file_bytes) file.note_scrub(utc);
  };
  worker_.run([this, job] { on_file(job); }, [] {}, [](const std::string&) {});
}

void LedgerPersister::fail(const std::string& why) {
  working_since_.reset();
  next_retry_ = loop_.now() + retry_period;
  if (!std::exchange(has_failed_, true)) log_error(why);
}

void LedgerPersister::set_aside() {
  log_error(fmt::format("{0} is damaged; it is kept as {0}.damaged, and a new one is started",
                        path_.string()));
  file_.reset();
  Database::set_aside(path_);
  needs_opening_ = true;
}

}  // namespace tidal::gateway
