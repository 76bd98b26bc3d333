// What the command line as a whole offers: help with examples, clear errors, and JSON.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "record/run_info.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using ::testing::HasSubstr;

TEST(EverySubcommand, GivesAnExampleInItsHelp) {
  const std::string help = run_tidal({"--help"});
  const std::regex subcommand{"\n  ([a-z]+) "};
  int seen = 0;
  for (std::sregex_iterator found{help.begin(), help.end(), subcommand}, end; found != end;
       ++found, ++seen) {
    EXPECT_THAT(run_tidal({found->str(1), "--help"}), HasSubstr("Example")) << found->str(1);
  }
  EXPECT_GT(seen, 15);
}

TEST(AMisspeltWord, IsNamedAlongWithTheHelpThatFits) {
  for (const auto& [words, message] : std::map<Arguments, std::string>{
           {{"stauts"}, "tidal: \"stauts\" is unknown; see `tidal --help`"},
           {{"token", "ad"}, "tidal: \"ad\" is unknown; see `tidal token --help`"}}) {
    EXPECT_THAT(run_tidal(words, 2), HasSubstr(message));
  }
}

TEST(TheLab, PrintsJsonWhenAskedTo) {
  const ScratchFolder folder;
  write_text(folder / "calm.toml",
             "name = 'calm'\nduration_s = 1\narray = { turbines = 1, hosts = 3 }");
  const auto json_of = [](Arguments arguments) {
    arguments.emplace_back("--json");
    const std::string output = run_tidal(arguments);
    return nlohmann::json::parse(output.substr(output.find('{')));  // after any progress on stderr
  };
  EXPECT_EQ(json_of({"sim", folder / "calm.toml", "--out", folder / "run"})["passed"], true);
  EXPECT_TRUE(remove(folder / "run/report.html"));
  EXPECT_EQ(json_of({"check", folder / "run"})["passed"], true);
  EXPECT_TRUE(exists(folder / "run/report.html"));
  EXPECT_EQ(json_of({"export", folder / "run"})["files_capped"], 0);
  EXPECT_EQ(json_of({"campaign", "--seeds", "1..2"})["seeds"], 2);
  EXPECT_EQ(json_of({"sweep"})["kill"].size(), 200);
}

}  // namespace
}  // namespace tidal
