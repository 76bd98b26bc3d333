#include "gateway/api/api.hpp"

#include "gateway/api/format_route.hpp"
#include "gateway/console/page.hpp"
#include "site/machines.hpp"

namespace tidal::gateway {
namespace {

constexpr char description[] =  // NOLINT(*-avoid-c-arrays): the length comes with the text
#include "openapi.json.inc"
    ;

LedgerSetup ledger_setup(const ApiSetup& api) {
  if (!api.courier) return {};
  return {.gateway = api.index,
          .gateways = static_cast<std::uint16_t>(api.schedule.gateways.size()),
          .courier = api.courier};
}

HttpResponse console_response(const ArrayConfig& config) {
  HttpResponse page = text_response("text/html; charset=utf-8", console_page());
  page.headers = {{"Content-Security-Policy", console_policy(gateway_urls(config))}};
  return page;
}

}  // namespace

Api::Api(Gateway& gateway, Loop& loop, ApiSetup setup)
    : setup_(std::move(setup)),
      ledgers_(loop, setup_.folder, ledger_setup(setup_)),
      trail_(loop, ledgers_.audit(), setup_.index,
             [&] { return gateway.view().calendar(loop.now(), loop.utc()).cycle; }),
      credentials_(loop, ledgers_.accounts(), setup_.token),
      passwords_(loop, setup_.hash_cost),
      watch_(gateway, loop, ledgers_.accounts(), {setup_.index, setup_.schedule, setup_.folder}),
      calls_(loop),
      router_(loop, credentials_, trail_, {setup_.schedule.config.gateways, setup_.index}),
      reconfigurations_(router_, gateway.reconfigurer(), loop),
      session_routes_(router_, credentials_, passwords_),
      account_routes_(router_, credentials_, passwords_),
      ledger_routes_(router_, ledgers_, setup_.schedule.config.gateways, setup_.index),
      demo_routes_(router_, gateway.view(), setup_.schedule.config, setup_.demo),
      host_routes_(router_, reconfigurations_, gateway, loop, watch_, setup_.index),
      law_routes_(router_, reconfigurations_, gateway.view(), watch_),
      status_routes_(router_, gateway.view(), watch_),
      alarm_routes_(router_, watch_),
      history_routes_(router_, watch_),
      order_routes_(router_, gateway, loop, ledgers_.keys(),
                    {static_cast<std::uint8_t>(setup_.index), setup_.schedule.gateways.size(),
                     gateway.view()}),
      metric_routes_(router_,
                     {watch_, order_routes_.outcomes(), gateway.traffic(), ledgers_, calls_}) {
  router_.add_fixed("/", Right::none, console_response(setup_.schedule.config));
  add_format_route(reconfigurations_, gateway, loop, watch_);
  router_.add_fixed("/healthz", Right::none, json_response(R"({"status":"ok"})"));
  router_.add_fixed("/openapi.json", Right::none, json_response(description));
}

// Every part reads the schedule where it lies, in `setup_`.
void Api::follow(Schedule schedule) {
  setup_.schedule = std::move(schedule);
  status_routes_.describe_schedule();
}

// From the trail to the orders, these follow a setpoint's way, so that it need not wait for a turn
// of the loop at each step.
void Api::advance() {
  ledgers_.accounts().advance();
  ledgers_.audit().advance();
  trail_.advance();
  ledgers_.keys().advance();
  order_routes_.advance();
  reconfigurations_.advance();
  host_routes_.advance();
  router_.advance();
  watch_.advance();
}

}  // namespace tidal::gateway
