#include "gateway/api/api.hpp"

#include "gateway/console/page.hpp"
#include "os/supervisor/loopback_lease.hpp"

namespace tidal::gateway {
namespace {

constexpr char description[] =  // NOLINT(*-avoid-c-arrays): the length comes with the text
#include "openapi.inc"
    ;

void add_fixed_route(Router& router, std::string path, std::string json) {
  router.add(
      {"GET", std::move(path), Right::none,
       [response = json_response(std::move(json))](const Call& call) { call.respond(response); }});
}

void add_console_route(Router& router, std::span<const std::string> gateway_urls) {
  const HttpResponse page{.content_type = "text/html; charset=utf-8",
                          .body = std::make_shared<const std::string>(console_page()),
                          .headers = {{"Content-Security-Policy", console_policy(gateway_urls)}}};
  router.add({"GET", "/", Right::none, [page](const Call& call) { call.respond(page); }});
}

}  // namespace

Api::Api(Gateway& gateway, Loop& loop, ApiSetup setup)
    : loop_(loop),
      setup_(std::move(setup)),
      ledger_(loop),
      trail_(ledger_),
      router_(trail_, setup_.token),
      demo_(router_, gateway.view(), setup_.schedule.config.hosts.size(), setup_.demo),
      hosts_(router_, gateway, loop, setup_.schedule, setup_.index),
      status_(router_, gateway.view(), setup_.schedule.units),
      watch_(router_, gateway, loop, ledger_, {setup_.index, setup_.schedule, setup_.folder}),
      orders_(router_, gateway) {
  add_console_route(router_, os::gateway_urls(setup_.schedule.config));
  add_fixed_route(router_, "/healthz", R"({"status":"ok"})");
  add_fixed_route(router_, "/openapi.json", description);
  router_.add({"GET", "/metrics", Right::view, [this, &gateway](const Call& call) {
                 HttpResponse response =
                     json_response(metrics_text(gateway, orders_.outcomes(), call.now));
                 response.content_type = "text/plain; version=0.0.4";
                 call.respond(std::move(response));
               }});
}

void Api::advance() {
  watch_.advance();
  orders_.answer_finished();
  hosts_.answer_finished();
}

}  // namespace tidal::gateway
