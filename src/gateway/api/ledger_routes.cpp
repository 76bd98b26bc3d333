#include "gateway/api/ledger_routes.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/schedule/array_config.hpp"
#include "gateway/json/parsed.hpp"
#include "gateway/ledger/audit_search.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Position = LedgerFile::Position;

// Reads wait in the same queue as writes, which they must not hold up for long.
constexpr std::size_t longest_queue = 8;

HttpError catching_up() {
  return {HttpStatus::service_unavailable,
          "this gateway's copy may lack entries until it has caught up and checked its disk; try "
          "another, or if none is left see `tidal account trust --help`",
          1s};
}

HttpError disk_is_busy() {
  return {HttpStatus::too_many_requests, "the disk is busy; try again shortly", 1s};
}

void require_site_token(const Call& call) {
  if (call.caller.credential.empty()) return;
  throw HttpError(HttpStatus::forbidden, "this needs the site token, in place of any login");
}

// `job` reads the JSON to answer with. Wholeness is checked twice, because the file may be found
// damaged, and be begun anew, while the job waits for its turn.
template <typename Job>
void answer_from_file(Ledger& ledger, const Call& call, Job job) {
  if (!ledger.standing().is_whole()) throw catching_up();
  if (ledger.archive().backlog() >= longest_queue) throw disk_is_busy();
  ledger.archive().read(
      [job](LedgerFile& file) { return json_response(job(file).dump()); },
      [&ledger, respond = call.respond](const HttpResponse& response) {
        respond(ledger.standing().is_whole() ? response : catching_up().response());
      },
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

LedgerRoutes::LedgerRoutes(Router& router, Ledgers& ledgers,
                           std::span<const GatewayConfig> gateways, std::uint16_t own_index)
    : ledgers_(ledgers), gateways_(gateways.begin(), gateways.end()), own_index_(own_index) {
  router.add("GET", "/api/v1/gateways", Right::none, &LedgerRoutes::get_gateways, this);
  router.add("POST", "/api/v1/trust", Right::engineer, &LedgerRoutes::trust_disk, this);
  router.add("GET", "/api/v1/audit", Right::view, &LedgerRoutes::get_audit, this);
  router.add("GET", "/api/v1/ledgers/{ledger}", Right::engineer, &LedgerRoutes::get_stretch, this);
  router.add("POST", "/api/v1/ledgers/{ledger}", Right::engineer, &LedgerRoutes::take_stretch,
             this);
}

void LedgerRoutes::get_gateways(const Call& call) {
  const auto holds_for_all = [this](const auto& test) {
    return std::ranges::all_of(ledgers_.all(), test,
                               [](Ledgers::Named one) -> Ledger& { return one.ledger; });
  };
  Json list;
  for (std::uint16_t index = 0; index < static_cast<std::uint16_t>(gateways_.size()); ++index) {
    const bool is_in_touch = holds_for_all([&](Ledger& it) { return it.is_in_touch(index); });
    list.push_back({{"url", url_of(gateways_[index])},
                    {"this", index == own_index_},
                    {"in_touch", is_in_touch}});
  }
  const bool is_whole = holds_for_all([](Ledger& it) { return it.standing().is_whole(); });
  const bool disk_works = holds_for_all([](Ledger& it) { return !it.archive().is_failing(); });
  call.respond(json_response(Json{{"gateways", list},
                                  {"ledger", is_whole ? "current" : "catching_up"},
                                  {"disk", disk_works ? "ok" : "failing"}}
                                 .dump()));
}

void LedgerRoutes::trust_disk(const Call& call) {
  require_site_token(call);
  const auto untrusted = std::make_shared<std::size_t>(ledgers_.all().size());
  for (const Ledgers::Named& one : ledgers_.all()) {
    const auto trust = [&ledger = one.ledger, untrusted, respond = call.respond](const auto&...) {
      ledger.standing().assume_current();
      if (--*untrusted == 0) respond(json_response(R"({"ledger":"current"})"));
    };
    // An empty read waits until the file has been opened, which would otherwise undo the trust.
    one.ledger.archive().read([](LedgerFile&) {}, trust, trust);
  }
}

void LedgerRoutes::get_audit(const Call& call) {
  if (ledgers_.audit().archive().is_failing()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway's disk is failing, and lacks the newest entries; try another");
  }
  answer_from_file(ledgers_.audit(), call, [query = query_in(call)](LedgerFile& file) {
    AuditPage page = search_trail(file, query);
    Json answer{{"entries", std::move(page.entries)}};
    if (const auto& next = page.next) {
      answer["next"] = fmt::format("{}.{}", next->tick, next->life);
    }
    return answer;
  });
}

void LedgerRoutes::get_stretch(const Call& call) {
  answer_from_file(
      ledger_in(call), call,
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
  if (ledger.archive().is_behind()) throw disk_is_busy();
  if (!ledger.take(std::move(*stretch))) {
    throw HttpError(HttpStatus::conflict, "earlier entries of this life are missing");
  }
  call.respond(json_response("{}"));
}

// Reading one shows every password's hash, and writing one can forge anything.
Ledger& LedgerRoutes::ledger_in(const Call& call) {
  require_site_token(call);
  const std::string& name = call.path.at("ledger");
  if (name == "accounts") return ledgers_.accounts();
  if (name == "audit") return ledgers_.audit();
  throw HttpError(HttpStatus::not_found, "the ledgers are accounts and audit");
}

}  // namespace tidal::gateway
