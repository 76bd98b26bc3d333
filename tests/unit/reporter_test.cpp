#include "core/unit/reporter.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

void fill(auto& list, const typename std::remove_reference_t<decltype(list)>::value_type& item) {
  while (!list.full()) list.push_back(item);
}

TEST(AReport, ThatIsTooLongForAFrameGoesInTwoWithAllItsBlackBoxEntries) {
  Report report{.restarts = 1, .allowance = Allowance{}, .isolated_use = {.gateway = 1}};
  fill(report.build.laws, Hash{1});
  fill(report.newest.locks.held, LockId{1});
  fill(report.sample.feedback.locks.held, LockId{1});
  fill(report.ancestry.points, {});
  fill(report.recorded, {.command = Obeyed{}});
  const auto bytes_of = [](const Message& message) {
    return Encoded<Message>{message}.bytes().size() - 1;  // without its kind
  };
  ASSERT_GT(bytes_of(report), message_bytes);

  Outbox outbox;
  Recipients gateways;
  gateways.push_back(NodeId::gateway(0));
  post_report(gateways, report, outbox);
  std::size_t entries = 0;
  for (const Outbox::Queued& next : outbox.all()) {
    EXPECT_LE(bytes_of(next.message), message_bytes);
    EXPECT_EQ(std::get<Report>(next.message).ancestry, report.ancestry);
    entries += std::get<Report>(next.message).recorded.size();
  }
  EXPECT_EQ(entries, report.recorded.size());
}

}  // namespace
}  // namespace tidal
