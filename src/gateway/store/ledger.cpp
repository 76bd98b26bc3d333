#include "gateway/store/ledger.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

// How long a gateway that is leaving waits for a silent peer, and for a slow one.
constexpr Duration longest_silence = 5s;
constexpr Duration longest_handover = 15s;

bool has(const VersionVector& versions, Ledger::EntryRef ref) {
  return versions.includes(ref.stamp.log, ref.number);
}

}  // namespace

nlohmann::json with_receipt(nlohmann::json answer, LedgerReceipt receipt) {
  const char* shortfall = receipt.copies > 0 ? "one_copy" : "memory_only";
  answer["outcome"] = receipt.saved ? "saved" : shortfall;
  answer["copies"] = receipt.copies;
  return answer;
}

Ledger::Ledger(EventLoop& loop, LedgerSetup setup)
    : loop_(loop),
      setup_(std::move(setup)),
      persister_(loop, setup_.file, setup_.retention, std::bind_front(&Ledger::on_opened, this)) {}

std::vector<LedgerPeer> Ledger::make_peers() {
  const LedgerPeer::LocalSide local{setup_.gateway, loop_,          setup_.transport,
                                    own_log_,       persister_,     clock_,
                                    steady_clocks_, leaving_since_, setup_.format};
  std::vector<LedgerPeer> peers;
  for (std::uint16_t gateway = 0; gateway < setup_.gateways; ++gateway) {
    if (gateway != setup_.gateway) peers.emplace_back(gateway, local);
  }
  return peers;
}

void Ledger::subscribe(std::string kind, Apply apply) {
  subscribers_.emplace(std::move(kind), std::move(apply));
  persister_.want_segments();
}

Ledger::EntryRef Ledger::append(std::string kind, const nlohmann::json& body, Duration keep,
                                Settled settled, Duration timeout) {
  const UtcTime at = loop_.utc();
  const std::int64_t tick = clock_.next_tick();
  const EntryRef ref = write({{tick}, at}, std::move(kind), body, keep);
  if (settled) waiters_.push_back({ref, loop_.now() + timeout, std::move(settled)});
  return ref;
}

void Ledger::await_one_disk(EntryRef ref, Settled settled, Duration timeout) {
  waiters_.push_back({.ref = ref,
                      .deadline = loop_.now() + timeout,
                      .settled = std::move(settled),
                      .awaits_one_disk = true});
}

Ledger::EntryRef Ledger::append_linked(EntryRef earlier, std::string kind,
                                       const nlohmann::json& body, Duration keep, Settled settled) {
  const EntryRef ref = write(earlier, std::move(kind), body, keep);
  if (settled) waiters_.push_back({ref, loop_.now() + usual_timeout, std::move(settled)});
  return ref;
}

