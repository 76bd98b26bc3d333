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
#include <string>
#include <vector>

#include "os/supervisor/launch.hpp"

namespace tidal::os {

// One [[host]], [[plant]] or [[gateway]] of the config.
struct Part {
  std::string kind;
  std::uint16_t number = 0;
  Address roll_call;
  std::vector<Instance> nodes;  // those that always run; on a spare, only its monitor

  [[nodiscard]] bool is_gateway() const { return kind == "gateway"; }
  [[nodiscard]] std::string name() const;  // "host 7"
};

std::vector<Part> parts_of(const Schedule& schedule, const Share& share);

// Whether the config has given the part's roll call port to a node, which then keeps it.
bool lacks_its_port(const Part& part, const Schedule& schedule);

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
enum class RollCallKind : std::uint8_t {
  call = 'C',
  answer = 'A',
  no_such_link = 'N',  // an answer too: its plan has no link between those two instances
};
enum class Nonce : std::uint64_t {};

struct RollCall {
  RollCallKind kind = RollCallKind::call;
  Nonce nonce{};
  Instance from;
  Instance to;
  Address reply_to;
  std::array<std::uint8_t, 3> padding{};  // so that no answer is longer than its call
};

struct RollAnswer {
  RollCallKind kind = RollCallKind::answer;
  Nonce nonce{};
  PlanVersion plan;
  Formats formats;
  Duration held{};  // from the call's arrival until this left
};
static_assert(max_encoded_bytes<RollAnswer>() <= max_encoded_bytes<RollCall>());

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

}  // namespace tidal::os
