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
  const auto frame_bytes = [](const Message& message) {
    return envelope_bytes + Encoded<Message>{message}.bytes().size();
  };
  ASSERT_GT(frame_bytes(report), limits::frame_bytes);

  Outbox outbox;
  Recipients gateways;
  gateways.push_back(NodeId::gateway(0));
  post_report(gateways, report, outbox);
  std::size_t entries = 0;
  for (Outbox::Queued* next = outbox.next(); next != nullptr; next = outbox.next()) {
    EXPECT_LE(frame_bytes(next->message), limits::frame_bytes);
    EXPECT_EQ(std::get<Report>(next->message).ancestry, report.ancestry);
    entries += std::get<Report>(next->message).recorded.size();
    next->to.clear();
  }
  EXPECT_EQ(entries, report.recorded.size());
}

}  // namespace
}  // namespace tidal
