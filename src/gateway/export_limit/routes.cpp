#include "gateway/export_limit/routes.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* order_kind = "export_limit";
// An order's revisions are most of its size, and matter only until its shares are written. So they
// are an entry of their own, just before the order's, which is not kept for ever.
constexpr const char* revisions_kind = "export_limit.revisions";
constexpr Duration revisions_kept = 7 * 24h;

constexpr std::int64_t fastest_ramp_w_s = 1'000'000'000'000;

Json or_null(const auto& value) { return value ? Json(*value) : Json{}; }

std::optional<std::int64_t> take_limit(Fields& fields, std::int64_t rated_w) {
  const std::optional<Json> limit = fields.take("limit_w");
  if (limit && limit->is_null()) return std::nullopt;
  if (!limit || !Fields::is_integer_within(*limit, 0, rated_w)) {
    reject("limit_w", fmt::format("must be a whole number from 0 to the farm's rated {}, or null "
                                  "to lift the limit",
                                  rated_w));
  }
  return limit->get<std::int64_t>();
}

void require_ready(const ArrayView& array, LocalTime now) {
  if (!ExportController::is_hearing(array, now)) {
    throw HttpError(HttpStatus::service_unavailable,
                    "nothing was changed, as this gateway hears no turbine; try another", 1s);
  }
  if (const std::optional<TurbineId> turbine =
          ExportController::turbine_in_old_format(array, now)) {
    throw HttpError(HttpStatus::conflict,
                    fmt::format("nothing was changed, as turbine {} is in a format that has no "
                                "export limit; finish the upgrade with `tidal raise-format`",
                                *turbine));
  }
}

}  // namespace

std::string export_order_json(std::optional<std::int64_t> limit_w,
                              std::optional<std::int64_t> ramp_w_s) {
  Json body{{"limit_w", or_null(limit_w)}};
  if (ramp_w_s) body["ramp_w_s"] = *ramp_w_s;
  return body.dump();
}

ExportRoutes::ExportRoutes(Router& router, Gateway& gateway, const EventLoop& loop, Ledger& ledger)
    : controller_(gateway.export_controller()),
      array_(gateway.view()),
      loop_(loop),
      ledger_(ledger) {
  ledger.subscribe(order_kind, std::bind_front(&ExportRoutes::apply_order, this));
  ledger.subscribe(revisions_kind, std::bind_front(&ExportRoutes::apply_revisions, this));
  router.add({"GET", export_limit_path, AccessRole::view,
              [this](const Call& call) { call.respond(json_response(status_json().dump())); }});
  router.add("POST", export_limit_path, AccessRole::operate, &ExportRoutes::post_order, this);
}

void ExportRoutes::post_order(const Call& call) {
  const ExportStatus before = controller_.status(array_, call.now);
  Fields fields{call.request.body};
  const std::optional<std::int64_t> limit_w = take_limit(fields, before.rated_w);
  const auto ramp_w_s = fields.integer<std::int64_t>("ramp_w_s", 1, fastest_ramp_w_s);
  fields.expect_no_more();
  require_ready(array_, call.now);

  const auto values = [](std::optional<std::int64_t> limit, std::int64_t ramp) {
    return Json{{"export_limit_w", or_null(limit)}, {"ramp_w_s", ramp}};
  };
  const bool is_known = before.state != ExportState::unknown;
  call.audit({.action = "export_limit",
              .subject = "array",
              .before = is_known ? values(before.limit_w, before.ramp_w_s) : Json{},
              .after = values(limit_w, ramp_w_s.value_or(before.ramp_w_s))},
             [=, this, by = call.caller.name, respond = call.respond](const auto& conclude) {
               carry_out(controller_.order_for(array_, limit_w, ramp_w_s, loop_.now()), by, respond,
                         conclude);
             });
}

