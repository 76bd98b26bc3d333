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
    for (DisconRecord& output : outputs) output.value = 0;
    return {};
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
  float last_time_s = 0;
  bool has_seen_time_stand = false;
};

int calls_remembered(Duration longest_run, std::size_t leaked_bytes = 0) {
  CountingDiscon library;
  library.leaked.resize(leaked_bytes);
  LibraryLaw law{library, 10ms, longest_run};
  ClosedLoop loop{{SeaProfile::flood, 0.05, 1}};
  for (Duration left = 90s; left > 0ns; left -= 10ms) {
    loop.step([&](LawMemory&, const LawInput& input) { return law.step(input).actuation; });
  }
  return library.calls;
}

// Seven seconds stand for the nine hours.
TEST(ALongRun, CostsALibraryNoneOfItsStateWhileTheTurbineGenerates) {
  EXPECT_EQ(calls_remembered(7s), calls_remembered(longest_library_run));
}

TEST(ALongRun, BlanksALibraryThatWouldRunOutOfRoom) {
  EXPECT_LE(calls_remembered(7s, largest_library_state_bytes - 1'000), 700);
}

// A float tells one cycle of 10 ms from the next for 36.4 hours.
constexpr int resolved_calls = 13'107'200;

// Sets the law's count of calls to just short of that, and goes on past it.
CountingDiscon past_the_floats_reach() {
  CountingDiscon library;
  LibraryLaw law{library, 10ms};
  const auto run_for = [&](int steps) {
    for (int step = 0; step < steps; ++step) {
      LawInput input = reading(step);
      input.format = 13;
      law.step(input);
    }
  };
  run_for(1'234);
  const auto memory = law.memory();
  const auto calls = as_bytes(std::span{&library.calls, 1});
  const auto count = std::search(memory.begin(), memory.end(), calls.begin(), calls.end());
  EXPECT_TRUE(count != memory.end());
  library.calls = resolved_calls - 1'000;
  if (count != memory.end()) std::ranges::copy(calls, count);
  run_for(2'000);
  return library;
}

TEST(ALongRun, NeverShowsALibraryOneTimeTwice) {
  const CountingDiscon library = past_the_floats_reach();
  EXPECT_NEAR(library.calls, 1'000, 2);
  EXPECT_FALSE(library.has_seen_time_stand);
}

TEST(ALongRun, DISABLED_CostsALibraryNoStateEvenInARiver) {
  EXPECT_GT(past_the_floats_reach().calls, resolved_calls);
}

}  // namespace
}  // namespace tidal::law
