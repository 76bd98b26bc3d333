#include "client/names.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {

SiteNames fetch_names(Client& client) {
  using Json = nlohmann::json;
  const Json answer =
      Json::parse(client.get("/api/v1/names").body, nullptr, /*allow_exceptions=*/false);
  const auto list = [&](const char* key) {
    std::vector<std::string> names;
    if (!answer.contains(key)) return names;
    for (const Json& name : answer[key]) names.push_back(name.is_string() ? name : "");
    return names;
  };
  return {list("turbines"), list("hosts")};
}

}  // namespace tidal::gateway