void ExportRoutes::carry_out(const ExportOrder& order, const std::string& by,
                             const Respond& respond, const AuditLog::Conclude& conclude) {
  Json revisions = Json::array();
  for (const Revision revision : order.revisions) revisions.push_back(revision.value);
  const Ledger::EntryRef ref = ledger_.append(revisions_kind, revisions, revisions_kept);
  const Json body{{"limit_w", or_null(order.limit_w)},
                  {"ramp_w_s", order.ramp_w_s},
                  {"from_w", order.from_w},
                  {"from_cycle", order.from_cycle.value},
                  {"in_service", order.in_service},
                  {"numbered", order.numbered},
                  {"by", by}};
  ledger_.append_linked(ref, order_kind, body, forever, [=, this](LedgerReceipt receipt) {
    if (newest_ && newest_->stamp == ref.stamp) controller_.insist(loop_.now());
    open_.push_back({ref.stamp, receipt, respond, conclude});
  });
}

void ExportRoutes::apply_revisions(const LedgerEntry& entry) {
  if (entry.stamp <= revisions_stamp_) return;
  revisions_stamp_ = entry.stamp;
  revisions_.clear();
  for (const Json& revision : entry.body) revisions_.push_back({revision});
}

void ExportRoutes::apply_order(const LedgerEntry& entry) {
  if (newest_ && entry.stamp <= newest_->stamp) return;
  const Json& body = entry.body;
  ExportOrder order{.ramp_w_s = body.at("ramp_w_s"),
                    .from_w = body.at("from_w"),
                    .from_cycle = {body.at("from_cycle")},
                    .in_service = body.at("in_service"),
                    .numbered = body.at("numbered")};
  if (!body.at("limit_w").is_null()) order.limit_w = body["limit_w"].get<std::int64_t>();
  if (revisions_stamp_ == entry.stamp) order.revisions = revisions_;
  newest_ = entry;
  controller_.follow(array_, std::move(order), loop_.now());
}

void ExportRoutes::advance() {
  if (open_.empty()) return;
  for (OpenOrder& order : std::exchange(open_, {})) {
    const bool is_newest = newest_ && newest_->stamp == order.stamp;
    if (is_newest && controller_.shares()->is_insisting(loop_.now())) {
      open_.push_back(std::move(order));
    } else {
      answer(order);
    }
  }
}

void ExportRoutes::answer(const OpenOrder& order) const {
  if (!newest_ || newest_->stamp != order.stamp) {
    const char* why = "a newer order has replaced this one; see what is in force";
    order.conclude({AuditOutcome::done, why});
    return order.respond(problem_response(HttpStatus::conflict, why));
  }
  if (const std::vector<TurbineId> unsaved = controller_.shares()->unsaved(); !unsaved.empty()) {
    const std::string why = fmt::format(
        "the order stands, but {} of the turbines, the first being turbine {}, did not confirm "
        "that they have saved it; the gateways keep trying",
        unsaved.size(), unsaved.front());
    order.conclude({AuditOutcome::unknown, why});
    return order.respond(problem_response(HttpStatus::gateway_timeout, why));
  }
  const HttpResponse response = json_response(with_receipt(status_json(), order.receipt).dump());
  if (order.receipt.saved) {
    order.conclude({.outcome = AuditOutcome::saved,
                    .on_saved = [respond = order.respond, response] { respond(response); }});
  } else {
    order.conclude({AuditOutcome::done, fmt::format("copies on disk: {}", order.receipt.copies)});
    order.respond(response);
  }
}

Json ExportRoutes::status_json() const {
  const ExportStatus status = controller_.status(array_, loop_.now());
  Json json{{"state", name_of(status.state)},
            {"limit_w", or_null(status.limit_w)},
            {"target_w", or_null(status.target_w)},
            {"ramp_w_s", status.ramp_w_s},
            {"ramp_left_ms", status.ramp_left / 1ms},
            {"rated_w", status.rated_w},
            {"output_w", status.output_w},
            {"mean_w", or_null(status.mean_w)},
            {"turbines", status.turbines},
            {"silent", status.silent},
            {"lacking", status.lacking},
            {"in_force", status.is_in_force()},
            {"exceeded", status.is_exceeded},
            {"gateway", or_null(status.gateway)}};
  if (newest_ && status.state != ExportState::unknown) {
    json["by"] = newest_->body.value("by", "");
    json["utc_ms"] = milliseconds_of(newest_->at);
  }
  return json;
}

}  // namespace tidal::gateway
