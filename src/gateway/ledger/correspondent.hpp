// Another gateway, as one ledger knows it. We offer it the entries that it lacks, one offer at a
// time, and it replies with how far it has come. It does the same for us.
//
// Most offers carry only our newest entries. A few times a second one is a *stocktaking*, to which
// it replies with all that it holds. From that we learn what to bring it from our file, and what we
// must still be brought before we have caught up with it.
#pragma once

#include <optional>

#include "gateway/ledger/archive.hpp"
#include "gateway/ledger/courier.hpp"
#include "gateway/ledger/diary.hpp"

namespace tidal::gateway {

struct LedgerOffer {
  std::uint16_t from = 0;
  bool is_survey = false;  // it is a stocktaking
  std::vector<Stretch> stretches;
};

struct LedgerProgress {
  Watermarks held;
  Watermarks synced;
  bool is_current = false;
  bool is_behind = false;  // its disk is, so it wants no old entries for now
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerOffer, from, is_survey, stretches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerProgress, held, synced, is_current, is_behind)

class Correspondent {
 public:
  // Our side of the exchange.
  struct Home {
    std::uint16_t gateway;
    const Loop& loop;
    const Courier& courier;
    const Diary& diary;
    Archive& archive;
  };

  Correspondent(std::uint16_t gateway, Home home) : gateway_(gateway), home_(home) {}

  // Sends an offer if one is due. While we wait to hear of a sync, even an empty one is.
  void advance(bool awaits_sync);

  void take_stock_now() { next_stocktaking_ = home_.loop.now(); }

  // It has made us an offer, so it is there.
  void hear_from();

  // It may have got entries without our knowing.
  void doubt();

  // Call this with all that we hold. True if we have just made up for a time apart.
  bool catch_up(const Watermarks& held, LocalTime doubted);

  [[nodiscard]] std::uint16_t gateway() const { return gateway_; }
  [[nodiscard]] bool is_in_touch() const { return is_in_touch_; }
  [[nodiscard]] const LedgerProgress& progress() const { return progress_; }

  // We hold all that it held then.
  [[nodiscard]] std::optional<LocalTime> caught_up_at() const { return caught_up_at_; }

  // We have asked it since then, and hold all that it told of, if it answered at all.
  [[nodiscard]] bool has_nothing_more(LocalTime since) const {
    return stock_taken_ >= since && !stock_;
  }

  // It is back after a time apart, and we have yet to catch up with it.
  [[nodiscard]] bool may_bring_more() const { return is_in_touch_ && was_apart_; }

 private:
  // What it held at some moment after `asked`.
  struct Stock {
    LocalTime asked;
    Watermarks held;
  };

  void hear_reply(bool was_stocktaking, const std::string& reply);
  void read_backlog();
  [[nodiscard]] Stretch news() const;

  std::uint16_t gateway_;
  Home home_;
  bool is_in_touch_ = false;
  bool was_apart_ = true;  // and we have not caught up with it since
  LedgerProgress progress_;

  bool is_being_asked_ = false;
  LocalTime asked_ = LocalTime::min();  // when the last offer left

  LocalTime next_stocktaking_ = LocalTime::min();
  LocalTime stock_taken_ = LocalTime::min();  // when the last one to end left, answered or not
  std::optional<Stock> stock_;                // the last that it told, until we hold as much
  std::optional<LocalTime> caught_up_at_;

  bool is_backlog_being_read_ = false;
  std::optional<Stretch> backlog_;  // from the file, for the next offer
};

}  // namespace tidal::gateway
