#include "gateway/alarms/alarm_book.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using enum Mark::Verb;

Mark mark(Mark::Verb verb, std::uint64_t cycle, std::uint16_t gateway = 0, HostId host = 7) {
  return {{AlarmKind::host_lost, host}, {cycle}, verb, gateway};
}

AlarmBook book_of(const std::vector<Mark>& marks) {
  AlarmBook book;
  for (const Mark& each : marks) book.add(mark_from(to_json(each)).value());
  book.refresh();
  return book;
}

std::vector<std::string> lines_of(const AlarmBook& book) {
  std::vector<std::string> lines;
  for (const Alarm& alarm : book.alarms()) {
    lines.push_back(alarm.id + (alarm.is_active() ? " active" : "") +
                    (alarm.is_acknowledged() ? " acknowledged" : ""));
  }
  return lines;
}

TEST(AlarmBook, MakesTheSameAlarmsOfMarksInAnyOrder) {
  std::vector marks{mark(raise, 1000, 0), mark(raise, 1007, 1), mark(acknowledge, 1007),
                    mark(clear, 2000, 0), mark(clear, 2003, 1), mark(raise, 3000, 1),
                    mark(raise, 3004, 0), mark(clear, 4000, 1), mark(raise, 1000, 0)};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::ranges::shuffle(marks, std::mt19937{seed});
    ASSERT_THAT(lines_of(book_of(marks)),
                ElementsAre("host_lost-7-1000 acknowledged", "host_lost-7-3000 active"));
  }
}

TEST(AlarmBook, KnowsAnAlarmByTheIdThatAnyGatewayFirstGaveIt) {
  const AlarmBook book = book_of({mark(raise, 1000, 0), mark(raise, 1007, 1)});
  EXPECT_EQ(book.find("host_lost-7-1007").value().id, "host_lost-7-1000");
  EXPECT_FALSE(book.find("host_lost-7-1003"));
}

TEST(AlarmBook, AnAcknowledgementThatOvertakesItsRaiseTouchesNoOther) {
  EXPECT_THAT(lines_of(book_of({mark(raise, 1000), mark(acknowledge, 3000)})),
              ElementsAre("host_lost-7-1000 active"));
}

TEST(AlarmBook, AFloodThatHasGrownNoLongerAnswersToItsOldId) {
  std::vector marks{mark(raise, 1000, 0, 1), mark(raise, 1001, 0, 2), mark(raise, 1050, 0, 3),
                    mark(raise, 5000, 0, 4)};
  EXPECT_THAT(lines_of(book_of(marks)),
              ElementsAre("host_lost-1-1000-x3 active", "host_lost-4-5000 active"));
  marks.push_back(mark(raise, 1100, 0, 5));
  EXPECT_FALSE(book_of(marks).find("host_lost-1-1000-x3"));
  EXPECT_EQ(book_of(marks).find("host_lost-1-1000").value().occurrences.size(), 1U);
}

TEST(AlarmBook, AShelfHoldsRecurrencesAndRunsOutByCyclesWhateverTheWallClockSays) {
  Mark shelving = mark(shelve, 10'000'100);
  shelving.until = {10'005'000};
  const AlarmBook book = book_of(
      {mark(raise, 10'000'000), shelving, mark(clear, 10'001'000), mark(raise, 10'002'000)});
  const auto is_shelved = [&](std::uint64_t cycle, std::chrono::hours wall) {
    return book.shelf_of(book.alarms().back(), {{}, UtcTime{wall}, {cycle}, 10ms}) != nullptr;
  };
  EXPECT_TRUE(is_shelved(10'004'999, 1'000'000h));
  EXPECT_FALSE(is_shelved(10'005'000, 0h));
  EXPECT_FALSE(is_shelved(5, 0h)) << "the cycles have started again";
  EXPECT_NE(book.version({.cycle = {10'004'999}, .cycle_length = 10ms}),
            book.version({.cycle = {10'005'000}, .cycle_length = 10ms}));
}

TEST(AlarmBook, ForgetsTheOldestButNeverOneThatIsActive) {
  std::vector marks{mark(raise, 1, 0, 1)};
  for (std::uint64_t count = 1; count <= AlarmBook::most_occurrences + 50; ++count) {
    marks.insert(marks.end(), {mark(raise, count * 1000), mark(clear, count * 1000 + 1)});
  }
  const AlarmBook book = book_of(marks);
  ASSERT_EQ(book.alarms().size(), AlarmBook::most_occurrences);
  EXPECT_EQ(book.alarms()[0].id, "host_lost-1-1");
  EXPECT_EQ(book.alarms()[1].id, "host_lost-7-52000");
}

}  // namespace
}  // namespace tidal::gateway
