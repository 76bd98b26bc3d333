#include "os/shell/recording_store.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "os/scratch_folder.hpp"

namespace tidal::os {
namespace {

class RecordingTurbine final : public HostedTurbine {
 public:
  RecordingTurbine(std::optional<Recording> next, Recording& resumed)
      : HostedTurbine(7), next_(std::move(next)), resumed_(resumed) {}

  [[nodiscard]] SavedTurbine to_save() const override { return {}; }
  void confirm_saved(const TurbineDiskState& /*state*/) override {}
  [[nodiscard]] std::uint64_t energy_j() const override { return 0; }
  void shut_down() override {}
  void resume_recording(const Recording& stored) override { resumed_ = stored; }
  bool collect_recording(Recording& stored) override {
    if (next_) stored = *next_;
    return std::exchange(next_, std::nullopt).has_value();
  }

 private:
  std::optional<Recording> next_;
  Recording& resumed_;
};

TEST(RecordingStore, GivesEachRunWhatTheLastOneKeptUnlessThatIsDamaged) {
  const ScratchFolder folder;
  const auto run_and_keep = [&](std::optional<Recording> next) {
    Recording resumed;
    const std::array<std::unique_ptr<HostedTurbine>, 1> turbines{
        std::make_unique<RecordingTurbine>(std::move(next), resumed)};
    const RecordingStore store{folder.path(), turbines};
    return resumed.entries;
  };
  const Recording stop{{{.cycle = Cycle{5}}, {.cycle = Cycle{6}}}};
  EXPECT_TRUE(run_and_keep(stop).empty());
  EXPECT_EQ(run_and_keep(std::nullopt).at(1).cycle, Cycle{6});
  EXPECT_EQ(run_and_keep(Recording{}).size(), 2U);
  EXPECT_TRUE(run_and_keep(stop).empty());
  std::fstream{folder / "recordings/7"}.seekp(20).put('x');
  EXPECT_TRUE(run_and_keep(std::nullopt).empty());
}

}  // namespace
}  // namespace tidal::os
