// The logbook and the webhook at two gateways, in virtual time.
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

class TheLogbook : public Site {
 protected:
  std::vector<std::string> texts(int gateway, const std::string& query = "") {
    std::vector<std::string> found;
    const Json page = call(gateway, "GET", "logbook?" + query).body;
    for (const Json& entry : page.at("entries")) found.push_back(entry["text"]);
    return found;
  }
};

TEST_F(TheLogbook, OutlivesTheGatewayThatWroteItAndIsAudited) {
  add_account(0, "ada", "operator");
  const Json entry =
      call(0, "POST", "logbook", {{"text", " Noisy\n"}, {"turbine", 1}}, log_in(0, "ada")).body;
  EXPECT_EQ(entry["outcome"], "saved");
  EXPECT_EQ(trail(1, "action=logbook.write&turbine=1")[0]["who"], "ada");
  kill(0);
  EXPECT_EQ(call(1, "POST", "logbook", {{"text", "Alone"}}).body["outcome"], "one_copy");
  kill(1);
  std::filesystem::remove_all(folder(0));
  start(1, /*waits=*/false);
  start(0);
  EXPECT_THAT(texts(0), ElementsAre("Alone", "Noisy"));
  const Json kept = call(0, "GET", "logbook?turbine=1").body["entries"][0];
  EXPECT_EQ(kept["author"], "ada");
  EXPECT_EQ(kept["utc_ms"], entry["utc_ms"]);
}

TEST_F(TheLogbook, ShowsACallThatWentToBothGatewaysOnceAndPagesThroughTheRest) {
  cut(0, 1);
  for (const int gateway : {0, 1})
    call(gateway, "POST", "logbook", {{"text", "Once"}, {"key", "k"}});
  for (const int gateway : {0, 1}) call(gateway, "POST", "logbook", {{"text", "Twice"}});
  heal();
  pass(2s);
  for (const int gateway : {0, 1}) {
    EXPECT_TRUE(until([&] { return texts(gateway).size() == 3; }));
    EXPECT_THAT(texts(gateway), ElementsAre("Twice", "Twice", "Once"));
  }
  EXPECT_THAT(texts(1, "search=oNC"), ElementsAre("Once"));
  const Json page = call(0, "GET", "logbook?limit=2").body;
  EXPECT_EQ(page["more"], true);
  EXPECT_THAT(texts(1, "before=" + page["entries"][1].value("id", "")), ElementsAre("Once"));
}

TEST_F(TheLogbook, AndTheTrailAreNeverShownAsCompleteWhileTheyLackAnothersEntry) {
  cut(0, 1);
  pass(2s);
  call(1, "POST", "logbook", {{"text", "Divers are down"}});
  const auto is_complete = [&](const char* path) {
    const Answered list = call(0, "GET", path);
    if (list.status != 200) return false;
    if (!list.body.contains("may_lack_entries_of")) {
      EXPECT_THAT(list.body["entries"], SizeIs(1)) << path;
      return true;
    }
    EXPECT_EQ(list.body["may_lack_entries_of"], Json::array({1}));
    return false;
  };
  const char* const in_trail = "audit?action=logbook.write";
  for (const char* path : {"logbook", in_trail}) {
    EXPECT_EQ(call(0, "GET", path).status, 200);
    EXPECT_FALSE(is_complete(path));
  }
  heal();
  for (const char* path : {"logbook", in_trail}) {
    EXPECT_TRUE(until([&] { return is_complete(path); }));
  }
}

TEST_F(TheLogbook, KeepsAnEntryAsItWasThoughAGatewayWhoseClockIsBehindGetsItsRepeatAtItsStart) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  call(0, "POST", "logbook", {{"text", "Divers go down"}});
  call(0, "POST", "logbook", note);
  const Json before = call(1, "GET", "logbook").body;
  kill(0);
  std::filesystem::remove_all(folder(0));
  machines[0].loop.step_wall_clock(-1h);
  machines[1].is_paused = true;
  start(0, /*waits=*/false);
  for (int attempt = 0; attempt < 20; ++attempt, pass(1ms)) {
    ask(0, {"POST", "/api/v1/logbook", {{"Authorization", "Bearer secret"}}, note.dump()});
  }
  machines[1].is_paused = false;
  pass(3s);
  EXPECT_EQ(call(0, "POST", "logbook", note).status, 201);
  EXPECT_EQ(call(1, "GET", "logbook").body, before);
}

