// A new or doubtful password ends all that the old one gave, through cuts, restarts and restores.
#include "client/backup_history.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

using Backup = std::vector<LogSegment>;

class APassword : public Site {
 protected:
  static constexpr const char* new_password = "staple the spring tide";

  APassword() { add_account(0, "ada", "operator"); }

  std::string make_token(int gateway, const std::string& session) {
    return call(gateway, "POST", "tokens", {{"name", "scada"}}, session).body.at("token");
  }

  unsigned status_of_login(const std::string& word) {
    return call(0, "POST", "session", {{"name", "ada"}, {"password", word}}, "").status;
  }

  void reset() {
    ASSERT_EQ(call(0, "PATCH", "accounts/ada", {{"password", new_password}}).status, 200);
  }

  void expect_everywhere(const std::string& secret, unsigned status) {
    for (const int gateway : {0, 1}) EXPECT_EQ(status_with(gateway, secret), status) << gateway;
  }

  Backup back_up() {
    EXPECT_TRUE(until([&] { return is_current(0); }));
    pass(100ms);
    Backup backup;
    const Json logs = call(0, "GET", "ledgers/accounts").body["by_life"];
    for (const Json& log : logs)
      backup.push_back(call(0, "GET", "ledgers/accounts?life=" + log[0].dump()).body);
    return backup;
  }

  void restart_both(bool loses_disks) {
    for (const int gateway : {0, 1}) {
      kill(gateway);
      if (loses_disks) remove_all(folder(gateway));
    }
    start(0, /*waits=*/false);
    start(1);
    ASSERT_TRUE(until([&] { return is_current(0); }));
  }

  void send(const Backup& segments) {
    for (const LogSegment& segment : segments)
      EXPECT_EQ(call(0, "POST", "ledgers/accounts", segment).status, 200);
    pass(2s);
  }

  // The steps of `tidal restore --ledgers`. Returns the accounts whose passwords it asks for.
  std::vector<std::string> restore(const Backup& backup) {
    const UtcTime now = ManualLoop{machines[0].array.now}.utc();
    BackupHistory history;
    LatestEntries at_gateways;
    for (const LogSegment& segment : backup) history.add(segment);
    for (const LogSegment& segment : back_up()) at_gateways.add(segment);
    LogSegment repeats = history.repeats_of(at_gateways, now);
    std::vector<std::string> names = history.void_doubtful_passwords(at_gateways, now, repeats);
    history.add_orphaned_tokens(at_gateways, repeats);
    history.add_record_of_restore(at_gateways, repeats);
    send({repeats});
    send(backup);
    return names;
  }
};

enum class Way : std::uint8_t { reset, own_change, removal };

// The flags say whether the account is made again before the restores, and whether the backup from
// before the shutting out is restored first or last.
class ShuttingOut : public APassword,
                    public testing::WithParamInterface<std::tuple<Way, bool, bool>> {
 protected:
  void shut_out(Way way, const std::string& own_session) {
    if (way == Way::reset) return reset();
    const Json change{{"password", password}, {"new_password", new_password}};
    const Answered answer = way == Way::removal
                                ? call(0, "DELETE", "accounts/ada")
                                : call(0, "POST", "session/password", change, own_session);
    ASSERT_EQ(answer.status, 200);
  }
};

