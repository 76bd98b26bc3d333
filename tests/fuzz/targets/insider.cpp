// Authentic frames that say anything, at any moment, crash no replica, turbine or gateway.
#include <set>
#include <tuple>

#include "fuzz/insider.hpp"
#include "fuzz/target.hpp"

namespace tidal::fuzz {
namespace {

Input input_of(const std::vector<Action>& actions) {
  Input input;
  for (const Action& action : actions) append_value(input, action);
  return input;
}

// Adds the script with a copy of a genuine frame sent just ahead of that frame, once for each kind
// of message on each link. The copy is valid in every field, so a mutation of one field reaches
// deep into the code.
void add_copies(const std::vector<Action>& script, std::vector<Input>& inputs) {
  std::set<std::tuple<NodeId, NodeId, std::size_t>> kinds;
  Insider insider = Insider::running_with_deputies();
  for (std::size_t place = 0; place < script.size(); ++place) {
    const LocalTime began = insider.now();
    insider.perform(script[place], [&](const Rig::Frame& frame, const Message& message) {
      if (!kinds.emplace(frame.from, frame.to, message.index()).second) return;
      std::vector<Action> actions{script.begin(),
                                  script.begin() + static_cast<std::ptrdiff_t>(place)};
      actions.emplace_back(Wait{static_cast<std::uint16_t>((insider.now() - began) / 1us)});
      actions.emplace_back(Forge{
          .from = frame.from, .to = frame.to.index, .head = frame.head(), .message = message});
      inputs.push_back(input_of(actions));
    });
  }
}

}  // namespace

std::vector<Input> seeds() {
  std::vector<Input> inputs;
  for (const auto& script : scripts()) {
    inputs.push_back(input_of(script));
    add_copies(script, inputs);
  }
  for (const Duration ahead : {Duration{1s}, Duration::max() / 5}) {
    for (const ReplicaIndex to : {ReplicaIndex{1}, turbine_node_index})
      inputs.push_back(input_of(clock_attack(to, ahead)));
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  std::vector<Action> actions;
  for (const Bytes piece : pieces_of(input)) actions.push_back(value_in<Action>(piece));
  return play(actions);
}

}  // namespace tidal::fuzz