TEST_F(TheLogbook, KeepsAnEntryAsItWasThoughALoneGatewayThatLostItGetsItsRepeat) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  call(0, "POST", "logbook", note);
  const Json before = call(1, "GET", "logbook").body;
  for (const int gateway : {0, 1}) kill(gateway);
  std::filesystem::remove_all(folder(0));
  machines[0].loop.step_wall_clock(-1h);
  start(0, /*waits=*/false);
  pass(7s);
  EXPECT_EQ(call(0, "POST", "logbook", note).status, 503);
  start(1);
  pass(3s);
  EXPECT_EQ(call(0, "POST", "logbook", note).status, 201);
  EXPECT_EQ(call(1, "GET", "logbook").body, before);
}

TEST_F(TheLogbook, KeepsTheIdAndTheDateOfEachSavedAnswerToTwoAttemptsAtOnce) {
  const HttpRequest note{"POST",
                         "/api/v1/logbook",
                         {{"Authorization", "Bearer secret"}},
                         R"({"text": "Divers are out", "key": "k"})"};
  machines[1].loop.step_wall_clock(5s);
  const std::array answers{ask(0, note), ask(1, note)};
  pass(1s);
  const Json entries = call(0, "GET", "logbook").body["entries"];
  ASSERT_THAT(entries, SizeIs(1));
  Json dates = entries[0].value("also_saved_utc_ms", Json::array());
  dates.push_back(entries[0]["utc_ms"]);
  for (const auto& answer : answers) {
    EXPECT_EQ(answer->body["outcome"], "saved");
    EXPECT_EQ(answer->body["id"], entries[0]["id"]);
    EXPECT_EQ(std::count(dates.begin(), dates.end(), answer->body["utc_ms"]), 1);
  }
}

class TheLogbookOfThree : public Site {
 protected:
  TheLogbookOfThree() : Site(3) {}
};

TEST_F(TheLogbookOfThree, KeepsASavedRepeatThoughItsUnsavedFirstCopyTurnsUp) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  for (const int other : {1, 2}) block(0, other);
  pass(2s);
  ASSERT_EQ(call(0, "POST", "logbook", note).body["outcome"], "one_copy");
  kill(0);
  call(1, "POST", "logbook", {{"text", "Another"}});
  ASSERT_EQ(call(1, "POST", "logbook", note).body["outcome"], "saved");
  const Json before = call(1, "GET", "logbook").body["entries"];
  heal();
  start(0);
  pass(3s);
  for (const int gateway : {0, 1, 2})
    EXPECT_EQ(call(gateway, "GET", "logbook").body["entries"], before);
  kill(1);
  start(1);
  EXPECT_EQ(call(1, "GET", "logbook").body["entries"], before);
}

TEST_F(TheLogbookOfThree, KeepsASavedFirstCopyThoughAGatewayThatLackedItGetsItsRepeat) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  for (const int other : {0, 1}) cut(2, other);
  const Json first = call(0, "POST", "logbook", note).body;
  ASSERT_EQ(first["outcome"], "saved");
  call(2, "POST", "logbook", note);
  heal();
  pass(3s);
  EXPECT_EQ(call(2, "POST", "logbook", note).body["id"], first["id"]);
  EXPECT_THAT(call(2, "GET", "logbook").body["entries"], SizeIs(1));
}

TEST_F(TheLogbook, KeepsASavedRepeatThoughItsFirstCopyWasHeldUpByAOneWayCut) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  block(0, 1);
  pass(2s);
  ASSERT_EQ(call(0, "POST", "logbook", note).body["outcome"], "one_copy");
  const Json repeat = call(1, "POST", "logbook", note).body;
  ASSERT_EQ(repeat["outcome"], "saved");
  heal();
  pass(3s);
  for (const int gateway : {0, 1})
    EXPECT_EQ(call(gateway, "GET", "logbook").body["entries"][0]["id"], repeat["id"]);
}

