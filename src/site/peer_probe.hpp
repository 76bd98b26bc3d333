// The peer probe, by which a machine finds out whether its keys, config and build match those of
// its peers, and measures the round trip to them. Controllers must silently drop a frame with a
// wrong key or schedule, so only their supervisors can explain such a mismatch.
//
// Every host, plant and gateway answers probes on the UDP port just below its first. A request is
// signed with the key of some link between the two machines, so the probe needs no keys of its own.
// The set of links depends on the plan, so a prober tries its links in turn until it finds one that
// the peer has too. A host with no replica is probed as in idle_hosts.hpp.
#pragma once

#include <cstdlib>
#include <set>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "core/wire/build.hpp"
#include "core/wire/keys.hpp"
#include "os/sockets.hpp"
#include "site/machines.hpp"

namespace tidal {

// Whether the config assigns the part's probe port to a node. Such a part is not probed.
bool lacks_probe_port(const ArrayPart& part, const Schedule& schedule);

// A socket on each network of the machine, at any free port. Throws InputError if the machine lacks
// its only address.
std::vector<os::UdpSocket> probing_sockets(const NetworkAddresses& machine);

// Which plan a machine runs. While a stage is rolled out, machines may be one step apart.
struct PlanVersion {
  Hash first_plan{};  // the fingerprint of the array before any stage
  std::uint16_t step = 0;

  static PlanVersion of(const Schedule& schedule);

  [[nodiscard]] bool works_with(PlanVersion other) const {
    return first_plan == other.first_plan && std::abs(step - other.step) <= 1;
  }
};

// Protocol frames begin with 'T', so none of these can be mistaken for one.
enum class ProbeKind : std::uint8_t {
  request = 'C',
  reply = 'A',
  no_such_link = 'N',  // a reply: the responder's plan has no link between those instances
};
enum class Nonce : std::uint64_t {};

struct ProbeRequest {
  ProbeKind kind = ProbeKind::request;
  Nonce nonce{};
  Instance from;
  Instance to;
  Address reply_to;
  Formats formats;                        // of the sender; zero from a build before format 12
  std::array<std::uint8_t, 2> padding{};  // so that no reply is longer than its request
};

struct ProbeReply {
  ProbeKind kind = ProbeKind::reply;
  Nonce nonce{};
  PlanVersion plan;
  Formats formats;
  Duration held{};  // from the request's arrival until this reply left
};
static_assert(max_encoded_bytes<ProbeReply>() <= max_encoded_bytes<ProbeRequest>());

// A reply without a valid tag means "I do not have your key". Anybody could have sent it.
template <typename Body>
struct Signed {
  Body body;
  std::optional<Tag> tag;

  static Signed with(const LinkKeys& keys, const Body& body) {
    return {body, authenticate(keys.key, Encoded{body}.bytes())};
  }

  [[nodiscard]] bool is_signed_with(const LinkKeys& keys) const {
    const Peer holder{.key = keys.key, .alternate_key = keys.alternate_key};
    return tag && holder.has_sealed(Encoded{body}.bytes(), *tag);
  }
};

// In rising order of precedence, so that a signed reply overrides one that could be forged.
enum class PeerStatus : std::uint8_t {
  silent,
  other_links,  // claims another plan, and has none of the links that were tried
  other_keys,
  other_build,
  earlier_release,  // from before the first format, so only a planned stop leaves it
  other_schedule,
  agrees,
};

// The result of probing one part that this machine has a link to.
struct ProbeResult {
  ArrayPart peer;
  PeerStatus status = PeerStatus::silent;
  std::vector<Duration> round_trips;  // excluding the time that the peer took to reply
  std::size_t lost_probes = 0;        // counted only between two replies, when the peer was running
  std::optional<NetworkIndex> silent_network{};  // if it answered only on the other
};

// Probes every peer of the share 25 times a second for `span`, or until termination is requested.
std::vector<ProbeResult> probe_peers(const Schedule& schedule, const Share& share,
                                     const Keyring& keyring, Duration span);

// Such as "host 1 (10.0.1.2), plant 0 (10.0.9.1) and 37 more". Empty if no peer has this status.
std::string peers_with(PeerStatus status, std::span<const ProbeResult> results);

// Says which peers differ from this machine, in what, and the remedy. Empty if none does.
std::string describe_mismatch(std::span<const ProbeResult> results);

enum class SiteMatch : std::uint8_t { undecided, matches, differs };

// A machine `differs` from its site only if at least two other machines disagree with it, and more
// disagree than agree. So one misconfigured machine cannot keep others from starting. A claim that
// keys differ cannot be authenticated. It counts only if it echoes the request's nonce, and only
// while no peer agrees, in which case this machine could command no turbine anyway.
SiteMatch judge_site_match(std::span<const ProbeResult> results);

// Answers probes for the parts of a share, on threads of ordinary priority. It cannot be abused for
// amplification: it keeps no state, replies at a bounded rate, and sends no more bytes than it got.
// A prober without the key learns only that, and which plan runs here, and only if its address is
// in the config.
class ProbeResponder {
 public:
  // Never fails. If another process, such as `tidal doctor`, holds a port, the responder waits for
  // it.
  ProbeResponder(const Schedule& schedule, const Share& share, Keyring keyring);

 private:
  void serve(Address address, const std::stop_token& stop) const;
  void reply(const os::ReceivedDatagram& arrival, const os::UdpSocket& socket) const;

  PlanVersion plan_;
  Keyring keyring_;
  std::set<std::uint32_t> site_ips_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal
