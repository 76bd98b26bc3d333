// What gateways must remember together: accounts, revocations, acknowledgements, the audit trail.
// Any gateway appends entries, and every gateway comes to hold them all, each in an order of its
// own. There is no vote, as two gateways have no majority and either must work alone. So whoever
// folds entries into a state must get the same state from any order, and from repeats.
//
// A gateway cannot tell an old disk from a good one. Until it has caught up with the others it is
// not `current`, and what it lacks might be a revocation. Until that is on a sound disk too, it is
// not `whole`, and is no second copy.
#pragma once

#include <deque>

#include "gateway/ledger/archive.hpp"
#include "gateway/ledger/correspondent.hpp"

namespace tidal::gateway {

// Orders all entries alike at every gateway, each after all that its writer had seen. Where two
// entries disagree, let the one with the higher stamp stand.
struct LedgerStamp {
  std::int64_t tick = 0;
  Life life = 0;  // of the gateway that wrote it

  friend constexpr auto operator<=>(LedgerStamp, LedgerStamp) = default;
};

struct LedgerEntry {
  LedgerStamp stamp;
  UtcTime at;
  std::string kind;
  nlohmann::json body;
};

// How safe an entry is.
struct LedgerReceipt {
  int copies = 0;           // gateways with it on their disks
  bool saved = false;       // two have, or the only one of the site
  bool everywhere = false;  // every gateway has folded it
};

// Adds "outcome" ("saved", "one_copy" or "memory_only") and "copies" to an answer.
nlohmann::json with_receipt(nlohmann::json answer, LedgerReceipt receipt);

// Takes a message to another gateway's Ledger::answer. Later, and within `courier_patience`, it
// brings the reply, or an empty one.
using Courier = std::function<void(std::uint16_t gateway, std::string message,
                                   std::function<void(const std::string&)> replied)>;
inline constexpr Duration courier_patience = 1s;

// Entries expire by wall clocks, which can be years wrong. What must not be lost is kept this long.
inline constexpr Duration for_ever = horizon;

struct LedgerSetup {
  std::filesystem::path file;  // if empty, it is kept in memory
  Retention retention;
  std::uint16_t gateway = 0;
  std::uint16_t gateways = 1;
  Courier courier;
};

class Ledger {
 public:
  using Fold = std::function<void(const LedgerEntry&)>;
  using Settled = std::function<void(LedgerReceipt)>;

  static constexpr Duration usual_patience = 2 * courier_patience;

  // Of an entry that this gateway wrote.
  struct Place {
    LedgerStamp stamp;
    UtcTime at;
    std::int64_t number = 0;
  };

  explicit Ledger(Loop& loop, LedgerSetup setup = {});

  // `fold` gets every entry of this kind: from the disk, from other gateways and from `append`.
  // Call this before the first `advance`.
  void follow(std::string kind, Fold fold);

  // Folds the entry at once, and keeps it for as long as `keep`. `settled` is called later: when it
  // is saved and every gateway in touch has it, or that cannot be, or `patience` is spent. The
  // entry stands either way.
  Place append(std::string kind, const nlohmann::json& body, Duration keep, Settled settled = {},
               Duration patience = usual_patience);

  // An entry with the stamp and time of an earlier one, so that the file has them side by side.
  void annex(Place earlier, std::string kind, const nlohmann::json& body, Duration keep,
             Settled settled);

  // Entries from another gateway or a backup. False if earlier ones are missing.
  bool take(Stretch stretch);

  // Call this about every millisecond, and after appending.
  void advance();

  // The reply to another gateway's message; empty if there can be none.
  std::string answer(std::string_view message);

  [[nodiscard]] bool is_current() const;
  void assume_current() { is_current_ = was_current_ = true; }  // on an engineer's word

  // It is not current, and has yet to ask the others or to take what they have.
  [[nodiscard]] bool is_catching_up() const;

  // It is current, and its file has all that the others had when it last met them again.
  [[nodiscard]] bool is_whole() const;

  // We hold all that any other gateway had written by then. `survey_now` brings it up to date.
  [[nodiscard]] std::optional<LocalTime> caught_up_at() const;
  void survey_now();

  [[nodiscard]] bool is_in_touch(std::uint16_t gateway) const;

  // Whether a disk or another gateway has it.
  [[nodiscard]] bool outlives_us(Place place) const;

  [[nodiscard]] Archive& archive() { return archive_; }

 private:
  struct Waiter {
    Place place;
    LocalTime deadline;
    Settled settled;
  };

  Place write(Place place, std::string kind, const nlohmann::json& body, Duration keep);
  void fold(Life life, const LedgerRow& row);
  void on_opened(const Archive::Contents& contents);
  void settle();

  // In exchange.cpp.
  void make_offer(Correspondent& other);
  void hear(Correspondent& other, bool was_survey, const std::string& reply);
  void read_backlog(Correspondent& other);
  [[nodiscard]] Stretch news_for(const Correspondent& other) const;
  void doubt();
  void judge_currency();
  [[nodiscard]] bool was_paused() const;
  [[nodiscard]] bool is_ready() const { return has_opened_ || archive_.is_failing(); }

  Loop& loop_;
  LedgerSetup setup_;
  std::map<std::string, Fold> folds_;
  Life life_;
  std::int64_t last_number_ = 0;
  std::int64_t last_tick_ = 0;
  Watermarks held_;
  std::deque<LedgerRow> recent_;  // this life's last entries, to offer without reading the disk
  std::vector<Stretch> strays_;   // those of earlier lives, until what precedes them is back
  std::vector<Waiter> waiters_;
  std::vector<Correspondent> others_;

  bool has_opened_ = false;
  bool is_current_ = false;
  bool was_current_ = false;  // and has lost nothing since
  Watermarks held_on_catching_up_;
  LocalTime doubted_;
  LocalTime advanced_;
  Archive archive_;
};

}  // namespace tidal::gateway