TEST_F(TheLogbook, AndTheWebhookAreNotGivenAsEmptyByAGatewayThatCannotReadItsDisk) {
  call(0, "POST", "logbook", {{"text", "Divers are down"}});
  for (const int gateway : {0, 1}) kill(gateway);
  const std::filesystem::path file = folder(0) / "accounts.db";
  std::filesystem::rename(file, folder(0) / "away");
  create_directory(file);
  start(0, /*waits=*/false);
  pass(7s);
  for (const char* path : {"logbook", "webhook"}) EXPECT_EQ(call(0, "GET", path).status, 503);
  EXPECT_EQ(call(0, "POST", "webhook", {{"url", "http://127.0.0.1:9/"}}).status, 503);
}

TEST_F(Site, DoesNotCallTheWebhookOffAtAGatewayThatStartsAloneOnAnEmptyDisk) {
  ASSERT_EQ(call(0, "POST", "webhook", {{"url", "http://127.0.0.1:9/"}}).body["outcome"], "saved");
  for (const int gateway : {0, 1}) kill(gateway);
  std::filesystem::remove_all(folder(0));
  start(0, /*waits=*/false);
  pass(2s);
  EXPECT_EQ(call(0, "GET", "webhook").status, 503);
  EXPECT_EQ(call(0, "POST", "webhook/test").status, 503);
  call(0, "POST", "trust");
  EXPECT_EQ(call(0, "GET", "webhook").status, 200);
}

