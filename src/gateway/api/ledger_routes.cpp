#include "gateway/api/ledger_routes.hpp"

#include <fmt/format.h>

#include <sstream>

#include "gateway/json/parsed.hpp"
#include "gateway/ledger/audit_search.hpp"
#include "schedule/address.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Position = LedgerFile::Position;

// The thread that reads a ledger's file is the one that writes it.
constexpr std::size_t longest_queue = 8;

// `job` makes the JSON to answer with.
template <typename Job>
void answer_from_file(Ledger& ledger, const Call& call, Job job) {
  if (ledger.archive().backlog() >= longest_queue) {
    throw HttpError(HttpStatus::too_many_requests, "the disk is busy; try again shortly", 1s);
  }
  ledger.archive().read(
      [job](LedgerFile& file) { return json_response(job(file).dump()); }, call.respond,
      [respond = call.respond](const std::string& why) {
        respond(problem_response(HttpStatus::service_unavailable, why + "; try another gateway"));
      });
}

AuditQuery query_in(const Call& call) {
  AuditQuery query{.turbine = call.number("turbine"),
                   .text = call.text("text").value_or(""),
                   .from_utc_ms = call.number("from_utc_ms").value_or(0),
                   .until_utc_ms = call.number("until_utc_ms").value_or(INT64_MAX)};
  query.limit = call.number("limit", 1, 1'000).value_or(query.limit);
  for (const char* field : {"who", "action", "outcome"}) {
    if (const auto value = call.text(field)) query.exactly[field] = *value;
  }
  if (const auto before = call.text("before")) {
    Position& position = query.before;
    char dot = 0;
    if (!(std::istringstream{*before} >> position.tick >> dot >> position.life)) {
      throw InputError("before must be the `next` of an earlier page");
    }
  }
  return query;
}

}  // namespace

LedgerRoutes::LedgerRoutes(Router& router, Ledger& ledger, Ledger& audit_ledger,
                           std::span<const GatewayConfig> gateways, std::uint16_t own_index)
    : ledger_(ledger), audit_ledger_(audit_ledger), gateways_(gateways), own_index_(own_index) {
  router.add("GET", "/api/v1/gateways", Right::none, &LedgerRoutes::get_gateways, this);
  router.add("POST", "/api/v1/trust", Right::engineer, &LedgerRoutes::trust_disk, this);
  router.add("GET", "/api/v1/audit", Right::view, &LedgerRoutes::get_audit, this);
  router.add("GET", "/api/v1/ledgers/{ledger}", Right::engineer, &LedgerRoutes::get_stretch, this);
  router.add("POST", "/api/v1/ledgers/{ledger}", Right::engineer, &LedgerRoutes::take_stretch,
             this);
}

void LedgerRoutes::get_gateways(const Call& call) {
  Json list;
  for (std::uint16_t index = 0; index < static_cast<std::uint16_t>(gateways_.size()); ++index) {
    list.push_back({{"url", url_of(gateways_[index])},
                    {"this", index == own_index_},
                    {"in_touch", ledger_.is_in_touch(index)}});
  }
  const bool is_failing = ledger_.archive().is_failing() || audit_ledger_.archive().is_failing();
  call.respond(json_response(Json{{"gateways", list},
                                  {"ledger", ledger_.is_current() ? "current" : "catching_up"},
                                  {"disk", is_failing ? "failing" : "ok"}}
                                 .dump()));
}

void LedgerRoutes::trust_disk(const Call& call) {
  // Not before the disk has been read, or is known to be unreadable.
  const auto trust = [this, respond = call.respond](const auto&...) {
    ledger_.assume_current();
    respond(json_response(R"({"ledger":"current"})"));
  };
  ledger_.archive().read([](LedgerFile&) {}, trust, trust);
}

void LedgerRoutes::get_audit(const Call& call) {
  answer_from_file(audit_ledger_, call, [query = query_in(call)](LedgerFile& file) {
    AuditPage page = search_trail(file, query);
    Json answer{{"entries", std::move(page.entries)}};
    if (const auto& next = page.next) {
      answer["next"] = fmt::format("{}.{}", next->tick, next->life);
    }
    return answer;
  });
}

void LedgerRoutes::get_stretch(const Call& call) {
  Ledger& ledger = ledger_in(call);
  if (!ledger.is_current()) {
    throw HttpError(HttpStatus::service_unavailable, "this gateway is catching up; try later", 1s);
  }
  answer_from_file(
      ledger, call,
      [life = call.number("life"), after = call.number("after").value_or(0)](LedgerFile& file) {
        return life ? Json(file.read(*life, after)) : Json(file.marks());
      });
}

void LedgerRoutes::take_stretch(const Call& call) {
  Ledger& ledger = ledger_in(call);
  std::optional<Stretch> stretch = parsed<Stretch>(call.request.body);
  if (!stretch || !is_plausible(*stretch)) {
    throw InputError("the body must be what a GET of a life gave");
  }
  if (ledger.archive().is_behind()) {
    throw HttpError(HttpStatus::too_many_requests, "the disk is busy; try again shortly", 1s);
  }
  if (!ledger.take(std::move(*stretch))) {
    throw HttpError(HttpStatus::conflict, "earlier entries of this life are missing");
  }
  call.respond(json_response("{}"));
}

// Reading one shows every password's hash, and writing one can forge anything.
Ledger& LedgerRoutes::ledger_in(const Call& call) {
  if (!call.caller.credential.empty()) {
    throw HttpError(HttpStatus::forbidden, "only the site token may copy a ledger");
  }
  const std::string& name = call.path.at("ledger");
  if (name == "accounts") return ledger_;
  if (name == "audit") return audit_ledger_;
  throw HttpError(HttpStatus::not_found, "the ledgers are accounts and audit");
}

}  // namespace tidal::gateway
