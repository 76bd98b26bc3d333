// Quantities, turbines and hosts, as people type them.
#include <gmock/gmock.h>

#include "apps/cli/quantity.hpp"
#include "apps/cli/selection.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string refusal_of(const auto& attempt) {
  try {
    std::ignore = attempt();
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

std::string refusal(const QuantityRule& quantity, const char* text) {
  return refusal_of([&] { return quantity.read("--flag", text); });
}

TEST(AQuantity, IsReadInAnyUnitOfItsKind) {
  for (const auto& [text, unit, value] : std::vector<std::tuple<const char*, const char*, double>>{
           {"450kW", "W", 450e3},
           {"1.2MW", "kW", 1'200},
           {"1.2 mw", "kW", 1'200},
           {"500ms", "s", 0.5},
           {"2h", "min", 120},
           {"1h30min", "s", 5'400},
           {"1h 30m", "s", 5'400},
           {"100kW/s", "MW/min", 6},
           {"30rpm", "rad/s", 3.14159265358979},
           {"2GiB", "MiB", 2'048},
           {"0", "kW", 0}}) {
    EXPECT_NEAR(QuantityRule{unit}.read("--flag", text), value, 1e-9) << text;
  }
}

TEST(AQuantity, NeedsAUnitUnlessItsFlagImpliesOne) {
  EXPECT_EQ(refusal({"W"}, "300"), "--flag: 300 needs a unit: W, kW or MW");
  EXPECT_EQ((QuantityRule{.unit = "kW", .bare_unit = "MW"}.read("--flag", "30")), 30'000);
}

TEST(AQuantity, OfAnotherKindOrNoneIsRefused) {
  for (const char* text :
       {"", "kW", "nan", "infs", "1e999s", "5kW", "1M", "1h30", "1h-5s", "0x10s"}) {
    EXPECT_THAT(refusal({.unit = "s", .bare_unit = "s"}, text), HasSubstr("cannot read")) << text;
  }
  EXPECT_THAT(refusal({"W"}, "1MW200kW"), HasSubstr("cannot read"));
}

TEST(AQuantity, OutOfRangeIsToldTheRangeInUnitsThatCanBeTyped) {
  EXPECT_EQ(refusal({"W", 0, 500e3}, "0.6MW"), "--flag: 600kW is out of range; give 0 to 500kW");
  EXPECT_EQ(refusal({"s", 0.05, 5'400}, "-1s"), "--flag: -1s is out of range; give 50ms to 90min");
  EXPECT_EQ((QuantityRule{"s", 6, 600}.read("--flag", "0.1min")), 6);
}

const Selectable farm{
    "turbine", 12, {"A01", "A02", "A03", "A04", "B01", "B02", "", "north-1", "north-2"}, {2}};

std::vector<std::uint16_t> selected(const char* text) { return IdSelection{{text}}.among(farm); }
std::string refusal(const char* text) {
  return refusal_of([&] { return selected(text); });
}

TEST(ASelection, TakesNumbersNamesRangesAndLists) {
  EXPECT_THAT(selected("b02"), ElementsAre(5));
  EXPECT_THAT(selected("9-11,A01, 4..5,4"), ElementsAre(0, 4, 5, 9, 10, 11));
  EXPECT_THAT(selected("A04-B02"), ElementsAre(3, 4, 5));
  EXPECT_THAT((IdSelection{{"7", "A02"}}.among(farm)), ElementsAre(1, 7));
}

TEST(ASelection, ReadsALeadingZeroAsDecimal) { EXPECT_THAT(selected("010"), ElementsAre(10)); }

TEST(ASelection, TellsADashInANameFromARange) {
  EXPECT_THAT(selected("north-1"), ElementsAre(7));
  EXPECT_THAT(selected("north-1-north-2"), ElementsAre(7, 8));
  EXPECT_THAT(selected("north-1..north-2"), ElementsAre(7, 8));
}

TEST(ASelection, PassesOverTheRetiredInARangeButNotByName) {
  EXPECT_THAT(selected("A01..A04"), ElementsAre(0, 1, 3));
  EXPECT_THAT(selected("A03"), ElementsAre(2));
  EXPECT_THAT(refusal("2..2"), HasSubstr("retired"));
}

// An order with no turbines may mean all of them.
TEST(ASelection, ThatIsBlankOrAmbiguousIsRefused) {
  for (const char* text : {"", ",", "1,", "..", "3..", "-1", "A01-4", "A01..04", "1.5", "65537"}) {
    EXPECT_NE(refusal(text), "accepted") << text;
  }
  EXPECT_EQ(refusal("B02..A01"), "B02..A01 runs backwards; write A01..B02");
  EXPECT_THAT(refusal("3-12"), HasSubstr("there is no turbine 12; they are numbered 0 to 11"));
}

TEST(ASelection, WithAWrongNameSuggestsTheNearest) {
  EXPECT_EQ(refusal("a2"), "there is no turbine a2; did you mean A02?");
  EXPECT_EQ(refusal("A01..BO2"), "there is no turbine BO2; did you mean B02?");
  EXPECT_EQ(refusal("nroth-2"), "there is no turbine nroth-2; did you mean north-2?");
  EXPECT_EQ(refusal("harbour"),
            "there is no turbine harbour; they are numbered 0 to 11, and named like A01");
}

TEST(ASelection, IsPrintedSoThatItReadsBackTheSame) {
  const std::vector<std::uint16_t> numbers{0, 1, 4, 5, 6, 8, 10, 11};
  const std::string text = selection_text(numbers, farm.names);
  EXPECT_EQ(text, "A01..A02,4..6,north-2,10..11");
  EXPECT_EQ(selected(text.c_str()), numbers);
}

}  // namespace
}  // namespace tidal
