#include "gateway/http/origins.hpp"

#include <fmt/format.h>

#include "core/schedule/array_config.hpp"
#include "gateway/http/call.hpp"

namespace tidal::gateway {

Origins::Origins(const std::vector<GatewayConfig>& gateways, std::uint16_t own_index)
    : has_tls_(needs_tls(gateways.at(own_index))), own_name_(http_host_of(gateways.at(own_index))) {
  for (const GatewayConfig& gateway : gateways) {
    const std::string url = url_of(gateway);
    const std::string_view usual_port = needs_tls(gateway) ? ":443" : ":80";  // which is left out
    origins_.insert(
        url.substr(0, url.size() - (url.ends_with(usual_port) ? usual_port.size() : 0)));
    if (gateway.http_address == "127.0.0.1") {
      origins_.insert(fmt::format("http://localhost:{}", gateway.http_port));
    }
  }
}

// Whoever owns a DNS name can point it at 127.0.0.1, and a page from that name is then "the same
// origin". Nobody can do that to an address or to localhost, and under TLS the certificate tells.
// The port is not checked, because a tunnel changes it.
void Origins::admit(const HttpRequest& request) const {
  const std::string_view host = header_in(request.headers, "Host");
  const std::string_view name = host.substr(0, host.rfind(':'));
  if (!has_tls_ && !host.empty() && name != own_name_ && name != "localhost" && !parse_ip(name)) {
    throw HttpError(HttpStatus::misdirected_request,
                    fmt::format("this gateway is {}; for another name, set http_name", own_name_));
  }
  const std::string_view origin = header_in(request.headers, "Origin");
  if (!origin.empty() && !is_ours(origin, host)) {
    throw HttpError(HttpStatus::forbidden, "only the gateways' own pages may call them");
  }
}

bool Origins::is_ours(std::string_view origin, std::string_view host) const {
  return origins_.contains(origin) ||
         origin == fmt::format("{}://{}", has_tls_ ? "https" : "http", host);
}

Headers Origins::headers_for(const HttpRequest& request) const {
  Headers headers{{"Cache-Control", "no-store"},
                  {"Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'"},
                  {"Cross-Origin-Opener-Policy", "same-origin"},
                  {"Cross-Origin-Resource-Policy", "same-origin"},
                  {"Referrer-Policy", "same-origin"},
                  {"Vary", "Origin"},
                  {"X-Content-Type-Options", "nosniff"},
                  {"X-Frame-Options", "DENY"}};
  if (has_tls_) headers.emplace_back("Strict-Transport-Security", "max-age=31536000");
  const std::string_view origin = header_in(request.headers, "Origin");
  if (!origins_.contains(origin)) return headers;
  headers.emplace_back("Access-Control-Allow-Origin", origin);
  headers.emplace_back("Access-Control-Expose-Headers", "Retry-After, Idempotent-Replayed");
  if (request.method == "OPTIONS") {
    headers.insert(headers.end(), {{"Access-Control-Allow-Methods", "GET, POST, PATCH, DELETE"},
                                   {"Access-Control-Allow-Headers",
                                    "Authorization, Content-Type, Idempotency-Key"},
                                   {"Access-Control-Max-Age", "7200"}});
  }
  return headers;
}

}  // namespace tidal::gateway
