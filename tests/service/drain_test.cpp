#include <gmock/gmock.h>

#include "service/demo_array.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;

class ADrainedHost : public DemoArray {
 protected:
  // A core that stalls can rightly have a drain refused, so it is asked for until it is granted.
  void SetUp() override {
    start(folder_.path());
    ASSERT_TRUE(
        eventually([&] { return gateway::Client{access_}.set_drained(1, true).status == 200; }));
  }
};

TEST_F(ADrainedHost, ShowsInTheStatusAndTheAuditTrailUntilItIsUndrained) {
  EXPECT_TRUE(has_audited({{"action", "host.drain"}, {"subject", "host 1"}, {"outcome", "done"}}));
  EXPECT_THAT(tidal({"hosts"}), HasSubstr("1  drained"));
  EXPECT_THAT(tidal({"status"}), HasSubstr("2 replicas are drained"));
  EXPECT_THAT(tidal({"status", "--turbine", "0"}),
              testing::ContainsRegex(R"(\+[0-9a-f]{8}  drained)"));

  EXPECT_THAT(tidal({"undrain", "1"}), HasSubstr("back in service"));
  EXPECT_TRUE(has_audited({{"action", "host.undrain"}, {"outcome", "done"}}));
  EXPECT_THAT(tidal({"hosts"}), testing::Not(HasSubstr("drained")));
}

TEST_F(ADrainedHost, KeepsAnotherOfItsUnitsHostsFromBeingDrainedThroughTheOtherGateway) {
  const gateway::Reply reply = gateway::Client{access_, 1}.set_drained(2, true);
  EXPECT_EQ(reply.status, 409);
  EXPECT_THAT(reply.body, HasSubstr("host 1 is drained"));
  EXPECT_TRUE(has_audited({{"subject", "host 2"}, {"outcome", "refused"}}));
}

}  // namespace
}  // namespace tidal
