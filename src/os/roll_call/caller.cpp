#include "os/roll_call/caller.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "core/schedule/array_config.hpp"
#include "os/entropy.hpp"
#include "os/termination.hpp"
#include "os/this_build.hpp"
#include "os/true_clock.hpp"
#include "os/udp_socket.hpp"

namespace tidal::os {
namespace {

constexpr Duration call_period = 40ms;
constexpr std::size_t most_named = 3;

bool is_settled(Instance each, const Schedule& schedule) {
  return each == schedule.planned(each.node) && each == schedule.initial_instance(each.node);
}

class Caller {
 public:
  Caller(const Schedule& schedule, const Share& share, const Keyring& keyring)
      : plan_(PlanVersion::of(schedule)),
        socket_({parts_of(schedule, share).at(0).roll_call.ip, 0}) {
    const std::vector<Instance> own = share.instances(schedule);
    std::map<Instance, std::vector<const LinkKeys*>> links_to;
    for (const Instance self : own) {
      for (const Instance peer : partners_of(self, schedule)) {
        links_to[peer].push_back(keyring.find(self, peer));
      }
    }
    for (const Instance self : own) links_to.erase(self);
    for (const Part& part : parts_of(schedule, Share::whole(schedule.config))) {
      std::deque<const LinkKeys*> links;
      for (const Instance node : part.nodes)
        std::ranges::copy(links_to[node], back_inserter(links));
      if (links.empty() || lacks_its_port(part, schedule)) continue;
      // These are the likeliest to be in a plan that is one step away.
      std::stable_partition(links.begin(), links.end(), [&](const LinkKeys* link) {
        return is_settled(link->self, schedule) && is_settled(link->peer, schedule);
      });
      links_.push_back(std::move(links));
      hearings_.push_back({part});
    }
  }

  void call_everyone() {
    for (std::size_t peer = 0; peer < links_.size(); ++peer) {
      const LinkKeys& link = *links_[peer].front();
      const RollCall call{.nonce = Nonce{random_bits()},
                          .from = link.self,
                          .to = link.peer,
                          .reply_to = socket_.address()};
      const Encoded message{Signed<RollCall>::with(link, call)};
      unanswered_[call.nonce] = {peer, &link, true_now()};
      socket_.send(hearings_[peer].peer.roll_call, message.bytes());
    }
  }

  void listen_until(TrueTime deadline) {
    while (true_now() < deadline) {
      socket_.await(deadline);
      for (const Arrival& arrival : socket_.receive(inbox_)) hear(arrival);
    }
  }

  [[nodiscard]] std::vector<Hearing> hearings() const {
    std::vector<Hearing> hearings = hearings_;
    for (const auto& [nonce, sent] : unanswered_) {
      const auto answered = answered_.find(sent.peer);
      if (answered == answered_.end()) continue;
      const auto [first, last] = answered->second;
      if (first < sent.at && sent.at < last) ++hearings[sent.peer].lost_calls;
    }
    return hearings;
  }

 private:
  struct Sent {
    std::size_t peer = 0;
    const LinkKeys* link = nullptr;
    TrueTime at;
  };

  [[nodiscard]] Stance stance_of(const RollAnswer& answer) const {
    if (std::abs(answer.formats.newest - these_formats().newest) > 1) return Stance::other_build;
    return answer.plan.works_with(plan_) ? Stance::agrees : Stance::other_schedule;
  }

  void try_next_link(const Sent& sent, PlanVersion theirs) {
    Stance& stance = hearings_[sent.peer].stance;
    if (!theirs.works_with(plan_)) stance = std::max(stance, Stance::other_links);
    std::deque<const LinkKeys*>& links = links_[sent.peer];
    if (links.front() != sent.link) return;
    links.pop_front();
    links.push_back(sent.link);
  }

