// Keeps the disk up with the decided setpoints, one write at a time, and never waits for it.
#pragma once

#include <optional>
#include <utility>

#include "base/hash.hpp"
#include "unit/revision_log.hpp"

namespace tidal {

class BookKeeper {
 public:
  // What was read may never have been synced, so it counts as saved only once it is saved again.
  explicit BookKeeper(const OrderBook& disk) : book_(disk), log_(book_) {}

  // Only decided books: an undecided one could outrank, on disk, what was acknowledged instead.
  void keep(const OrderBook& decided, Cycle cycle, const Requests& requests = {}) {
    book_ = decided;
    cycle_ = cycle;
    log_.extend(decided, requests);
    log_.forget_old(cycle);
  }

  const OrderBook* next_save() {
    const bool just_failed = failed_ == book_.version && cycle_ < retry_at_;
    if (saving_ || saved_ == book_.version || just_failed) return nullptr;
    saving_ = book_.version;
    saving_stop_ = book_.last_stop;
    return &book_;
  }

  void save_finished(bool synced) {
    if (synced && saving_) {
      saved_ = *saving_;
      if (saved_stop_.stop != saving_stop_) saved_stop_ = {saving_stop_};
    }
    failed_ = synced ? std::nullopt : saving_;
    retry_at_ = cycle_ + retry_cycles;
    saving_.reset();
  }

  // The newest book known to be decided, and when; until the first, the one from the disk.
  [[nodiscard]] const OrderBook& book() const { return book_; }
  [[nodiscard]] Cycle cycle() const { return cycle_; }
  [[nodiscard]] const RevisionLog& log() const { return log_; }

  [[nodiscard]] SavedStop saved_stop() const { return saved_stop_; }

  // True once for each stop that reaches the disk.
  bool take_news_of_stop() {
    return std::exchange(told_stop_, saved_stop_.stop) != saved_stop_.stop;
  }

  [[nodiscard]] Version saved() const { return saved_; }
  [[nodiscard]] bool is_behind() const { return saved_ != book_.version; }
  [[nodiscard]] bool is_failing() const { return failed_.has_value(); }
  [[nodiscard]] bool has_saved(Revision revision) const { return covers(saved_, revision); }
  [[nodiscard]] bool failed_to_save(Revision revision) const {
    return failed_ && covers(*failed_, revision);
  }

  void add_regions(Regions& regions) {
    add_region(regions, book_, retry_at_);
    log_.add_regions(regions);
  }

 private:
  static constexpr std::int64_t retry_cycles = 10;

  [[nodiscard]] bool covers(Version version, Revision revision) const {
    return version.formation == book_.version.formation && version.revision >= revision;
  }

  OrderBook book_;
  Cycle cycle_;
  Version saved_;
  std::optional<Version> saving_;
  std::optional<Version> failed_;
  StopId saving_stop_{};
  SavedStop saved_stop_;
  StopId told_stop_{};
  Cycle retry_at_;
  RevisionLog log_;
};

}  // namespace tidal
