#include "site/peer_probe.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "os/clocks.hpp"
#include "os/sockets.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"

namespace tidal {
namespace {

constexpr Duration probe_period = 40ms;
constexpr std::size_t most_named = 3;

bool has_not_moved(Instance each, const Schedule& schedule) {
  return each == schedule.planned(each.node) && each == schedule.initial_instance(each.node);
}

class Prober {
 public:
  Prober(const Schedule& schedule, const Share& share, const Keyring& keyring)
      : plan_(PlanVersion::of(schedule)),
        schedule_(schedule),
        sockets_(probing_sockets(
            schedule.on_each_network(parts_of(schedule, share).at(0).probe_address))) {
    const std::vector<Instance> own = share.instances(schedule);
    std::map<Instance, std::vector<const LinkKeys*>> links_to;
    for (const Instance self : own) {
      for (const Instance peer : partners_of(self, schedule)) {
        links_to[peer].push_back(keyring.find(self, peer));
      }
    }
    for (const Instance self : own) links_to.erase(self);
    for (const ArrayPart& part : parts_of(schedule, Share::entire(schedule.config))) {
      std::deque<const LinkKeys*> links;
      for (const Instance node : part.nodes) {
        std::ranges::copy(links_to[node], back_inserter(links));
      }
      if (links.empty() || lacks_probe_port(part, schedule)) continue;
      // Try first the links that no stage moves: a peer one step away most likely has them too.
      std::stable_partition(links.begin(), links.end(), [&](const LinkKeys* link) {
        return has_not_moved(link->self, schedule) && has_not_moved(link->peer, schedule);
      });
      links_.push_back(std::move(links));
      results_.push_back({part});
    }
  }

  void send_probes() {
    for (std::size_t peer = 0; peer < links_.size(); ++peer) {
      for (std::size_t network = 0; network < networks_to(peer); ++network)
        send_probe(peer, network);
    }
  }

  // The kernel stamps each reply, so its wait for the next look adds nothing to the round trip.
  void listen_until(TrueTime deadline) {
    while (os::true_now() < deadline) {
      sockets_.front().await(sockets_.size() > 1 ? os::true_now() + 1ms : deadline);
      for (os::UdpSocket& socket : sockets_) {
        for (auto batch = socket.receive(inbox_); !batch.empty(); batch = socket.receive(inbox_)) {
          for (const os::ReceivedDatagram& arrival : batch) receive(arrival);
          if (os::true_now() >= deadline) break;
        }
      }
    }
  }

  [[nodiscard]] std::vector<ProbeResult> results() const {
    std::vector<ProbeResult> results = results_;
    for (const auto& [nonce, sent] : unanswered_) {
      const auto answered = answered_.find({sent.peer, sent.network});
      if (answered == answered_.end()) continue;
      const auto [first, last] = answered->second;
      if (first < sent.at && sent.at < last) ++results[sent.peer].lost_probes;
    }
    for (const auto& [path, times] : answered_) {
      const auto [peer, network] = path;
      if (networks_to(peer) == 1 || answered_.contains({peer, 1 - network})) continue;
      results[peer].silent_network = 1 - network;
    }
    return results;
  }

 private:
  struct SentProbe {
    std::size_t peer = 0;
    std::size_t network = 0;
    const LinkKeys* link = nullptr;
    TrueTime at;
  };

  [[nodiscard]] NetworkAddresses addresses_of(std::size_t peer) const {
    return schedule_.on_each_network(results_[peer].peer.probe_address);
  }

  [[nodiscard]] std::size_t networks_to(std::size_t peer) const {
    return std::min(sockets_.size(), addresses_of(peer).size());
  }

  void send_probe(std::size_t peer, std::size_t network) {
    const LinkKeys& link = *links_[peer].front();
    const ProbeRequest request{.nonce = Nonce{os::random_bits()},
                               .from = link.self,
                               .to = link.peer,
                               .reply_to = sockets_[network].address(),
                               .formats = os::these_formats()};
    const Encoded message{Signed<ProbeRequest>::with(link, request)};
    unanswered_[request.nonce] = {peer, network, &link, os::true_now()};
    sockets_[network].send(addresses_of(peer)[network], message.bytes());
  }

  [[nodiscard]] PeerStatus status_of(const ProbeReply& reply) const {
    const Formats own = os::these_formats();
    if (reply.formats.newest < first_format) return PeerStatus::earlier_release;
    if (!own.speaks(reply.formats.newest) && !reply.formats.speaks(own.newest)) {
      return PeerStatus::other_build;
    }
    return reply.plan.works_with(plan_) ? PeerStatus::agrees : PeerStatus::other_schedule;
  }

