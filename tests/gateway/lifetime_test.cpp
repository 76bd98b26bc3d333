// Sessions and tokens end on time, and no earlier, whatever the wall clocks do.
#include <random>

#include "gateway/http/fields.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

constexpr auto year = 365 * 24h;

class Lifetimes : public Site {
 protected:
  static constexpr unsigned full = 400;
  static constexpr unsigned only_restrains = 503;
  static constexpr unsigned ended = 401;

  explicit Lifetimes(std::uint16_t gateways = 2) : Site(gateways) {
    add_account(0, "eve", "engineer");
  }

  [[nodiscard]] int gateways() const { return static_cast<int>(machines.size()); }
  UtcTime true_time() { return ManualLoop{machines[0].array.now}.utc(); }

  void set_clock(int gateway, UtcTime::duration error) {
    ManualLoop& loop = machines[gateway].loop;
    loop.step_wall_clock(true_time() + error - loop.utc());
  }
  void set_clocks(UtcTime::duration error) {
    for (int gateway = 0; gateway < gateways(); ++gateway) set_clock(gateway, error);
    settle();
  }

  // Until every gateway has heard the others' clocks, and has looked its credentials over.
  void settle() { pass(600ms); }

  void black_out(Duration outage) {
    for (int gateway = 0; gateway < gateways(); ++gateway) power_off(gateway);
    leap(outage);
    for (int gateway = 0; gateway < gateways(); ++gateway) start(gateway, /*waits=*/false);
    settle();
  }

  // A call that needs full rights, and that is then refused for its body.
  unsigned rights_of(const std::string& secret, int gateway = 0) {
    return call(gateway, "POST", "tokens", Json::object(), secret).status;
  }

  Answered token_until(UtcTime date, int gateway = 0) {
    return call(gateway, "POST", "tokens",
                {{"name", "scada"}, {"expires_utc_ms", milliseconds_of(date)}});
  }
  Answered token_for(int days, int gateway = 0) {
    return call(gateway, "POST", "tokens", {{"name", "scada"}, {"days", days}});
  }
};

// One clock, though not always the same, is right. The parameters are the gateways and the seed.
class RandomClocks : public testing::WithParamInterface<std::tuple<std::uint16_t, unsigned>>,
                     public Lifetimes {
 protected:
  struct Granted {
    std::string secret;
    UtcTime ends;
    bool is_session = false;
    bool is_lost = false;  // every machine has been off at once since
  };

  RandomClocks() : Lifetimes(std::get<0>(GetParam())) {}

  int draw(int count) { return static_cast<int>(random() % static_cast<unsigned>(count)); }
  Duration draw_span() { return 7min + draw(10) * 1h; }

  void disturb() {
    constexpr std::array errors{-50 * year, -400 * 24h, -20h, -2h, 6h, 30h, year, 20 * year};
    const int gateway = draw(gateways());
    switch (draw(7)) {
      case 0:
        for (int each = 0; each < gateways(); ++each)
          set_clock(each, each == gateway ? 0h : errors.at(draw(errors.size())));
        return;
      case 1: return set_clocks(0h);
      case 2: kill(gateway); return start(gateway);
      case 3:
        if (gateways() == 1) lose_sessions();
        power_off(gateway);
        return start(gateway);
      case 4: lose_sessions(); return black_out(draw_span());
      default: return leap(draw_span());
    }
  }

  void lose_sessions() {
    for (Granted& one : granted) one.is_lost = one.is_session;
  }

  void grant() {
    const int gateway = draw(gateways());
    granted.push_back({log_in(gateway, "eve"), true_time() + 12h, true});
    const UtcTime date = true_time() + 24h;
    const Answered made = draw(2) == 0 ? token_until(date, gateway) : token_for(1, gateway);
    if (made.status == 503 && !are_all_right()) return;
    ASSERT_EQ(made.status, 201) << made.body;
    granted.push_back({made.body["token"], date});
  }

  bool are_all_right() {
    return std::ranges::all_of(machines,
                               [&](const Machine& it) { return it.loop.utc() == true_time(); });
  }

  void check(const Granted& one, int gateway) {
    const unsigned rights = rights_of(one.secret, gateway);
    const bool is_over = one.is_lost || true_time() >= one.ends;
    if (one.is_session || are_all_right()) {
      EXPECT_EQ(rights, is_over ? ended : full) << "is a session: " << one.is_session;
    } else {
      EXPECT_NE(rights, is_over ? full : ended);
    }
  }

  std::mt19937 random{std::get<1>(GetParam())};
  std::vector<Granted> granted;
};

TEST_P(RandomClocks, NeitherLengthenNorEndASessionOrAToken) {
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    if (round % 3 == 0) grant();
    disturb();
    settle();
    for (const Granted& one : granted) check(one, draw(gateways()));
  }
}

