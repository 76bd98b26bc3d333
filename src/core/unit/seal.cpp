#include "core/unit/seal.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/ancestry.hpp"

namespace tidal {
namespace {

void raise_top(Seal& seal, Mark clock = {}) {
  seal.top = seal.is_held ? std::max(seal.top + 1, clock) : seal.top + 1;
}

// An objection is saved, and stands until its gateway is satisfied or is left out by name.
void take_objection(Seal& seal, GatewayIndex gateway) {
  if (!seal.is_held) begin_hold(seal);
  raise_top(seal);
  seal.vouched.erase(gateway);
  seal.objected.insert(gateway);
}

void settle(Seal& seal, GatewayIndex gateway) {
  seal.owed_to.erase(gateway);
  seal.spoken_for.erase(gateway);
  seal.objected.erase(gateway);
}

void take_vouch(Seal& seal, const Testimony& testimony) {
  if (seal.owes(testimony.gateway)) raise_top(seal, testimony.clock);
  settle(seal, testimony.gateway);
  if (!testimony.keeps_held) seal.vouched.insert(testimony.gateway);
}

void take_confirmation(SetpointState& state, const Testimony& testimony,
                       const Confirmation& confirmation) {
  const bool joins_a_branch =
      !descends_from(confirmation.witnessed_at, state.generation_id, state.ancestry);
  join_ancestor(state, confirmation.witnessed_at);
  Seal& seal = state.seal;
  const Seal& witnessed = confirmation.witnessed;
  seal.top = std::max(seal.top, witnessed.top);
  seal.retuned_by = std::max(seal.retuned_by, witnessed.retuned_by);
  if (witnessed.newly_retuned != 0) seal.retuned_by = std::max(seal.retuned_by, witnessed.top);
  raise_top(seal, testimony.clock);
  if (!confirmation.left_out.contains(testimony.gateway)) settle(seal, testimony.gateway);
  for (GatewayIndex other = 0; other < testimony.gateways; ++other) {
    const bool is_ahead = witnessed.mark_for(other) > seal.mark_for(other);
    if (!seal.owes(other) || !(is_ahead || joins_a_branch)) continue;
    if (is_ahead) seal.owed[other] = witnessed.mark_for(other);
    seal.spoken_for.insert(other);
  }
  ++seal.round;  // testimonies that are still on their way were made on what the unit was before
}

void leave_out(Seal& seal, GatewaySet gateways) {
  for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
    if (!gateways.contains(gateway) || seal.vouched.contains(gateway)) continue;
    seal.owed[gateway] = seal.mark_for(gateway);
    seal.owed_to.insert(gateway);
    seal.vouched.insert(gateway);
    seal.objected.erase(gateway);
  }
}

// These are not in the site, and will never vouch.
void forget_other_gateways(Seal& seal, const Testimony& testimony) {
  seal.owed_to.bits &= GatewaySet::first(testimony.gateways).bits;
}

bool is_due_for_release(const Seal& seal, const Testimony& testimony) {
  return seal.is_held && GatewaySet::first(testimony.gateways).without(seal.vouched).empty();
}

}  // namespace

std::uint8_t parameters_set_by(const Change& change) {
  static_assert(Tuning{}.size() <= 8);
  std::uint8_t bits = 0;
  for (std::size_t index = 0; index < change.tuning.size(); ++index) {
    if (change.tuning[index] != 0) bits |= static_cast<std::uint8_t>(1U << index);
  }
  return bits;
}

// A share of the export limit is no person's order. During a hold it must not raise `top` past an
// order that old disks have lost.
void count_revision(Seal& seal, const Request& request) {
  const Change& change = request.change;
  if (!seal.is_held || !change.export_share_w) raise_top(seal, request.clock.value_or(Mark{}));
  const std::uint8_t parameters = parameters_set_by(change);
  if (change.only_in_hold) seal.retuned &= static_cast<std::uint8_t>(~parameters);
  if (change.only_in_hold || change.tuning == Tuning{}) return;
  if (seal.retuned == 0) seal.first_retuned = seal.top;
  seal.newly_retuned |= parameters;
  seal.retuned |= seal.newly_retuned;
}

void count_change(Seal& seal) { raise_top(seal); }

void begin_hold(Seal& seal) {
  if (!seal.owes_any()) seal.retuned = 0;
  seal.has_switched_law = seal.has_switched_law && seal.owes_any();
  if (std::exchange(seal.newly_retuned, 0) != 0) seal.retuned_by = seal.top;
  for (GatewayIndex each = 0; each < limits::gateways; ++each)
    seal.owed[each] = seal.mark_for(each);
  seal.owed_to = GatewaySet::first(limits::gateways);
  seal.is_held = true;
  seal.vouched = {};
  seal.round = static_cast<std::uint8_t>((seal.hold_number() + 1) * Seal::rounds_per_hold);
}

bool is_news(const Testimony& testimony, GenerationId generation, const Seal& seal) {
  const GatewayIndex gateway = testimony.gateway;
  if (gateway >= testimony.gateways || testimony.gateways > limits::gateways) return false;
  if (testimony.generation != generation || testimony.round != seal.round) return false;
  if (testimony.confirmation) return seal.is_held;
  if (!seal.is_held) return seal.owes(gateway) && !testimony.keeps_held;
  if (testimony.objects) {
    return !seal.objected.contains(gateway) &&
           (!seal.vouched.contains(gateway) || seal.owes(gateway));
  }
  if (testimony.keeps_held) return seal.owes(gateway) && !seal.vouched.contains(gateway);
  return !seal.vouched.contains(gateway) || seal.owes(gateway) ||
         is_due_for_release(seal, testimony);
}

void apply_testimony(SetpointState& state, const Testimony& testimony) {
  Seal& seal = state.seal;
  if (!is_news(testimony, state.generation_id, seal)) return;
  if (testimony.confirmation) {
    take_confirmation(state, testimony, *testimony.confirmation);
    leave_out(seal, testimony.confirmation->left_out);
    if (testimony.confirmation->has_lost_latch) state.turbine_run.id = refuted_run;
  } else if (testimony.objects) {
    take_objection(seal, testimony.gateway);
  } else {
    take_vouch(seal, testimony);
    // Or a long hold would keep one of its few ancestors for gateways that do not exist.
    forget_other_gateways(seal, testimony);
  }
  if (!is_due_for_release(seal, testimony)) return;
  raise_top(seal, testimony.clock);
  seal.is_held = false;
  seal.objected = {};
  forget_other_gateways(seal, testimony);
}

}  // namespace tidal
