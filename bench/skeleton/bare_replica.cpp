#include "bare_replica.hpp"

#include <algorithm>

#include "os/true_clock.hpp"

namespace tidal::bench {

BareReplica::BareReplica(const BareBrief& brief)
    : timing_(brief.timing),
      unit_(brief.unit),
      leads_(brief.index == 0),
      socket_(unit_.replicas.at(brief.index).address) {}

void BareReplica::run() {
  for (Cycle cycle{1};; cycle = std::max(cycle + 1, sample_)) {
    if (leads_) {
      lead(cycle);
    } else {
      follow(cycle);
    }
  }
}

void BareReplica::lead(Cycle cycle) {
  if (!await(cycle, Slot::proposal, sample_)) return;
  for (const ReplicaPlan& follower : std::span{unit_.replicas}.subspan(1)) {
    send(socket_, follower.address, {cycle, Slot::proposal});
  }
  if (await(cycle, Slot::repeat, vote_)) {
    send(socket_, unit_.turbine_address, {cycle, Slot::repeat});
  }
}

void BareReplica::follow(Cycle cycle) {
  if (await(cycle, Slot::vote, proposal_)) {
    send(socket_, unit_.replicas[0].address, {cycle, Slot::vote});
  }
}

bool BareReplica::await(Cycle cycle, Slot slot, const Cycle& input) {
  // At the tick before, since slots are counted from a sample that was itself a little late.
  os::sleep_until_tick(start_of(cycle) + timing_.slot * (static_cast<int>(slot) - 1), timing_.slot);
  for (listen(); input < cycle && sample_ <= cycle; listen()) socket_.await(os::true_now() + 1s);
  return sample_ <= cycle;
}

void BareReplica::listen() {
  std::span<const os::Arrival> arrivals;
  do {
    arrivals = socket_.receive(inbox_);
    for (const os::Arrival& arrival : arrivals) {
      const auto token = token_in(arrival);
      if (!token) continue;
      if (token->slot == Slot::sample) hear_sample(token->cycle, arrival.at);
      if (token->slot == Slot::proposal) proposal_ = std::max(proposal_, token->cycle);
      if (token->slot == Slot::vote) vote_ = std::max(vote_, token->cycle);
    }
  } while (arrivals.size() == os::Inbox::capacity);
}

// A late sample must not delay the slots, so they move later only as fast as two clocks can part.
void BareReplica::hear_sample(Cycle cycle, TrueTime at) {
  if (cycle <= sample_) return;
  const TrueTime latest = start_of(cycle) + gain_over(timing_.cycle, 2 * timing_.drift_ppm);
  sample_cycle_began_ = sample_ == Cycle{} ? at : std::min(at, latest);
  sample_ = cycle;
}

TrueTime BareReplica::start_of(Cycle cycle) const {
  return sample_cycle_began_ + timing_.cycle * (cycle - sample_);
}

}  // namespace tidal::bench