INSTANTIATE_TEST_SUITE_P(Each, RandomClocks,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(1, 2, 3)));

TEST_F(Lifetimes, ASessionOutlastsRebootsInTurnAndEndsAfterTwelveHours) {
  const std::string session = log_in(0, "eve");
  for (const int gateway : {0, 1, 0}) {
    power_off(gateway);
    leap(3h + 59min);
    settle();
    start(gateway);
    EXPECT_EQ(rights_of(session, gateway), full);
  }
  leap(3min);
  settle();
  for (const int gateway : {0, 1}) EXPECT_EQ(rights_of(session, gateway), ended);
}

TEST_F(Lifetimes, ASessionReachesAGatewayThatCannotCallItsRebootedIssuer) {
  block(1, 0);
  power_off(0);
  start(0, /*waits=*/false);
  pass(3s);
  const std::string session = log_in(0, "eve");
  settle();
  EXPECT_EQ(rights_of(session, 1), full);
}

// Its holder was told that it is over, and so will never log out.
TEST_F(Lifetimes, ASessionThatOneGatewayCouldNotTimeDoesNotComeBackWithTheOther) {
  const std::string session = log_in(0, "eve");
  kill(0);
  power_off(1);
  start(1, /*waits=*/false);
  settle();
  EXPECT_EQ(rights_of(session, 1), 503);
  ASSERT_EQ(call(1, "POST", "trust").status, 200);
  EXPECT_EQ(rights_of(session, 1), ended);
  start(0);
  EXPECT_EQ(rights_of(session, 0), ended);
}

TEST_F(Lifetimes, ATokenOnlyRestrainsWhileTheClocksDisagreeAboutItsDate) {
  const std::string token = token_for(1).body["token"];
  set_clock(1, 25h);
  settle();
  for (const int gateway : {0, 1}) {
    const auto status = [&](bool run) {
      const Json order{{"turbines", {1}}, {"run", run}};
      const Headers headers{{"Authorization", "Bearer " + token}};
      return ask(gateway, {"POST", "/api/v1/setpoints", headers, order.dump()});
    };
    EXPECT_THAT(status(true)->body.dump(), testing::HasSubstr("set the clocks"));
    EXPECT_EQ(status(false)->status, 0) << "the scripted units answer no order that is taken";
  }
}

TEST_F(Lifetimes, ClocksThatAreAllSteppedPastATokensDateEndItOnlyUntilTheyAreSet) {
  const std::string token = token_for(30).body["token"];
  set_clocks(year);
  EXPECT_EQ(rights_of(token), ended);
  black_out(1h);
  set_clocks(0h);
  EXPECT_EQ(rights_of(token), full);
}

TEST_F(Lifetimes, NoClockRevivesATokenThatTheGatewaysSawExpire) {
  const std::string token = token_for(1).body["token"];
  black_out(20h);
  leap(5h);
  settle();
  set_clocks(-10h);
  black_out(1h);
  EXPECT_EQ(rights_of(token), ended);
}

TEST_F(Lifetimes, ATokenThatEveryClockDatedAheadOnlyRestrainsOnceTheyAreSet) {
  set_clocks(year);
  const std::string token = token_for(1).body["token"];
  set_clocks(0h);
  EXPECT_EQ(rights_of(token), only_restrains);
  leap(24h);
  settle();
  black_out(year - 23h);
  EXPECT_EQ(rights_of(token), ended);
}

TEST_F(Lifetimes, DaysAreCountedFromTheEarliestClockUnlessTheyAreOverAnHourApart) {
  set_clock(0, 50min);
  settle();
  const UtcTime date{1ms * token_for(2).body["expires_utc_ms"].get<std::int64_t>()};
  EXPECT_LT(abs(date - (true_time() + 48h)), 1s);
  set_clock(0, 70min);
  settle();
  EXPECT_EQ(token_for(2).status, 503);
  EXPECT_EQ(token_until(date).body["expires_utc_ms"], milliseconds_of(date));
}

TEST_F(Lifetimes, ADateThatIsPastOrTooFarOffMakesNoToken) {
  for (const UtcTime date : {true_time() - 1s, true_time() + 11 * year, UtcTime::max()})
    EXPECT_EQ(token_until(date).status, 400);
  const Json both{
      {"name", "t"}, {"days", 1}, {"expires_utc_ms", milliseconds_of(true_time() + 1h)}};
  EXPECT_EQ(call(0, "POST", "tokens", both).status, 400);
  EXPECT_EQ(call(0, "GET", "tokens").body["tokens"].size(), 0);
}

