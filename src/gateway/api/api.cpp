#include "gateway/api/api.hpp"

#include "gateway/console/page.hpp"
#include "os/supervisor/loopback_lease.hpp"

namespace tidal::gateway {
namespace {

constexpr char description[] =  // NOLINT(*-avoid-c-arrays): the length comes with the text
#include "openapi.json.inc"
    ;

constexpr std::string_view accounts_name = "accounts";
constexpr std::string_view audit_name = "audit";
constexpr std::string_view keys_name = "idempotency";

// A gateway whose wall clock is far ahead refuses every token, and somebody will see to it by then.
constexpr Retention accounts_retention{.grace = 7 * 24h};
constexpr Retention audit_retention{.most_bytes = std::int64_t{8} << 30U};
constexpr Retention keys_retention{.grace = key_lifetime};

// The ledgers share one courier, so a message begins with the name of its ledger.
LedgerSetup ledger_setup(const ApiSetup& api, std::string_view name, Retention retention) {
  LedgerSetup setup{.retention = retention};
  if (!api.folder.empty()) setup.file = (api.folder / name) += ".db";
  if (!api.courier) return setup;
  setup.gateway = api.index;
  setup.gateways = static_cast<std::uint16_t>(api.schedule.gateways.size());
  setup.courier = [name, courier = api.courier](auto gateway, std::string message, auto replied) {
    courier(gateway, std::move(message.insert(0, name)), std::move(replied));
  };
  return setup;
}

HttpResponse console_response(const ArrayConfig& config) {
  HttpResponse page = text_response("text/html; charset=utf-8", console_page());
  page.headers = {{"Content-Security-Policy", console_policy(os::gateway_urls(config))}};
  return page;
}

}  // namespace

Api::Api(Gateway& gateway, Loop& loop, ApiSetup setup)
    : setup_(std::move(setup)),
      accounts_ledger_(loop, ledger_setup(setup_, accounts_name, accounts_retention)),
      audit_ledger_(loop, ledger_setup(setup_, audit_name, audit_retention)),
      keys_ledger_(loop, ledger_setup(setup_, keys_name, keys_retention)),
      ledgers_by_name_{{accounts_name, &accounts_ledger_},
                       {audit_name, &audit_ledger_},
                       {keys_name, &keys_ledger_}},
      trail_(loop, audit_ledger_, setup_.index,
             [&] { return gateway.view().calendar(loop.now(), loop.utc()).cycle; }),
      credentials_(loop, accounts_ledger_, setup_.token),
      passwords_(loop, setup_.hash_cost),
      router_(loop, credentials_, trail_, {setup_.schedule.config.gateways, setup_.index}),
      sessions_(router_, credentials_, passwords_),
      accounts_(router_, credentials_, passwords_),
      ledgers_(router_, {accounts_ledger_, audit_ledger_, keys_ledger_},
               setup_.schedule.config.gateways, setup_.index),
      demo_(router_, gateway.view(), setup_.schedule.config.hosts.size(), setup_.demo),
      hosts_(router_, gateway, loop, setup_.schedule, setup_.index),
      status_(router_, gateway.view(), setup_.schedule.units),
      watch_(router_, gateway, loop, accounts_ledger_,
             {setup_.index, setup_.schedule, setup_.folder}),
      orders_(router_, gateway, loop, keys_ledger_,
              {static_cast<std::uint8_t>(setup_.index), setup_.schedule.gateways.size(),
               gateway.view()}),
      metrics_(
          router_, loop,
          {gateway, setup_.schedule.config.timing, orders_.outcomes(), watch_, ledgers_by_name_}) {
  router_.add_fixed("/", Right::none, console_response(setup_.schedule.config));
  router_.add_fixed("/healthz", Right::none, json_response(R"({"status":"ok"})"));
  router_.add_fixed("/openapi.json", Right::none, json_response(description));
}

std::string Api::answer_gateway(std::string_view message) {
  for (const auto& [name, ledger] : ledgers_by_name_) {
    if (message.starts_with(name)) return ledger->answer(message.substr(name.size()));
  }
  return {};
}

void Api::advance() {
  accounts_ledger_.advance();
  audit_ledger_.advance();
  trail_.advance();
  keys_ledger_.advance();
  router_.advance();
  watch_.advance();
  orders_.advance();
  hosts_.answer_finished();
}

}  // namespace tidal::gateway
