#include "gateway/store/replication.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration anti_entropy_period = 250ms;
constexpr Duration poll_period = 2ms;

// No peer times out on a gateway that has paused for less than this.
constexpr Duration noticeable_pause = peer_timeout / 2;

// Each round of catching up waits for a sync and for several turns of two loops. On a busy machine
// that takes far longer than the copying, so a round carries several of the file's segments.
constexpr int segments_per_round = 4;

LogSegment read_round(LedgerFile& file, LogId log, std::int64_t after) {
  LogSegment all{log, after, after};
  for (int count = 0; count < segments_per_round; ++count) {
    LogSegment next = file.read(log, all.through);
    if (std::exchange(all.through, next.through) == next.through) break;
    std::ranges::move(next.rows, std::back_inserter(all.rows));
  }
  return all;
}

}  // namespace

void to_json(nlohmann::json& json, const LedgerPush& push) {
  json = {{"from", push.from}, {"is_survey", push.is_anti_entropy}, {"stretches", push.segments}};
  if (push.is_starting) json["is_starting"] = true;
  if (push.is_unhurried) json["is_unhurried"] = true;
  if (push.is_leaving) json["is_leaving"] = true;
  if (push.format != 0) json["format"] = push.format;
  if (!push.steady_clocks.empty()) json["steady_clocks"] = push.steady_clocks;
}

void from_json(const nlohmann::json& json, LedgerPush& push) {
  push = {json.at("from"),
          json.at("is_survey"),
          json.at("stretches"),
          json.value("is_starting", false),
          json.value("is_unhurried", false),
          json.value("is_leaving", false),
          json.value("format", Format{}),
          json.value("steady_clocks", std::vector<SteadyReading>{})};
}

void to_json(nlohmann::json& json, const LedgerProgress& progress) {
  json = {{"held", progress.held},
          {"synced", progress.synced},
          {"is_current", progress.is_current},
          {"is_behind", progress.is_behind}};
  if (progress.is_unread) json["is_unread"] = true;
  if (progress.tick != 0) json["tick"] = progress.tick;
  if (progress.opening_tick != 0) json["opening_tick"] = progress.opening_tick;
  if (progress.is_partial) json["is_partial"] = true;
  if (progress.format != 0) json["format"] = progress.format;
  if (progress.own_log != 0) json["own_log"] = progress.own_log;
  if (progress.wants_more) json["wants_more"] = true;
  if (progress.is_failing) json["is_failing"] = true;
  if (progress.utc_ms != 0) json["utc_ms"] = progress.utc_ms;
  if (!progress.steady_clocks.empty()) json["steady_clocks"] = progress.steady_clocks;
}

void from_json(const nlohmann::json& json, LedgerProgress& progress) {
  progress = {json.at("held"),
              json.at("synced"),
              json.at("is_current"),
              json.at("is_behind"),
              json.value("is_unread", false),
              json.value("tick", std::int64_t{}),
              json.value("opening_tick", std::int64_t{}),
              json.value("is_partial", false),
              json.value("format", Format{}),
              json.value("own_log", LogId{}),
              json.value("wants_more", false),
              json.value("is_failing", false),
              json.value("utc_ms", std::int64_t{}),
              json.value("steady_clocks", std::vector<SteadyReading>{})};
}

void LedgerPeer::advance(bool awaits_sync, bool is_starting, bool is_unhurried) {
  if (is_awaiting_reply_) return;
  const LocalTime now = local_.loop.now();
  const bool is_anti_entropy = now >= next_round_ || backlog_;
  if (!is_anti_entropy && !is_connected_) return;
  LedgerPush push{local_.gateway, is_anti_entropy, {newest_entries()},
                  is_starting,    is_unhurried,    local_.leaving_since.has_value(),
                  local_.format};
  const bool polls = awaits_sync && now - poll_period >= asked_;
  if (!is_anti_entropy && !polls && push.segments.front().rows.empty()) return;

  push.steady_clocks = local_.steady_clocks.readings();
  if (backlog_) push.segments.push_back(*std::exchange(backlog_, {}));
  if (is_anti_entropy) next_round_ = now + anti_entropy_period;
  is_awaiting_reply_ = true;
  asked_ = now;
  local_.transport(gateway_, nlohmann::json(push).dump(),
                   std::bind_front(&LedgerPeer::on_reply, this, is_anti_entropy));
}

