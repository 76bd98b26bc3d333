#include "site/idle_hosts.hpp"

#include "site/peer_probe.hpp"

namespace tidal {
namespace {

constexpr int probes_per_lifetime = 8;

}  // namespace

Share idle_hosts_of(const Schedule& schedule) {
  Share idle{schedule.config.hosts_that_are(HostRole::active)};
  std::erase_if(idle.hosts, [&](HostId host) { return !schedule.replicas_on(host).empty(); });
  return idle;
}

void IdleHostProber::follow(const Schedule& schedule, const Keyring& keys, TrueTime now) {
  const std::map<HostId, ProbedHost> before = std::exchange(hosts_, {});
  for (const ArrayPart& part : parts_of(schedule, idle_hosts_of(schedule))) {
    const auto link = std::ranges::find(keys.links, probed_end_of(part.number), &LinkKeys::peer);
    if (lacks_probe_port(part, schedule) || link == keys.links.end()) continue;
    const auto known = before.find(part.number);
    const NetworkAddresses addresses = schedule.on_each_network(part.probe_address);
    hosts_[part.number] =
        known != before.end() && std::ranges::equal(known->second.addresses, addresses)
            ? known->second
            : ProbedHost{addresses, os::random_bits(), now};
    hosts_[part.number].link = *link;
  }
  if (hosts_.empty()) sockets_.clear();
}

void IdleHostProber::poll(os::Inbox& inbox, TrueTime now) {
  for (os::UdpSocket& socket : sockets_) {
    for (const os::ReceivedDatagram& arrival : socket.receive(inbox)) receive(arrival);
  }
  if (hosts_.empty() || now < next_probes_) return;
  next_probes_ = now + lifetime_ / probes_per_lifetime;
  try {
    if (sockets_.empty()) sockets_ = probing_sockets(own_);
  } catch (const InputError&) {
    return;  // as if the probes were lost
  }
  for (const auto& [number, host] : hosts_) {
    for (std::size_t network = 0; network < std::min(own_.size(), host.addresses.size());
         ++network) {
      const LinkKeys& link = host.link;
      const ProbeRequest request{.nonce = Nonce{host.nonce},
                                 .from = link.self,
                                 .to = link.peer,
                                 .reply_to = sockets_[network].address()};
      sockets_[network].send(host.addresses[network],
                             Encoded{Signed<ProbeRequest>::with(link, request)}.bytes());
    }
  }
}

void IdleHostProber::receive(const os::ReceivedDatagram& arrival) {
  const auto reply = decode<Signed<ProbeReply>>(arrival.bytes);
  if (!reply || reply->body.kind == ProbeKind::request) return;
  for (auto& [number, host] : hosts_) {
    if (reply->body.nonce != Nonce{host.nonce} || !reply->is_signed_with(host.link)) continue;
    host.answered = arrival.at;
    host.nonce = os::random_bits();
  }
}

std::optional<bool> IdleHostProber::is_running(HostId host, TrueTime now) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return std::nullopt;
  const ProbedHost& probed = found->second;
  if (now - probed.answered.value_or(probed.since) >= lifetime_) return false;
  return probed.answered ? std::optional{true} : std::nullopt;
}

}  // namespace tidal
