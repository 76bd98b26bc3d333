// Reads JSON that another program wrote, which may be cut short or be something else altogether.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>

namespace tidal::gateway {

template <typename Message>
std::optional<Message> parsed(std::string_view text) try {
  return nlohmann::json::parse(text).get<Message>();
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace tidal::gateway
