#include "apps/service/demo_login.hpp"

#include <nlohmann/json.hpp>

#include "gateway/client/client.hpp"
#include "gateway/json/results.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal {

std::optional<DemoLogin> provide_login(const gateway::Access& access,
                                       const std::filesystem::path& folder) {
  using gateway::HttpStatus;
  constexpr std::size_t password_digits = 20;
  const DemoLogin login{
      "demo", os::read_or_create_secret(folder / "demo.password").substr(0, password_digits)};

  gateway::Client client{access};
  const auto send = [&](const char* method, const std::string& path, nlohmann::json body) {
    body["password"] = login.password;
    return HttpStatus{client.send(method, "/api/v1/" + path, body.dump()).status};
  };
  HttpStatus status = send("POST", "accounts", {{"name", login.name}, {"role", "engineer"}});
  if (status == HttpStatus::conflict) status = send("POST", "session", {{"name", login.name}});
  if (status == HttpStatus::unauthorized) status = send("PATCH", "accounts/" + login.name, {});
  const bool works = status == HttpStatus::created || status == HttpStatus::ok;
  return works ? std::optional{login} : std::nullopt;
}

}  // namespace tidal
