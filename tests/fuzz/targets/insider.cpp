// Authentic frames that say anything, at any moment, crash no replica, turbine or gateway.
#include <set>
#include <tuple>

#include "fuzz/insider.hpp"
#include "fuzz/target.hpp"

namespace tidal::fuzz {
namespace {

Input input_of(const std::vector<Move>& moves) {
  Input input;
  for (const Move& move : moves) append_value(input, move);
  return input;
}

// The story with a copy of a genuine frame sent just ahead of it, once for each kind of message on
// each link. The copy is right in every field, so a mutation of one field gets deep.
void add_echoes(const std::vector<Move>& story, std::vector<Input>& inputs) {
  std::set<std::tuple<NodeId, NodeId, std::size_t>> kinds;
  Insider insider = Insider::running_with_deputies();
  for (std::size_t place = 0; place < story.size(); ++place) {
    const LocalTime began = insider.now();
    insider.make(story[place], [&](const Rig::Frame& frame, const Message& message) {
      if (!kinds.emplace(frame.from, frame.to, message.index()).second) return;
      std::vector<Move> moves{story.begin(), story.begin() + static_cast<std::ptrdiff_t>(place)};
      moves.emplace_back(Wait{static_cast<std::uint16_t>((insider.now() - began) / 1us)});
      moves.emplace_back(Forge{.from = frame.from, .to = frame.to.index, .message = message});
      inputs.push_back(input_of(moves));
    });
  }
}

}  // namespace

std::vector<Input> seeds() {
  std::vector<Input> inputs;
  for (const auto& story : stories()) {
    inputs.push_back(input_of(story));
    add_echoes(story, inputs);
  }
  for (const Duration ahead : {Duration{1s}, Duration::max() / 5}) {
    for (const ReplicaIndex to : {ReplicaIndex{1}, turbine_node_index})
      inputs.push_back(input_of(clock_plot(to, ahead)));
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  std::vector<Move> moves;
  for (const Bytes piece : pieces_of(input)) moves.push_back(value_in<Move>(piece));
  return play(moves);
}

}  // namespace tidal::fuzz
