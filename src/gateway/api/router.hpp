// Finds a request's route, and lets only those through who have the right to it.
#pragma once

#include <span>

#include "gateway/api/call.hpp"

namespace tidal::gateway {

struct Route {
  std::string_view method;
  std::string path;  // as in spec/openapi.json: a segment like {name} stands for any one segment
  Right least;
  std::function<void(const Call&)> serve;
};

class Router {
 public:
  Router(AuditTrail& trail, std::string token);

  // Where two routes fit a request, the one added first gets it.
  void add(Route route) { routes_.push_back(std::move(route)); }

  // Like: router.add("GET", "/api/v1/summary", Right::view, &StatusRoutes::get_summary, this)
  template <typename Member, typename Group>
  void add(std::string_view method, std::string path, Right least, Member serve, Group* group) {
    add({method, std::move(path), least, std::bind_front(serve, group)});
  }

  [[nodiscard]] std::span<const Route> routes() const { return routes_; }

  void handle(const HttpRequest& request, LocalTime now, const Respond& respond);

 private:
  [[nodiscard]] Caller identify(std::string_view authorization) const;
  void dispatch(Call& call);

  AuditTrail& trail_;
  std::string token_;
  std::vector<Route> routes_;
};

}  // namespace tidal::gateway
