#include "gateway/export_limit/routes.hpp"

#include "gateway/http/fields.hpp"
#include "gateway/http/fresh_view.hpp"
#include "gateway/link/dated_connection.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* order_kind = "export_limit";

// An order's ordinal is dated by its earliest time of arrival, which must not be further back.
constexpr Duration oldest_arrival = 2s;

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

void require_sound_condition(const std::optional<Json>& seen, const Call& call) {
  if (seen && !seen->is_string()) reject("if_order", "must be the `order` that the status showed");
  if (!seen && !call.header("Idempotency-Key").empty()) {
    reject("if_order", "is needed with an Idempotency-Key, or a repeat could undo a later order");
  }
}

void require_fresh(Duration waited) {
  if (waited <= oldest_arrival) return;
  throw HttpError(HttpStatus::conflict,
                  "nothing was changed, as the order waited too long at this gateway; see what "
                  "is in force, and send it again if it is still wanted");
}

void require_ready(const ArrayView& array, LocalTime now) {
  if (!ExportController::is_hearing(array, now)) {
    throw HttpError(HttpStatus::service_unavailable,
                    "nothing was changed, as this gateway hears no turbine; try another", 1s);
  }
}

// An order that stands at another gateway may have reached no unit. So this postpones the call
// until every other gateway has said what it holds. It returns false if one does not in time.
bool hear_other_gateways(const Call& call, Ledger& ledger) {
  const LocalTime since = call.request.arrived_by.value_or(call.now);
  const auto has_heard = [&ledger, since] { return ledger.status().caught_up_at() >= since; };
  ReportsNeeded needed;
  needed.have_come = [=](LocalTime now) { return has_heard() || now > since + peer_timeout / 2; };
  if (needed.have_come(call.now)) return has_heard();
  ledger.start_anti_entropy();
  throw ReportsNeeded{std::move(needed)};
}

// Whether the ramp of an order that raises no limit is sure to keep the target from being higher,
// at any time, than it would have been. A new one must also serve to lower it.
bool ramp_only_restrains(const ExportStatus& before, std::int64_t limit_w, std::int64_t ramp_w_s) {
  if (before.state == ExportState::unknown) return false;
  if (ramp_w_s == before.ramp_w_s) return true;
  const std::int64_t old_limit_w = before.limit_w.value_or(INT64_MAX);
  const std::int64_t target_w = before.target_w.value_or(old_limit_w);
  return ramp_w_s > before.ramp_w_s ? limit_w < target_w
                                    : limit_w < old_limit_w && target_w <= old_limit_w;
}

void require_restraint(const ExportStatus& before, std::int64_t limit_w, std::int64_t ramp_w_s) {
  if (ramp_only_restrains(before, limit_w, ramp_w_s)) return;
  throw HttpError(HttpStatus::service_unavailable,
                  "this gateway may have missed a revocation, so it takes no ramp that could let "
                  "the farm export more; leave out the ramp, or try another gateway",
                  1s);
}

Json entry_of(const LimitOrder& order, const std::string& by) {
  Json replaces = Json::array();
  for (const ExportOrder each : order.replaces) replaces.push_back(each.value);
  return {{"ordinal", order.ordinal.value},
          {"limit_w", or_null(order.limit_w)},
          {"ramp_w_s", order.ramp_w_s},
          {"from_w", order.from_w},
          {"replaces", replaces},
          {"in_service", order.in_service},
          {"numbered", order.numbered},
          {"outranks_earlier", order.outranks_earlier},
          {"given_in", order.given_in},
          {"by", by},
          {"most_share_w", or_null(order.most_share_w)}};
}

ExportOrder ordinal_of(const LedgerEntry& entry) {
  return {entry.body.value("ordinal", std::uint64_t{0})};
}

constexpr const char* no_entry = "none";

std::string name_of_entry(LamportStamp stamp) {
  return fmt::format("{:x}-{:x}", stamp.tick, stamp.log);
}

// Entries come in any order, and those of format 10 all have one ordinal. False if a later is
// there.
bool add_entry(StandingEntries& standing, const LedgerEntry& entry) {
  const auto [kept, is_new] = standing.emplace(ordinal_of(entry), entry);
  if (entry.stamp <= kept->second.stamp) return is_new;
  kept->second = entry;
  return true;
}

void keep_standing(StandingEntries& standing, const OrderHistory& history) {
  std::erase_if(standing, [&](const auto& each) { return !history.stands(each.first); });
}

