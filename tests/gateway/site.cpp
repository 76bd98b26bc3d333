#include "gateway/site.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "gateway/openapi_check.hpp"

namespace tidal::gateway {

Site::Site(std::uint16_t gateways) : machines(gateways) {
  for (Machine& machine : machines) machine.array.run(ScriptedArray::warm_up);
  for (int gateway = 0; gateway < gateways; ++gateway) start(gateway, /*waits=*/false);
  for (int gateway = 0; gateway < gateways; ++gateway) {
    EXPECT_TRUE(until([&] { return is_current(gateway); }));
  }
}

Schedule Site::take_schedule(Machine& machine) const {
  machine.planned_turbines = machine.array.gateway.view().turbines();
  Schedule schedule = machine.array.schedule;
  schedule.gateways.resize(machines.size());
  schedule.config.gateways.resize(machines.size(), schedule.config.gateways.front());
  return schedule;
}

void Site::start(int gateway, bool waits) {
  Machine& machine = machines.at(gateway);
  const auto transport = [this, gateway, log = machine.incarnations](int to, std::string message,
                                                                     auto replied) {
    in_flight_.push_back({gateway, log, to, machines[0].array.now + peer_timeout,
                          std::move(message), std::move(replied)});
  };
  create_directories(folder(gateway));
  machine.array.gateway.witness() =
      Witness{static_cast<GatewayIndex>(gateway), static_cast<GatewayIndex>(machines.size())};
  machine.api.emplace(
      machine.array.gateway, machine.loop,
      ApiSetup{.index = static_cast<std::uint16_t>(gateway),
               .schedule = take_schedule(machine),
               .token = site_token,
               .folder = folder(gateway),
               .transport = transport,
               .hash_cost = HashCost::least,
               .post = [this, gateway](const auto&... post) { on_webhook_post(gateway, post...); },
               .boot = 1 + gateway + machine.reboots * std::ssize(machines),
               .longest_disk_wait = 30s});
  EXPECT_TRUE(!waits || until([&] { return is_current(gateway); }));
}

void Site::kill(int gateway) {
  Machine& machine = machines.at(gateway);
  machine.array.gateway.set_listener({});
  machine.api.reset();
  machine.array.gateway.witness() = Witness{0, 1};
  ++machine.incarnations;
}

void Site::power_off(int gateway) {
  kill(gateway);
  ++machines.at(gateway).reboots;
}

void Site::install_next_build() {
  for (int gateway = 0; gateway < std::ssize(machines); ++gateway) {
    kill(gateway);
    ScriptedArray& array = machines.at(gateway).array;
    array.gateway = Gateway{
        gateway_node_config_of(0, array.schedule, ScriptedArray::site_key, os::installed_laws()),
        Incarnation{8}, next_build};
    start(gateway);
  }
  pass(500ms);
}

std::filesystem::path Site::folder(int gateway) const { return folders / std::to_string(gateway); }

void Site::cut(int one, int other) { cuts_.insert({{one, other}, {other, one}}); }

std::shared_ptr<Site::Answered> Site::ask(int gateway, HttpRequest request) {
  request.from = client_address;
  auto answered = std::make_shared<Answered>();
  machines.at(gateway).api->handle(request, [=](const HttpResponse& response) {
    *answered = {static_cast<unsigned>(response.status),
                 Json::parse(*response.body, nullptr, /*allow_exceptions=*/false), response};
    if (request.method == "OPTIONS" || response.content_type == "text/csv") return;
    EXPECT_THAT(schema_violations(request.method, request.target, answered->status, *response.body),
                testing::IsEmpty())
        << request.method << ' ' << request.target;
  });
  return answered;
}

Site::Answered Site::call(int gateway, const std::string& method, const std::string& path,
                          const Json& body, const std::string& token) {
  const auto answered = ask(gateway, {method,
                                      "/api/v1/" + path,
                                      {{"Authorization", "Bearer " + token}},
                                      body.is_null() ? "" : body.dump()});
  EXPECT_TRUE(until([&] { return answered->status != 0; })) << path;
  return *answered;
}

bool Site::until(const std::function<bool()>& condition) {
  for (int steps = 0; !condition(); ++steps) {
    if (steps == 5'000) return false;
    step();
  }
  return true;
}

void Site::pass(Duration span) {
  for (; span > 0s; span -= 1ms) step();
}

void Site::leap(Duration span) {
  for (Machine& machine : machines) machine.array.now += span;
}

bool Site::is_current(int gateway) {
  return ask(gateway, {"GET", "/api/v1/gateways"})->body["ledger"] == "current";
}

void Site::add_account(int gateway, const std::string& name, const std::string& role) {
  const Json account{{"name", name}, {"role", role}, {"password", password}};
  EXPECT_EQ(call(gateway, "POST", "accounts", account).status, 201);
}

std::string Site::log_in(int gateway, const std::string& name) {
  const Answered session =
      call(gateway, "POST", "session", {{"name", name}, {"password", password}}, "");
  EXPECT_EQ(session.status, 201) << session.body;
  return session.body.value("token", "");
}

unsigned Site::status_with(int gateway, const std::string& token) {
  return call(gateway, "GET", "summary", {}, token).status;
}

Site::Json Site::trail(int gateway, const std::string& query) {
  return call(gateway, "GET", "audit?" + query).body["entries"];
}

void Site::step() {
  for (Machine& machine : machines) {
    // A reload gives both halves of a gateway the new plan, and the API indexes one by the other.
    if (machine.api && machine.planned_turbines != machine.array.gateway.view().turbines()) {
      machine.api->follow(take_schedule(machine), {});
    }
    if (machine.api && !machine.is_paused) {
      machine.loop.wait_for_workers(machine.hung_workers);
      machine.loop.turn();
      machine.api->advance();
    }
    machine.array.run(1ms);
  }
  for (PeerMessage& pending : std::exchange(in_flight_, {})) deliver(std::move(pending));
}

// A dead gateway refuses at once, and one that is paused or cut off says nothing.
void Site::deliver(PeerMessage pending) {
  const Machine& sender = machines[pending.from];
  Machine& receiver = machines[pending.to];
  if (sender.incarnations != pending.log) return;
  const bool is_silent = receiver.is_paused || cuts_.contains({pending.from, pending.to});
  if (sender.is_paused || (is_silent && sender.array.now < pending.deadline)) {
    in_flight_.push_back(std::move(pending));
  } else {
    std::string reply =
        is_silent || !receiver.api ? "" : receiver.api->answer_gateway(pending.message);
    if (!receiver.names_its_format) {
      if (pending.message.starts_with(LostLatches::prefix)) reply.clear();
      const std::string earlier = R"("format":)" + std::to_string(newest_format) + R"(,"ignored":)";
      boost::replace_first(reply, R"("format":)", earlier);
    }
    pending.replied(reply);
  }
}

}  // namespace tidal::gateway
