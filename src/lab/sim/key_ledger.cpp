#include "lab/sim/key_ledger.hpp"

#include <algorithm>

namespace tidal::lab::sim {
namespace {

constexpr Duration exchange_period = 100ms;
constexpr double chance_of_break = 0.03;  // these two in each period
constexpr double chance_of_mending = 0.1;
constexpr Duration write_time = 3ms;

void send(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
          const GatewayProcess::Done& done) {
  const auto labelled = asked.keys().labelled(submission, key, asked.local_now());
  if (!labelled) return done(gateway::unchecked(submission));
  asked.submit(*labelled, [&asked, key, done](gateway::Result result) {
    asked.keys().allow_for_rivals(result, key);
    done(result);
  });
}

}  // namespace

KeyLedger::KeyLedger(Stage& stage, std::deque<GatewayProcess>& gateways)
    : stage_(stage), gateways_(gateways), random_(random_for(stage.scenario, Purpose::ledger)) {
  stage.agenda.every(exchange_period, [this] {
    if (random_.chance(linked_ ? chance_of_break : chance_of_mending)) linked_ = !linked_;
    exchange();
  });
}

void KeyLedger::submit(GatewayProcess& asked, Hash key, const gateway::Submission& submission,
                       const GatewayProcess::Done& done) {
  if (const auto note = asked.keys().note_arrival(key, submission, asked.local_now())) {
    asked.write_down(unshared_.emplace_back(*note));
  }
  const gateway::KeyClaim* made = asked.keys().claim(key, {}, submission, asked.local_now());
  if (made == nullptr) return done(gateway::unchecked(submission));

  const auto settle = [=, this, &asked, claim = *made] {
    asked.write_down(claim);
    unshared_.push_back(claim);
    if (exchange()) asked.keys().mark_shared(key);
    send(asked, key, submission, done);
  };
  stage_.agenda.after(write_time, [&asked, settle, life = asked.incarnation()] {
    if (asked.incarnation() == life) asked.when_awake(settle);
  });
}

bool KeyLedger::exchange() {
  if (!linked_ && gateways_.size() > 1) return false;
  if (!std::ranges::all_of(gateways_, &GatewayProcess::has_read_its_calls)) return false;
  for (std::size_t index = 0; index < gateways_.size(); ++index) {
    GatewayProcess& each = gateways_[index];
    for (const gateway::KeyClaim& claim : unshared_) {
      if (claim.gateway != index) each.write_down(claim);
    }
    each.keys().advance(each.local_now(), each.local_now());
  }
  unshared_.clear();
  return true;
}

}  // namespace tidal::lab::sim