std::string name_of_ordinal(ExportOrder ordinal) { return fmt::format("-{:x}", ordinal.value); }

// It also changes with an order that only the units have shown to this gateway.
std::string name_of_order(const LedgerEntry* entry, const ArrayView& array, LocalTime now) {
  std::string name = entry != nullptr ? name_of_entry(entry->stamp) : no_entry;
  ExportOrder highest;
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    highest = std::max(highest, array.turbine(id, now).newest.export_order);
  }
  if (highest > (entry != nullptr ? ordinal_of(*entry) : ExportOrder{}))
    name += name_of_ordinal(highest);
  return name;
}

// A rate that is kept is written out if it is sure, for a gateway that lacks the earlier order.
// That is decided as the order enters the ledger, since those taken before it
// may be refused until then.
LimitOrder with_kept_ramp(LimitOrder order, const ExportController& controller,
                          const ArrayView& array, LocalTime now) {
  if (order.ramp_w_s > 0 || !controller.knows_ramp(array)) return order;
  const OrderHistory& history = controller.history();
  for (const TurbineId id : array.numbers().in_service()) {
    // An order's first allowances come before its shares.
    const ExportOrder granted = array.turbine(id, now).allowance.value_or(Allowance{}).order;
    if (granted > controller.followed() && !history.stands(granted)) return order;
  }
  order.ramp_w_s = history.ramp_after_w_s(controller.followed());
  return order;
}

LimitOrder order_of(const LedgerEntry& entry) {
  const Json& body = entry.body;
  LimitOrder order{.ordinal = ordinal_of(entry),
                   .ramp_w_s = body.at("ramp_w_s"),
                   .from_w = body.at("from_w"),
                   .outranks_earlier = body.value("outranks_earlier", false),
                   .in_service = body.at("in_service"),
                   .numbered = body.at("numbered"),
                   .given_in = body.value("given_in", Generations{})};
  if (body.contains("is_ramp_guessed")) order.ramp_w_s = 0;  // as format 13 stored some
  if (body.contains("kept_ramp_w_s"))
    order.kept_ramp_w_s = body["kept_ramp_w_s"].get<std::int64_t>();
  if (const Json most_w = body.value("most_share_w", Json{}); !most_w.is_null())
    order.most_share_w = most_w.get<std::int32_t>();
  if (!body.at("limit_w").is_null()) order.limit_w = body["limit_w"].get<std::int64_t>();
  for (const Json& each : body.value("replaces", Json::array())) {
    order.replaces.push_back({each.get<std::uint64_t>()});
  }
  return order;
}

}  // namespace

std::string export_order_json(std::optional<std::int64_t> limit_w,
                              std::optional<std::int64_t> ramp_w_s) {
  Json body{{"limit_w", or_null(limit_w)}};
  if (ramp_w_s) body["ramp_w_s"] = *ramp_w_s;
  return body.dump();
}

bool is_export_order(const LedgerRow& row) { return row.kind == order_kind; }

void KnownExportOrders::add(const LogSegment& segment) {
  for (const LedgerRow& row : segment.rows) {
    if (!is_export_order(row)) continue;
    const LedgerEntry entry{.stamp = {row.tick, segment.log}, .body = Json::parse(row.body)};
    if (add_entry(standing_, entry)) history_.add(order_of(entry));
    keep_standing(standing_, history_);
    entries_[name_of_entry(entry.stamp)] = ordinal_of(entry);
    ordinals_.insert(name_of_ordinal(ordinal_of(entry)));
  }
}

void KnownExportOrders::drop_replaced(LogSegment& segment) const {
  std::erase_if(segment.rows, [&](const LedgerRow& row) {
    return is_export_order(row) && std::ranges::none_of(standing_, [&](const auto& each) {
             return each.second.stamp == LamportStamp{row.tick, segment.log};
           });
  });
  // One that is left may keep the ramp rate of one that is dropped.
  for (LedgerRow& row : segment.rows) {
    if (!is_export_order(row)) continue;
    LedgerEntry entry{.body = Json::parse(row.body)};
    entry.body["ramp_w_s"] = history_.ramp_w_s(ordinal_of(entry));
    if (entry.body.contains("kept_ramp_w_s"))
      entry.body["kept_ramp_w_s"] = history_.ramp_after_w_s(ordinal_of(entry));
    entry.body.erase("is_ramp_guessed");
    row.body = entry.body.dump();
  }
}

