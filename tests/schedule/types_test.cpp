// [[type]] in a site's config.
#include <gmock/gmock.h>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* warmer = R"(
[[type]]
name = "warmer"
like = "race_1500"
turbines = [3]
law = "storm_control"
[type.power_curve]
flow_m_s = [1, 2, 3, 4.5]
power_w = [0, 300000, 1500000, 1500000]
[[type.input]]
name = "gear_oil"
unit = "degC"
min = -5
max = 120
)";

std::string plain_text() { return to_toml(SiteConfig{loopback_config(8, 3)}); }

std::string typed_text() {
  return plain_text() + read_text_file(TIDAL_SOURCE_DIR "/examples/types/tidal-1500.toml") +
         read_text_file(TIDAL_SOURCE_DIR "/examples/types/nrel-5mw.toml") + warmer;
}

ArrayConfig config_in(const std::string& text) { return parse_config(text, "array.toml").array; }

TEST(Types, GoToTheTurbinesThatTheyNameAndAreReadBackAsWritten) {
  const ArrayConfig config = config_in(typed_text());
  std::vector<std::string> names;
  for (const TurbineId turbine : config.turbines_in_service())
    names.push_back(config.types.of(turbine).name);
  EXPECT_THAT(names, ElementsAre("default", "default", "default", "warmer", "race_1500",
                                 "race_1500", "nrel_5mw", "default"));
  EXPECT_EQ(config.types.of(3).ratings, config.types.of(4).ratings);
  EXPECT_NE(config.types.of(3).tag(), config.types.of(4).tag());
  EXPECT_EQ(config_in(to_toml(SiteConfig{config})).types, config.types);
}

TEST(Types, GiveTheirOwnPotentialPower) {
  const TurbineTypes types = config_in(typed_text()).types;
  EXPECT_EQ(types.of(0).potential_power_w(3.5), 0);
  EXPECT_EQ(types.of(4).potential_power_w(3.5), 1'500'000);
  EXPECT_EQ(types.of(4).potential_power_w(0.9), 0);
  EXPECT_EQ(types.of(3).potential_power_w(2.5), 900'000);
  EXPECT_NEAR(types.of(6).potential_power_w(8), 1'780'000, 20'000);
}

TEST(Types, AreNoPartOfWhatLinksAgreeOnAndStopOnlyTheirOwnTurbines) {
  const ArrayConfig plain = config_in(plain_text());
  const ArrayConfig typed = config_in(typed_text());
  EXPECT_EQ(plan(typed).timing_fingerprint, plan(plain).timing_fingerprint);
  EXPECT_EQ(plan(typed).fingerprint, plan(plain).fingerprint);
  EXPECT_NO_THROW(require_successor(plain, typed));
  EXPECT_THAT(retyped(plain.types, typed.types, plain.turbines_in_service()),
              ElementsAre(3, 4, 5, 6));

  TurbineTypes renamed = typed.types;
  for (TurbineType& type : renamed.all) type = {type.ratings, type.signals, type.name + "_b"};
  EXPECT_THAT(retyped(typed.types, renamed, plain.turbines_in_service()), IsEmpty());
}

TEST(ABadType, IsRefusedWithItsLine) {
  struct Edit {
    std::string from;
    std::string to;
    std::string complaint;
  };
  for (const auto& [from, to, complaint] : std::vector<Edit>{
           {"name = \"warmer\"", "name = \"nrel_5mw\"", "give each its own"},
           {"name = \"warmer\"", "name = \"default\"", "give each its own"},
           {"like = \"race_1500\"", "like = \"warmer\"", "above it"},
           {"turbines = [3]", "turbines = [3, 5]", "already of the type race_1500"},
           {"turbines = [3]", "turbines = [65000]", "turbines"},
           {"turbines = \"4..5\"", "turbines = \"5..4\"", "numbers of turbines"},
           {"turbines = \"4..5\"", "turbines = \"four\"", "numbers of turbines"},
           {"law = \"storm_control\"", "lwa = \"storm_control\"", "lwa"},
           {"torque_nm = 10840", "torque_nm = 8300", "torque_nm"},
           {"cut_in_m_s = 1.0", "cut_in_m_s = 5", "cut_"},
           {"density_kg_m3 = 1.225", "density_kg_m3 = 0", "density_kg_m3"},
           {"power_w = 5000000\n", "power_w = \"5 MW\"\n", "power_w"},
           {"flow_m_s = [1, 2, 3, 4.5]", "flow_m_s = [1, 3, 2, 4.5]", "above the last"},
           {"power_w = [0, 300000, 1500000, 1500000]", "power_w = [0, 300, 1500, 1500]", "watts"},
           {"power_w = [0, 300000, 1500000, 1500000]", "power_w = [0, 1500000]", "one for each"},
           {"max = 120", "max = -6", "max"}}) {
    std::string text = typed_text();
    const std::size_t at = text.rfind(from);
    text.replace(at, from.size(), to);
    const auto line = std::ranges::count(text.substr(0, at), '\n') + 1;
    EXPECT_THAT(refusal_of([&] { config_in(text); }),
                AllOf(StartsWith("array.toml:" + std::to_string(line) + ":"), HasSubstr(complaint)))
        << to;
  }
}

TEST(AWindTurbine, IsRefusedIfItIsLeftUnderWater) {
  std::string text = typed_text();
  const std::string air = "density_kg_m3 = 1.225";
  text.erase(text.find(air), air.size());
  EXPECT_THAT(refusal_of([&] { config_in(text); }), HasSubstr("density_kg_m3"));
}

}  // namespace
}  // namespace tidal
