// The signals in a site's config, and whether a turbine's map agrees with them.
#include "config/signal_sections.hpp"

#include <gmock/gmock.h>

#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "turbine/fixtures.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view declared = R"(
input = [{name = "Gear oil", unit = "°C", min = -5, max = 120.5}, {name = "azimuth", unit = "Deg", min = 0, max = 360}]
output = [{name = "pump", unit = "", min = 0, max = 1}]
fault = [{name = "leak"}]
)";

SignalCatalog catalog_in(std::string_view text) {
  TomlTable root = TomlTable::parse(text, "array.toml");
  return read_catalog(root);
}

TEST(ASitesSignals, SurviveItsConfigAndChangeTheTypeOfItsTurbines) {
  const ArrayConfig plain = loopback_config(2, 3);
  ArrayConfig with = plain;
  with.types.own().signals = catalog_in(declared);
  EXPECT_EQ(with.types.own().signals.inputs.at(1).unit, "deg");
  EXPECT_EQ(parse_config(to_toml(SiteConfig{with})).array.types.own().signals,
            with.types.own().signals);
  EXPECT_NE(with.types.own().tag(), plain.types.own().tag());
  EXPECT_EQ(retyped(plain.types, with.types, {0, 1}).size(), 2);
}

TEST(ASitesSignals, MustBeThoseOfTheMap) {
  const std::string text =
      replaced(std::string{declared}, "input = [",
               "input = [{name = 'rotor_speed', update_ms = 20, filter_ms = 0, step = 0},") +
      R"(
      library.path = "a.so"
      second_speed = {update_ms = 20, filter_ms = 0, step = 0}
      ratings.pitch_bandwidth_hz = 10
      overspeed_switch = {})";
  const TurbineMap map = parse_turbine_map(text, "map.toml");
  const SignalCatalog of_map = catalog_of(map.declared.signals);
  SignalCatalog of_site = catalog_in(to_toml(of_map));
  EXPECT_EQ(first_difference(of_map, of_site), std::nullopt);
  of_site.faults.clear();
  EXPECT_EQ(first_difference(of_map, of_site),
            "the map has the fault leak where the site's config has nothing");
  std::swap(of_site.inputs[0], of_site.inputs[1]);
  EXPECT_THAT(first_difference(of_map, of_site).value_or(""),
              HasSubstr("the input gear_oil (-5 to 120.5 °C) where"));
}

TEST(ASitesSignals, TakeTheSpellingsOfAUnitThatTheStandardOnesDo) {
  EXPECT_EQ(catalog_in("input = [{name = 'pitch_1', unit = '°', min = 0, max = 90},"
                       "{name = 'root_moment_1', unit = 'kN·m', min = 0, max = 9}]"),
            catalog_in("input = [{name = 'pitch_1', unit = 'deg', min = 0, max = 90},"
                       "{name = 'root_moment_1', unit = 'kNm', min = 0, max = 9}]"));
}

TEST(ASitesSignals, AreRefusedWithTheLineAndTheRemedy) {
  for (const auto& each :
       {std::pair{"input = [{name = 'flow'}]", "which every turbine has"},
        {"input = [{name = 'oil'}]", "give `unit`, `min` and `max`"},
        {"fault = [{name = 'leak'}, {name = 'Leak'}]", "give each its own"},
        {"input = [{name = 'azimuth', unit = 'rad', min = 0, max = 7}]", R"(must be "deg")"},
        {"output = [{name = 'pitch_demand_1', unit = 'deg', min = 0, max = 30}]", "feather"},
        {"input = [{name = 'oil', unit = 'a,b', min = 0, max = 7}]", "no comma"}}) {
    EXPECT_THAT([&] { catalog_in(each.first); },
                ThrowsMessage<InputError>(
                    testing::AllOf(HasSubstr("array.toml:1"), HasSubstr(each.second))));
  }
}

}  // namespace
}  // namespace tidal
