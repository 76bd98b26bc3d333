// The way from a turbine's recorder to the command line, on real processes. A recording takes half
// a minute, so tests/gateway/recordings_test.cpp has the rest in virtual time.
#include <gmock/gmock.h>

#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Recorders : public LocalArray, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    start(folder_.path(), {"--turbines", "2", "--hosts", "3", "--turbines-per-station", "2",
                           "--turbines-per-controller", GetParam()});
  }

  // Wherever the plant's folder is.
  [[nodiscard]] bool has_file(const std::string& name) const {
    std::error_code vanished;
    for (std::filesystem::recursive_directory_iterator file{run_, vanished};
         !vanished && file != end(file); file.increment(vanished)) {
      if (file->path().filename() == name) return true;
    }
    return false;
  }
};

TEST_P(Recorders, AreTracedAndTriggeredFromTheCommandLine) {
  ASSERT_TRUE(eventually([&] {
    return gateway::Client{access_}.get("/api/v1/turbines/1/trace?signals=flow").status == 200;
  }));
  const std::string trace =
      tidal({"trace", "--turbine", "A02", "--signals", "pitch,unit.outcome", "--for", "1s"});
  EXPECT_THAT(trace,
              testing::StartsWith("utc,time (s),cycle,pitch (deg),pitch.quality,unit.outcome\n"));
  EXPECT_THAT(trace, testing::ContainsRegex("Z,0[.][0-9]+,[0-9]+,[0-9.]+,good,commanded\n"));
  EXPECT_LE(std::ranges::count(trace, '\n'), 101);
  EXPECT_THAT(tidal({"trace", "--turbine", "1", "--signals", "speed"}, 2),
              HasSubstr("rotor_speed"));

  const std::string id =
      json::parse(tidal({"record", "--turbine", "1", "--json"}))["recordings"][0];
  EXPECT_THAT(tidal({"recordings"}), HasSubstr(id));
  EXPECT_TRUE(eventually([&] { return has_file(id + ".triggered"); }));
  EXPECT_THAT(tidal({"recordings", "--export", "1-1"}, 2), HasSubstr("no such recording"));
}

INSTANTIATE_TEST_SUITE_P(InGroupsOf, Recorders, testing::Values("1", "2"));

}  // namespace
}  // namespace tidal