TEST_F(TheLogbook, RefusesBadEntriesAndKeepsNone) {
  for (const Json& body : {Json{{"text", " \n"}}, Json{{"text", 7}}, Json{{"turbine", 0}},
                           Json{{"text", std::string(2'001, 'x')}}, Json{{"text", "a\x1b[2J"}},
                           Json{{"text", "a\u009b2J"}}, Json{{"text", "a"}, {"turbine", 2}},
                           Json{{"text", "a"}, {"author", "somebody else"}}}) {
    EXPECT_EQ(call(0, "POST", "logbook", body).status, 400) << body;
  }
  EXPECT_THAT(texts(0), IsEmpty());
}

class TheWebhook : public Site {
 protected:
  struct Received {
    int gateway;
    LocalTime at;
    std::string id;
    Json body;
  };

  TheWebhook() {
    for (Machine& machine : machines) {
      for (TurbineId turbine = 0; turbine < 2; ++turbine) {
        machine.array.for_unit(
            turbine, [](auto& one) { one.report.membership.members.fill({.present = true}); });
      }
    }
    on_webhook_post = [this](int gateway, const OutgoingPost& post, const PostEnded& ended) {
      received.push_back({gateway, machines[0].array.now,
                          std::string{header_in(post.headers, "webhook-id")},
                          Json::parse(post.body)});
      if (const auto failure = answer(gateway)) {
        machines[gateway].loop.post([=] { ended(*failure); });
      }
    };
  }

  // With only high alarms, which a lost gateway is not.
  void turn_on() {
    const Json settings{{"url", "https://pager.example/key-in-path"},
                        {"secret", "sixteen or more bytes"},
                        {"priority", "high"}};
    ASSERT_EQ(call(0, "POST", "webhook", settings).body["outcome"], "saved");
  }

  void stop(TurbineId turbine, std::int64_t cycles_ago = 0) {
    const Latch latch{machines[0].array.cycle() + -cycles_ago, StopCause::overspeed};
    for (Machine& machine : machines) {
      machine.array.for_unit(turbine, [&](auto& one) { one.report.sample.feedback.latch = latch; });
    }
  }

  std::vector<int> senders() {
    std::vector<int> gateways;
    for (const Received& one : received) gateways.push_back(one.gateway);
    return gateways;
  }

  Json status(int gateway) { return call(gateway, "GET", "webhook").body; }

  // Why a gateway's post fails: empty if it does not, and none if the receiver hangs.
  std::function<std::optional<std::string>(int)> answer = [](int) { return ""; };
  std::vector<Received> received;
};

TEST_F(TheWebhook, SendsAFloodOnceFromOneGatewayAndNothingFromBeforeItWasOn) {
  stop(0);
  pass(3s);
  turn_on();
  for (int step = 0; step < 6; ++step) {
    pass(1500ms);
    stop(static_cast<TurbineId>(step % 2));
  }
  pass(25s);
  ASSERT_THAT(senders(), ElementsAre(0));
  EXPECT_EQ(received[0].body["count"], 6);
  EXPECT_THAT(received[0].body["text"], HasSubstr("[high] Turbine 1: safe stop (overspeed)"));

  kill(0);
  start(0);
  pass(22s);
  EXPECT_THAT(received, SizeIs(1)) << "a restart repeats nothing";
}

TEST_F(TheWebhook, SendsAStopThatBeganJustBeforeItWasOnAndLatchedAfter) {
  turn_on();
  stop(0, /*cycles_ago=*/50);
  pass(9s);
  EXPECT_THAT(received, SizeIs(1));
}

TEST_F(TheWebhook, SendsAStopWhateverTheWallClocksSay) {
  turn_on();
  machines[1].loop.step_wall_clock(-30 * 24h);
  stop(0);
  pass(9s);
  EXPECT_THAT(received, SizeIs(1));

  machines[0].loop.step_wall_clock(-24h);
  stop(1);
  pass(9s);
  EXPECT_THAT(received, SizeIs(2));
}

TEST_F(TheWebhook, SendsAStopFromBeforeTheCyclesLeaptAndDoesNotDateItByThem) {
  turn_on();
  for (int gateway : {0, 1}) kill(gateway);
  stop(0);
  for (Machine& machine : machines) {
    for (TurbineId turbine = 0; turbine < 2; ++turbine) {
      machine.array.for_unit(turbine, [](auto& one) { one.offset_cycles = 360'000; });
    }
  }
  const std::int64_t stopped_utc_ms = milliseconds_of(machines[0].loop.utc());
  pass(1s);
  start(0, /*waits=*/false);
  start(1);
  pass(15s);
  ASSERT_THAT(received, SizeIs(1));
  EXPECT_GE(received[0].body["alarms"][0]["raised_utc_ms"], stopped_utc_ms);
}

TEST_F(TheWebhook, DoesNotWaitForTheEndOfAFloodThatHasNone) {
  turn_on();
  for (int step = 0; step < 11; ++step) {
    stop(0);
    pass(3s);
  }
  EXPECT_THAT(received, SizeIs(1));
}

TEST_F(TheWebhook, BacksOffTakesTurnsAndAlarmsUntilItGetsThrough) {
  turn_on();
  answer = [](int) { return "it answered 503"; };
  stop(0);
  pass(45s);
  ASSERT_THAT(senders(), ElementsAre(0, 1, 0, 1));
  for (std::size_t retry = 1; retry < received.size(); ++retry) {
    EXPECT_EQ((received[retry].at - received[retry - 1].at) / 1s, 5 << (retry - 1));
    EXPECT_EQ(received[retry].id, received[0].id);
  }
  stop(1);
  pass(25s);
  ASSERT_THAT(received, SizeIs(5));
  EXPECT_EQ(status(0)["failure"]["why"], "it answered 503");
  EXPECT_EQ(status(1)["waiting"], 2);
  const auto alarm = [&] { return call(1, "GET", "alarms?search=webhook").body["alarms"][0]; };
  EXPECT_EQ(alarm()["active"], true);

  answer = [](int) { return ""; };
  call(1, "POST", "webhook", {{"url", "http://corrected.example"}});
  pass(7s);
  ASSERT_THAT(received, SizeIs(7));
  EXPECT_EQ(received[5].id, received[0].id);
  EXPECT_EQ(received[6].id, received[4].id);
  EXPECT_EQ(received[6].body["alarms"][0]["turbines"], Json{1});
  EXPECT_EQ(status(0)["state"], "on");
  EXPECT_EQ(status(0)["waiting"], 0);
  EXPECT_EQ(alarm()["active"], false);
}

TEST_F(TheWebhook, IsSentByTheOtherGatewayIfOneDiesBeforeOrWhileSending) {
  turn_on();
  stop(0);
  pass(1s);
  kill(0);
  pass(21s);
  ASSERT_THAT(senders(), ElementsAre(1));

  start(0);
  answer = [](int gateway) { return gateway == 1 ? std::nullopt : std::optional<std::string>{""}; };
  stop(1);
  pass(12s);
  ASSERT_THAT(senders(), ElementsAre(1, 1));
  kill(1);
  pass(12s);
  ASSERT_THAT(senders(), ElementsAre(1, 1, 0));
  EXPECT_EQ(received[2].id, received[1].id);
  EXPECT_EQ(received[2].body, received[1].body);
}

TEST_F(TheWebhook, IsNotRepeatedByAGatewayThatWakesFromAPause) {
  turn_on();
  stop(0);
  pass(1s);
  machines[0].is_paused = true;
  pass(25s);
  machines[0].is_paused = false;
  pass(25s);
  EXPECT_THAT(senders(), ElementsAre(1));
}

TEST_F(TheWebhook, IsNotFailingBecauseOfAnAttemptThatEndsAfterTheDelivery) {
  turn_on();
  answer = [this](int gateway) {
    machines[0].is_paused = true;
    return gateway == 0 ? "no answer" : "";
  };
  stop(0);
  pass(25s);
  machines[0].is_paused = false;
  pass(3s);
  EXPECT_THAT(senders(), ElementsAre(0, 1));
  for (const int gateway : {0, 1}) EXPECT_EQ(status(gateway)["state"], "on");
}

TEST_F(TheWebhook, LeavesOutAShelvedAlarmUntilItComesOffTheShelf) {
  turn_on();
  stop(0);
  pass(1s);
  const std::string id = call(0, "GET", "alarms").body["alarms"][0]["id"];
  call(0, "POST", "alarms/" + id + "/shelve", {{"for_s", 10}});
  pass(9s);
  EXPECT_THAT(received, IsEmpty());
  pass(8s);
  EXPECT_THAT(received, SizeIs(1));
}

TEST_F(TheWebhook, DropsWhatWaitsWhenItIsTurnedOff) {
  turn_on();
  answer = [](int) { return "it answered 503"; };
  stop(0);
  pass(9s);
  EXPECT_EQ(call(1, "DELETE", "webhook").body["state"], "off");
  EXPECT_EQ(call(0, "POST", "webhook/test").status, 409);
  turn_on();
  pass(10s);
  EXPECT_THAT(received, SizeIs(1));
}

TEST_F(TheWebhook, IsNotFailingBecauseOfAnAttemptWhoseMessageWasDropped) {
  turn_on();
  PostEnded end_attempt;
  on_webhook_post = [&](int, const OutgoingPost&, const PostEnded& ended) { end_attempt = ended; };
  stop(0);
  pass(9s);
  ASSERT_TRUE(end_attempt);
  call(0, "DELETE", "webhook");
  turn_on();
  end_attempt("no answer");
  pass(1s);
  for (const int gateway : {0, 1}) EXPECT_EQ(status(gateway)["state"], "on");
}

TEST_F(TheWebhook, IsNotChangedByACallThatWasHeldUpUntilAfterALaterChange) {
  const auto as_shown = [&] {
    return "webhook?if_revision=" + call(0, "GET", "webhook").body.value("revision", "");
  };
  call(0, "POST", "webhook", {{"url", "https://pager.example.org/"}});
  const std::string late = as_shown();
  EXPECT_EQ(call(1, "POST", late, {{"priority", "low"}}).status, 200);
  EXPECT_EQ(call(0, "DELETE", late).status, 409);
  EXPECT_EQ(call(0, "POST", late, {{"priority", "high"}}).status, 409);
  EXPECT_EQ(call(1, "GET", "webhook").body["priority"], "low");
  EXPECT_EQ(call(1, "DELETE", as_shown()).body["state"], "off");
}

TEST_F(TheWebhook, RefusesBadSettingsAndShowsViewersNoSecret) {
  turn_on();
  for (const Json& body :
       {Json{{"url", "ftp://a"}}, Json{{"url", "http://a/b\r\nHost: c"}}, Json{{"url", 1}},
        Json{{"url", "http://a:65536"}}, Json{{"url", "http://me:word@a"}},
        Json{{"secret", "short"}}, Json{{"priority", "urgent"}}, Json{{"uri", "http://a"}}}) {
    EXPECT_EQ(call(0, "POST", "webhook", body).status, 400) << body;
  }
  EXPECT_EQ(status(1)["url"], "https://pager.example/key-in-path");
  EXPECT_THAT(status(1).dump(), Not(HasSubstr("sixteen")));

  add_account(0, "ada", "operator");
  const std::string token = log_in(0, "ada");
  for (const char* path : {"webhook", "webhook/test"}) {
    EXPECT_EQ(call(0, "POST", path, Json::object(), token).status, 403);
  }
  for (const char* path : {"webhook", "audit"}) {
    EXPECT_THAT(call(1, "GET", path, {}, token).body.dump(),
                testing::AllOf(HasSubstr("https://pager.example"), Not(HasSubstr("key-in-path")),
                               Not(HasSubstr("sixteen"))));
  }
}

TEST_F(TheWebhook, SendsNewAlarmsBesideAMessageThatIsRefusedForGood) {
  turn_on();
  answer = [this](int) { return received.back().id == received[0].id ? "it answered 400" : ""; };
  stop(0);
  pass(50s);
  stop(1);
  pass(8s);
  EXPECT_TRUE(std::ranges::any_of(
      received, [](const Received& one) { return one.body["alarms"][0]["turbines"] == Json{1}; }));
  EXPECT_EQ(status(0)["waiting"], 1);
  EXPECT_EQ(status(0)["state"], "failing");
}

TEST_F(TheWebhook, SendsTheFirstAlarmWithin30SecondsThoughMoreFollowAndItsGatewayIsDead) {
  turn_on();
  kill(0);
  for (int step = 0; step < 3; ++step) {
    stop(0);
    pass(10s);
  }
  EXPECT_THAT(senders(), ElementsAre(1));
}

TEST_F(TheWebhook, PausesNoLongerForManyAlarmsThanForOne) {
  turn_on();
  answer = [](int) { return "it answered 503"; };
  for (int count = 0; count < 5; ++count) {
    stop(0);
    pass(7s);
  }
  answer = [](int) { return ""; };
  pass(15s);
  EXPECT_EQ(status(0)["waiting"], 0);
}

using TheWebhookOfThree = TheLogbookOfThree;

TEST_F(TheWebhookOfThree, IsNotChangedInPartByAGatewayThatMayLackTheRest) {
  on_webhook_post = [](int, const OutgoingPost&, const PostEnded&) {};
  call(0, "POST", "webhook", {{"url", "http://old.example"}});
  for (const int other : {1, 2}) block(other, 0);
  pass(2s);
  ASSERT_EQ(call(1, "POST", "webhook", {{"url", "http://new.example"}}).body["outcome"], "saved");
  EXPECT_EQ(call(0, "POST", "webhook", {{"priority", "high"}}).status, 503);
  EXPECT_EQ(call(0, "GET", "webhook").status, 503);
  heal();
  pass(3s);
  EXPECT_EQ(call(0, "GET", "webhook").body["url"], "http://new.example");
}

using TheShelfOfThree = TheLogbookOfThree;

TEST_F(TheShelfOfThree, HidesNoAlarmAtAGatewayThatMayLackItsUnshelving) {
  const Latch latch{machines[0].array.cycle(), StopCause::overspeed};
  for (Machine& machine : machines) {
    machine.array.for_unit(0, [&](auto& one) { one.report.sample.feedback.latch = latch; });
  }
  pass(1s);
  const auto listed = [&] { return call(0, "GET", "alarms?search=overspeed").body; };
  const std::string shelve = "alarms/" + listed()["alarms"][0].value("id", "") + "/shelve";
  call(0, "POST", shelve, {{"for_s", 3600}});
  pass(5s);
  ASSERT_THAT(listed()["alarms"], IsEmpty());
  for (const int other : {1, 2}) cut(0, other);
  pass(2s);
  ASSERT_EQ(call(1, "POST", shelve, {{"for_s", 0}}).body["outcome"], "saved");
  pass(2s);
  EXPECT_THAT(listed()["alarms"], SizeIs(1));
  EXPECT_EQ(listed()["may_lack_entries_of"], (Json{1, 2}));
}

}  // namespace
}  // namespace tidal::gateway
