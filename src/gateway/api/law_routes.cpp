#include "gateway/api/law_routes.hpp"

#include "gateway/json/laws.hpp"
#include "gateway/json/values.hpp"
#include "gateway/orders/deeds.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {

LawRoutes::LawRoutes(Router& router, ReconfigurationCalls& calls, const ArrayView& array,
                     const Watch& watch)
    : array_(array), watch_(watch) {
  router.add("GET", laws_path, Right::view, &LawRoutes::get_laws, this);
  calls.add_route(law_switch_path, std::bind_front(&LawRoutes::read_switch, this));
}

void LawRoutes::get_laws(const Call& call) const {
  call.respond(json_response(to_json(laws_in_service(array_, watch_.schedule().config, call.now))));
}

ReconfigurationCalls::Order LawRoutes::read_switch(const Call& call) const {
  const LawSwitch order = parse_law_switch(call.request.body, array_.numbers());
  nlohmann::json before;
  for (const TurbineId turbine : order.turbines) {
    const Hash law = array_.turbine(turbine, call.now).law;
    before.push_back(law == Hash{} ? nlohmann::json{} : nlohmann::json{{"law", law_name(law)}});
  }
  return {goals_for_law(order.turbines, os::installed_law(order.law).fingerprint),
          {.action = "law", .before = shortened(before), .after = {{"law", order.law}}},
          {"run " + order.law, "one of its replicas lacks that law; finish the upgrade first"}};
}

}  // namespace tidal::gateway
