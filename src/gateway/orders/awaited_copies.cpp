#include "gateway/orders/awaited_copies.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "core/unit/interlock.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// If the frames with a saved seal are lost, a report brings it within a tenth of a second.
constexpr Duration wait_before_asking = 150ms;
constexpr Duration asking_period = 5ms;
// A question about many turbines takes both gateways' time, which may be why the copy is late.
constexpr Duration pause_per_turbine = 25us;
constexpr Duration longest_pause = 100ms;
constexpr Duration longest_wait = 1500ms;
// Its client may have another turbine to stop, and send that only after the answer.
constexpr Duration longest_wait_of_a_stop = 500ms;

}  // namespace

AwaitedCopies::AwaitedCopies(const Witness& witness, const EventLoop& loop, PeerTransport transport)
    : witness_(witness), loop_(loop), transport_(std::move(transport)) {
  for (std::uint16_t gateway = 0; transport_ && gateway < witness.gateways(); ++gateway) {
    if (gateway != witness.self()) peers_.push_back({gateway});
  }
}

void AwaitedCopies::await(ByTurbine wanted, Settled settled) {
  const LocalTime now = loop_.now();
  drop_copied(wanted);
  waiters_.push_back({std::move(wanted), std::move(settled), now, now + longest_wait});
}

void AwaitedCopies::await(Result result, std::function<void(Result)> done) {
  ByTurbine wanted;
  for (const TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::saved) wanted[one.turbine] = {one.generation, one.revision};
  }
  const bool is_urgent = is_stop(result.change) && !is_lock(result.change);
  await(std::move(wanted),
        [result = std::move(result), done = std::move(done)](const ByTurbine& lacking) mutable {
          for (TurbineResult& one : result.turbines) {
            if (!lacking.contains(one.turbine)) continue;
            one.outcome = RequestOutcome::unknown;
            one.reason = Reason::unwitnessed;
            one.before.reset();
            one.start = {};
            one.is_far_behind = one.may_repeat = false;
            if (!one.detail.empty()) one.detail += "; " + std::string{explain(one.reason)};
          }
          done(std::move(result));
        });
  if (is_urgent) waiters_.back().deadline = loop_.now() + longest_wait_of_a_stop;
}

void AwaitedCopies::advance() {
  const LocalTime now = loop_.now();
  was_asked_ = false;
  const std::uint64_t saved = witness_.saved_changes();
  const bool has_save_ended = std::exchange(saved_changes_, saved) != saved;
  if (has_save_ended || (witness_.is_loaded() && saved == witness_.changes())) kept_up_at_ = now;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (has_save_ended) drop_copied(waiter->lacking);
    const bool is_settled = waiter->lacking.empty() || is_hopeless(*waiter);
    if (is_settled) waiter->settled(waiter->lacking);
    waiter = is_settled ? waiters_.erase(waiter) : std::next(waiter);
  }
  if (waiters_.empty()) return;
  const LocalTime late_since = std::min(waiters_.front().since, kept_up_at_);
  if (now < late_since + wait_before_asking && !is_own_disk_out()) return;
  Duration pause{};
  for (const CopyWaiter& waiter : waiters_) pause += pause_per_turbine * std::ssize(waiter.lacking);
  for (OtherWitness& peer : peers_) {
    if (pause > asking_period && peer.asked_at > now - std::min(pause, longest_pause)) continue;
    const bool has_new_question = peer.asked_at < waiters_.back().since;
    if (!peer.is_asked && (has_new_question || peer.asked_at <= now - asking_period)) ask(peer);
  }
}

void AwaitedCopies::drop_copied(ByTurbine& lacking) const {
  std::erase_if(lacking, [this](const auto& each) {
    return witness_.on_disk(each.first).covers(each.second);
  });
}

bool AwaitedCopies::is_own_disk_out() const {
  return witness_.has_save_failed() || loop_.now() - kept_up_at_ >= longest_wait;
}

bool AwaitedCopies::is_hopeless(const CopyWaiter& waiter) const {
  const auto is_out = [&](const OtherWitness& peer) { return peer.diskless_at >= waiter.since; };
  return loop_.now() >= waiter.deadline ||
         (is_own_disk_out() && std::ranges::all_of(peers_, is_out));
}

void AwaitedCopies::ask(OtherWitness& peer) {
  std::set<TurbineId> turbines;
  for (const CopyWaiter& waiter : waiters_) {
    for (const auto& each : waiter.lacking) turbines.insert(each.first);
  }
  peer.is_asked = true;
  peer.asked_at = loop_.now();
  transport_(peer.gateway, std::string{prefix} + Json(turbines).dump(),
             std::bind_front(&AwaitedCopies::take_reply, this, std::ref(peer)));
}

std::string AwaitedCopies::answer(std::string_view message) try {
  was_asked_ = true;
  Json copies = Json::array();
  for (const TurbineId turbine : Json::parse(message.substr(prefix.size()))) {
    const CopiedState copy = witness_.on_disk(turbine);
    copies.push_back({turbine, copy.generation, copy.revision.value, copy.configured.value});
  }
  return Json{{"copies", copies}, {"has_disk", !is_own_disk_out()}}.dump();
} catch (const Json::exception&) {
  return {};
}

void AwaitedCopies::take_reply(OtherWitness& peer, const std::string& reply) try {
  peer.is_asked = false;
  const Json body = Json::parse(reply);
  for (const Json& each : body.at("copies")) {
    const CopiedState copy{each.at(1), {each.at(2)}, {each.at(3)}};
    for (CopyWaiter& waiter : waiters_) {
      const auto found = waiter.lacking.find(each.at(0).get<TurbineId>());
      if (found != waiter.lacking.end() && copy.covers(found->second)) waiter.lacking.erase(found);
    }
  }
  if (body.at("has_disk") != true) peer.diskless_at = peer.asked_at;
} catch (const Json::exception&) {
  peer.diskless_at = peer.asked_at;
}

}  // namespace tidal::gateway