  void try_next_link(const SentProbe& sent, PlanVersion theirs) {
    PeerStatus& status = results_[sent.peer].status;
    if (!theirs.works_with(plan_)) status = std::max(status, PeerStatus::other_links);
    std::deque<const LinkKeys*>& links = links_[sent.peer];
    if (links.front() != sent.link) return;
    links.pop_front();
    links.push_back(sent.link);
  }

  void receive(const os::ReceivedDatagram& arrival) {
    const auto message = decode<Signed<ProbeReply>>(arrival.bytes);
    if (!message || message->body.kind == ProbeKind::request) return;
    const ProbeReply& reply = message->body;
    const auto found = unanswered_.find(reply.nonce);
    if (found == unanswered_.end()) return;
    const SentProbe sent = found->second;
    ProbeResult& result = results_[sent.peer];

    // An unsigned reply leaves the request open, so a quick forger cannot mask the real reply.
    if (reply.kind == ProbeKind::no_such_link) return try_next_link(sent, reply.plan);
    if (!message->is_signed_with(*sent.link)) {
      result.status = std::max(result.status, PeerStatus::other_keys);
      return;
    }
    unanswered_.erase(found);
    auto& last =
        answered_.try_emplace({sent.peer, sent.network}, sent.at, sent.at).first->second.second;
    last = std::max(last, sent.at);
    result.status = std::max(result.status, status_of(reply));
    const Duration waited = std::max(arrival.at - sent.at, 0ns);
    result.round_trips.push_back(waited - std::clamp(reply.held, 0ns, waited));
  }

  PlanVersion plan_;
  const Schedule& schedule_;
  std::vector<os::UdpSocket> sockets_;  // by network
  os::Inbox inbox_;
  std::vector<std::deque<const LinkKeys*>> links_;  // per peer; the first is in use
  std::vector<ProbeResult> results_;
  std::map<Nonce, SentProbe> unanswered_;
  // For each peer and network, when the first and the last of its answered probes were sent.
  std::map<std::pair<std::size_t, std::size_t>, std::pair<TrueTime, TrueTime>> answered_;
};

// Parts on one machine share its files, so they count once.
std::size_t machines_between(PeerStatus least, PeerStatus most,
                             std::span<const ProbeResult> results) {
  std::set<std::uint32_t> machines;
  for (const ProbeResult& result : results) {
    if (result.status >= least && result.status <= most) {
      machines.insert(result.peer.probe_address.ip);
    }
  }
  return machines.size();
}

// A build before the first format takes a neighbouring format, or the rehearsal's, for one that it
// can serve beside. Told of a distant one, it refuses to start and asks for the same package on
// both machines.
Formats formats_to_tell(Formats asker) {
  return asker.newest < first_format ? Formats{rehearsal_format - 1} : os::these_formats();
}

constexpr Duration pause_after_inbox = 5ms;  // so at most 3,200 replies a second
constexpr Duration longest_wait = 1s;
constexpr Duration wait_for_port = 100ms;

}  // namespace

PlanVersion PlanVersion::of(const Schedule& schedule) {
  return {plan(after_stages(schedule.config, 0)).fingerprint,
          static_cast<std::uint16_t>(config_version(schedule.config))};
}

std::vector<os::UdpSocket> probing_sockets(const NetworkAddresses& machine) {
  std::vector<os::UdpSocket> sockets;
  for (const Address address : machine) {
    sockets.emplace_back(Address{address.ip, 0},
                         machine.size() > 1 ? os::IfMissing::await : os::IfMissing::refuse);
  }
  return sockets;
}

bool lacks_probe_port(const ArrayPart& part, const Schedule& schedule) {
  return std::ranges::any_of(
      Share::at(schedule.config, format_ip(part.probe_address.ip)).instances(schedule),
      [&](Instance node) { return schedule.address_of(node) == part.probe_address; });
}

std::vector<ProbeResult> probe_peers(const Schedule& schedule, const Share& share,
                                     const Keyring& keyring, Duration span) {
  Prober prober{schedule, share, keyring};
  for (auto left = span / probe_period; left > 0 && !os::termination_requested(); --left) {
    prober.send_probes();
    prober.listen_until(os::true_now() + probe_period);
  }
  return prober.results();
}

std::string peers_with(PeerStatus status, std::span<const ProbeResult> results) {
  std::vector<std::string> names;
  for (const ProbeResult& result : results) {
    if (result.status != status) continue;
    names.push_back(
        fmt::format("{} ({})", result.peer.name(), format_ip(result.peer.probe_address.ip)));
  }
  if (names.size() <= most_named) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span{names}.first(most_named), ", "),
                     names.size() - most_named);
}

