#include "gateway/store/routes.hpp"

#include <fmt/format.h>

#include <sstream>

#include "config/typed_text.hpp"
#include "core/schedule/array_config.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/http/known_parameters.hpp"
#include "gateway/link/key_table.hpp"
#include "gateway/store/audit_trail.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Position = LedgerFile::Position;

constexpr std::string_view accounts_name = "accounts";
constexpr std::string_view audit_name = "audit";
constexpr std::string_view keys_name = "idempotency";

// A wall clock that is far ahead puts every token in doubt, so somebody will have fixed it in a
// week.
constexpr Retention accounts_retention{.grace = 7 * 24h};

constexpr Retention keys_retention{.grace = key_lifetime};

constexpr std::array outcomes{"saved", "done", "partial", "refused", "unknown", "begun"};

// Reads wait in the same queue as writes, which they must not hold up for long.
constexpr std::size_t longest_queue = 8;

constexpr Retention audit_retention{.most_bytes = std::int64_t{8} << 30U, .grace = forever};

// A sync for each of another gateway's entries would double a gateway's syncs. An order's answer
// takes three times as long as this, so its entry is still on both disks by then.
constexpr Duration audit_commit_delay = 10ms;

// The ledgers share one transport, so a message begins with the name of its ledger.
LedgerSetup setup_of(std::string_view name, Retention retention,
                     const std::filesystem::path& folder, LedgerSetup setup) {
  setup.retention = retention;
  if (setup.gateways == 1 && !folder.empty()) {
    setup.retention.count_sync =
        name == accounts_name ? CountSync::with_each_write : CountSync::in_background;
  }
  if (name == audit_name) setup.commit_delay = audit_commit_delay;
  if (!folder.empty()) setup.file = (folder / name) += ".db";
  setup.transport = [name, shared = setup.transport](auto gateway, std::string message,
                                                     auto replied) {
    shared(gateway, std::move(message.insert(0, name)), std::move(replied));
  };
  return setup;
}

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

// The error to answer with, if the ledger's file may lack entries.
std::optional<HttpError> doubt_about_file(Ledger& ledger) {
  if (ledger.persister().is_failing()) {
    return HttpError{HttpStatus::service_unavailable,
                     "this gateway's disk is failing, and lacks the newest entries; try another"};
  }
  if (!ledger.status().is_complete()) return catching_up();
  return std::nullopt;
}

// `job` reads the JSON to answer with. The file is checked twice, because a write may fail, or the
// file be found damaged and replaced, while the job waits for its turn.
template <typename Job>
void read_file(Ledger& ledger, const Respond& respond, Job job) {
  if (ledger.persister().backlog() >= longest_queue) return respond(disk_is_busy().response());
  ledger.persister().read(
      [job](LedgerFile& file) { return json_response(job(file).dump()); },
      [&ledger, respond](const HttpResponse& response) {
        const std::optional<HttpError> doubt = doubt_about_file(ledger);
        respond(doubt ? doubt->response() : response);
      },
      [respond](const std::string& why) {
        respond(problem_response(HttpStatus::service_unavailable, why + "; try another gateway"));
      });
}

// Among three gateways or more, the others may have saved entries without this one.
template <typename Job>
void answer_from_file(Ledger& ledger, const Call& call, Job job) {
  if (const auto doubt = doubt_about_file(ledger)) throw HttpError{*doubt};
  if (!ledger.may_be_left_out()) return read_file(ledger, call.respond, job);
  ledger.fetch_saved([&ledger, job, respond = call.respond](bool holds_all) {
    if (holds_all) return read_file(ledger, respond, job);
    respond(HttpError{HttpStatus::service_unavailable, may_lack_saved_entries, 1s}.response());
  });
}

AuditQuery query_in(const Call& call) {
  expect_only(call, {"who", "action", "outcome", "turbine", "text", "from_utc_ms", "until_utc_ms",
                     "limit", "before"});
  const std::string outcome = folded_word(call.text("outcome").value_or("saved"));
  if (std::ranges::count(outcomes, outcome) == 0) {
    throw InputError(fmt::format("outcome must be one of {}", fmt::join(outcomes, ", ")));
  }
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
    if (!(std::istringstream{*before} >> position.tick >> dot >> position.log)) {
      throw InputError("before must be the `next` of an earlier page");
    }
  }
  return query;
}

}  // namespace

Ledgers::Ledgers(EventLoop& loop, const std::filesystem::path& folder, const LedgerSetup& common)
    : accounts_(loop, setup_of(accounts_name, accounts_retention, folder, common)),
      audit_(loop, setup_of(audit_name, audit_retention, folder, common)),
      keys_(loop, setup_of(keys_name, keys_retention, folder, common)) {}

std::array<Ledgers::Named, 3> Ledgers::all() {
  return {{{accounts_name, accounts_}, {audit_name, audit_}, {keys_name, keys_}}};
}

