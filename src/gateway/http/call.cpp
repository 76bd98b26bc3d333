#include "gateway/http/call.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tidal::gateway {
namespace {

std::optional<std::int64_t> whole_number(std::string_view text) {
  std::int64_t number = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number);
  return error == std::errc{} && rest == end ? std::optional{number} : std::nullopt;
}

}  // namespace

HttpResponse HttpError::response() const {
  HttpResponse response = problem_response(status_, what());
  if (retry_after_ > 0s) {
    response.headers.emplace_back("Retry-After", std::to_string(retry_after_.count()));
  }
  return response;
}

std::size_t Call::index(std::string_view name, std::size_t count) const {
  const auto index = static_cast<std::size_t>(whole_number(path.find(name)->second).value_or(-1));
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
  const auto number = whole_number(*given);
  if (number && least <= *number && *number <= most) return number;
  throw InputError(fmt::format("{} must be a whole number from {} to {}", name, least, most));
}

}  // namespace tidal::gateway
