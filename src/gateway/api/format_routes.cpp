#include "gateway/api/format_routes.hpp"

#include <fmt/format.h>

#include "gateway/core/format_raise.hpp"
#include "gateway/json/fields.hpp"
#include "gateway/json/problem.hpp"

namespace tidal::gateway {
namespace {

std::string_view explain(Setback::Kind kind) {
  switch (kind) {
    case Setback::Kind::no_answer: return "does not answer";
    case Setback::Kind::not_whole: return "has a replica that is not whole";
    case Setback::Kind::not_ready: break;
  }
  return "has a replica that is not ready for it";
}

void answer(DeedOutcome outcome, const std::string& detail, const Respond& respond,
            const AuditTrail::Conclude& conclude) {
  conclude({outcome, detail});
  if (outcome == DeedOutcome::done) {
    return respond(json_response(nlohmann::json{{"detail", detail}}.dump()));
  }
  const HttpStatus status =
      outcome == DeedOutcome::refused ? HttpStatus::conflict : HttpStatus::gateway_timeout;
  respond(json_response(problem(status, detail).dump(), status));
}

Format lowest_format(const ArrayView& array, LocalTime now) {
  Format lowest = UINT8_MAX;
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    lowest = std::min(lowest, array.turbine(turbine, now).configuration.format);
  }
  return lowest;
}

}  // namespace

FormatRoutes::FormatRoutes(Router& router, Gateway& gateway, const Loop& loop)
    : gateway_(gateway), loop_(loop) {
  router.add("POST", "/api/v1/format", Right::engineer, &FormatRoutes::raise, this);
}

void FormatRoutes::advance() {
  if (!under_way_) return;
  const auto result = gateway_.reconfigurer().take_finished(under_way_->ticket);
  if (!result) return;
  const Raise raise = std::move(*under_way_);
  under_way_.reset();
  if (result->setbacks.empty()) {
    return answer(
        DeedOutcome::done,
        fmt::format("all {} units are in format {}", result->reached.size(), raise.format),
        raise.respond, raise.conclude);
  }
  const Setback& first = result->setbacks.front();
  answer(DeedOutcome::unknown,
         fmt::format("only {} of {} units are in format {}, as that of turbine {} {}; mend that, "
                     "and ask again",
                     result->reached.size(), gateway_.view().turbines(), raise.format,
                     first.turbine, explain(first.kind)),
         raise.respond, raise.conclude);
}

void FormatRoutes::raise(const Call& call) {
  Fields fields{call.request.body};
  const auto format = fields.integer<Format>("format", first_format, UINT8_MAX);
  fields.expect_no_more();
  if (!format) reject("format", "is missing; give that of the new build");
  call.audit({.action = "format.raise",
              .subject = "array",
              .before = {{"format", lowest_format(gateway_.view(), loop_.now())}},
              .after = {{"format", *format}}},
             std::bind_front(&FormatRoutes::carry_out, this, *format, call.respond));
}

void FormatRoutes::carry_out(Format format, const Respond& respond,
                             const AuditTrail::Conclude& conclude) {
  if (const auto objection = objection_to(format)) {
    return answer(DeedOutcome::refused, "nothing was changed, as " + *objection, respond, conclude);
  }
  const ReconfigurationTicket ticket =
      gateway_.reconfigurer().begin(goals_for(format, gateway_.view()), loop_.now());
  under_way_ = {ticket, format, respond, conclude};
}

std::optional<std::string> FormatRoutes::objection_to(Format format) const {
  if (under_way_) return "a raise is under way; wait for it to end";
  if (const Format own = gateway_.formats().newest; format != own) {
    return format < own ? fmt::format("a format is never lowered; ask for {}", own)
                        : fmt::format(
                              "this gateway does not speak format {}; finish the upgrade "
                              "first",
                              format);
  }
  const ArrayView& array = gateway_.view();
  const std::optional<NodeId> replica = obstacle_to(format, array, loop_.now());
  if (!replica) return std::nullopt;
  const bool is_heard = array.is_fresh(array.replica(replica->unit, replica->seat), loop_.now());
  return fmt::format("replica {} of turbine {} {}; see `tidal hosts`", replica->seat, replica->unit,
                     is_heard ? fmt::format("does not speak format {}", format) : "is not heard");
}

}  // namespace tidal::gateway
