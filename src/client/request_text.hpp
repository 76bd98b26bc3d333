// JSON holds only UTF-8, and what a person has typed or saved may be in another encoding.
#pragma once

#include <nlohmann/json.hpp>

#include "core/base/errors.hpp"

namespace tidal {

inline std::string text_for_gateway(const nlohmann::json& body) try {
  return body.dump();
} catch (const nlohmann::json::type_error&) {
  throw InputError("the text must be UTF-8; save its file as that, or set the terminal to it");
}

}  // namespace tidal
