#include "law/trial.hpp"

#include "law_host/rig.hpp"

namespace tidal::law {
namespace {

using testing::HasSubstr;

// No test depends on this machine's speed: only a library that dawdles has a limit that matters.
const LibraryTrialOptions brief{.host = host_options, .step_limit = 20ms, .case_length = 60s};

std::string verdict_on(const std::string& quirk, const LibraryTrialOptions& options = brief) {
  const InputFolder folder;
  return trial_text("it", try_library(quirky_library, folder.with_quirk(quirk), options));
}

TEST(LibraryTrial, PassesTheExample) {
  const std::string text = trial_text("it", try_library(example_library, example_settings, brief));
  EXPECT_THAT(text, HasSubstr("it passes"));
  EXPECT_THAT(text, HasSubstr("libm.so.6"));
}

TEST(LibraryTrial, GivesTheSameDigestsWhenThisProcessorsFmaIsMasked) {
  const std::string plain = verdict_on("keeps_addresses");
  setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2", 1);
  const std::string masked = verdict_on("keeps_addresses");
  unsetenv("GLIBC_TUNABLES");
  ASSERT_THAT(plain, HasSubstr("it passes"));
  EXPECT_THAT(masked, testing::StartsWith(plain.substr(0, plain.find("it passes"))));
}

TEST(LibraryTrial, RefusesALibraryThatIsNotDeterministic) {
  EXPECT_THAT(verdict_on("reads_the_tsc"), HasSubstr("not deterministic: two processes"));
}

TEST(LibraryTrial, RefusesALibraryThatDependsOnTheProcessor) {
  const std::string text = verdict_on("asks_the_processor");
  if (text.find("cannot pose as another processor") != std::string::npos) {
    GTEST_SKIP() << "this machine cannot trap the CPUID instruction";
  }
  EXPECT_THAT(text, HasSubstr("depend on the processor's features"));
}

TEST(LibraryTrial, RefusesALibraryWithStateThatNoCheckpointHolds) {
  EXPECT_THAT(verdict_on("counts_in_h_errno"), HasSubstr("not restorable"));
}

// Its one long step is 200,000 dependent multiplications, which no processor does in 50 us.
TEST(LibraryTrial, RefusesALibraryThatIsSlowOnce) {
  EXPECT_THAT(verdict_on("dawdles", {host_options}), HasSubstr("too slow: a step took"));
}

TEST(LibraryTrial, RefusesALibraryThatHangsOrIsTooLargeOrLeaks) {
  EXPECT_THAT(verdict_on("hangs"), HasSubstr("too slow: a call did not return"));
  EXPECT_THAT(verdict_on("grows"), HasSubstr("too large"));
  EXPECT_THAT(verdict_on("leaks_slowly"), HasSubstr("it leaks"));
}

// A word in 60 ms takes eight minutes to fill 64 KiB.
TEST(LibraryTrial, RunsOnUntilAGrowingStateSettlesOrOutgrowsItsRoom) {
  EXPECT_THAT(verdict_on("fills_a_ring 9000"), HasSubstr("its state is too large"));
  EXPECT_THAT(verdict_on("fills_a_ring 2000"), HasSubstr("it passes"));
}

TEST(LibraryTrial, RefusesALeakThatOnlyItsLongRunShows) {
  EXPECT_THAT(verdict_on("leaks_every_minute 1500000"), HasSubstr("it may leak"));
  EXPECT_THAT(verdict_on("leaks_every_minute 300000"), HasSubstr("it may leak"));
}

TEST(LibraryTrial, JudgesEveryStepOfItsLongRun) {
  EXPECT_THAT(verdict_on("rarely_reads_the_tsc"), HasSubstr("long run, it is not deterministic"));
  EXPECT_THAT(
      verdict_on("rarely_dawdles", {.host = host_options, .step_limit = 1ms, .case_length = 60s}),
      HasSubstr("long run, it is too slow"));
}

TEST(LibraryTrial, NamesTheFilesThatWereAskedForInVain) {
  EXPECT_THAT(verdict_on("may_read floor.txt"), HasSubstr("lacks   floor.txt"));
}

TEST(LibraryTrial, RefusesALibraryThatDoesNotControl) {
  EXPECT_THAT(verdict_on("never_pitches"), HasSubstr("does not hold the rotor's speed"));
  EXPECT_THAT(verdict_on("always_feathers"), HasSubstr("it shut the turbine down"));
  EXPECT_THAT(verdict_on("hardly_loads"), HasSubstr("less than half"));
}

// NREL's ROSCO, unchanged, with its settings for the simulated turbine.
struct Rosco : testing::Test {
  void SetUp() override {
    if (!fs::exists(library)) {
      GTEST_SKIP() << "ROSCO is not installed; with micromamba, run scripts/install-rosco";
    }
    fs::copy(settings / "MHK_RM1_Cp_Ct_Cq.txt", folder.path);
  }

  // Each of these settings is one digit, at the start of its line.
  [[nodiscard]] fs::path input_with(const std::map<std::string, char>& changes) const {
    std::string text = text_in(settings / "MHK_RM1_DISCON.IN");
    for (const auto& [name, digit] : changes)
      text[text.rfind('\n', text.find("! " + name)) + 1] = digit;
    return folder.write("DISCON.IN", text);
  }

  fs::path library = TIDAL_SOURCE_DIR "/build/rosco/lib/libdiscon.so";
  fs::path settings =
      TIDAL_SOURCE_DIR "/build/rosco/etc/conda/test-files/rosco/1/Examples/Test_Cases/MHK_RM1";
  InputFolder folder;
};

TEST_F(Rosco, PassesTheTrial) {
  const LibraryTrial trial = try_library(library, input_with({{"LoggingLevel", '0'}}), brief);
  EXPECT_EQ(trial.refusal, std::nullopt);
  EXPECT_LT(trial.largest_checkpoint_bytes, largest_checkpoint_bytes / 10);
}

TEST_F(Rosco, ContinuesInAnotherProcessEvenWhileItLogs) {
  const LawFiles files = gather_files(library, input_with({}), host_options);
  HostedLaw first{files};
  HostedLaw joiner{files};
  ASSERT_EQ(run(first.law, 0, 1'500).cause, "");
  ASSERT_TRUE(joiner.law.restore(checkpoint_of(first.law)));
  expect_same_steps(first.law, joiner.law, 1'500, 3'000);
}

// Only its estimator of the flow reads the table.
TEST_F(Rosco, IsGivenItsTableOrSaysThatItLacksIt) {
  const LawFiles files = gather_files(library, input_with({{"WE_Mode", '2'}}), host_options);
  EXPECT_EQ(files.inputs().back().name, "MHK_RM1_Cp_Ct_Cq.txt");
  fs::remove(folder.path / "MHK_RM1_Cp_Ct_Cq.txt");
  EXPECT_THAT(try_library(library, input_with({{"WE_Mode", '2'}}), brief).refusal.value_or(""),
              HasSubstr("MHK_RM1_Cp_Ct_Cq.txt, and can read only"));
}

}  // namespace
}  // namespace tidal::law
