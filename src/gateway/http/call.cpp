#include "gateway/http/call.hpp"

#include <fmt/format.h>

#include <charconv>
#include <tuple>

#include "core/base/errors.hpp"

namespace tidal::gateway {
namespace {

std::optional<std::int64_t> parse_integer(std::string_view text) {
  std::int64_t number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number);
  return error == std::errc{} && rest == end ? std::optional{number} : std::nullopt;
}

// Takes from `text` what comes before the first `separator`, and the separator too.
std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view piece = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(piece.size() + 1, text.size()));
  return piece;
}

std::string decoded(std::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    auto byte = static_cast<std::uint8_t>(text[at] == '+' ? ' ' : text[at]);
    if (text[at] == '%') {
      const std::string_view digits = text.substr(at + 1, 2);
      const char* end = digits.data() + digits.size();
      if (digits.size() != 2 || std::from_chars(digits.data(), end, byte, 16).ptr != end) {
        throw InputError("in a URL, % must be followed by two hexadecimal digits");
      }
      at += 2;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

}  // namespace

HttpResponse HttpError::response() const {
  HttpResponse response = problem_response(status_, what());
  if (retry_after_ > 0s) {
    response.headers.emplace_back("Retry-After", std::to_string(retry_after_.count()));
  }
  return response;
}

void Call::audit_unless_overdue(AuditEvent event, const AuditLog::Act& act, Duration grace) const {
  const auto act_in_time = [act, grace, until = deadline, undo = event.on_unlogged,
                            answer = respond](const AuditLog::Conclude& conclude, LocalTime time) {
    if (!until.is_over(time - grace)) return act(conclude);
    if (undo) undo();
    conclude({AuditOutcome::refused, waited_too_long});
    answer(problem_response(HttpStatus::service_unavailable, waited_too_long));
  };
  std::ignore = deadline.is_sender_known();  // so that the two waits overlap
  audit(std::move(event), [act_in_time, await = await_sender](const AuditLog::Conclude& conclude) {
    await(std::bind_front(act_in_time, conclude));
  });
}

bool Call::holds_all_saved() const {
  if (!holds_saved) throw SavedEntriesNeeded{};
  return *holds_saved;
}

void Call::require_all_saved() const {
  if (holds_all_saved()) return;
  throw HttpError(HttpStatus::service_unavailable, may_lack_saved_entries, 1s);
}

std::size_t Call::index(std::string_view name, std::size_t count) const {
  const auto index = static_cast<std::size_t>(parse_integer(path.find(name)->second).value_or(-1));
  if (index < count) return index;
  throw HttpError(HttpStatus::not_found, fmt::format("{}s are numbered 0 to {}", name, count - 1));
}

std::optional<std::string> Call::text(std::string_view name) const {
  const auto given = query.find(name);
  return given == query.end() ? std::nullopt : std::optional{given->second};
}

std::optional<std::int64_t> Call::number(std::string_view name, std::int64_t least,
                                         std::int64_t most) const {
  const auto given = text(name);
  if (!given) return std::nullopt;
  const auto number = parse_integer(*given);
  if (number && least <= *number && *number <= most) return number;
  throw InputError(fmt::format("{} must be a whole number from {} to {}", name, least, most));
}

std::string_view path_of(std::string_view target) { return take_until('?', target); }

UrlParameters query_of(std::string_view target) {
  UrlParameters query;
  for (take_until('?', target); !target.empty();) {
    std::string_view pair = take_until('&', target);
    const std::string_view name = take_until('=', pair);
    query[decoded(name)] = decoded(pair);
  }
  return query;
}

std::optional<UrlParameters> match(std::string_view pattern, std::string_view path) {
  if (pattern.ends_with('/') != path.ends_with('/')) return std::nullopt;
  UrlParameters parameters;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view wanted = take_until('/', pattern);
    const std::string_view given = take_until('/', path);
    if (wanted.starts_with('{')) {
      parameters.emplace(wanted.substr(1, wanted.size() - 2), given);
    } else if (wanted != given) {
      return std::nullopt;
    }
  }
  return pattern.empty() && path.empty() ? std::optional{parameters} : std::nullopt;
}

void decode(UrlParameters& parameters) {
  for (auto& [name, value] : parameters) value = decoded(value);
}

void refuse_if_proxied(const Call& call, std::string_view instead) {
  if (!call.is_proxied) return;
  throw InputError(fmt::format(
      "nothing was changed, as a proxy may have held this order for any time; send it with {}",
      instead));
}

Respond ending_connection(const Respond& respond) {
  return [respond](HttpResponse response) {
    response.ends_connection = true;
    respond(std::move(response));
  };
}

}  // namespace tidal::gateway
