// One signed POST to somebody else's server, with the headers of the Standard Webhooks
// specification.
#pragma once

#include "gateway/http/messages.hpp"

namespace tidal::gateway {

inline constexpr Duration post_timeout = 10s;

struct WebhookUrl {
  bool is_tls = false;
  std::string host;
  std::string port;
  std::string authority;  // the host, and the port if one was given
  std::string target;

  // What may be shown to anyone. The target is often a secret.
  [[nodiscard]] std::string origin() const { return (is_tls ? "https://" : "http://") + authority; }
};

std::optional<WebhookUrl> parse_webhook_url(const std::string& url);

struct OutgoingPost {
  WebhookUrl url;
  Headers headers;
  std::string body;
};

// With an empty secret, it has no signature.
OutgoingPost signed_post(WebhookUrl url, const std::string& secret, const std::string& id,
                         UtcTime now, std::string body);

// Blocks. Returns why it failed, or an empty string if the answer was a 2xx. It follows no
// redirect, and a server's certificate must be from an authority that this machine trusts.
std::string send_post(const OutgoingPost& post, Duration timeout = post_timeout);

// Runs `send_post` off the event loop, or stands in for it in a test. It calls back later.
using PostEnded = std::function<void(const std::string& failure)>;
using WebhookTransport = std::function<void(OutgoingPost post, const PostEnded& ended)>;

}  // namespace tidal::gateway
