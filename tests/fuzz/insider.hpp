// A running unit and a gateway, on a network whose attacker holds every key.
//
// Tidal does not tolerate Byzantine nodes, but no frame may crash a node: the same frame would
// crash all three replicas. An insider makes frames that pass every check of a node's links and
// have any content at all. It spreads out the genuine sequence numbers to leave room for its own.
#pragma once

#include <map>

#include "gateway/link/gateway.hpp"
#include "rig/rig.hpp"

namespace tidal::fuzz {

// A forged frame. By default its sequence number and time stamps are as valid as the real sender's.
struct Forge {
  NodeId from;
  ReplicaIndex to = 0;
  bool fixes_proof = true;  // a digest or a wrapped key: no fuzzer could guess them
  ClockState clock_state = ClockState::synchronized;
  Duration clock_ahead{};
  Duration held_longer{};
  std::optional<Incarnation> incarnation;
  std::optional<std::uint64_t> sequence;
  std::optional<std::uint64_t> echoed_sequence;
  std::optional<RowHead> head;
  bool is_challenge = false;  // if so, it has no row
  Message message = TimeOnly{};
};

struct Wait {
  std::uint16_t span_us = 0;
};

struct Mute {
  ReplicaIndex index = 0;  // a second Mute of the same node undoes the first
};

struct Restart {
  ReplicaIndex index = 0;
  bool keeps_disk = true;
};

// Each replica seems to ask for a new run, which takes too long to come about by itself.
struct GiveUpRun {};

// A Change is an operator's, through the gateway. A Note is sealed, and added to a copy of each
// replica's last vote, so it enters the log if that cycle is still open.
using Action = std::variant<Wait, Forge, Mute, Restart, Change, Note, GiveUpRun>;

class Insider {
 public:
  // Called with each genuine frame as it is passed on.
  using FrameObserver = std::function<void(const Rig::Frame&, const Message&)>;

  static constexpr NodeId gateway_id = NodeId::gateway(0);

  // Starts cold. Most callers would rather copy `running()`.
  explicit Insider(int horizon_cycles = 0, Laws laws = Rig::shipped_laws());

  // Has just begun a cycle, with the turbine commanded and a setpoint saved.
  static const Insider& running();
  static const Insider& running_with_deputies();

  void perform(const Action& action, const FrameObserver& observer = {});
  // The observer also sees the frames that `network` then loses.
  void run(Duration span, const FrameObserver& observer = {},
           const Rig::Network& network = Rig::delivers);
  void tell_replicas(const Message& message);  // as the gateway
  void deliver(ReplicaIndex to, Bytes bytes);
  void upgrade(ReplicaIndex index, Laws laws) { rig_.restart(index, true, laws); }
  void stall(ReplicaIndex index, Duration span) { rig_.stall(index, span); }

  Rig& rig() { return rig_; }
  [[nodiscard]] const Rig& rig() const { return rig_; }
  gateway::Gateway& gateway() { return gateway_; }
  [[nodiscard]] const gateway::Gateway& gateway() const { return gateway_; }
  [[nodiscard]] LocalTime now() const { return LocalTime{rig_.now().time_since_epoch()}; }
  [[nodiscard]] std::uint64_t delivered() const;
  [[nodiscard]] std::size_t forged() const { return forged_; }

 private:
  // One direction.
  struct Link {
    LinkKey key{};
    Header last;   // as its sender wrote it
    RowHead head;  // of its last row
    Format format = newest_format;
    LocalTime sent;
    std::uint64_t forged = 0;  // since then
  };

  static Insider started(int horizon_cycles);
  void mend_proof(Message& message, NodeId from, NodeId to) const;
  void overhear(const Rig::Frame& frame, const Message& message);
  void forge(const Note& note);
  bool pass_on(Rig::Frame& frame, const FrameObserver& observer);
  void serve_gateway(const FrameObserver& observer);
  void forge(const Forge& forgery);

  Rig rig_;
  gateway::Gateway gateway_;
  std::map<std::pair<NodeId, NodeId>, Link> links_;
  std::array<bool, gateway_node_index + 1> muted_{};
  std::array<Vote, replicas_per_unit> last_votes_;
  std::map<Hash, NoteKey> offered_keys_;  // by the digest of their base
  NoteKey note_key_{};                    // of the present run
  std::size_t forged_ = 0;
};

// Performs the actions on a unit with deputies, lets their effects play out, and reads the
// gateway's status. Returns how many frames were forged.
std::size_t play(const std::vector<Action>& actions);

// Together, these short scripts make the nodes send every kind of message about the log.
std::vector<std::vector<Action>> scripts();

// A node restarts, and all its peers agree that the time is far ahead, and then as far behind.
std::vector<Action> clock_attack(ReplicaIndex victim, Duration ahead);

}  // namespace tidal::fuzz
