// An active host to which the plan gives no replica runs no node, and so sends no heartbeat. But it
// answers a peer probe, so a gateway probes such hosts to know whether they run.
//
// For that, every active host shares a key with each gateway, whatever the plan gives it. An answer
// must be signed with it, and echo a nonce that is new with each answer. A keyring from before
// format 13 lacks that key, and nothing is then known of the host.
#pragma once

#include <map>
#include <optional>

#include "core/wire/keys.hpp"
#include "os/sockets.hpp"
#include "site/machines.hpp"

namespace tidal {

// The active hosts to which the plan gives no replica.
Share idle_hosts_of(const Schedule& schedule);

// The host's end of that key's link.
constexpr Instance probed_end_of(HostId host) { return {NodeId::monitor(host)}; }

class IdleHostProber {
 public:
  // `own` are the gateway's addresses. A host counts as running for `lifetime` after each answer.
  IdleHostProber(const NetworkAddresses& own, Duration lifetime) : own_(own), lifetime_(lifetime) {}

  // `keys` are the gateway's own.
  void follow(const Schedule& schedule, const Keyring& keys, TrueTime now);

  // Never blocks. Call it many times in a `lifetime`.
  void poll(os::Inbox& inbox, TrueTime now);

  // Nothing for a host that is not probed, or that has not yet had its time to answer.
  [[nodiscard]] std::optional<bool> is_running(HostId host, TrueTime now) const;

 private:
  struct ProbedHost {
    NetworkAddresses addresses;
    std::uint64_t nonce = 0;
    TrueTime since;
    std::optional<TrueTime> answered;
    LinkKeys link{};
  };

  void receive(const os::ReceivedDatagram& arrival);

  NetworkAddresses own_;
  Duration lifetime_;
  std::map<HostId, ProbedHost> hosts_;
  std::vector<os::UdpSocket> sockets_;  // by network, and only while there is a host to probe
  TrueTime next_probes_;
};

}  // namespace tidal
