// Carries out a call that changes units' hosts, law or format. A route only says what the goals
// are. This writes the deed in the audit trail, runs the job, and answers when it has ended.
#pragma once

#include "gateway/core/reconfigurer.hpp"
#include "gateway/http/router.hpp"
#include "gateway/json/reconfigurations.hpp"

namespace tidal::gateway {

class ReconfigurationCalls {
 public:
  struct Order {
    std::vector<Goal> goals;
    Deed deed;  // its turbines are filled in from the goals
    GoalWords words;
  };

  // Throws as a route does.
  using Read = std::function<Order(const Call&)>;

  ReconfigurationCalls(Router& router, Reconfigurer& reconfigurer, const Loop& loop)
      : router_(router), reconfigurer_(reconfigurer), loop_(loop) {}

  // Adds a POST for engineers, whose answer is a ReconfigurationResult of spec/openapi.json.
  void add_route(const std::string& path, Read read);

  // Answers the calls that the core has finished.
  void advance();

 private:
  void perform(const Call& call, Order order);

  Router& router_;
  Reconfigurer& reconfigurer_;
  const Loop& loop_;
  std::map<ReconfigurationTicket, std::function<void(const ReconfigurationResult&)>> waiting_;
};

}  // namespace tidal::gateway