  void hear(const Arrival& arrival) {
    const auto message = decode<Signed<RollAnswer>>(arrival.bytes);
    if (!message || message->body.kind == RollCallKind::call) return;
    const RollAnswer& answer = message->body;
    const auto found = unanswered_.find(answer.nonce);
    if (found == unanswered_.end()) return;
    const Sent sent = found->second;
    Hearing& hearing = hearings_[sent.peer];

    // The call stays open, so a forger who is quicker than the peer does not drown it out.
    if (answer.kind == RollCallKind::no_such_link) return try_next_link(sent, answer.plan);
    if (!message->is_by(*sent.link)) {
      hearing.stance = std::max(hearing.stance, Stance::other_keys);
      return;
    }
    unanswered_.erase(found);
    auto& last = answered_.try_emplace(sent.peer, sent.at, sent.at).first->second.second;
    last = std::max(last, sent.at);
    hearing.stance = std::max(hearing.stance, stance_of(answer));
    const Duration waited = std::max(arrival.at - sent.at, 0ns);
    hearing.round_trips.push_back(waited - std::clamp(answer.held, 0ns, waited));
  }

  PlanVersion plan_;
  UdpSocket socket_;
  Inbox inbox_;
  std::vector<std::deque<const LinkKeys*>> links_;  // for each hearing; the first is in use
  std::vector<Hearing> hearings_;
  std::map<Nonce, Sent> unanswered_;
  std::map<std::size_t, std::pair<TrueTime, TrueTime>>
      answered_;  // each peer's first and last call
};

// Parts that share a machine share its files, so they are one voice.
std::size_t machines_between(Stance least, Stance most, std::span<const Hearing> hearings) {
  std::set<std::uint32_t> machines;
  for (const Hearing& hearing : hearings) {
    if (hearing.stance >= least && hearing.stance <= most) {
      machines.insert(hearing.peer.roll_call.ip);
    }
  }
  return machines.size();
}

}  // namespace

std::vector<Hearing> call_roll(const Schedule& schedule, const Share& share, const Keyring& keyring,
                               Duration span) {
  Caller caller{schedule, share, keyring};
  for (auto left = span / call_period; left > 0 && !termination_requested(); --left) {
    caller.call_everyone();
    caller.listen_until(true_now() + call_period);
  }
  return caller.hearings();
}

std::string who_takes(Stance stance, std::span<const Hearing> hearings) {
  std::vector<std::string> names;
  for (const Hearing& hearing : hearings) {
    if (hearing.stance != stance) continue;
    names.push_back(
        fmt::format("{} ({})", hearing.peer.name(), format_ip(hearing.peer.roll_call.ip)));
  }
  if (names.size() <= most_named) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span{names}.first(most_named), ", "),
                     names.size() - most_named);
}

std::string describe_dissent(std::span<const Hearing> hearings) {
  if (const std::string build = who_takes(Stance::other_build, hearings); !build.empty()) {
    return fmt::format(
        "this machine's build has no format in common with "
        "that of {}; install the same package on both",
        build);
  }
  std::string schedule = who_takes(Stance::other_schedule, hearings);
  if (schedule.empty()) schedule = who_takes(Stance::other_links, hearings);
  const std::string keys = who_takes(Stance::other_keys, hearings);
  if (schedule.empty() && keys.empty()) return "";
  return fmt::format(
      "this machine's {}; give each machine its folder from the site's latest `tidal init`",
      schedule.empty() ? "keys differ from those of " + keys
                       : "config gives another schedule than that of " + schedule);
}

Belonging judge_belonging(std::span<const Hearing> hearings) {
  const std::size_t agreeing = machines_between(Stance::agrees, Stance::agrees, hearings);
  const Stance weakest_dissent = agreeing == 0 ? Stance::other_links : Stance::other_build;
  const std::size_t dissenting =
      machines_between(weakest_dissent, Stance::other_schedule, hearings);
  if (dissenting >= 2 && dissenting > agreeing) return Belonging::stranger;
  return agreeing >= 2 ? Belonging::belongs : Belonging::undecided;
}

}  // namespace tidal::os
