// How a ledger is replicated between gateways. Each gateway pushes to each peer the entries that
// the peer lacks, one push at a time, and the peer replies with how far it has come.
//
// Most pushes carry only the sender's newest entries. A few times a second, one is an
// *anti-entropy* round, to which the peer replies with its whole version vector. That tells the
// sender which older entries to send from its file, and which it must itself receive before it has
// caught up.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "core/base/format.hpp"
#include "core/base/time.hpp"
#include "gateway/store/log.hpp"
#include "gateway/store/persister.hpp"
#include "gateway/store/steady_clocks.hpp"
#include "gateway/store/tick_clock.hpp"

namespace tidal::gateway {

// Carries a message to another gateway's Ledger::answer: over TLS on a site, and by hand in a test.
// Calls back later, within `peer_timeout`, with the reply or an empty string.
using PeerTransport = std::function<void(std::uint16_t gateway, std::string message,
                                         std::function<void(const std::string&)> replied)>;

inline constexpr Duration peer_timeout = 1s;

struct LedgerPush {
  std::uint16_t from = 0;
  bool is_anti_entropy = false;  // the reply must have the whole version vectors
  std::vector<LogSegment> segments;
  bool is_starting = false;   // the sender is opening its file, and answers no push until then
  bool is_unhurried = false;  // nobody waits for the receiver's disk
  bool is_leaving = false;    // the sender is shutting down
  Format format = 0;          // the newest that the sender's build speaks
  std::vector<SteadyReading> steady_clocks;
};

struct LedgerProgress {
  VersionVector held;
  VersionVector synced;
  bool is_current = false;
  bool is_behind = false;         // its disk is behind, so it wants no old entries for now
  bool is_unread = false;         // it has yet to read its file, which may have more than `held`
  std::int64_t tick = 0;          // the reading of its TickClock
  std::int64_t opening_tick = 0;  // the highest in its file when it read that
  bool is_partial = false;  // it may have lost an entry that only an unheard gateway still has
  Format format = 0;        // the newest that its build speaks
  LogId own_log = 0;        // in which it writes
  bool wants_more = false;  // it is still copying other records from a gateway that is leaving
  bool is_failing = false;  // its disk, so it is no use waiting for that
  std::int64_t utc_ms = 0;  // by its wall clock
  std::vector<SteadyReading> steady_clocks;
};

void to_json(nlohmann::json& json, const LedgerPush& push);
void from_json(const nlohmann::json& json, LedgerPush& push);
void to_json(nlohmann::json& json, const LedgerProgress& progress);
void from_json(const nlohmann::json& json, LedgerProgress& progress);

class LedgerPeer {
 public:
  // This gateway's side of the exchange.
  struct LocalSide {
    std::uint16_t gateway;
    const EventLoop& loop;
    const PeerTransport& transport;
    const LocalLog& own_log;
    LedgerPersister& persister;
    TickClock& clock;
    SteadyClocks& steady_clocks;
    const std::optional<LocalTime>& leaving_since;
    Format format;
  };

  LedgerPeer(std::uint16_t gateway, LocalSide local) : gateway_(gateway), local_(local) {}

  // Sends a push if one is due. While an entry waits for the peer's disk, even an empty push is
  // due.
  void advance(bool awaits_sync, bool is_starting, bool is_unhurried);

  void start_anti_entropy() { next_round_ = local_.loop.now(); }

  // False if a build with this newest format cannot serve beside ours, which is logged once.
  bool admit(Format format);

  // The peer has pushed to us, so it is up.
  void on_push(const LedgerPush& push);

  // The peer may have gained entries without our knowing.
  void mark_stale();

  // Call this with all that we hold. True if we have just caught up after being disconnected.
  bool catch_up(const VersionVector& held, LocalTime stale_since);

  [[nodiscard]] std::uint16_t gateway() const { return gateway_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool has_replied() const { return progress_.own_log != 0; }
  [[nodiscard]] const LedgerProgress& progress() const { return progress_; }
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }  // or has left, in order
  [[nodiscard]] std::optional<UtcTime> utc() const;  // by its wall clock, if it is connected
  // When the last round that it answered was sent.
  [[nodiscard]] LocalTime last_answered_round() const { return last_answered_round_; }
  // Rises whenever the peer may come to have records that we lack: when either has been away, and
  // when it is about to leave.
  [[nodiscard]] std::uint64_t partings() const { return partings_; }

  // We hold all that the peer held at this time, on its disk as well.
  [[nodiscard]] std::optional<LocalTime> caught_up_at() const { return caught_up_at_; }
  [[nodiscard]] bool was_partial() const { return was_partial_; }  // at that time

  // An anti-entropy round has ended since then and, if the peer answered it, we hold all that it
  // had.
  [[nodiscard]] bool has_nothing_more(LocalTime since) const {
    return last_round_ >= since && !versions_;
  }