bool KnownExportOrders::includes(const Json& status) const {
  const std::string name = status.value("order", no_entry);
  const auto is_named = [&](const std::string& entry) {
    return name == entry ||
           (name.starts_with(entry) && ordinals_.contains(name.substr(entry.size())));
  };
  return is_named(no_entry) ||
         std::ranges::any_of(entries_, is_named, [](const auto& each) { return each.first; });
}

void KnownExportOrders::replace_followed(LogSegment& segment, const Json& status) const {
  const std::string name = status.value("order", no_entry);
  auto followed = entries_.find(name);
  if (followed == entries_.end()) followed = entries_.find(name.substr(0, name.rfind('-')));
  if (followed == entries_.end() || history_.stands(followed->second)) return;
  for (LedgerRow& row : segment.rows) {
    if (!is_export_order(row)) continue;
    Json body = Json::parse(row.body);
    body["replaces"].push_back(followed->second.value);
    row.body = body.dump();
  }
}

ExportRoutes::ExportRoutes(Router& router, Gateway& gateway, const EventLoop& loop, Ledger& ledger)
    : controller_(gateway.export_controller()),
      array_(gateway.view()),
      loop_(loop),
      ledger_(ledger) {
  ledger.subscribe(order_kind, std::bind_front(&ExportRoutes::apply_order, this));
  controller_.set_has_read_orders(false);
  router.add({"GET", export_limit_path, AccessRole::view,
              [this](const Call& call) { call.respond(json_response(status_json().dump())); }});
  router.add_restraining(export_limit_path, std::bind_front(&ExportRoutes::post_order, this));
}

// A plain order may be as old as its connection.
bool ExportRoutes::may_follow_a_newer_order(const Call& call) {
  const DatedConnection* connection = call.request.connection.get();
  if (connection == nullptr || !connection->is_old(call.now)) return false;
  await_reports(call, array_, array_.numbers().in_service());
  return !hear_other_gateways(call, ledger_) ||
         controller_.has_order_since(connection->opened(), array_, call.now);
}

void ExportRoutes::require_unchanged(const nlohmann::json& seen, LocalTime now) const {
  if (auditing_ == 0 && seen == name_of_order(followed_entry(), array_, now)) return;
  throw HttpError(HttpStatus::conflict,
                  "nothing was changed, as someone else changed the export limit first; see what "
                  "is in force");
}

void ExportRoutes::post_order(const Call& call) {
  const ExportStatus before = controller_.status(array_, call.now);
  Fields fields{call.request.body};
  const std::optional<std::int64_t> limit_w = take_limit(fields, before.rated_w);
  auto ramp_w_s = fields.integer<std::int64_t>("ramp_w_s", 1, fastest_ramp_w_s);
  const std::optional<Json> seen = fields.take("if_order");
  fields.expect_no_more();
  require_sound_condition(seen, call);
  if (seen) require_unchanged(*seen, call.now);
  const LocalTime arrived = call.request.arrived.value_or(call.now);
  require_fresh(loop_.now() - arrived);
  require_ready(array_, call.now);
  if (!seen) refuse_if_proxied(call, "if_order");
  const Respond respond = seen ? call.respond : ending_connection(call.respond);
  if (!seen && may_follow_a_newer_order(call)) {
    return respond(problem_response(
        HttpStatus::conflict, fmt::format("nothing was changed, as {}", changed_since_opening)));
  }
  const bool is_known = before.state != ExportState::unknown;
  const bool is_raise = is_known ? limit_w.value_or(INT64_MAX) > before.limit_w.value_or(INT64_MAX)
                                 : controller_.raises_shares(array_, limit_w);
  if (!limit_w || is_raise) require_unrevoked(call);
  if (call.may_be_revoked && limit_w && ramp_w_s) require_restraint(before, *limit_w, *ramp_w_s);
  if (is_raise && !ramp_w_s && !controller_.knows_ramp(array_)) {
    throw HttpError(HttpStatus::conflict,
                    "nothing was changed, as this gateway lacks an earlier order, and so does not "
                    "know how fast the limit may rise; give a ramp too, or try another gateway");
  }
  // Or two orders could do what one may not: replace a fast ramp that is under way by a slower one.
  if (call.may_be_revoked && !ramp_w_s && is_known &&
      controller_.history().has_ramp_for_itself(controller_.followed())) {
    ramp_w_s = before.ramp_w_s;
  }
  std::optional<LimitOrder> order =
      controller_.order_for(array_, limit_w, ramp_w_s, arrived, call.now);
  if (!order) {
    throw HttpError(HttpStatus::conflict,
                    "nothing was changed, as a newer order came while this one waited; see what "
                    "is in force");
  }
  if (call.may_be_revoked && ramp_w_s) order->kept_ramp_w_s = 0;

  const auto values = [](std::optional<std::int64_t> limit, std::int64_t ramp) {
    return Json{{"export_limit_w", or_null(limit)}, {"ramp_w_s", ramp}};
  };
  ++auditing_;
  call.audit_unless_overdue(
      {.action = "export_limit",
       .subject = "array",
       .before = is_known ? values(before.limit_w, before.ramp_w_s) : Json{},
       .after = values(limit_w, ramp_w_s.value_or(controller_.kept_ramp_w_s(array_))),
       .is_curtailment = limit_w && !is_raise,
       .on_unlogged = [this] { --auditing_; },
       .export_order = tick_of(order->ordinal)},
      [=, this, by = call.caller.name](const auto& conclude) {
        carry_out(*order, by, respond, conclude);
      },
      slow_disk_grace);
}

