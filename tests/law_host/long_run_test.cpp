// What a library keeps of its state while its turbine generates for longer than a tide.
#include "law_host/rig.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// Its only state is the number of its calls.
class CountingDiscon final : public Discon {
 public:
  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs) override {
    const float time_s = inputs[1].value;
    has_seen_time_stand |= ++calls > 1 && time_s <= last_time_s;
    last_time_s = time_s;
    answer(outputs, {0, 8'300});
    return {.is_heap_nearly_full = is_heap_nearly_full};
  }
  [[nodiscard]] Bytes state() const override {
    return calls > 0 && !leaked.empty() ? leaked
                                        : as_bytes(std::span{&calls, calls == 0 ? 0U : 1U});
  }
  bool restore(Bytes state) override {
    calls = 0;
    return state.empty();
  }

  int calls = 0;
  std::vector<std::byte> leaked;
  bool is_heap_nearly_full = false;
  float last_time_s = 0;
  bool has_seen_time_stand = false;
};

// A turbine whose flow never slackens. Its library may begin afresh only from a rotor at rest.
struct River {
  explicit River(Duration longest_run = longest_library_run) : law(library, 10ms, longest_run) {}

  void run_for(Duration span) {
    for (; span > 0ns; span -= 10ms) {
      const int calls_before = library.calls;
      loop.step([&](LawMemory&, const LawInput& input) { return law.step(input).actuation; });
      has_rested |= loop.rotor().speed_rad_s() < 1.1 * Ratings::braking_speed_rad_s;
      if (calls_before != 0 || library.calls == 0) continue;
      ASSERT_TRUE(std::exchange(has_rested, false)) << "it began afresh under load";
      ++beginnings;
    }
    EXPECT_FALSE(loop.latch().is_set());
  }

  // Sets the law's count of the calls and the library's, to spare the test the hours before.
  void skip_to(int calls) {
    const auto memory = law.memory();
    const auto bytes = as_bytes(std::span{&library.calls, 1});
    const auto count = std::search(memory.begin(), memory.end(), bytes.begin(), bytes.end());
    ASSERT_TRUE(count != memory.end());
    library.calls = calls;
    std::ranges::copy(bytes, count);
  }

  CountingDiscon library;
  LibraryLaw law;
  ClosedLoop loop{{SeaProfile::flood, 0.05, 1}};
  bool has_rested = true;
  int beginnings = 0;
};

// Thirty seconds stand for the nine hours.
TEST(ALongRun, CostsALibraryNoneOfItsStateWhileTheTurbineGenerates) {
  River river{30s};
  river.run_for(3min);
  EXPECT_EQ(river.beginnings, 1);
}

TEST(ALongRun, ParksTheTurbineOfALibraryThatWouldRunOutOfRoomAndStartsItAgain) {
  for (const bool is_heap : {false, true}) {
    River river{30s};
    river.library.is_heap_nearly_full = is_heap;
    river.library.leaked.resize(is_heap ? 0 : largest_library_state_bytes - 1'000);
    river.run_for(3min);
    EXPECT_GE(river.beginnings, 3);
  }
}

// A float tells one cycle of 10 ms from the next for 36.4 hours.
TEST(ALongRun, ParksTheTurbineOnceBeforeALibraryWouldSeeOneTimeTwice) {
  River river;
  river.run_for(1min);
  river.skip_to(static_cast<int>(35h / 10ms));
  river.run_for(50min);
  EXPECT_EQ(river.beginnings, 1);
  river.run_for(50min);
  EXPECT_EQ(river.beginnings, 2);
  EXPECT_FALSE(river.library.has_seen_time_stand);
  EXPECT_GT(river.loop.rotor().power_w(), 100'000);  // by now the flood is waning
}

}  // namespace
}  // namespace tidal::law
