#include "client/login.hpp"

#include <nlohmann/json.hpp>

#include "client/request_text.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// How many turbines the login lets its user hear. A wrong password is as good as a session that
// hears none, whose gateway may have missed a change of password. Any other failure is worse.
std::ptrdiff_t worth_of(const Reply& login, Access access) {
  const HttpStatus status{login.status};
  if (status != HttpStatus::created) return status == HttpStatus::unauthorized ? 0 : -1;
  access.token = Json::parse(login.body).at("token");
  const std::optional<Cycles> cycles =
      cycles_from(Client{access, Client::BestInformed{}}.get("/api/v1/cycles").body);
  return cycles ? std::ssize(cycles->by_turbine) - std::ssize(cycles->unheard) : 0;
}

}  // namespace

Reply open_session(const Access& access, const std::string& name, const std::string& password) {
  const std::string body = text_for_gateway({{"name", name}, {"password", password}});
  Reply best;
  std::ptrdiff_t best_worth = PTRDIFF_MIN;
  Client{access}.post_in_turn("/api/v1/session", body, [&](const Reply& login) {
    const std::ptrdiff_t worth = worth_of(login, access);
    if (worth > best_worth) std::tie(best, best_worth) = std::tie(login, worth);
    return worth > 0 && Json::parse(login.body).value("outcome", "") == "saved";
  });
  return best;
}

Reply close_session(const Access& session) {
  const auto worth = [](const Reply& reply) {
    const HttpStatus status{reply.status};
    if (status != HttpStatus::ok) return status == HttpStatus::unauthorized ? 0 : 1;
    return Json::parse(reply.body).value("outcome", "") == "saved" ? 3 : 2;
  };
  Reply known = Client{session}.send("DELETE", "/api/v1/session");
  for (const std::string& url : session.gateways) {
    if (worth(known) == 3) break;
    Reply reply = Client{session.only(url)}.send("DELETE", "/api/v1/session");
    if (worth(reply) > worth(known)) known = std::move(reply);
  }
  return known;
}

}  // namespace tidal::gateway
