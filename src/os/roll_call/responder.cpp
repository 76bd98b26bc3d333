#include "os/roll_call/responder.hpp"

#include "os/this_build.hpp"
#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

constexpr Duration pause_after_inbox = 5ms;  // so at most 3,200 answers a second
constexpr Duration longest_wait = 1s;
constexpr Duration wait_for_port = 100ms;

}  // namespace

Responder::Responder(const Schedule& schedule, const Share& share, Keyring keyring)
    : plan_(PlanVersion::of(schedule)), keyring_(std::move(keyring)) {
  for (const Part& part : parts_of(schedule, Share::whole(schedule.config))) {
    site_ips_.insert(part.roll_call.ip);
  }
  for (const Part& part : parts_of(schedule, share)) {
    if (lacks_its_port(part, schedule)) continue;
    threads_.emplace_back(
        [this, address = part.roll_call](const std::stop_token& stop) { serve(address, stop); });
  }
}

void Responder::serve(Address address, const std::stop_token& stop) const {
  while (!stop.stop_requested()) {
    try {
      UdpSocket socket{address};
      // An empty datagram ends the wait.
      const std::stop_callback wake{stop, [&] { socket.send(address, {}); }};
      for (Inbox inbox; !stop.stop_requested(); socket.await(true_now() + longest_wait)) {
        for (const Arrival& arrival : socket.receive(inbox)) answer(arrival, socket);
        sleep_until(true_now() + pause_after_inbox);
      }
    } catch (const InputError&) {
      sleep_until(true_now() + wait_for_port);
    }
  }
}

void Responder::answer(const Arrival& arrival, const UdpSocket& socket) const {
  const auto message = decode<Signed<RollCall>>(arrival.bytes);
  if (!message || message->body.kind != RollCallKind::call) return;
  const RollCall& call = message->body;
  const LinkKeys* keys = keyring_.find(call.to, call.from);
  if (keys != nullptr && message->is_by(*keys)) {
    const RollAnswer answer{.nonce = call.nonce,
                            .plan = plan_,
                            .formats = these_formats(),
                            .held = true_now() - arrival.at};
    socket.send(call.reply_to, Encoded{Signed<RollAnswer>::with(*keys, answer)}.bytes());
  } else if (site_ips_.contains(call.reply_to.ip)) {
    const RollCallKind kind = keys != nullptr ? RollCallKind::answer : RollCallKind::no_such_link;
    socket.send(call.reply_to, Encoded{Signed<RollAnswer>{{kind, call.nonce, plan_}}}.bytes());
  }
}

}  // namespace tidal::os
