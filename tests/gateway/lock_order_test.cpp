// How a client repeats a lock, with the gateways' replies scripted.
#include "client/lock_order.hpp"

#include <gmock/gmock.h>

#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;

constexpr const char* dropped_if_hung = "/api/v1/lock?unless_hung=1";
constexpr const char* however_late = "/api/v1/lock";

class ALockOrder : public testing::Test {
 protected:
  // One reason for each turbine that refuses, and none for one that saves.
  static Reply answer(const std::vector<Reason>& reasons) {
    Result result;
    for (const Reason reason : reasons) {
      TurbineResult& one = result.turbines.emplace_back();
      one.turbine = static_cast<TurbineId>(result.turbines.size() - 1);
      one.outcome = reason == Reason::none ? RequestOutcome::saved : RequestOutcome::refused;
      one.reason = reason;
    }
    return {.status = static_cast<unsigned>(status_of(result)), .body = to_json(result)};
  }

  Reply send(const std::vector<Reply>& replies) {
    return send_lock([&](const std::string& path, bool /*chooses_anew*/) {
      paths.push_back(path);
      return replies.at(paths.size() - 1);
    });
  }

  static bool is_saved(const Reply& reply) {
    return result_from(reply.body).value_or(Result{}).count(RequestOutcome::saved) == 2;
  }

  const Reply saved = answer({Reason::none, Reason::none});
  const Reply lost{.may_have_been_read = true};
  std::vector<std::string> paths;
};

TEST_F(ALockOrder, LeavesNoCopyThatAHungGatewayWouldApplyAfterTheRepeatIsSaved) {
  EXPECT_TRUE(is_saved(send({lost, saved})));
  EXPECT_THAT(paths, ElementsAre(dropped_if_hung, however_late));
}

TEST_F(ALockOrder, NamesALastCycleInItsFirstCopyAndNoneInItsRepeat) {
  const auto post = [&](const std::string& path, bool /*chooses_anew*/) {
    paths.push_back(path);
    return lost;
  };
  send_lock(post, Cycle{700});
  EXPECT_THAT(paths, ElementsAre("/api/v1/lock?unless_hung=1&last_cycle=700", however_late));
}

TEST_F(ALockOrder, LeavesNoCopyThatCouldFollowTheUnlockOfATurbineThatItHasLocked) {
  send({answer({Reason::none, Reason::no_answer}), lost});
  EXPECT_THAT(paths, ElementsAre(dropped_if_hung, dropped_if_hung));
}

TEST_F(ALockOrder, IsRepeatedIfAGatewayWokeAndDroppedIt) {
  EXPECT_TRUE(is_saved(send({answer({Reason::expired, Reason::expired}), saved})));
  EXPECT_THAT(paths, ElementsAre(dropped_if_hung, however_late));
}

TEST_F(ALockOrder, IsUnknownIfItWasDroppedAndTheRepeatGetsNoAnswer) {
  EXPECT_TRUE(send({answer({Reason::expired, Reason::expired}), lost}).may_have_been_read);
}

TEST_F(ALockOrder, IsSavedAtEachTurbineThatSavedEitherCopy) {
  EXPECT_TRUE(is_saved(send(
      {answer({Reason::none, Reason::expired}), answer({Reason::no_majority, Reason::none})})));
}

TEST_F(ALockOrder, IsNotCalledRefusedAtATurbineThatSavedTheRepeat) {
  const Reply reply = send({answer({Reason::no_answer, Reason::no_majority}),
                            answer({Reason::no_majority, Reason::none})});
  EXPECT_EQ(result_from(reply.body).value().turbines.at(1).outcome, RequestOutcome::saved);
}

TEST_F(ALockOrder, IsNotCalledRefusedAnywhereIfEitherCopyGotNoAnswer) {
  const Reply refused = answer({Reason::no_answer, Reason::no_majority});
  for (const std::vector<Reply>& replies : {std::vector{refused, lost}, {lost, refused}}) {
    paths.clear();
    const Reply reply = send(replies);
    EXPECT_EQ(result_from(reply.body).value_or(Result{}).count(RequestOutcome::unknown), 2);
    EXPECT_EQ(HttpStatus{reply.status}, HttpStatus::gateway_timeout);
  }
}

TEST_F(ALockOrder, HasTheStatusOfBothCopiesTogether) {
  const Reply reply =
      send({answer({Reason::none, Reason::expired}), answer({Reason::no_majority, Reason::none})});
  EXPECT_EQ(HttpStatus{reply.status}, HttpStatus::ok);
}

}  // namespace
}  // namespace tidal::gateway
