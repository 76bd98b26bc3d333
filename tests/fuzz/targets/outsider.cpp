// Without a key, nothing gets in and nothing changes. The outsider has recorded all the traffic
// since the cold start, and may replay, alter and splice it.
#include <set>

#include "fuzz/insider.hpp"
#include "fuzz/target.hpp"

namespace tidal::fuzz {
namespace {

constexpr Duration cycle = Timing{}.cycle;
constexpr std::size_t frames_per_seed = 24;

struct Scene {
  Insider insider;
  std::vector<Packet> recorded;  // the first of each kind on each link, and then the very last
};

// Ends late in a cycle, when no frame is in flight: the outsider could legitimately deliver such a
// frame.
const Scene& scene() {
  static const Scene played = [] {
    Scene made;
    std::set<std::tuple<NodeId, NodeId, std::size_t>> kinds;
    const Insider::FrameObserver record = [&](const Rig::Frame& frame, const Message& message) {
      if (kinds.emplace(frame.from, frame.to, message.index()).second) {
        made.recorded.push_back(frame.bytes);
      }
    };
    made.insider.run(Insider::running().now() - made.insider.now(), record);
    for (const Action& action : {Action{Change{.run = false}}, Action{Restart{0}}}) {
      made.insider.perform(action, record);
      made.insider.run(20 * cycle, record);
    }
    kinds.clear();
    made.insider.run(cycle * 3 / 2, record);
    return made;
  }();
  return played;
}

Hash future_of(Insider& insider) {
  insider.run(cycle);
  return insider.rig().history();
}

}  // namespace

// Each piece is the receiver's index and a datagram.
std::vector<Input> seeds() {
  std::vector<Input> inputs;
  std::size_t count = 0;
  for (const Packet& packet : scene().recorded) {
    if (count++ % frames_per_seed == 0) inputs.emplace_back();
    inputs.back().push_back(std::byte{value_in<Header>(packet).to.index});
    append_piece(inputs.back(), packet);
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  static const Hash undisturbed = [] {
    Insider alone = scene().insider;
    return future_of(alone);
  }();

  Insider attacked = scene().insider;
  std::size_t frames = 0;
  for (const Bytes piece : pieces_of(input)) {
    if (piece.empty()) continue;
    const auto to =
        static_cast<ReplicaIndex>(std::to_integer<int>(piece[0]) % (gateway_node_index + 1));
    attacked.deliver(to, input_of(piece.subspan(1)));  // a copy, so that ASan sees where it ends
    ++frames;
  }
  ensure(attacked.delivered() == scene().insider.delivered(), "an outsider's frame got in");
  ensure(future_of(attacked) == undisturbed, "an outsider changed what the unit did next");
  return frames;
}

}  // namespace tidal::fuzz
