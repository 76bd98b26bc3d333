#include "core/unit/waiting_orders.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "core/unit/export_allowance.hpp"
#include "core/unit/membership.hpp"

namespace tidal {
namespace {

constexpr int lifetime_wakes = 3;

auto order_of(const Allowance& allowance) { return std::pair{rank_of(allowance), allowance.until}; }

std::array<bool, replicas_per_unit> able_to_save(const Outlook& replica) {
  std::array<bool, replicas_per_unit> able{};
  able[replica.index()] = replica.is_healthy && replica.persister.has_passed_test(replica.cycle);
  for (const ReplicaIndex peer : replica.topology.peers) {
    able[peer] = replica.heard.from(peer).healthy && replica.heard.from(peer).disk_tested;
  }
  return able;
}

}  // namespace

void WaitingOrders::receive(const Allowance& allowance, bool is_forwarded, Cycle now) {
  const bool has_waited = allowance_ && allowance_->wakes > 0 && !is_forwarded;
  if (!allowance_ || has_waited || allowance_->order.until < now ||
      order_of(allowance) >= order_of(allowance_->order)) {
    allowance_ = {allowance, is_forwarded ? 1 : 0};
  }
}

void WaitingOrders::receive(const Testimony& testimony, bool is_forwarded, Cycle now) {
  if (testimony.gateway < testimonies_.size())
    testimonies_[testimony.gateway] = {testimony, 0, now, is_forwarded};
}

// If the cycles have gone back, the age of an order is not known.
void WaitingOrders::discard_stale(Cycle now) {
  const auto discard = [now](auto& waiting) {
    if (waiting && std::abs(now - waiting->arrived) > lifetime_cycles) waiting.reset();
  };
  discard(drain_);
  std::ranges::for_each(testimonies_, discard);
}

std::optional<Testimony> WaitingOrders::due_testimony(const SetpointState& state) const {
  std::optional<Testimony> next;
  for (const auto& each : testimonies_) {
    if (!each || !is_news(each->order, state.generation_id, state.seal)) continue;
    if (!next || each->order.objects) next = each->order;
  }
  return next;
}

void WaitingOrders::grow_older() {
  if (drain_ && ++drain_->wakes == lifetime_wakes) drain_.reset();
  if (allowance_ && ++allowance_->wakes == lifetime_wakes) allowance_.reset();
}

// One that has waited must not bring back an allowance that has since been replaced.
std::optional<Allowance> WaitingOrders::due_allowance(const GroundState& state) const {
  if (!allowance_ || allowance_->order == state.allowance) return std::nullopt;
  const Allowance last = state.allowance.value_or(Allowance{});
  const bool is_news = allowance_->wakes == 0 || order_of(allowance_->order) > order_of(last) ||
                       last.until < state.cycle;
  if (!is_news || !may_grant(state, allowance_->order, state.cycle + 1)) return std::nullopt;
  return allowance_->order;
}

void WaitingOrders::write(Note& note, const Outlook& replica, const GroundState& state) const {
  // A host is not unused until its replica's move has ended, which a noted drain would hold up.
  const auto is_early = [&](const DrainOrder& order) {
    return !order.replica && std::ranges::count(state.seated.hosts, order.host) > 0;
  };
  if (drain_ && !is_early(drain_->order)) {
    std::array able = able_to_save(replica);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      able[index] &= state.membership.members[index].matched;
    if (may_drain(state.membership, drain_->order, able)) note.drain = drain_->order;
  }
  note.allowance = due_allowance(state);
  note.testimony = due_testimony(state.setpoint_state);
}

void WaitingOrders::forward(NodeId leader, const GroundState& state, Outbox& outbox) {
  const SetpointState& setpoints = state.setpoint_state;
  for (auto& each : testimonies_) {
    if (!each || !is_news(each->order, setpoints.generation_id, setpoints.seal)) continue;
    if (std::exchange(each->is_forwarded, true)) continue;
    outbox.post(leader, each->order);
    break;  // the outbox has room for one in a wake
  }
  if (drain_ && drain_->wakes == 1 && !drain_->is_forwarded &&
      drain_->order.seen == state.membership.drain.since)
    outbox.post(leader, drain_->order);
  const std::optional<Allowance> allowance = due_allowance(state);
  if (allowance && allowance_ && allowance_->wakes == 1)
    outbox.post(leader, ExportAllowance{*allowance});
}

}  // namespace tidal
