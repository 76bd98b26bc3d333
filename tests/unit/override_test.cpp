// An engineer's word is given on what a gateway has heard, and a replica may know better.
#include <gtest/gtest.h>

#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr Revision older{1};
constexpr Revision newer{2};

// Seat 0 missed the newer setpoint and seat 1 has lost it. Both have restarted, and seat 0 has the
// word to form from the older. Seats 1 and 2 are unheard for now.
class AnOverride : public testing::Test {
 protected:
  AnOverride() {
    const Version seen = unit.gateway().view().turbine(Rig::unit, unit.now()).newest.version;
    play({Mute{0}, Restart{0}}, 100ms);
    play({Change{.power_limit_w = 300'000}}, 100ms);
    EXPECT_EQ(unit.rig().last_obeyed().revision, newer);
    play({Mute{2}, Mute{0}, Restart{.index = 1, .keeps_disk = false}}, 500ms);
    play({Forge{.from = Insider::gateway_id, .message = ForceColdStart{seen}}, Mute{1}}, 0ms);
  }

  void play(std::initializer_list<Action> actions, Duration then) {
    for (const Action& action : actions) unit.perform(action);
    unit.run(then, [this](const Rig::Frame& /*frame*/, const Message& message) {
      const auto* proposal = std::get_if<Proposal>(&message);
      if (proposal != nullptr && is_initial(proposal->base)) {
        formed_from = proposal->base.setpoint_state.version.revision;
      }
    });
  }

  Insider unit = Insider::running();
  std::optional<Revision> formed_from;
};

TEST_F(AnOverride, FormsAUnitFromTwoDisks) {
  play({}, 50ms);
  play({Mute{1}}, 100ms);
  EXPECT_EQ(formed_from, older);
}

TEST_F(AnOverride, IsVoidOnceTheMissingReplicaHasOfferedSomethingNewer) {
  play({Mute{2}}, 20ms);
  play({Mute{2}, Mute{1}}, 100ms);
  EXPECT_EQ(formed_from, std::nullopt);
  play({Mute{2}}, 100ms);
  EXPECT_EQ(formed_from, newer);
}

}  // namespace
}  // namespace tidal::fuzz
