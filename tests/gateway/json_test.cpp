#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/orders/json.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

auto rated(auto parse) {
  return [=](std::string_view body, const TurbineNumbers& turbines) {
    return parse(body, turbines, one_type(reference_model));
  };
}

void expect_complaints(auto parse,
                       std::initializer_list<std::pair<std::string, const char*>> cases) {
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { parse(bad.first, {4}); }, ThrowsMessage<InputError>(HasSubstr(bad.second)))
        << bad.first.substr(0, 100);
  }
}

TEST(Bodies, ThatAreWrongAreRefusedByName) {
  expect_complaints(
      rated(parse_setpoints),
      {{"", "one JSON object"},
       {"[1]", "one JSON object"},
       {R"({"turbines":[0],"run":true} x)", "one JSON object"},
       {std::string{R"({"turbines":[0],"run":true})"} + '\0', "one JSON object"},
       {std::string(60'000, '['), "nested"},
       {R"({"turbines":[0],"power_limit_w":NaN})", "one JSON object"},
       {R"({"turbines":[0],"power_limit_w":1e999})", "one JSON object"},
       {R"({"turbines":[0],"power_limit_w":500001})", "0 to 500000"},
       {R"({"turbines":[0],"power_limit_w":4294967297})", "0 to 500000"},
       {R"({"turbines":[0],"power_limit_w":-1})", "0 to 500000"},
       {R"({"turbines":[0],"power_limit_w":0.5})", "whole number"},
       {R"({"turbines":[0],"power_limit_w":null})", "whole number"},
       {R"({"turbines":[0],"speed_limit_urad_s":399999})", "400000 to 1204000"},
       {R"({"turbines":[0],"run":1})", "true or false"},
       {R"({"turbines":[0],"run":true,"run":false})", "twice"},
       {R"({"turbines":[0],"run":true,"power_kw":1})", "\"power_kw\" is unknown"},
       {R"({"turbines":[0]})", "give power_limit_w"},
       {R"({"run":true})", "\"turbines\""},
       {R"({"turbines":[],"run":true})", "\"turbines\""},
       {R"({"turbines":[4],"run":true})", "0 to 3"},
       {R"({"turbines":[65536],"run":true})", "0 to 3"},
       {R"({"turbines":[1,1],"run":true})", "1 twice"},
       {R"({"turbines":[0],"run":true,"id":"42","expires_cycle":9})", "hexadecimal"},
       {R"({"turbines":[0],"run":true,"id":"00000000000000a1","expires_cycle":[9,9]})",
        "one for each"},
       {R"({"turbines":[0],"run":true,"expires_cycle":9})", "\"id\""}});
  expect_complaints(rated(parse_curtailment),
                    {{R"({"turbines":"all"})", "percent"},
                     {R"({"turbines":"all","percent":"5"})", "percent"},
                     {R"({"turbines":"all","percent":100.1})", "percent"}});
  expect_complaints(parse_restart, {{R"({"turbines":"all","stop":0})", "\"stop\""}});
  EXPECT_THROW(parse_forced_cold_start(R"({"revision":3})", 2), InputError);
}

TEST(Bodies, WithAnIdButNoExpiryAreRefusedBecauseARetryCouldApplyTwice) {
  expect_complaints(rated(parse_setpoints),
                    {{R"({"turbines":[0],"run":true,"id":"00000000000000a1"})", "apply twice"}});
}

TEST(Bodies, AreTakenForRetriesUnlessTheySayOtherwise) {
  const Submission submission = rated(parse_curtailment)(
      R"({"turbines":"all","percent":62.5,"id":"00000000000000a1","expires_cycle":9})", {3});
  EXPECT_EQ(submission.turbines, every_turbine(3));
  EXPECT_EQ(submission.change, Change{.power_limit_w = 312'500});
  EXPECT_FALSE(submission.label.value().first_attempt);
}

TEST(Bodies, CarryAllThatAClientSubmits) {
  const Submission sent{{3, 0},
                        {0, 400'000, false},
                        RequestLabel{RequestId{~0ULL}, {Cycle{1ULL << 33U}, Cycle{7}}, true}};
  const Submission read = parse_setpoints(to_json(sent), {4}, {});
  EXPECT_EQ(read.turbines, sent.turbines);
  EXPECT_EQ(read.change, sent.change);
  EXPECT_EQ(read.label.value().id, sent.label->id);
  EXPECT_EQ(read.label.value().expiries, sent.label->expiries);
  EXPECT_TRUE(read.label.value().first_attempt);

  for (const Cycle stop : {the_latched_stop, Cycle{77}}) {
    const Submission restart{{1}, {.release_stop = stop}};
    EXPECT_EQ(parse_restart(to_json(restart), {4}).change, restart.change);
  }
}

TEST(Results, AreProblemsUnlessSavedWhereverThereWasSomethingToDo) {
  const TurbineResult saved{0,       RequestOutcome::saved, Reason::none, Revision{3}, Cycle{9},
                            Cycle{2}};
  const TurbineResult running{1, RequestOutcome::refused, Reason::not_stopped};
  const TurbineResult expired{2, RequestOutcome::refused, Reason::expired};
  const TurbineResult lost{.turbine = 3, .reason = Reason::one_disk, .expiry = Cycle{50}};
  EXPECT_EQ(status_of({.turbines = {saved, running}}), HttpStatus::ok);
  EXPECT_EQ(status_of({.turbines = {running}}), HttpStatus::ok);
  EXPECT_EQ(status_of({.turbines = {saved, expired}}), HttpStatus::conflict);
  EXPECT_EQ(describe({.turbines = {saved, running}}), "1 saved; 1 needed no restart");

  const Result mixed{RequestId{0xa1}, {saved, expired, lost}};
  EXPECT_EQ(status_of(mixed), HttpStatus::gateway_timeout);
  EXPECT_THAT(detail_of(to_json(mixed)), HasSubstr("1 saved; 1 refused"));
  EXPECT_EQ(to_json(result_from(to_json(mixed)).value()), to_json(mixed));
}

TEST(Results, GiveTheExpiryOfAReissuedStopOnlyAlongWithItsNewId) {
  const Result result{RequestId{0xa1}, {{.expiry = Cycle{50}, .reissued_as = RequestId{0xb2}}}};
  EXPECT_THAT(to_json(result),
              HasSubstr(R"("reissued":{"id":"00000000000000b2","expires_cycle":50}})"));
  EXPECT_EQ(to_json(result_from(to_json(result)).value()), to_json(result));
}

AuditOutcome noted_as(RequestOutcome first, RequestOutcome second) {
  Result result;
  result.turbines = {{.turbine = 0, .outcome = first}, {.turbine = 1, .outcome = second}};
  return audit_result_of(result).outcome;
}

TEST(AuditedOutcome, CallsAnOrderRefusedOnlyIfNoTurbineTookIt) {
  using enum RequestOutcome;
  EXPECT_EQ(noted_as(refused, refused), AuditOutcome::refused);
  EXPECT_EQ(noted_as(saved, refused), AuditOutcome::partial);
  EXPECT_EQ(noted_as(saved, unknown), AuditOutcome::unknown);
  EXPECT_EQ(noted_as(saved, saved), AuditOutcome::saved);
}

}  // namespace

}  // namespace tidal::gateway
