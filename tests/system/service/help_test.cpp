// That the commands of the lab print JSON. tests/cli has the help, and the other rules for all
// commands.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "record/run_info.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

TEST(TheLab, PrintsJsonWhenAskedTo) {
  const ScratchFolder folder;
  write_text(folder / "calm.toml",
             "name = 'calm'\nduration_s = 1\narray = { turbines = 1, hosts = 3 }");
  const auto json_of = [](Arguments arguments) {
    arguments.emplace_back("--json");
    const std::string output = run_tidal(arguments);
    return nlohmann::json::parse(output.substr(output.find('{')));  // after any remark on stderr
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
