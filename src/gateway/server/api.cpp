#include "gateway/server/api.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "gateway/orders/unrecorded_answer.hpp"
#include "site/machines.hpp"

namespace tidal::gateway {
namespace {

#include "page.inc"

constexpr char description[] =  // NOLINT(*-avoid-c-arrays): the length comes with the text
#include "openapi.json.inc"
    ;

LedgerSetup ledger_setup(const ApiSetup& api, Format format) {
  if (!api.transport) return {.format = format, .boot = api.boot};
  return {.gateway = api.index,
          .gateways = static_cast<std::uint16_t>(api.schedule.gateways.size()),
          .transport = api.transport,
          .format = format,
          .boot = api.boot};
}

// The console is one page, built from console/, that holds its script, style and font. Its policy
// lets it run only that script, load nothing, be framed nowhere, and call only the site's gateways.
HttpResponse console_response(const ArrayConfig& config) {
  HttpResponse response =
      text_response("text/html; charset=utf-8", {std::begin(page), std::end(page)});
  const std::string policy = fmt::format(
      "default-src 'none'; script-src {}; style-src {}; font-src data:; img-src data:; "
      "connect-src 'self' {}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
      script_hash, style_hash, fmt::join(gateway_urls(config), " "));
  response.headers = {{"Content-Security-Policy", policy}};
  return response;
}

}  // namespace

Api::Api(Gateway& gateway, EventLoop& loop, ApiSetup setup)
    : setup_(std::move(setup)),
      ledgers_(loop, setup_.folder, ledger_setup(setup_, gateway.formats().newest)),
      counted_answers_(loop, ledgers_),
      trail_(
          loop, ledgers_.audit(), setup_.index,
          [&] { return gateway.view().clocks(loop.now(), loop.utc()).cycle; },
          setup_.longest_disk_wait),
      unlogged_stops_(loop, gateway.view(), ledgers_.audit(), trail_),
      restart_audit_(loop, gateway.view(), ledgers_.accounts(), trail_),
      credentials_(loop, ledgers_.accounts(), setup_.token),
      passwords_(loop, setup_.hash_cost),
      witness_keeper_(gateway.witness(), loop, setup_.folder, setup_.schedule.config.turbines),
      handover_(gateway.witness(), witness_keeper_, gateway.view(), loop, ledgers_.accounts(),
                setup_.transport),
      descent_(gateway.witness(), loop, ledgers_.accounts()),
      copies_(gateway.witness(), loop, setup_.transport),
      plans_(ledgers_.accounts(), setup_.schedule.config),
      locks_(ledgers_.accounts(), credentials_, gateway.witness()),
      monitoring_(
          gateway, loop, ledgers_.accounts(),
          {setup_.index, setup_.schedule, setup_.folder, setup_.names, &locks_, setup_.is_running}),
      calls_(loop),
      energy_(gateway.view(), loop, setup_.folder, ledgers_.accounts()),
      backfill_(energy_, loop, setup_.transport, ledgers_.accounts()),
      router_(loop, credentials_, trail_, {setup_.schedule.config.gateways, setup_.index}),
      account_routes_(router_, credentials_, passwords_,
                      setup_.schedule.config.gateways.at(setup_.index).trusted_proxies),
      ledger_routes_(
          router_, ledgers_, setup_.schedule.config.gateways, setup_.index,
          {.has_all_copies = [this] { return backfill_.is_complete() && handover_.is_complete(); },
           .is_failing = [this] { return is_disk_failing(); }}),
      order_routes_(router_, gateway, loop, ledgers_.keys(),
                    {static_cast<std::uint8_t>(setup_.index), setup_.schedule.gateways.size(),
                     gateway.view()},
                    copies_),
      confirmations_(router_, gateway, loop, trail_, order_routes_, locks_),
      lost_latches_(gateway, loop, ledgers_.accounts(), trail_, order_routes_.dispatcher(),
                    setup_.transport),
      lock_routes_(router_, gateway.view(), loop, credentials_, order_routes_.dispatcher(), locks_,
                   plans_),
      monitoring_routes_(router_, gateway.view(), monitoring_, locks_),
      recording_routes_(router_, gateway, loop, monitoring_, setup_.index),
      export_routes_(router_, gateway, loop, ledgers_.accounts()),
      maintenance_routes_(router_, gateway, loop, monitoring_, credentials_, copies_,
                          ledgers_.accounts(), setup_.index),
      logbook_routes_(router_, ledgers_.accounts(), setup_.schedule.config, setup_.names),
      webhook_(loop, ledgers_.accounts(), monitoring_, setup_.index, setup_.post),
      webhook_routes_(router_, webhook_),
      energy_routes_(router_, gateway.view(), energy_),
      demo_routes_(router_, gateway.view(), setup_.schedule.config, setup_.demo) {
  ledgers_.accounts().detain_while(
      [this](std::uint16_t other) { return !backfill_.has_all_of(other); });
  router_.set_proxies(setup_.schedule.config.gateways.at(setup_.index).trusted_proxies);
  add_metrics_route(router_, monitoring_, order_routes_.outcomes(), gateway.traffic(), ledgers_,
                    calls_);
  router_.add_fixed("/", AccessRole::none, console_response(setup_.schedule.config));
  router_.add_fixed("/healthz", AccessRole::none, json_response(R"({"status":"ok"})"));
  router_.add_fixed("/openapi.json", AccessRole::none, json_response(description));
}

void Api::handle(const HttpRequest& request, const Respond& respond) {
  const Respond counting = calls_.counting(request, respond);
  if (request.method == "GET") return router_.handle(request, counting);
  router_.handle(request, counted_answers_.holding(request, [counting](HttpResponse answer) {
    counting(as_far_as_recorded(std::move(answer)));
  }));
}

// Every part holds a reference to the schedule and the names in `setup_`.
void Api::follow(Schedule schedule, SiteNames names) {
  setup_.names = std::move(names);
  setup_.schedule = std::move(schedule);
  monitoring_routes_.describe_schedule();
}

bool Api::has_synced_own_entries() {
  return witness_keeper_.is_idle() &&
         std::ranges::all_of(ledgers_.all(), [](const Ledgers::Named& each) {
           return each.ledger.has_synced_own_entries();
         });
}

bool Api::is_disk_failing() {
  return witness_keeper_.is_failing() || energy_.is_failing() ||
         std::ranges::any_of(ledgers_.all(), [](const Ledgers::Named& each) {
           return each.ledger.persister().is_failing();
         });
}

void Api::leave() {
  for (const Ledgers::Named& each : ledgers_.all()) each.ledger.leave();
  handover_.leave();
}

Departure Api::departure() {
  Departure worst = Departure::done;
  for (const Ledgers::Named& each : ledgers_.all())
    worst = std::min(worst, each.ledger.departure());
  const Departure of_witness = handover_.departure();
  if (worst != Departure::done) return worst;
  if (of_witness == Departure::failed) log_error(handover_.shortfall());
  return of_witness;
}

// From the audit trail to the orders, these are in the order that a setpoint passes them, so that
// it need not wait for a turn of the loop at each step.
void Api::advance() {
  ledgers_.accounts().advance();
  credentials_.advance();
  ledgers_.audit().advance();
  trail_.advance();
  ledgers_.keys().advance();
  order_routes_.advance();
  witness_keeper_.advance(ledgers_.accounts().status().has_read_file(), copies_.is_any_awaited());
  handover_.advance();
  copies_.advance();
  descent_.advance();
  lock_routes_.advance();
  confirmations_.advance();
  lost_latches_.advance();
  plans_.advance();
  maintenance_routes_.advance();
  export_routes_.advance();
  router_.advance();
  counted_answers_.advance();
  monitoring_.set_disk_failing(is_disk_failing());
  monitoring_.advance();
  recording_routes_.advance();
  webhook_.advance();
  energy_.advance();
  backfill_.advance();
  unlogged_stops_.advance();
  restart_audit_.advance();
}

}  // namespace tidal::gateway
