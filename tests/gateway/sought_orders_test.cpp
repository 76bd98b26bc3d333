#include "gateway/store/sought_orders.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "gateway/link/export_order.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

class TheSearchForAuthors : public testing::Test {
 protected:
  // The actions of the entries that it would add.
  std::vector<std::string> findings() {
    SoughtOrders sought;
    sought.seek(0, unit, static_cast<StopId>(stopped.value + 1), cycle, array);
    std::for_each(trail.rbegin(), trail.rend(),
                  [&](const auto& entry) { sought.compare(entry.second, entry.first); });
    std::vector<std::string> actions;
    for (const auto& [event, result] : sought.finish()) actions.push_back(event.action);
    return actions;
  }

  // Saves an order at the unit, and returns its entry. That also names another unit, far from this.
  Json save(std::int32_t limit_w, bool run) {
    unit.version.revision = unit.version.revision + 1;
    unit.setpoints.power_limit_w = limit_w;
    unit.setpoints.run = run;
    Json entry{{"action", "setpoints"},
               {"outcome", "saved"},
               {"cycle", 7},
               {"turbines", {1, 0}},
               {"after", {{"power_limit_w", limit_w}, {"run", run}}},
               {"generations", {99, unit.generation_id}},
               {"revisions", {1'000'000, unit.version.revision.value}}};
    if (!run) {
      stopped = cycle;
      entry["stop_cycles"] = {7, cycle.value + 3};
    }
    return entry;
  }

  ArrayView array{2, 10ms};
  VersionedSetpoints unit{.setpoints = {.speed_limit_urad_s = reference_model.speed_urad_s}};
  Cycle cycle{1000};
  Cycle stopped;
  std::multimap<std::int64_t, Json> trail;  // by tick
};

// TALLY-3 and PRESS-4. The unit leaps and cold-starts, entries lack the array's cycle, retries
// repeat old orders, and within a generation the clocks put entries in any order.
TEST_F(TheSearchForAuthors, FindsAStopOrLimitIfAndOnlyIfItsEntryWasLost) {
  for (unsigned seed = 0; seed < 2'000; ++seed) {
    std::mt19937 random{seed};
    trail.clear();
    std::int64_t generation_tick = 0;
    const auto any_tick = [&] { return generation_tick + 1s * (random() % 3'000) / 1us; };
    const auto move_on = [&] {
      cycle = cycle + 1 + static_cast<std::int64_t>(random() % 500);
      if (random() % 4 > 0) return;
      cycle = cycle + 360'000;
      unit.generation_id = static_cast<GenerationId>(random());
      generation_tick += 1h / 1us;
    };
    const auto write = [&](Json entry) {
      if (random() % 3 == 0) entry.erase("cycle");
      trail.emplace(any_tick(), entry);
      if (random() % 3 == 0) trail.emplace(any_tick(), entry);
    };
    std::int32_t limit_w = 100'000;
    for (auto orders = random() % 6; orders > 0; --orders) {
      write(save(limit_w = 300'000 - limit_w, random() % 2 == 0));
      move_on();
    }
    cycle = cycle + 10;
    const Json last = save(300'000 - limit_w, false);
    const bool is_lost = random() % 2 == 0;
    if (!is_lost) write(last);
    move_on();
    ASSERT_EQ(findings().size(), is_lost ? 2 : 0) << seed;
  }
}

TEST_F(TheSearchForAuthors, CreditsAnOrderOfUnknownOutcomeUnlessAnotherSurelyFollowedIt) {
  const Json after{{"power_limit_w", 100'000}, {"run", false}};
  const Json begun{
      {"action", "setpoints"}, {"outcome", "begun"}, {"turbines", {0}}, {"after", after}};
  const Json other = save(200'000, true);
  save(100'000, false);
  trail = {{0, begun}, {5s / 1us, other}};
  EXPECT_THAT(findings(), testing::IsEmpty());
  trail = {{0, begun}, {1min / 1us, other}};
  EXPECT_THAT(findings(), testing::UnorderedElementsAre("stop.found", "limit.found"));
}

TEST_F(TheSearchForAuthors, KnowsAnExportOrderByItsOrdinalAndBlamesNoOlderEntryForLackingACycle) {
  trail = {{0, save(100'000, true)}};
  unit.setpoints.export_share_w = 100'000;
  unit.export_order = ordinal_for({400'000}, 0.2, 0);
  const auto is_found_despite = [&](const Json& fields) {
    const auto added = trail.emplace(1, Json{{"action", "export_limit"}, {"outcome", "saved"}});
    added->second.update(fields);
    const bool is_found = !findings().empty();
    trail.erase(added);
    return is_found;
  };
  EXPECT_FALSE(is_found_despite({{"cycle", 7}, {"export_limit_of_cycle", 400'000}}));
  EXPECT_TRUE(is_found_despite({{"cycle", 400'000}, {"export_limit_of_cycle", 399'990}}));
  EXPECT_FALSE(is_found_despite(Json::object()));
  EXPECT_TRUE(is_found_despite({{"cycle", 7}}));
}

}  // namespace
}  // namespace tidal::gateway