void ExportRoutes::carry_out(const LimitOrder& order, const std::string& by, const Respond& respond,
                             const AuditLog::Conclude& conclude) {
  --auditing_;
  Json entry = entry_of(with_kept_ramp(order, controller_, array_, loop_.now()), by);
  if (order.kept_ramp_w_s) entry["kept_ramp_w_s"] = *order.kept_ramp_w_s;
  ledger_.append(order_kind, entry, forever,
                 [=, this, ordinal = order.ordinal](LedgerReceipt receipt) {
                   if (controller_.history().stands(ordinal)) controller_.insist(loop_.now());
                   open_.push_back({ordinal, receipt, respond, conclude});
                 });
}

void ExportRoutes::apply_order(const LedgerEntry& entry) {
  if (add_entry(standing_, entry)) controller_.add_order(array_, order_of(entry), loop_.now());
  keep_standing(standing_, controller_.history());
}

const LedgerEntry* ExportRoutes::followed_entry() const {
  const auto found = standing_.find(controller_.followed());
  return found == standing_.end() ? nullptr : &found->second;
}

bool ExportRoutes::is_followed(ExportOrder ordinal) const {
  return controller_.followed() == ordinal && !controller_.shares().is_replaced();
}

void ExportRoutes::advance() {
  controller_.set_has_read_orders(!ledger_.status().may_lack_own_entries());
  if (const auto at = ledger_.status().caught_up_at()) controller_.note_caught_up(*at);
  if (open_.empty()) return;
  for (OpenOrder& order : std::exchange(open_, {})) {
    if (is_followed(order.ordinal) && controller_.shares().is_insisting(loop_.now())) {
      open_.push_back(std::move(order));
    } else {
      answer(order);
    }
  }
}

void ExportRoutes::answer(const OpenOrder& order) const {
  if (!is_followed(order.ordinal)) {
    // Not a refusal: turbines may have followed it, and the newer one may have kept its ramp.
    const char* why =
        controller_.history().stands(order.ordinal) && controller_.followed() != order.ordinal
            ? "it was taken, but another order conflicts with it, and the lower limit holds"
            : "it was taken, but a newer order has replaced this one; see what is in force";
    order.conclude({AuditOutcome::done, why});
    return order.respond(problem_response(HttpStatus::gateway_timeout, why));
  }
  if (const std::vector<TurbineId> unsaved = controller_.shares().unsaved(); !unsaved.empty()) {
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
            {"order", name_of_order(followed_entry(), array_, loop_.now())},
            {"limit_w", or_null(status.limit_w)},
            {"target_w", or_null(status.target_w)},
            {"ramp_w_s", status.ramp_w_s},
            {"ramp_left_ms", status.ramp_left / 1ms},
            {"rated_w", status.rated_w},
            {"output_w", or_null(status.output_w)},
            {"mean_w", or_null(status.mean_w)},
            {"turbines", status.turbines},
            {"silent", status.silent},
            {"is_unheard", status.unheard > 0},
            {"lacking", status.lacking},
            {"in_force", status.is_in_force()},
            {"exceeded", status.is_exceeded},
            {"gateway", or_null(status.gateway)}};
  for (const auto& limit_w : status.conflicting_limits_w) {
    json["conflicting_limits_w"].push_back(or_null(limit_w));
  }
  const LedgerEntry* entry = followed_entry();
  if (entry != nullptr && status.state != ExportState::unknown) {
    json["by"] = entry->body.value("by", "");
    json["utc_ms"] = milliseconds_of(entry->at);
  }
  return json;
}

}  // namespace tidal::gateway