TEST_P(ShuttingOut, EndsEveryEarlierSecretThroughCutsAndRestores) {
  const auto [way, is_made_again, earlier_comes_first] = GetParam();
  const std::string own_session = log_in(0, "ada");
  const std::string stolen = log_in(1, "ada");
  std::vector secrets{stolen, make_token(1, stolen), make_token(0, own_session)};
  const auto expect_all_ended = [&](const char* when) {
    SCOPED_TRACE(when);
    for (const std::string& secret : secrets) expect_everywhere(secret, 401);
  };
  const Backup earlier = back_up();

  cut(0, 1);
  pass(1500ms);
  shut_out(way, own_session);
  secrets.insert(secrets.end(), {make_token(1, stolen), log_in(1, "ada")});
  const Json thiefs{{"password", password}, {"new_password", "the thief's own words"}};
  if (way != Way::own_change) {
    ASSERT_EQ(call(1, "POST", "session/password", thiefs, stolen).status, 200);
    secrets.push_back(make_token(1, stolen));
  }
  heal();
  pass(2s);
  expect_all_ended("after the cut");
  restart_both(/*loses_disks=*/false);
  expect_all_ended("after a restart");
  EXPECT_EQ(status_of_login(password), 401);

  const Backup later = back_up();
  restart_both(/*loses_disks=*/true);
  if (is_made_again) add_account(0, "ada", "operator");
  restore(earlier_comes_first ? earlier : later);
  if (earlier_comes_first) expect_everywhere(secrets[1], 200);
  restore(earlier_comes_first ? later : earlier);
  expect_all_ended("after the restores");
}

INSTANTIATE_TEST_SUITE_P(Each, ShuttingOut,
                         testing::Combine(testing::Values(Way::reset, Way::own_change,
                                                          Way::removal),
                                          testing::Bool(), testing::Bool()));

TEST_F(APassword, ThatIsNewGivesTokensThatLastButRevivesNoneByItsNonce) {
  const std::string session = log_in(0, "ada");
  const Json request{{"name", "again"}, {"nonce", std::string(32, 'n')}};
  const std::string old = call(0, "POST", "tokens", request, session).body["token"];
  const Json change{{"password", password}, {"new_password", new_password}};
  ASSERT_EQ(call(0, "POST", "session/password", change, session).status, 200);
  EXPECT_EQ(call(1, "POST", "tokens", request, session).status, 409);
  const std::string fresh = make_token(1, session);

  const Backup backup = back_up();
  restart_both(/*loses_disks=*/true);
  add_account(0, "ada", "operator");
  restore(backup);
  expect_everywhere(old, 401);
  expect_everywhere(fresh, 200);
  reset();
  expect_everywhere(fresh, 401);
}

TEST_F(APassword, ThatWasResetSinceItsAccountWasMadeAgainGetsNoTokensBack) {
  const std::string token = make_token(0, log_in(0, "ada"));
  const Backup backup = back_up();
  restart_both(/*loses_disks=*/true);
  add_account(0, "ada", "operator");
  reset();
  restore(backup);
  expect_everywhere(token, 401);
}

TEST_F(APassword, ThatARestoreWithoutARecordMayHaveBroughtIsVoidUntilItIsReset) {
  const std::string token = make_token(0, log_in(0, "ada"));
  Backup earlier = back_up();
  for (LogSegment& segment : earlier) {
    for (LedgerRow& row : segment.rows) {
      Json body = Json::parse(row.body);
      if (row.kind == "account") body.erase("replaces_password");  // as before format 14
      row.body = body.dump();
    }
  }
  restart_both(/*loses_disks=*/true);
  add_account(0, "ada", "operator");
  const Backup later = back_up();
  restart_both(/*loses_disks=*/true);
  send(earlier);
  expect_everywhere(token, 200);

  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_THAT(restore(later), testing::ElementsAre("ada"));
    expect_everywhere(token, 401);
  }
  for (Machine& machine : machines) machine.loop.step_wall_clock(-24h);
  reset();
  EXPECT_THAT(restore(later), testing::IsEmpty());
  EXPECT_EQ(status_of_login(new_password), 201);
}

TEST_F(APassword, ThatWasSavedUnderSlowClocksOutlastsARestore) {
  const Backup backup = back_up();
  for (Machine& machine : machines) machine.loop.step_wall_clock(-24h);
  restart_both(/*loses_disks=*/true);
  const Json account{{"name", "ada"}, {"role", "operator"}, {"password", new_password}};
  ASSERT_EQ(call(0, "POST", "accounts", account).status, 201);
  EXPECT_THAT(restore(backup), testing::IsEmpty());
  EXPECT_EQ(status_of_login(password), 401);
  EXPECT_EQ(status_of_login(new_password), 201);
}

}  // namespace
}  // namespace tidal::gateway