Ledger::EntryRef Ledger::write(EntryRef ref, std::string kind, const nlohmann::json& body,
                               Duration keep) {
  const UtcTime expires = ref.at + std::chrono::ceil<UtcTime::duration>(keep);
  LogSegment segment =
      own_log_.add({.tick = ref.stamp.tick,
                    .utc_ms = milliseconds_of(ref.at),
                    .expires_utc_ms = milliseconds_of(expires),
                    .kind = std::move(kind),
                    .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
  ref.stamp.log = segment.log;  // a linked entry may be in a later log than the first
  ref.number = segment.through;
  take(std::move(segment));
  return ref;
}

bool Ledger::take(LogSegment segment, Duration patience) {
  if (!is_plausible(segment)) return false;
  const std::int64_t had = held_.of(segment.log);
  if (!held_.extend(segment)) return segment.through <= had;
  std::erase_if(segment.rows, [&](const LedgerRow& row) { return row.number <= had; });
  persister_.add(segment, patience);  // first, as applying an entry may append another
  for (const LedgerRow& row : segment.rows) apply(segment.log, row);
  return true;
}

// An entry that this build cannot read is still kept and passed on: a newer build wrote it.
void Ledger::apply(LogId log, const LedgerRow& row) try {
  clock_.observe(row.tick);
  const auto apply = subscribers_.find(row.kind);
  if (apply == subscribers_.end()) return;
  apply->second({{row.tick, log},
                 UtcTime{UtcTime::duration{row.utc_ms}},
                 row.kind,
                 nlohmann::json::parse(row.body)});
} catch (const nlohmann::json::exception&) {
}

void Ledger::on_opened(const LedgerPersister::FileContents& contents) {
  if (!contents.versions.includes(own_log_.id(), own_log_.last_number())) start_new_log();
  held_ = contents.versions;
  clock_.observe(contents.last_tick);
  opening_tick_ = contents.last_tick;
  status_.on_file_opened();
  for (const LogSegment& segment : contents.segments) {
    for (const LedgerRow& row : segment.rows) apply(segment.log, row);
  }
  if (opened_) opened_(contents.last_tick);
}

// No more can follow entries of our log that the file will never have.
void Ledger::start_new_log() {
  orphans_.push_back(std::exchange(own_log_, LocalLog{loop_.random_bits()}).all_cached());
}

void Ledger::recover_orphans() {
  if (persister_.needs_opening()) return;
  std::erase_if(orphans_, [&](const LogSegment& orphan) {
    return held_.includes(orphan.log, orphan.after) && take(orphan);
  });
}

void Ledger::tell_of_early_reply() {
  for (const LedgerPeer& peer : peers_) {
    if (!told_ || status_.has_read_file()) return;
    if (peer.has_replied() && !peer.progress().is_unread) std::exchange(told_, {})(peer.progress());
  }
}

void Ledger::advance() {
  status_.detect_pause();
  if (const std::size_t dropped = persister_.take_dropped()) {
    dropped_ += dropped;
    // Or a peer would wait for entries that we can no longer send.
    held_.by_log[own_log_.id()] = persister_.synced().of(own_log_.id());
    start_new_log();
  }
  recover_orphans();
  tell_of_early_reply();
  persister_.advance();
  // An order waits for any one disk, and ours is the first unless it is in trouble.
  const bool is_unhurried = status_.has_read_file() && !persister_.is_failing() &&
                            !persister_.is_slow() &&
                            std::ranges::all_of(waiters_, &Waiter::awaits_one_disk);
  // Our own log is new at each start, so its entries need not wait for the file to be opened.
  for (LedgerPeer& peer : peers_) {
    peer.advance(/*awaits_sync=*/!waiters_.empty(), /*is_starting=*/!status_.is_ready(),
                 is_unhurried);
  }
  if (status_.is_ready()) status_.update(held_);
  settle();
  finish_fetches();
}

std::string Ledger::answer(std::string_view message) {
  std::optional<LedgerPush> push = parsed<LedgerPush>(message);
  if (!push || !status_.is_ready()) return {};
  const auto sender = std::ranges::find(peers_, push->from, &LedgerPeer::gateway);
  if (sender == peers_.end() || !sender->admit(push->format)) return {};
  if (!push->is_starting) sender->on_push(*push);
  // A push may have waited through a pause. The replies that make us current have the readings too.
  if (status_.is_current()) steady_clocks_.observe(push->steady_clocks);

  LedgerProgress progress{.is_current = status_.is_current(),
                          .is_behind = persister_.is_behind(),
                          .is_unread = !status_.has_read_file(),
                          .tick = clock_.reading(),
                          .opening_tick = opening_tick_,
                          .is_partial = status_.is_partial(),
                          .format = setup_.format,
                          .own_log = own_log_.id(),
                          .wants_more = push->is_leaving && wants_more_ && wants_more_(push->from),
                          .is_failing = persister_.is_failing(),
                          .utc_ms = milliseconds_of(loop_.utc()),
                          .steady_clocks = steady_clocks_.readings()};
  for (LogSegment& segment : push->segments) {
    const LogId log = segment.log;
    take(std::move(segment), push->is_unhurried ? setup_.commit_delay : 0ns);
    progress.held.by_log[log] = held_.of(log);
    progress.synced.by_log[log] = persister_.synced().of(log);
  }
  if (push->is_anti_entropy) {
    progress.held = held_;
    progress.synced = persister_.synced();
  }
  return nlohmann::json(progress).dump();
}

void Ledger::start_anti_entropy() {
  for (LedgerPeer& peer : peers_) peer.start_anti_entropy();
}

void Ledger::fetch_saved(std::function<void(bool)> fetched) {
  start_anti_entropy();
  fetches_.push_back({loop_.now(), std::move(fetched)});
}

// Each gives up once every peer has either been caught up with, or is not connected.
void Ledger::finish_fetches() {
  for (Fetch& fetch : std::exchange(fetches_, {})) {
    const bool holds_all = status_.holds_all_saved_by(fetch.asked);
    const bool awaits_a_peer = std::ranges::any_of(peers_, [&](const LedgerPeer& peer) {
      return peer.is_connected() && peer.caught_up_at() < fetch.asked;
    });
    if (!holds_all && awaits_a_peer && loop_.now() < fetch.asked + peer_timeout) {
      fetches_.push_back(std::move(fetch));
    } else {
      fetch.fetched(holds_all);
    }
  }
}

void Ledger::settle() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const LedgerReceipt receipt = receipt_for(waiter.ref);
    if (loop_.now() < waiter.deadline && is_worth_waiting(waiter, receipt)) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.settled(receipt);
    }
  }
}

LedgerReceipt Ledger::receipt_for(EntryRef ref) const {
  LedgerReceipt receipt{.copies = has(persister_.synced(), ref) ? 1 : 0, .everywhere = true};
  for (const LedgerPeer& peer : peers_) {
    receipt.copies += has(peer.progress().synced, ref) ? 1 : 0;
    receipt.everywhere &= has(peer.progress().held, ref);
  }
  receipt.saved = 2 * receipt.copies > setup_.gateways;
  return receipt;
}

