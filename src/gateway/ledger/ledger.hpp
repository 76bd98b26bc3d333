// What gateways must remember together: accounts, revocations, acknowledgements, the audit trail.
// Any gateway appends entries, and every gateway comes to hold them all, each in an order of its
// own. There is no vote, as two gateways have no majority and either must work alone. So whoever
// folds entries into a state must get the same state from any order, and from repeats.
//
// An entry is numbered by the Diary, saved by the Archive, and offered to each Correspondent. The
// Standing says whether this copy may lack any.
#pragma once

#include "gateway/ledger/standing.hpp"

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

// Entries expire by wall clocks, which can be years wrong. What must not be lost is kept this long.
inline constexpr Duration for_ever = max_duration;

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

  // Where an entry that this gateway wrote stands in the ledger.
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

  // Asks every other gateway what it holds, and so brings Standing::caught_up_at up to date.
  void take_stock_now();

  // This gateway is always in touch with itself.
  [[nodiscard]] bool is_in_touch(std::uint16_t gateway) const;

  // Whether a disk or another gateway has it.
  [[nodiscard]] bool outlives_us(Place place) const;

  [[nodiscard]] std::uint16_t gateways() const { return setup_.gateways; }
  [[nodiscard]] Standing& standing() { return standing_; }
  [[nodiscard]] Archive& archive() { return archive_; }

 private:
  struct Waiter {
    Place place;
    LocalTime deadline;
    Settled settled;
  };

  std::vector<Correspondent> correspondents();
  Place write(Place place, std::string kind, const nlohmann::json& body, Duration keep);
  void fold(Life life, const LedgerRow& row);
  void on_opened(const Archive::Contents& contents);
  void settle();
  [[nodiscard]] LedgerReceipt receipt_for(Place place) const;
  [[nodiscard]] bool is_worth_waiting(Place place, LedgerReceipt receipt) const;

  Loop& loop_;
  LedgerSetup setup_;
  std::map<std::string, Fold> folds_;
  Diary diary_;
  std::int64_t last_tick_ = 0;
  Watermarks held_;
  std::vector<Stretch> strays_;  // the ends of earlier diaries, until what precedes them is back
  std::vector<Waiter> waiters_;
  Archive archive_;
  std::vector<Correspondent> others_ = correspondents();
  Standing standing_{loop_, others_, archive_};
};

}  // namespace tidal::gateway
