// The decoder takes only what the encoder could have made, so equal values have equal bytes.
#include "fuzz/insider.hpp"
#include "fuzz/target.hpp"
#include "record/records.hpp"
#include "site/peer_probe.hpp"

namespace tidal::fuzz {
namespace {

template <typename T>
void round_trip(Bytes bytes) {
  const std::optional<T> value = decode<T>(bytes);
  ensure(!value || text_of(Encoded<T>{*value}.bytes()) == text_of(bytes), "two encodings");
}

}  // namespace

std::vector<Input> seeds() {
  std::array<Input, std::variant_size_v<Message>> kinds;
  for (const auto& script : scripts()) {
    Insider insider = Insider::running_with_deputies();
    for (const Action& action : script) {
      insider.perform(action, [&](const Rig::Frame& /*frame*/, const Message& message) {
        kinds.at(message.index()) = input_of(Encoded<Message>{message}.bytes());
      });
    }
  }
  std::vector<Input> inputs{kinds.begin(), kinds.end()};
  inputs.push_back(input_of(Encoded<Entry>{{.record = Requested{}}}.bytes()));
  return inputs;
}

std::size_t try_input(Bytes input) {
  round_trip<Message>(input);
  round_trip<Entry>(input);
  round_trip<Signed<ProbeRequest>>(input);
  round_trip<Signed<ProbeReply>>(input);
  return 1;
}

}  // namespace tidal::fuzz