bool LedgerPeer::admit(Format format) {
  if (format >= oldest_format) return true;
  if (!std::exchange(has_logged_its_format_, true)) {
    log_error("gateway " + std::to_string(gateway_) +
              " runs a release that cannot serve beside this one; stop the whole site, install "
              "this release everywhere, and start it");
  }
  return false;
}

void LedgerPeer::on_push(const LedgerPush& push) {
  if (std::exchange(is_leaving_, push.is_leaving) != push.is_leaving) ++partings_;
  if (!std::exchange(is_connected_, true)) start_anti_entropy();
}

void LedgerPeer::mark_stale() {
  ++partings_;
  was_disconnected_ = true;
  start_anti_entropy();
}

bool LedgerPeer::catch_up(const VersionVector& held, LocalTime stale_since) {
  if (!versions_ || !held.dominates(versions_->held)) return false;
  const LocalTime asked = versions_->asked;
  if (!versions_->is_unread) {
    caught_up_at_ = asked;
    was_partial_ = versions_->is_partial;
  }
  versions_.reset();
  return asked >= stale_since && std::exchange(was_disconnected_, false);
}

std::optional<UtcTime> LedgerPeer::utc() const {
  // After a hang of this gateway the peer may be gone, or its clock set.
  const bool is_recent = is_connected_ && local_.loop.now() <= replied_at_ + 2 * peer_timeout;
  if (!is_recent || !has_replied()) return std::nullopt;
  return UtcTime{1ms * (progress_.utc_ms + (local_.loop.now() - replied_at_) / 1ms)};
}

bool LedgerPeer::may_bring_more() const {
  const bool is_overdue = versions_ && local_.loop.now() - versions_->unmet_since > peer_timeout;
  return is_connected_ && (was_disconnected_ || is_overdue);
}

void LedgerPeer::on_reply(bool was_anti_entropy, const std::string& reply) {
  std::optional<LedgerProgress> progress = parsed<LedgerProgress>(reply);
  if (progress && !admit(progress->format)) progress.reset();
  is_awaiting_reply_ = false;
  is_connected_ = progress.has_value();
  if (was_anti_entropy) last_round_ = asked_;
  if (!progress) {
    ++partings_;
    was_disconnected_ = true;
    if (was_anti_entropy) versions_.reset();  // what it has not sent will not come now
    return;
  }
  local_.clock.observe(progress->tick);
  replied_at_ = local_.loop.now();
  // A reply that has waited through a pause of this gateway has readings that are too low.
  if (replied_at_ <= asked_ + 2 * peer_timeout)
    local_.steady_clocks.observe(progress->steady_clocks);
  if (progress_.is_unread && !progress->is_unread) mark_stale();
  if (was_anti_entropy) {
    last_answered_round_ = asked_;
    progress_ = std::move(*progress);
    const LocalTime unmet_since = versions_ ? versions_->unmet_since : local_.loop.now();
    versions_ = {asked_, progress_.held, progress_.is_unread, progress_.is_partial, unmet_since};
    if (!progress_.is_behind) read_backlog();
  } else {
    // The reply covers only the logs that were pushed, so keep what we knew of the others.
    progress->held.by_log.merge(progress_.held.by_log);
    progress->synced.by_log.merge(progress_.synced.by_log);
    progress_ = std::move(*progress);
  }
}

// Finds the next segment that the peer lacks and that the local log cannot supply. It is in our
// file, or still waits for a failing disk.
void LedgerPeer::read_backlog() {
  if (local_.persister.is_failing()) {
    if (auto unwritten = local_.persister.unwritten_after(progress_.held)) {
      backlog_ = std::move(unwritten);
      return;
    }
  }
  const auto& versions = local_.persister.readable().by_log;
  const auto lacking = std::ranges::find_if(versions, [&](const auto& version) {
    return !progress_.held.includes(version.first, version.second) &&
           (version.first != local_.own_log.id() || newest_entries().rows.empty());
  });
  if (lacking == versions.end() || std::exchange(is_backlog_being_read_, true)) return;
  const LogId log = lacking->first;
  const std::int64_t after = progress_.held.of(log);
  const auto keep = [this](LogSegment segment) {
    is_backlog_being_read_ = false;
    backlog_ = std::move(segment);
  };
  local_.persister.read([log, after](LedgerFile& file) { return read_round(file, log, after); },
                        keep, [this](const std::string&) { is_backlog_being_read_ = false; });
}