// The rows are as format 13 wrote them.
class AnEarlierFormats : public Lifetimes {
 protected:
  static Json credential(const std::string& secret, Duration lifetime, Json body) {
    body.update({{"account", "a1"}, {"hash", digest_of(secret)}, {"lifetime_s", lifetime / 1s}});
    return body;
  }
  static std::string id_of(const std::string& secret) { return digest_of(secret).substr(0, 16); }

  void add_row(UtcTime::duration lead, const char* kind, const Json& body) {
    rows.rows.push_back(
        {++rows.through, 1, milliseconds_of(true_time() + lead), 1LL << 42U, kind, body.dump()});
  }

  void open_them() {
    add_row(-year, "account",
            {{"id", "a1"}, {"name", "ada"}, {"role", "operator"}, {"password_hash", "old"}});
    for (const int gateway : {0, 1}) {
      power_off(gateway);
      LedgerFile{folder(gateway) / "accounts.db"}.write({rows});
    }
    black_out(1s);
  }

  const Json token{{"name", "scada"}, {"role", "operator"}};
  const Json session{{"password_mark", digest_of("old")}};
  LogSegment rows{7};
};

TEST_F(AnEarlierFormats, SessionsAndTokensKeepTheirDates) {
  add_row(-11h, "credential", credential("session", 12h, session));
  add_row(-22h, "credential", credential("token", 24h, token));
  add_row(-25h, "credential", credential("expired", 24h, token));
  open_them();
  EXPECT_EQ(rights_of("expired"), ended);
  EXPECT_EQ(rights_of("session"), full);
  black_out(1h);
  EXPECT_EQ(rights_of("session"), ended);
  EXPECT_EQ(rights_of("token"), full);
  black_out(1h);
  EXPECT_EQ(rights_of("token"), ended);
}

TEST_F(AnEarlierFormats, CredentialsThatOnlyASightingOrADisputeHadEndedStayEnded) {
  add_row(year, "credential", credential("token", 24h, token));
  add_row(-25h, "sighting", {{"id", id_of("token")}, {"gateway", 0}});
  add_row(-7h, "credential", credential("session", 12h, session));
  add_row(-13h, "dispute",
          {{"id", id_of("session")}, {"entry", credential("session", 12h, session)}});
  open_them();
  for (const char* secret : {"token", "session"}) EXPECT_EQ(rights_of(secret), ended) << secret;
  black_out(year + 1h);
  EXPECT_EQ(rights_of("token"), ended) << "though its date has come";
}

TEST_F(AnEarlierFormats, SightingByASlowClockEndsNoToken) {
  add_row(-24h, "credential", credential("token", year, token));
  add_row(-10 * year, "sighting", {{"id", id_of("token")}, {"gateway", 1}});
  set_clock(1, -2 * year);
  open_them();
  for (const int gateway : {0, 1}) EXPECT_EQ(rights_of("token", gateway), full);
}

TEST_F(AnEarlierFormats, TokenOutlivesTheResetsOfThatFormatButNotTheNext) {
  add_row(-24h, "credential", credential("token", year, token));
  add_row(-1h, "account", {{"id", "a1"}, {"password_hash", "newer"}, {"spared_session", ""}});
  open_them();
  EXPECT_EQ(rights_of("token"), full);
  ASSERT_EQ(call(1, "PATCH", "accounts/ada", {{"password", password}}).status, 200);
  EXPECT_EQ(rights_of("token"), ended);
}

TEST(SteadyClocks, CarryACountdownBetweenMachinesThatBootedAtOtherTimes) {
  std::array<LocalTime, 3> now{LocalTime{100h}, LocalTime{1s}, LocalTime{5'000h}};
  const auto pass = [&](Duration span) {
    for (LocalTime& each : now) each += span;
  };
  const ManualLoop first_loop{now[0]};
  const ManualLoop second_loop{now[1]};
  const ManualLoop third_loop{now[2]};
  const SteadyClocks first{first_loop, 1};
  SteadyClocks second{second_loop, 2};
  SteadyClocks third{third_loop, 3};
  const SteadyMoment end = first.after(12h);
  const std::vector<SteadyReading> delayed = first.readings();
  second.observe(first.readings());
  pass(5h);
  EXPECT_EQ(third.time_until(end), std::nullopt);
  for (int round = 0; round < 1'000; ++round) {
    third.observe(second.readings());
    second.observe(third.readings());
  }
  third.observe(delayed);
  EXPECT_LT(abs(third.time_until(end).value_or(0s) - 7h), 3ms);
  pass(9h);
  EXPECT_EQ(third.time_until(end), 0s);
  EXPECT_EQ(std::ranges::count(third.readings(), 1, &SteadyReading::boot), 0) << "long gone";
}

}  // namespace
}  // namespace tidal::gateway
