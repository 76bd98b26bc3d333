// The routes that show, set and test the webhook. No answer has its secret, and only engineers see
// more of its URL than the host.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/shift/webhook.hpp"

namespace tidal::gateway {

class WebhookRoutes {
 public:
  WebhookRoutes(Router& router, Webhook& webhook);

 private:
  void get_webhook(const Call& call) const;
  void post_webhook(const Call& call);
  void delete_webhook(const Call& call);
  void post_test(const Call& call);

  void change(const Call& call, std::string action, const WebhookSettings& settings);
  void require_caught_up() const;
  [[nodiscard]] nlohmann::json describe(AccessRole reader) const;

  Webhook& webhook_;
};

}  // namespace tidal::gateway
