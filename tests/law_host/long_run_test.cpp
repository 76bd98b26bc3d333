// The open bug LISTED-17. tests/open_bugs/run runs this, and expects it to fail.
#include "law_host/rig.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// Its only state is the number of its calls.
class CountingDiscon final : public Discon {
 public:
  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> /*inputs*/,
                     std::span<DisconRecord> outputs) override {
    ++calls;
    for (DisconRecord& output : outputs) output.value = 0;
    return {};
  }
  [[nodiscard]] Bytes state() const override {
    return as_bytes(std::span{&calls, calls == 0 ? 0U : 1U});
  }
  bool restore(Bytes state) override {
    calls = 0;
    return state.empty();
  }

  int calls = 0;
};

int calls_remembered(Duration longest_run) {
  CountingDiscon library;
  LibraryLaw law{library, 10ms, longest_run};
  ClosedLoop loop{{SeaProfile::flood, 0.05, 1}};
  for (Duration left = 90s; left > 0ns; left -= 10ms) {
    loop.step([&](LawMemory&, const LawInput& input) { return law.step(input).actuation; });
  }
  return library.calls;
}

// Seven seconds stand for the nine hours.
TEST(ALongRun, DISABLED_CostsALibraryNoneOfItsStateWhileTheTurbineGenerates) {
  EXPECT_EQ(calls_remembered(7s), calls_remembered(longest_library_run));
}

}  // namespace
}  // namespace tidal::law
