// Finds a request's route, and lets only those through who have the right to it. Whatever is not a
// GET ends up in the audit trail, whether or not its route sees to that.
#pragma once

#include <span>

#include "gateway/accounts/credentials.hpp"
#include "gateway/accounts/throttle.hpp"
#include "gateway/http/call.hpp"
#include "gateway/http/origins.hpp"

namespace tidal::gateway {

struct Route {
  std::string_view method;
  std::string path;  // as in spec/openapi.json: a segment like {name} stands for any one segment
  Right least;
  std::function<void(const Call&)> serve;
};

// Throws a 503 unless accounts can be judged.
void require_current(const Credentials& credentials);

class Router {
 public:
  Router(Loop& loop, const Credentials& credentials, AuditTrail& trail, Origins origins);

  // Where two routes fit a request, the one added first gets it.
  void add(Route route) { routes_.push_back(std::move(route)); }

  // Like: router.add("GET", "/api/v1/summary", Right::view, &StatusRoutes::get_summary, this)
  template <typename Member, typename Group>
  void add(std::string_view method, std::string path, Right least, Member serve, Group* group) {
    add({method, std::move(path), least, std::bind_front(serve, group)});
  }

  // A GET whose answer never changes.
  void add_fixed(std::string path, Right least, const HttpResponse& response) {
    add({"GET", std::move(path), least, [response](const Call& call) { call.respond(response); }});
  }

  [[nodiscard]] std::span<const Route> routes() const { return routes_; }

  void handle(const HttpRequest& request, const Respond& respond);

  // Ends the streams of those who may no longer have them.
  void advance();

 private:
  // What is kept of a request until it is answered.
  struct Exchange {
    Respond respond;
    Headers headers;
    std::string secret;
    Caller caller;
    std::string from;
    Right least = Right::none;
    std::optional<Deed> unaudited;  // what to note, unless the route audits the call itself
  };

  // One who has a stream open.
  struct Reader {
    std::weak_ptr<Subscription> events;
    std::string secret;
    Right least;
  };

  void dispatch(Call& call, Exchange& exchange);
  void let_in(const Route& route, Call& call, Exchange& exchange);
  void authorize(const Exchange& exchange) const;
  void answer(Exchange& exchange, HttpResponse response);
  void note(const Deed& deed, const HttpResponse& response);

  Loop& loop_;
  const Credentials& credentials_;
  AuditTrail& trail_;
  Origins origins_;
  std::vector<Route> routes_;

  std::vector<Reader> readers_;
  LocalTime readers_checked_;
  std::uint64_t version_checked_ = 0;

  // Refusals are noted at a bounded rate, or anyone could fill the trail and push out what matters.
  Throttle refusals_by_caller_{20, 1s};
  Throttle refusals_of_strangers_{200, 1s};
  std::size_t refusals_unnoted_ = 0;
};

}  // namespace tidal::gateway
