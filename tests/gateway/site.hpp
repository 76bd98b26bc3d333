// Gateways with real files and worker threads, in virtual time, and a network that a test can cut.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "gateway/manual_loop.hpp"
#include "gateway/scripted_array.hpp"
#include "gateway/server/api.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {

class Site : public testing::Test {
 protected:
  using Json = nlohmann::json;

  static constexpr const char* site_token = "secret";
  static constexpr const char* password = "correct horse battery";

  struct Answered {
    unsigned status = 0;  // until it comes
    Json body;
    HttpResponse response;
  };

  struct Machine {
    ScriptedArray array;
    ManualLoop loop{array.now};
    std::optional<Api> api;
    std::size_t planned_turbines = 0;  // in the schedule that `api` has
    int incarnations = 0;
    int reboots = 0;
    bool is_paused = false;
    bool names_its_format = true;  // to other gateways
    int hung_workers = 0;          // that the test holds up, so that time must pass without them
  };

  explicit Site(std::uint16_t gateways = 2);

  // Each waits until it is current, unless it says otherwise.
  void start(int gateway, bool waits = true);
  void kill(int gateway);
  void power_off(int gateway);  // which also ends its machine's steady clock
  void install_next_build();    // restarts every gateway, speaking the rehearsal format too
  [[nodiscard]] std::filesystem::path folder(int gateway) const;
  void cut(int one, int other);
  void block(int from, int to) { cuts_.insert({from, to}); }  // `to` can still call `from`
  void heal() { cuts_.clear(); }

  // Every answer is checked against spec/openapi.json.
  std::shared_ptr<Answered> ask(int gateway, HttpRequest request);
  Answered call(int gateway, const std::string& method, const std::string& path,
                const Json& body = {}, const std::string& token = site_token);

  // Time waits for the disks, so each job of a worker takes a millisecond on any machine. `until`
  // is false after five virtual seconds.
  bool until(const std::function<bool()>& condition);
  void pass(Duration span);
  void leap(Duration span);  // with nothing running meanwhile
  bool is_current(int gateway);

  void add_account(int gateway, const std::string& name, const std::string& role);
  std::string log_in(int gateway, const std::string& name);
  unsigned status_with(int gateway, const std::string& token);
  Json trail(int gateway, const std::string& query);

  std::string client_address = "192.0.2.7";
  std::function<void(int gateway, const OutgoingPost&, const PostEnded&)> on_webhook_post;
  ScratchFolder folders;
  std::deque<Machine> machines;

 private:
  struct PeerMessage {
    int from, log, to;
    LocalTime deadline;
    std::string message;
    std::function<void(const std::string&)> replied;
  };

  Schedule take_schedule(Machine& machine) const;
  void step();
  void deliver(PeerMessage pending);

  std::vector<PeerMessage> in_flight_;
  std::set<std::pair<int, int>> cuts_;
};

}  // namespace tidal::gateway
