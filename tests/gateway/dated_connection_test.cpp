// Orders without an expiry or a condition, against the rules by which a unit takes requests.
#include "gateway/link/dated_connection.hpp"

#include <gtest/gtest.h>

#include <random>

#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

const std::array<Change, 5> changes{{{.power_limit_w = 1000},
                                     {.speed_limit_urad_s = 900'000},
                                     {.run = true},
                                     {.run = false},
                                     {.power_limit_w = 1000, .speed_limit_urad_s = 900'000}}};

class LastingConnections : public testing::Test {
 protected:
  [[nodiscard]] DatedConnection open() const {
    const ShownRevisions known{{unit.generation_id, unit.version.revision}};
    return {LocalTime{}, std::make_shared<const ShownRevisions>(known), 0ms};
  }

  // Whether the unit takes it.
  bool send(DatedConnection& connection, const Change& change) {
    Submission order{{0}, change};
    connection.add_condition(order);
    cycle = cycle + 1;
    const Request request{.id = RequestId{cycle.value << 8U},
                          .expiry = cycle + lifetime_cycles,
                          .change = change,
                          .seen = order.seen.at(0),
                          .known_stop = unit.last_stop,
                          .seen_in = order.seen_in.at(0)};
    const Revision before = unit.version.revision;
    const Setpoints previous = unit.in_force.setpoints;
    assign_revision(unit, request, cycle);
    const bool is_taken = unit.version.revision != before;
    Result result{.change = change};
    result.turbines.push_back(
        {.outcome = is_taken ? RequestOutcome::saved : RequestOutcome::refused,
         .reason = is_taken ? Reason::none : Reason::conflict,
         .revision = unit.version.revision,
         .before = previous,
         .generation = unit.generation_id});
    connection.note(result, /*had_condition=*/true);
    return is_taken;
  }

  SetpointState unit{.generation_id = GenerationId{7}};
  Cycle cycle{1000};
};

TEST_F(LastingConnections, NeverReplaceWhatAnotherHasSetSinceTheyOpened) {
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  std::array connections{open(), open(), open()};
  std::array<LastSet, 3> set_by_others{};  // as each connection's client may not know
  int taken = 0;
  for (int step = 0; step < 5000; ++step) {
    const std::size_t client = random() % connections.size();
    const Change& change = changes.at(random() % changes.size());
    const bool was_running = unit.in_force.setpoints.run;
    if (!send(connections.at(client), change)) {
      ASSERT_TRUE(connections.at(client).is_outdated());
      connections.at(client) = open();
      set_by_others.at(client) = {};
      continue;
    }
    ++taken;
    for (std::size_t each = 0; each < connections.size(); ++each) {
      for_each_named(set_by_others.at(each), change, [&](Revision& set) {
        EXPECT_TRUE(each != client || set == Revision{} || is_stop(change)) << "step " << step;
        // A client's own stop does not entitle it to undo another's, which lies beneath that.
        if (each == client && is_stop(change) && !was_running) return;
        set = each == client ? Revision{} : unit.version.revision;
      });
    }
  }
  EXPECT_GT(taken, 2500);
}

TEST_F(LastingConnections, AreNeverRefusedForTheirOwnChanges) {
  std::mt19937 random{2};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  DatedConnection connection = open();
  for (int step = 0; step < 500; ++step)
    ASSERT_TRUE(send(connection, changes.at(random() % changes.size()))) << "step " << step;
  EXPECT_FALSE(connection.is_outdated());
}

TEST_F(LastingConnections, AreRefusedOnceAfterAColdStart) {
  DatedConnection connection = open();
  ASSERT_TRUE(send(connection, changes[0]));
  unit.generation_id = GenerationId{8};
  EXPECT_FALSE(send(connection, changes[0]));
  connection = open();
  EXPECT_TRUE(send(connection, changes[0]));
}

}  // namespace
}  // namespace tidal::gateway
