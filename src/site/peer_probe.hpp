// The roll call, by which a machine finds out whether it belongs with its peers, and how far away
// they are. Controllers drop a frame with a wrong key or schedule in silence, as they must, so it
// is their supervisors that tell each other.
//
// Every host, plant and gateway answers on the UDP port just below its first. A call is signed with
// the key of some link between the two, so the roll call has no keys of its own to look after.
// Which links there are depends on the plan, so a caller tries its links in turn until the other
// has one.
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

// Whether the config has given the part's roll call port to a node, which then keeps it.
bool lacks_probe_port(const ArrayPart& part, const Schedule& schedule);

// Which plan a machine runs. While a stage is handed out, machines are up to one step apart.
struct PlanVersion {
  Hash first_plan{};  // the fingerprint of the array before any stage
  std::uint16_t step = 0;

  static PlanVersion of(const Schedule& schedule);

  [[nodiscard]] bool works_with(PlanVersion other) const {
    return first_plan == other.first_plan && std::abs(step - other.step) <= 1;
  }
};

// Frames begin with 'T', so none of these can pass for one.
enum class ProbeKind : std::uint8_t {
  request = 'C',
  reply = 'A',
  no_such_link = 'N',  // an answer too: its plan has no link between those two instances
};
enum class Nonce : std::uint64_t {};

struct ProbeRequest {
  ProbeKind kind = ProbeKind::request;
  Nonce nonce{};
  Instance from;
  Instance to;
  Address reply_to;
  std::array<std::uint8_t, 3> padding{};  // so that no answer is longer than its call
};

struct ProbeReply {
  ProbeKind kind = ProbeKind::reply;
  Nonce nonce{};
  PlanVersion plan;
  Formats formats;
  Duration held{};  // from the call's arrival until this left
};
static_assert(max_encoded_bytes<ProbeReply>() <= max_encoded_bytes<ProbeRequest>());

// An answer without a tag says "I do not have your key", and proves nothing.
template <typename Body>
struct Signed {
  Body body;
  std::optional<Tag> tag;

  static Signed with(const LinkKeys& keys, const Body& body) {
    return {body, authenticate(keys.key, Encoded{body}.bytes())};
  }

  [[nodiscard]] bool is_by(const LinkKeys& keys) const {
    const Peer holder{.key = keys.key, .alternate_key = keys.alternate_key};
    return tag && holder.has_sealed(Encoded{body}.bytes(), *tag);
  }
};

// Calls the roll of a machine's peers, and judges whether the machine belongs with them.

// In rising order of weight, so that a signed answer outweighs one that anybody could have sent.
enum class PeerStatus : std::uint8_t {
  silent,
  other_links,  // says that it has another plan, and has none of the links that were tried
  other_keys,
  other_build,
  other_schedule,
  agrees,
};

// What was heard from a part that one of the caller's nodes has a link to.
struct ProbeResult {
  ArrayPart peer;
  PeerStatus status = PeerStatus::silent;
  std::vector<Duration> round_trips;  // less the time that the peer took to answer
  std::size_t lost_probes = 0;        // between two that were answered, so the peer was running
};

// Calls every peer of the share 25 times a second for `span`, or until the program is asked to end.
std::vector<ProbeResult> probe_peers(const Schedule& schedule, const Share& share,
                                     const Keyring& keyring, Duration span);

// "host 1 (10.0.1.2), plant 0 (10.0.9.1) and 37 more"; empty if none takes this stance.
std::string peers_with(PeerStatus status, std::span<const ProbeResult> probe_results);

// Who differs from this machine in what, and the remedy; empty if nobody does.
std::string describe_mismatch(std::span<const ProbeResult> probe_results);

enum class SiteMatch : std::uint8_t { undecided, matches, differs };

// It takes two machines to make a stranger, so one that is wrong itself drives nobody away. That
// keys differ cannot be proved, so the claim counts only from someone who has seen the call, and
// only while not one peer agrees: a machine so alone could command no turbine anyway.
SiteMatch judge_site_match(std::span<const ProbeResult> probe_results);

// Answers the roll call for the parts of a share, on threads of ordinary priority.
//
// It remembers nothing, answers at a bounded rate, and sends no more bytes than it was sent. A
// caller without a key learns only that it has none and which plan runs here, and only at an
// address that is in the config.

class ProbeResponder {
 public:
  // Never fails. While another process has a port, as a doctor may, this waits for it.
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
