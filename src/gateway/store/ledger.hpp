// A replicated log of what gateways must remember together: accounts, revocations,
// acknowledgements, the audit trail. Any gateway appends entries, and every gateway eventually
// holds them all, each in its own order. There is no consensus, because two gateways have no
// majority and either must work alone. So whoever builds a state from entries must get the same
// state from any order, and despite repeats.
//
// An entry is numbered by the LocalLog, saved by the LedgerPersister, and pushed to each
// LedgerPeer. The ReplicationStatus says whether this copy may be missing any.
#pragma once

#include "gateway/store/replication.hpp"

namespace tidal::gateway {

// A Lamport timestamp. It orders all entries alike at every gateway, each after all that its writer
// had seen. Where two entries conflict, let the one with the higher stamp win.
struct LamportStamp {
  std::int64_t tick = 0;
  LogId log = 0;  // breaks ties

  friend constexpr auto operator<=>(LamportStamp, LamportStamp) = default;
};

struct LedgerEntry {
  LamportStamp stamp;
  UtcTime at;
  std::string kind;
  nlohmann::json body;
};

// How durable an entry is.
struct LedgerReceipt {
  int copies = 0;           // gateways with it on their disks
  bool saved = false;       // a majority of the gateways have it
  bool everywhere = false;  // every gateway has applied it
};

// Adds "outcome" ("saved", "one_copy" or "memory_only") and "copies" to an answer.
nlohmann::json with_receipt(nlohmann::json answer, LedgerReceipt receipt);

// How far a gateway that is shutting down has got with giving the others what it holds. Of two,
// the earlier is the worse.
enum class Departure : std::uint8_t {
  under_way,
  failed,       // a gateway that should be running has not taken it
  nobody_left,  // the others have shut down too, or were never heard
  done,
};

struct LedgerSetup {
  std::filesystem::path file;  // if empty, it is kept in memory
  Retention retention;
  std::uint16_t gateway = 0;
  std::uint16_t gateways = 1;
  PeerTransport transport;
  Format format = newest_format;  // of this gateway's build
  // How long an entry from another gateway may wait to share a commit, if nobody waits for it.
  Duration commit_delay{};
  BootId boot = 0;  // of this machine; if 0, its steady clock counts as new with this ledger
};

class Ledger {
 public:
  using Apply = std::function<void(const LedgerEntry&)>;
  using Settled = std::function<void(LedgerReceipt)>;

  static constexpr Duration usual_timeout = 2 * peer_timeout;

  // Refers to an entry that this gateway wrote.
  struct EntryRef {
    LamportStamp stamp;
    UtcTime at;
    std::int64_t number = 0;
  };

  explicit Ledger(EventLoop& loop, LedgerSetup setup = {});

  // `apply` gets every entry of this kind: from the disk, from other gateways and from `append`.
  // Call this before the first `advance`.
  void subscribe(std::string kind, Apply apply);

  // `opened` gets the highest tick in the file, each time that the file has been read.
  void on_each_opening(std::function<void(std::int64_t)> opened) { opened_ = std::move(opened); }

  // If another gateway has read its file before this one has, `told` gets its reply once, before
  // any entry is sent to it.
  void on_early_reply(std::function<void(const LedgerProgress&)> told) { told_ = std::move(told); }

  // So that entries made before the file is open follow those in it. As in LedgerPersister.
  void wait_for_last_tick(Duration patience) {
    clock_.observe(persister_.wait_for_last_tick(patience));
  }

  // Applies the entry at once, and keeps it for as long as `keep`. `settled` is called later: when
  // the entry is saved and every connected gateway has it, when that has become impossible, or
  // after `timeout`. The entry stays in the ledger in every case.
  EntryRef append(std::string kind, const nlohmann::json& body, Duration keep, Settled settled = {},
                  Duration timeout = usual_timeout);

  // An entry with the stamp and time of an earlier one, so that the file has them side by side.
  EntryRef append_linked(EntryRef earlier, std::string kind, const nlohmann::json& body,
                         Duration keep, Settled settled);

  // As `settled` above, but any one disk is enough.
  void await_one_disk(EntryRef ref, Settled settled, Duration timeout);

  // Entries from another gateway or a backup. False if earlier ones are missing.
  bool take(LogSegment segment, Duration patience = {});

  // Call this about every millisecond, and after appending.
  void advance();

  // The reply to another gateway's message; empty if there can be none.
  std::string answer(std::string_view message);

  // Asks every other gateway what it holds, and so brings ReplicationStatus::caught_up_at up to
  // date.
  void start_anti_entropy();

  // Whether other gateways can save an entry without this one.
  [[nodiscard]] bool may_be_left_out() const { return setup_.gateways > 2; }

  // Asks the others, and says later whether this copy now holds all that was saved before the call.
  void fetch_saved(std::function<void(bool)> fetched);

  // This gateway counts as connected to itself.
  [[nodiscard]] bool is_connected(std::uint16_t gateway) const;

  // It is connected, and has read its file.
  [[nodiscard]] bool is_in_touch(std::uint16_t gateway) const;
  // The newest that that gateway's build speaks, as of its last reply.
  [[nodiscard]] Format format_of(std::uint16_t gateway) const;

  [[nodiscard]] const SteadyClocks& steady_clocks() const { return steady_clocks_; }

  // The gateways that this one is not keeping up with.
  [[nodiscard]] std::vector<std::uint16_t> gaps() const;

  // Whether the others may have saved an entry, longer ago than `delay`, that this gateway lacks.
  [[nodiscard]] bool may_lack_saved(Duration delay) const;

  // Either of two gateways must answer alone, so a list of entries says whose it may lack. Adds
  // "may_lack_entries_of", if there are `gaps`.
  [[nodiscard]] nlohmann::json with_gaps_named(nlohmann::json list) const;

  // How many entries were dropped unwritten since this was last asked. Later ones are in a new log.
  std::size_t take_dropped() { return std::exchange(dropped_, 0); }

  [[nodiscard]] LogId own_log() const { return own_log_.id(); }

  // Whether the entry is on this gateway's disk, or at another gateway.
  [[nodiscard]] bool survives_crash(EntryRef ref) const;

  [[nodiscard]] bool has_synced_own_entries() const {
    return persister_.synced().of(own_log_.id()) >= own_log_.last_number();
  }

  // Tells the others that this gateway is shutting down. Ask `departure` only after this.
  void leave();
  [[nodiscard]] Departure departure() const;

  // A gateway that is leaving is asked to stay for as long as `wants_more` holds for it.
  void detain_while(std::function<bool(std::uint16_t gateway)> wants_more) {
    wants_more_ = std::move(wants_more);
  }

  [[nodiscard]] std::span<const LedgerPeer> peers() const { return peers_; }

  // What every gateway's disk has, as far as they have said.
  [[nodiscard]] VersionVector synced_everywhere() const;

  [[nodiscard]] std::uint16_t own_gateway() const { return setup_.gateway; }
  [[nodiscard]] std::uint16_t gateways() const { return setup_.gateways; }
  [[nodiscard]] ReplicationStatus& status() { return status_; }
  [[nodiscard]] LedgerPersister& persister() { return persister_; }

 private:
  struct Waiter {
    EntryRef ref;
    LocalTime deadline;
    Settled settled;
    bool awaits_one_disk = false;
  };

  struct Fetch {
    LocalTime asked;
    std::function<void(bool)> fetched;
  };

  std::vector<LedgerPeer> make_peers();
  EntryRef write(EntryRef ref, std::string kind, const nlohmann::json& body, Duration keep);
  void apply(LogId log, const LedgerRow& row);
  void on_opened(const LedgerPersister::FileContents& contents);
  void start_new_log();
  void recover_orphans();
  void tell_of_early_reply();
  void settle();
  void finish_fetches();
  [[nodiscard]] LedgerReceipt receipt_for(EntryRef ref) const;
  [[nodiscard]] bool is_worth_waiting(const Waiter& waiter, LedgerReceipt receipt) const;
  [[nodiscard]] bool has_taken_all(const LedgerPeer& peer) const;

  EventLoop& loop_;
  LedgerSetup setup_;
  std::map<std::string, Apply> subscribers_;
  std::function<void(std::int64_t)> opened_;
  std::function<void(const LedgerProgress&)> told_;
  std::function<bool(std::uint16_t)> wants_more_;
  std::optional<LocalTime> leaving_since_;
  VersionVector held_on_leaving_;
  std::int64_t opening_tick_ = 0;
  LocalLog own_log_{loop_.random_bits()};
  TickClock clock_{loop_};
  SteadyClocks steady_clocks_{loop_, setup_.boot != 0 ? setup_.boot : own_log_.id()};
  std::size_t dropped_ = 0;
  VersionVector held_;
  // The ends of our earlier logs, until the entries before them are back.
  std::vector<LogSegment> orphans_;
  std::vector<Waiter> waiters_;
  std::vector<Fetch> fetches_;
  LedgerPersister persister_;
  std::vector<LedgerPeer> peers_ = make_peers();
  ReplicationStatus status_{loop_, peers_, persister_};
};

}  // namespace tidal::gateway