std::string describe_mismatch(std::span<const ProbeResult> results) {
  if (const std::string old = peers_with(PeerStatus::earlier_release, results); !old.empty()) {
    return fmt::format(
        "this machine's build cannot serve beside the earlier release of {}; stop the whole site, "
        "install this release on every machine, and start them again",
        old);
  }
  if (const std::string build = peers_with(PeerStatus::other_build, results); !build.empty()) {
    return fmt::format(
        "this machine's build has no format in common with that of {}; install the same package on "
        "both",
        build);
  }
  std::string schedule = peers_with(PeerStatus::other_schedule, results);
  if (schedule.empty()) schedule = peers_with(PeerStatus::other_links, results);
  const std::string keys = peers_with(PeerStatus::other_keys, results);
  if (schedule.empty() && keys.empty()) return "";
  return fmt::format(
      "this machine's {}; give each machine its folder from the site's latest `tidal init`",
      schedule.empty() ? "keys differ from those of " + keys
                       : "config gives another schedule than that of " + schedule);
}

SiteMatch judge_site_match(std::span<const ProbeResult> results) {
  const std::size_t agreeing = machines_between(PeerStatus::agrees, PeerStatus::agrees, results);
  const PeerStatus weakest_mismatch =
      agreeing == 0 ? PeerStatus::other_links : PeerStatus::other_build;
  const std::size_t differing =
      machines_between(weakest_mismatch, PeerStatus::other_schedule, results);
  if (differing >= 2 && differing > agreeing) return SiteMatch::differs;
  return agreeing >= 2 ? SiteMatch::matches : SiteMatch::undecided;
}

ProbeResponder::ProbeResponder(const Schedule& schedule, const Share& share, Keyring keyring)
    : plan_(PlanVersion::of(schedule)), keyring_(std::move(keyring)) {
  for (const ArrayPart& part : parts_of(schedule, Share::entire(schedule.config))) {
    for (const Address each : schedule.on_each_network(part.probe_address))
      site_ips_.insert(each.ip);
  }
  for (const ArrayPart& part : parts_of(schedule, share)) {
    if (lacks_probe_port(part, schedule)) continue;
    for (const Address address : schedule.on_each_network(part.probe_address)) {
      threads_.emplace_back([this, address](const std::stop_token& stop) { serve(address, stop); });
    }
  }
}

void ProbeResponder::serve(Address address, const std::stop_token& stop) const {
  while (!stop.stop_requested()) {
    try {
      os::UdpSocket socket{address};
      // On a stop request, an empty datagram to the socket ends the wait.
      const std::stop_callback wake{stop, [&] { socket.send(address, {}); }};
      for (os::Inbox inbox; !stop.stop_requested(); socket.await(os::true_now() + longest_wait)) {
        for (const os::ReceivedDatagram& arrival : socket.receive(inbox)) reply(arrival, socket);
        os::sleep_until(os::true_now() + pause_after_inbox);
      }
    } catch (const InputError&) {
      os::sleep_until(os::true_now() + wait_for_port);
    }
  }
}

void ProbeResponder::reply(const os::ReceivedDatagram& arrival, const os::UdpSocket& socket) const {
  const auto message = decode<Signed<ProbeRequest>>(arrival.bytes);
  if (!message || message->body.kind != ProbeKind::request) return;
  const ProbeRequest& request = message->body;
  const LinkKeys* keys = keyring_.find(request.to, request.from);
  if (keys != nullptr && message->is_signed_with(*keys)) {
    const ProbeReply reply{.nonce = request.nonce,
                           .plan = plan_,
                           .formats = formats_to_tell(request.formats),
                           .held = os::true_now() - arrival.at};
    socket.send(request.reply_to, Encoded{Signed<ProbeReply>::with(*keys, reply)}.bytes());
  } else if (site_ips_.contains(request.reply_to.ip)) {
    const ProbeKind kind = keys != nullptr ? ProbeKind::reply : ProbeKind::no_such_link;
    socket.send(request.reply_to,
                Encoded{Signed<ProbeReply>{{kind, request.nonce, plan_}}}.bytes());
  }
}

}  // namespace tidal