std::string Ledgers::answer(std::string_view message) {
  for (const auto& [name, ledger] : all()) {
    if (message.starts_with(name)) return ledger.answer(message.substr(name.size()));
  }
  return {};
}

LedgerRoutes::LedgerRoutes(Router& router, Ledgers& ledgers,
                           std::span<const GatewayConfig> gateways, std::uint16_t own_index,
                           DiskFacts disk)
    : ledgers_(ledgers),
      gateways_(gateways.begin(), gateways.end()),
      own_index_(own_index),
      disk_(std::move(disk)) {
  router.add("GET", "/api/v1/gateways", AccessRole::none, &LedgerRoutes::get_gateways, this);
  router.add("POST", "/api/v1/trust", AccessRole::engineer, &LedgerRoutes::trust_disk, this);
  router.add("GET", "/api/v1/audit", AccessRole::view, &LedgerRoutes::get_audit, this);
  router.add("GET", "/api/v1/ledgers/{ledger}", AccessRole::engineer, &LedgerRoutes::get_segment,
             this);
  router
      .add("POST", "/api/v1/ledgers/{ledger}", AccessRole::engineer, &LedgerRoutes::post_segment,
           this)
      .takes_repeats = true;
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
  const bool has_ledgers = holds_for_all([](Ledger& it) { return it.status().is_complete(); });
  const bool is_complete = has_ledgers && disk_.has_all_copies();
  // A restart keeps every disk, so it need not wait the minutes that a long trail's scrub takes.
  const bool others_may_restart =
      holds_for_all([](Ledger& it) { return it.status().is_complete_if_intact(); });
  call.respond(json_response(Json{{"gateways", list},
                                  {"ledger", is_complete ? "current" : "catching_up"},
                                  {"others_may_restart", others_may_restart},
                                  {"disk", disk_.is_failing() ? "failing" : "ok"}}
                                 .dump()));
}

void LedgerRoutes::trust_disk(const Call& call) {
  require_site_token(call);
  const auto untrusted = std::make_shared<std::size_t>(ledgers_.all().size());
  for (const Ledgers::Named& one : ledgers_.all()) {
    const auto trust = [&ledger = one.ledger, untrusted, respond = call.respond](const auto&...) {
      ledger.status().assume_current();
      if (--*untrusted == 0) respond(json_response(R"({"ledger":"current"})"));
    };
    // An empty read waits until the file has been opened, which would otherwise undo the trust.
    one.ledger.persister().read([](LedgerFile&) {}, trust, trust);
  }
}

void LedgerRoutes::get_audit(const Call& call) {
  const Json gaps = ledgers_.audit().with_gaps_named(Json::object());
  answer_from_file(ledgers_.audit(), call, [query = query_in(call), gaps](LedgerFile& file) {
    AuditPage page = search_trail(file, query);
    Json answer = gaps;
    answer["entries"] = std::move(page.entries);
    if (const auto& next = page.next) {
      answer["next"] = fmt::format("{}.{}", next->tick, next->log);
    }
    return answer;
  });
}

void LedgerRoutes::get_segment(const Call& call) {
  if (call.text("everywhere")) {
    return call.respond(json_response(Json(ledger_in(call).synced_everywhere()).dump()));
  }
  answer_from_file(
      ledger_in(call), call,
      [log = call.number("life"), after = call.number("after").value_or(0)](LedgerFile& file) {
        return log ? Json(file.read(*log, after)) : Json(file.versions());
      });
}

void LedgerRoutes::post_segment(const Call& call) {
  Ledger& ledger = ledger_in(call);
  const bool is_piece = call.number("total").has_value();
  if (is_piece && !add_piece(call)) return call.respond(json_response("{}"));
  std::optional<LogSegment> segment = parsed<LogSegment>(is_piece ? pieces_ : call.request.body);
  if (!segment || !is_plausible(*segment)) {
    throw InputError("the body must be what a GET with `life` gave");
  }
  if (ledger.persister().is_behind()) throw disk_is_busy();
  if (!ledger.take(std::move(*segment))) {
    throw HttpError(HttpStatus::conflict, "earlier entries of this log are missing");
  }
  if (is_piece) std::string{}.swap(pieces_);
  call.respond(json_response("{}"));
}

// A row may be longer than a body, so a segment may come in pieces. True once it is whole.
bool LedgerRoutes::add_piece(const Call& call) {
  constexpr std::int64_t longest_segment = std::int64_t{1} << 28U;
  const auto total = static_cast<std::size_t>(call.number("total", 1, longest_segment).value_or(0));
  const auto offset = static_cast<std::size_t>(call.number("offset").value_or(0));
  const std::optional<std::string> piece = parsed<std::string>(call.request.body);
  if (!piece) throw InputError("with `total`, the body must be a string");
  if (offset > pieces_.size()) {
    throw HttpError(HttpStatus::conflict, "earlier pieces are missing; send them all again");
  }
  pieces_.resize(offset);
  pieces_ += *piece;
  return pieces_.size() >= total;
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
