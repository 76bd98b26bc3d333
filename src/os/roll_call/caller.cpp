#include "os/roll_call/caller.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "os/entropy.hpp"
#include "os/termination.hpp"
#include "os/this_build.hpp"
#include "os/true_clock.hpp"
#include "os/udp_socket.hpp"
#include "schedule/address.hpp"

namespace tidal::os {
namespace {

constexpr Duration call_period = 40ms;
constexpr std::size_t most_named = 3;

class Caller {
 public:
  Caller(const Schedule& schedule, const Share& share, const Keyring& keyring)
      : schedule_(schedule.fingerprint),
        socket_({parts_of(schedule, share).at(0).roll_call.ip, 0}) {
    const std::vector<NodeId> own = share.nodes(schedule);
    std::map<NodeId, const LinkKeys*> link_to;
    for (const NodeId node : own) {
      const Instance self = schedule.planned(node);
      for (const Instance peer : partners_of(self, schedule)) {
        if (peer == schedule.planned(peer.node)) link_to[peer.node] = keyring.find(self, peer);
      }
    }
    for (const NodeId node : own) link_to.erase(node);
    for (const Part& part : parts_of(schedule, Share::whole(schedule.config))) {
      const auto linked =
          std::ranges::find_if(part.nodes, [&](NodeId node) { return link_to.contains(node); });
      if (linked == part.nodes.end() || lacks_its_port(part, schedule)) continue;
      links_.push_back(*link_to.at(*linked));
      hearings_.push_back({part});
    }
  }

  void call_everyone() {
    for (std::size_t peer = 0; peer < links_.size(); ++peer) {
      const RollCall call{.nonce = Nonce{random_bits()},
                          .from = links_[peer].self,
                          .to = links_[peer].peer,
                          .reply_to = socket_.address()};
      const Encoded message{Signed<RollCall>::with(links_[peer], call)};
      unanswered_[call.nonce] = {peer, true_now()};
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
    TrueTime at;
  };

  [[nodiscard]] Stance stance_of(const RollAnswer& answer) const {
    if (answer.build != build_) return Stance::other_build;
    if (std::abs(answer.formats.newest - these_formats().newest) > 1) return Stance::other_build;
    return answer.schedule == schedule_ ? Stance::agrees : Stance::other_schedule;
  }

  void hear(const Arrival& arrival) {
    const auto message = decode<Signed<RollAnswer>>(arrival.bytes);
    if (!message || message->body.kind != RollCallKind::answer) return;
    const RollAnswer& answer = message->body;
    const auto found = unanswered_.find(answer.nonce);
    if (found == unanswered_.end()) return;
    const Sent sent = found->second;
    Hearing& hearing = hearings_[sent.peer];

    // The call stays open, so a forger who is quicker than the peer does not drown it out.
    if (!message->is_by(links_[sent.peer])) {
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

  Hash schedule_;
  Hash build_ = kind_of_this_build();
  UdpSocket socket_;
  Inbox inbox_;
  std::vector<LinkKeys> links_;  // one for each hearing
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
        "this machine's build has another control law, or no format in common with "
        "that of {}; install the same package on both",
        build);
  }
  const std::string schedule = who_takes(Stance::other_schedule, hearings);
  const std::string keys = who_takes(Stance::other_keys, hearings);
  if (schedule.empty() && keys.empty()) return "";
  return fmt::format(
      "this machine's {}; give each machine its folder from the site's latest `tidal init`",
      schedule.empty() ? "keys differ from those of " + keys
                       : "config gives another schedule than that of " + schedule);
}

Belonging judge_belonging(std::span<const Hearing> hearings) {
  const std::size_t agreeing = machines_between(Stance::agrees, Stance::agrees, hearings);
  const Stance weakest_dissent = agreeing == 0 ? Stance::other_keys : Stance::other_build;
  const std::size_t dissenting =
      machines_between(weakest_dissent, Stance::other_schedule, hearings);
  if (dissenting >= 2 && dissenting > agreeing) return Belonging::stranger;
  return agreeing >= 2 ? Belonging::belongs : Belonging::undecided;
}

}  // namespace tidal::os