// Whether a connected gateway has yet to get the entry, or a disk that is needed may still sync it.
bool Ledger::is_worth_waiting(const Waiter& waiter, LedgerReceipt receipt) const {
  if (waiter.awaits_one_disk && receipt.copies > 0) return false;
  const EntryRef ref = waiter.ref;
  const auto is_lacking_from = [&](VersionVector LedgerProgress::*versions) {
    return std::ranges::any_of(peers_, [&](const LedgerPeer& peer) {
      if (waiter.awaits_one_disk && peer.progress().is_failing) return false;
      return peer.is_connected() && !has(peer.progress().*versions, ref);
    });
  };
  const bool own_disk_may_sync = !has(persister_.synced(), ref) && !persister_.is_failing();
  return is_lacking_from(&LedgerProgress::held) ||
         (!receipt.saved && (own_disk_may_sync || is_lacking_from(&LedgerProgress::synced)));
}

bool Ledger::survives_crash(EntryRef ref) const {
  return has(persister_.synced(), ref) || std::ranges::any_of(peers_, [&](const LedgerPeer& peer) {
           return has(peer.progress().held, ref);
         });
}

void Ledger::leave() {
  leaving_since_ = loop_.now();
  held_on_leaving_ = held_;
  start_anti_entropy();
}

Departure Ledger::departure() const {
  const LocalTime now = loop_.now();
  const auto has_all = std::bind_front(&Ledger::has_taken_all, this);
  const auto should_run = [](const LedgerPeer& peer) {
    return (peer.has_replied() || peer.is_connected()) && !peer.is_leaving();
  };
  const auto is_awaited = [&](const LedgerPeer& peer) {
    const bool is_told = peer.last_answered_round() >= leaving_since_;
    if (!should_run(peer)) return peer.is_connected() && !is_told;
    return !has_all(peer) &&
           (peer.is_connected() || now < peer.last_answered_round() + longest_silence);
  };
  if (now - longest_handover < leaving_since_ && std::ranges::any_of(peers_, is_awaited)) {
    return Departure::under_way;
  }
  if (std::ranges::any_of(peers_, has_all)) return Departure::done;
  return std::ranges::any_of(peers_, should_run) ? Departure::failed : Departure::nobody_left;
}

// The logs that running gateways write never stand still, so those count as they were on leaving.
bool Ledger::has_taken_all(const LedgerPeer& peer) const {
  VersionVector ours = held_;
  for (const LedgerPeer& writer : peers_) {
    const LogId log = writer.progress().own_log;
    if (writer.is_connected()) ours.by_log[log] = held_on_leaving_.of(log);
  }
  return !peer.is_leaving() && peer.last_answered_round() >= leaving_since_ &&
         !peer.progress().wants_more && peer.progress().synced.dominates(ours);
}

VersionVector Ledger::synced_everywhere() const {
  VersionVector versions = persister_.synced();
  for (auto& [log, last] : versions.by_log) {
    for (const LedgerPeer& peer : peers_) {
      last = peer.is_connected() ? std::min(last, peer.progress().synced.of(log)) : 0;
      if (last == 0) break;
    }
  }
  return versions;
}

bool Ledger::is_in_touch(std::uint16_t gateway) const {
  const auto peer = std::ranges::find(peers_, gateway, &LedgerPeer::gateway);
  return peer == peers_.end() || (is_connected(gateway) && !peer->progress().is_unread);
}

std::vector<std::uint16_t> Ledger::gaps() const {
  std::vector<std::uint16_t> gateways;
  for (const LedgerPeer& peer : peers_) {
    if (!is_in_touch(peer.gateway()) || peer.may_bring_more()) gateways.push_back(peer.gateway());
  }
  return gateways;
}

// Of two gateways, both have what is saved. Of more, one that has restarted may have an old disk,
// so it vouches for nothing until it has caught up with all the others.
bool Ledger::may_lack_saved(Duration delay) const {
  return may_be_left_out() && !status_.holds_all_saved_by(loop_.now() - delay);
}

nlohmann::json Ledger::with_gaps_named(nlohmann::json list) const {
  for (const std::uint16_t gateway : gaps()) list["may_lack_entries_of"].push_back(gateway);
  return list;
}

Format Ledger::format_of(std::uint16_t gateway) const {
  const auto peer = std::ranges::find(peers_, gateway, &LedgerPeer::gateway);
  return peer == peers_.end() ? setup_.format : peer->progress().format;
}

bool Ledger::is_connected(std::uint16_t gateway) const {
  return std::ranges::none_of(peers_, [&](const LedgerPeer& peer) {
    return peer.gateway() == gateway && !(peer.is_connected() && status_.is_ready());
  });
}

}  // namespace tidal::gateway