  // The peer is connected, and we have yet to catch up with it since it was not, or it has long had
  // entries that do not reach us.
  [[nodiscard]] bool may_bring_more() const;

 private:
  // What the peer held at some moment after `asked`.
  struct PeerVersions {
    LocalTime asked;
    VersionVector held;
    bool is_unread = false;
    bool is_partial = false;
    LocalTime unmet_since;  // we have fallen short of each of its replies from then on
  };

  void on_reply(bool was_anti_entropy, const std::string& reply);
  void read_backlog();
  [[nodiscard]] LogSegment newest_entries() const;

  std::uint16_t gateway_;
  LocalSide local_;
  bool is_connected_ = false;
  bool was_disconnected_ = true;  // and we have not caught up with it since
  bool is_leaving_ = false;
  std::uint64_t partings_ = 1;
  LedgerProgress progress_;

  bool is_awaiting_reply_ = false;
  LocalTime asked_ = LocalTime::min();  // when the last push was sent
  LocalTime replied_at_;

  LocalTime next_round_ = LocalTime::min();
  // When the last finished round was sent, answered or not.
  LocalTime last_round_ = LocalTime::min();
  LocalTime last_answered_round_ = LocalTime::min();
  std::optional<PeerVersions> versions_;  // the peer's last reply to a round, until we hold as much
  std::optional<LocalTime> caught_up_at_;
  bool was_partial_ = true;
  bool has_logged_its_format_ = false;

  bool is_backlog_being_read_ = false;
  std::optional<LogSegment> backlog_;  // from the file, for the next push
};

// How far this gateway's copy of a ledger can be relied on.
//
// A gateway cannot tell an outdated disk from a good one, and while it was paused the others may
// have gone on without it. The entry that it lacks might be a revocation. So after opening its
// file, and after a pause, it treats its copy as stale until it has reached these two levels again:
//
//   current    it has read its file, has caught up with others that have read theirs, and may
//              answer from memory
//   complete   all of that is also on a disk that was found intact, so it counts as a copy
class ReplicationStatus {
 public:
  ReplicationStatus(const EventLoop& loop, std::span<LedgerPeer> peers,
                    const LedgerPersister& persister);

  // The file has been opened or reopened, and may lack any entry.
  void on_file_opened();

  // Call these in each turn of the loop: one before the pushes, and one after.
  void detect_pause();
  void update(const VersionVector& held);

  // An engineer has ordered this copy to be trusted.
  void assume_current();

  [[nodiscard]] bool has_read_file() const { return has_opened_; }

  // The file has been read, or has failed, so this gateway can take entries from the others.
  [[nodiscard]] bool is_ready() const { return has_opened_ || persister_.is_failing(); }

  [[nodiscard]] bool is_current() const { return state_ == Freshness::current && !was_paused(); }
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] bool is_complete_if_intact() const;  // its file may have yet to be scrubbed

  // The copy is not current, and has yet to ask the others or to receive what they have. A gateway
  // that has asked and had no answer is neither current nor catching up.
  [[nodiscard]] bool is_catching_up() const;

  // It is catching up, or has given up on a file that it has never read, and may hold nothing.
  [[nodiscard]] bool may_lack_own_entries() const {
    return is_catching_up() || (!has_opened_ && !is_current());
  }

  // A connected peer has older entries for us, which come a segment at a time.
  [[nodiscard]] bool is_receiving_backlog() const;

  // We hold all that any other gateway had written by then. Unlike `is_current`, this is never
  // assumed: a gateway that is silent, or has not read its file, holds it back.
  [[nodiscard]] std::optional<LocalTime> caught_up_at() const;

  // It has been neither trusted nor caught up with every peer since it opened its file.
  [[nodiscard]] bool is_partial() const;

  // We hold all that had been *saved* by then. That is on two disks at least, so one gateway may go
  // unheard, if none of the rest can have lost its copy. An engineer's trust stands in for the
  // unheard.
  [[nodiscard]] bool holds_all_saved_by(LocalTime time) const;

 private:
  enum class Freshness : std::uint8_t {
    unproven,  // it has not been current with this file
    paused,    // it was current and has lost nothing since, but the process was paused
    current,
  };

  void mark_stale();
  [[nodiscard]] bool was_paused() const;
  [[nodiscard]] bool has_caught_up() const;

  const EventLoop& loop_;
  std::span<LedgerPeer> peers_;
  const LedgerPersister& persister_;
  Freshness state_ = Freshness::unproven;
  bool has_opened_ = false;
  LocalTime stale_since_;  // replies to rounds from before this prove nothing
  LocalTime last_turn_;
  LocalTime opened_at_ = LocalTime::max();
  std::optional<LocalTime> trusted_at_;
  VersionVector held_on_catching_up_;
};

}  // namespace tidal::gateway