// A peer is sent no entries until it answers, as its reply may show that they need a later place.
LogSegment LedgerPeer::newest_entries() const {
  const LogId log = local_.own_log.id();
  const std::int64_t held = progress_.held.of(log);
  return is_connected_ && has_replied() ? local_.own_log.after(held) : LogSegment{log, held, held};
}

ReplicationStatus::ReplicationStatus(const EventLoop& loop, std::span<LedgerPeer> peers,
                                     const LedgerPersister& persister)
    : loop_(loop),
      peers_(peers),
      persister_(persister),
      stale_since_(loop.now()),
      last_turn_(loop.now()) {}

void ReplicationStatus::on_file_opened() {
  state_ = Freshness::unproven;
  has_opened_ = true;
  opened_at_ = loop_.now();
  trusted_at_.reset();
  held_on_catching_up_ = {};
  mark_stale();
}

void ReplicationStatus::detect_pause() {
  if (was_paused()) {
    if (state_ == Freshness::current) state_ = Freshness::paused;
    mark_stale();
  }
  last_turn_ = loop_.now();
}

void ReplicationStatus::update(const VersionVector& held) {
  for (LedgerPeer& peer : peers_) {
    if (peer.catch_up(held, stale_since_)) held_on_catching_up_ = held;
  }
  if (has_caught_up()) state_ = Freshness::current;
}

void ReplicationStatus::assume_current() {
  state_ = Freshness::current;
  trusted_at_ = loop_.now();
}

bool ReplicationStatus::is_complete() const {
  return is_complete_if_intact() && persister_.is_intact();
}

bool ReplicationStatus::is_complete_if_intact() const {
  return is_current() && !is_receiving_backlog() && persister_.holds(held_on_catching_up_);
}

bool ReplicationStatus::is_receiving_backlog() const {
  return std::ranges::any_of(peers_, &LedgerPeer::may_bring_more);
}

bool ReplicationStatus::is_catching_up() const {
  const auto is_awaited = [&](const LedgerPeer& peer) {
    return !peer.has_nothing_more(stale_since_) || peer.may_bring_more();
  };
  return !is_current() && (!is_ready() || was_paused() || std::ranges::any_of(peers_, is_awaited));
}

std::optional<LocalTime> ReplicationStatus::caught_up_at() const {
  std::optional<LocalTime> earliest = has_opened_ ? std::optional{loop_.now()} : std::nullopt;
  for (const LedgerPeer& peer : peers_) earliest = std::min(earliest, peer.caught_up_at());
  return earliest;
}

bool ReplicationStatus::is_partial() const { return !trusted_at_ && caught_up_at() < opened_at_; }

bool ReplicationStatus::holds_all_saved_by(LocalTime time) const {
  if (caught_up_at() >= time || caught_up_at() < trusted_at_) return true;
  const auto sure_peers = std::ranges::count_if(peers_, [&](const LedgerPeer& peer) {
    return peer.caught_up_at() >= time && !peer.was_partial();
  });
  return sure_peers + (is_partial() ? 0 : 1) >= std::ssize(peers_);
}

void ReplicationStatus::mark_stale() {
  stale_since_ = loop_.now();
  for (LedgerPeer& peer : peers_) peer.mark_stale();
}

bool ReplicationStatus::was_paused() const {
  return !peers_.empty() && loop_.now() - last_turn_ > noticeable_pause;
}

// We must have read our file, have asked every peer, and hold all that those who answered held. We
// can do without a peer that did not answer, or has not read its file, only if we, or a peer that
// did answer, have been current all along.
bool ReplicationStatus::has_caught_up() const {
  if (!has_opened_ && state_ == Freshness::unproven) return false;
  const auto has_nothing_more = [&](const auto& peer) {
    return peer.has_nothing_more(stale_since_);
  };
  const auto answered = [&](const auto& peer) { return peer.caught_up_at() >= stale_since_; };
  const auto answered_as_current = [&](const auto& peer) {
    return answered(peer) && peer.progress().is_current;
  };
  return std::ranges::all_of(peers_, has_nothing_more) &&
         (std::ranges::all_of(peers_, answered) || state_ != Freshness::unproven ||
          std::ranges::any_of(peers_, answered_as_current));
}

}  // namespace tidal::gateway
