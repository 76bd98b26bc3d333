#include "gateway/shift/webhook_routes.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t shortest_secret = 16;
constexpr std::size_t longest_secret = 200;

// What a viewer and the audit trail may know of the settings.
Json public_part(const WebhookSettings& settings) {
  const std::optional<WebhookUrl> url = parse_webhook_url(settings.url);
  if (!url) return Json::object();
  return {{"origin", url->origin()},
          {"priority", name_of(settings.priority)},
          {"signed", !settings.secret.empty()}};
}

// A field that is left out stays as it is.
WebhookSettings changed_by(std::string_view body, WebhookSettings settings) {
  Fields fields{body};
  const Json url = fields.take("url").value_or(settings.url);
  const Json secret = fields.take("secret").value_or(settings.secret);
  const Json priority = fields.take("priority").value_or(name_of(settings.priority));
  fields.expect_no_more();
  if (!url.is_string() || !parse_webhook_url(url)) {
    reject("url",
           "must be like https://host/path or http://host:8080/path, in 1,000 characters at most");
  }
  const std::size_t length = secret.is_string() ? character_count(secret.get<std::string>()) : 1;
  if (length > 0 && (length < shortest_secret || length > longest_secret)) {
    reject("secret", "must be from 16 to 200 characters of text, or empty for no signature");
  }
  for (const Priority each : {Priority::high, Priority::medium, Priority::low}) {
    if (priority == Json(name_of(each))) return {url, secret, each};
  }
  reject("priority", "must be high, medium or low");
}

}  // namespace

WebhookRoutes::WebhookRoutes(Router& router, Webhook& webhook) : webhook_(webhook) {
  const std::string path = "/api/v1/webhook";
  router.add("GET", path, AccessRole::view, &WebhookRoutes::get_webhook, this);
  router.add("POST", path, AccessRole::engineer, &WebhookRoutes::post_webhook, this);
  router.add("DELETE", path, AccessRole::engineer, &WebhookRoutes::delete_webhook, this);
  router.add("POST", path + "/test", AccessRole::engineer, &WebhookRoutes::post_test, this);
}

void WebhookRoutes::get_webhook(const Call& call) const {
  require_caught_up();
  call.require_all_saved();
  call.respond(json_response(describe(call.caller.role).dump()));
}

void WebhookRoutes::post_webhook(const Call& call) {
  require_caught_up();
  call.require_all_saved();  // since what is left out stays as it is
  change(call, "webhook.set", changed_by(call.request.body, webhook_.settings()));
}

void WebhookRoutes::delete_webhook(const Call& call) {
  require_caught_up();
  if (call.text("if_revision")) call.require_all_saved();
  change(call, "webhook.off", {});
}

void WebhookRoutes::post_test(const Call& call) {
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  require_caught_up();
  call.require_all_saved();
  if (webhook_.settings().url.empty()) {
    throw HttpError(HttpStatus::conflict, "the webhook is off; give it a URL first");
  }
  const auto test = [this, by = call.caller.name,
                     respond = call.respond](const AuditLog::Conclude& conclude) {
    webhook_.send_test(by, [=](const std::string& failure) {
      conclude({AuditOutcome::done, failure.empty() ? "delivered" : "not delivered: " + failure});
      Json answer{{"delivered", failure.empty()}};
      if (!failure.empty()) answer["why"] = failure;
      respond(json_response(answer.dump()));
    });
  };
  call.audit({.action = "webhook.test", .subject = "webhook", .needs_no_disk = true}, test);
}

void WebhookRoutes::change(const Call& call, std::string action, const WebhookSettings& settings) {
  AuditEvent event{.action = std::move(action),
                   .subject = "webhook",
                   .before = public_part(webhook_.settings()),
                   .after = public_part(settings)};
  event.needs_no_disk = true;
  call.audit_unless_overdue(
      std::move(event),
      [this, settings, seen = call.text("if_revision"),
       respond = call.respond](const AuditLog::Conclude& conclude) {
        if (seen && *seen != webhook_.revision()) {
          constexpr const char* why =
              "nothing was changed, as someone else changed the webhook first; look at it again";
          conclude({AuditOutcome::refused, why});
          return respond(problem_response(HttpStatus::conflict, why));
        }
        webhook_.configure(settings, [this, respond, conclude](LedgerReceipt receipt) {
          conclude({receipt.saved ? AuditOutcome::saved : AuditOutcome::done});
          respond(json_response(with_receipt(describe(AccessRole::engineer), receipt).dump()));
        });
      },
      slow_disk_grace + peer_timeout);
}

void WebhookRoutes::require_caught_up() const {
  if (webhook_.knows_settings()) return;
  throw HttpError(HttpStatus::service_unavailable,
                  "this gateway has not caught up on the webhook; try another, or if none is left "
                  "see `tidal account trust --help`",
                  1s);
}

Json WebhookRoutes::describe(AccessRole reader) const {
  const WebhookSettings& settings = webhook_.settings();
  Json json = webhook_.status();
  json.update(public_part(settings));
  json["revision"] = webhook_.revision();
  if (reader == AccessRole::engineer && !settings.url.empty()) json["url"] = settings.url;
  return json;
}

}  // namespace tidal::gateway
