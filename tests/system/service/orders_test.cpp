// Conflicts, start cycles, idempotency keys and parameters, through real gateways.
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <thread>

#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

class Orders : public LocalArray {
 protected:
  struct HttpAnswer {
    int status = 0;
    bool replayed = false;
    Json body;
  };

  void SetUp() override { start(folder_.path()); }

  HttpAnswer post(std::size_t gateway, const std::string& body, const std::string& key = "") {
    const std::string host = access_.gateways.at(gateway).substr(std::strlen("http://"));
    const std::size_t colon = host.find(':');
    boost::asio::ip::tcp::iostream stream{host.substr(0, colon), host.substr(colon + 1)};
    stream << fmt::format(
        "POST /api/v1/setpoints HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\n{}"
        "Connection: close\r\nContent-Length: {}\r\n\r\n{}",
        host, access_.token, key.empty() ? "" : "Idempotency-Key: " + key + "\r\n", body.size(),
        body);
    stream.flush();
    const std::string text{std::istreambuf_iterator<char>{stream}, {}};
    return {std::stoi(text.substr(text.find(' '))),
            text.find("Replayed: true") != std::string::npos,
            Json::parse(text.substr(text.find("\r\n\r\n")))};
  }

  // Tries new keys until one is saved. A gateway takes none until it has reached the other gateway,
  // and a slow disk can fail a request too.
  HttpAnswer post_until_saved(std::size_t gateway, const std::string& body, std::string& key) {
    HttpAnswer answer;
    EXPECT_TRUE(eventually([&] {
      return (answer = post(gateway, body, key += '+')).status == 200;
    })) << answer.body;
    return answer;
  }

  // The limit that the unit itself has, as the `previous` value of another change.
  int power_limit_through(std::size_t gateway) {
    return post(gateway, R"({"turbines":[0],"power_limit_w":1})")
        .body["results"][0]["previous"]["power_limit_w"];
  }

  const std::string first = R"({"turbines":[0],"power_limit_w":300000})";
  const std::string second = R"({"turbines":[0],"power_limit_w":200000})";
};

TEST_F(Orders, TheSecondOfTwoOperatorsGetsAConflictAndTheAuditTrailSaysFromWhat) {
  const Json seen = post(0, R"({"turbines":[0],"run":true})").body["results"][0];
  const auto edit = [&](Json values) {
    values.update({{"turbines", {0}},
                   {"if_revision", seen["revision"]},
                   {"if_generation", seen["generation"]}});
    return values.dump();
  };
  EXPECT_EQ(post(0, edit({{"power_limit_w", 300'000}})).status, 200);
  const HttpAnswer late = post(1, edit({{"power_limit_w", 200'000}}));
  EXPECT_EQ(late.status, 409);
  EXPECT_EQ(late.body["results"][0]["reason"], "conflict");
  EXPECT_EQ(late.body["results"][0]["current"]["power_limit_w"], 300'000);
  EXPECT_EQ(post(1, edit({{"speed_limit_urad_s", 900'000}})).status, 200);
  EXPECT_EQ(post(0, edit({{"run", true}})).status, 200);
  EXPECT_EQ(post(1, edit({{"run", false}})).status, 200);

  EXPECT_TRUE(has_audited({{"outcome", "saved"},
                           {"before", {{"power_limit_w", reference_model.power_w}}},
                           {"after", {{"power_limit_w", 300'000}}}}));
}

TEST_F(Orders, AChangeForAllNamesOneCycleAndSaysWhoMissedIt) {
  const Json timely = Json::parse(tidal({"curtail", "50", "--json"}));
  for (const Json& one : timely["results"]) {
    EXPECT_EQ(one["start_cycle"] == timely["start_cycle"], !one.contains("late"));
    EXPECT_GE(one["start_cycle"], timely["start_cycle"]);
  }
  const HttpAnswer missed = post(0, R"({"turbines":"all","power_limit_w":5,"start_cycle":1})");
  EXPECT_EQ(missed.status, 200);
  EXPECT_EQ(missed.body["results"][1]["late"], true);
  const HttpAnswer far =
      post(0, R"({"turbines":"all","power_limit_w":5,"start_cycle":99999999999})");
  EXPECT_EQ(far.body["results"][1]["reason"], "start_too_far");
}

TEST_F(Orders, AKeyOutlivesItsReceiptAndItsGateway) {
  std::string key;
  const HttpAnswer answer = post_until_saved(0, first, key);
  ASSERT_EQ(post(1, second).status, 200);
  std::this_thread::sleep_for(1500ms);
  signal_gateway(0, SIGKILL);

  const HttpAnswer again = post(1, first, key);
  EXPECT_TRUE(again.replayed);
  EXPECT_EQ(again.body, answer.body);
  EXPECT_EQ(post(1, second, key).status, 422);
  EXPECT_EQ(power_limit_through(1), 200'000);
}

TEST_F(Orders, AGatewayAloneTakesKeysAndTheOtherDoesNotApplyThemAgain) {
  std::string key;
  post_until_saved(0, second, key);
  post_until_saved(1, second, key);
  signal_gateway(0, SIGSTOP);
  std::this_thread::sleep_for(1500ms);  // until nothing more is put in its socket
  post_until_saved(1, first, key);
  ASSERT_EQ(post(1, second).status, 200);
  signal_gateway(1, SIGSTOP);
  signal_gateway(0, SIGCONT);
  std::this_thread::sleep_for(3s);  // until the replicas' logs have forgotten it

  const HttpAnswer again = post(0, first, key);
  EXPECT_EQ(again.status, 504) << again.body;
  EXPECT_EQ(power_limit_through(0), 200'000);
  EXPECT_EQ(post(0, R"({"turbines":[0],"run":false})", "a stop").status, 200);
  signal_gateway(1, SIGCONT);
}

TEST_F(Orders, AParameterIsCheckedChangedAndKeptThroughARestartOfEverything) {
  EXPECT_THAT(tidal({"parameters", "set", "power_ramp_kw_s=40", "--turbine", "1"}),
              HasSubstr("saved"));
  RunningTidal wrong{{"parameters", "set", "power_ramp_kw_s=151", "--all", "--dir", run_}};
  EXPECT_EQ(wrong.end_with(0), 2);
  EXPECT_THAT(wrong.output(), HasSubstr("from 10 to 150"));

  ASSERT_EQ(array_->end_with(SIGTERM), 0);
  start(folder_.path());
  EXPECT_THAT(tidal({"parameters"}),
              HasSubstr("power_ramp_kw_s = 40 at turbine A02; 150 at turbine A01"));
}

}  // namespace
}  // namespace tidal
