#include <fmt/format.h>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/account_pages.hpp"

namespace tidal {

void add_audit_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    std::map<std::string, std::string> query{{"limit", "20"}};
    std::optional<double> hours;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("audit", "Show who changed what, newest first");
  for (const auto& [name, description] : std::vector<std::pair<std::string, std::string>>{
           {"who", "Only this account's"},
           {"action", "Only this, like setpoints or login"},
           {"outcome", "Only saved, done, partial, refused, unknown or begun"},
           {"turbine", "Only those that name this turbine"},
           {"text", "Only those that contain this"},
           {"limit", "The most entries; by default 20"},
           {"before", "Go on from where the last page ended"}}) {
    command->add_option("--" + name, flags->query[name], description);
  }
  command->add_option("--hours", flags->hours, "Only this far back")->check(number_within(0, 1e5));
  flags->gateway.add_to(*command);
  command->footer("Example: tidal audit --turbine 7 --hours 12");
  command->callback([flags] {
    if (flags->hours) {
      const auto from = std::chrono::system_clock::now().time_since_epoch() - *flags->hours * 1h;
      flags->query["from_utc_ms"] = std::to_string(std::llround(from / 1ms));
    }
    std::string path = "/api/v1/audit?";
    for (const auto& [name, value] : flags->query) {
      if (!value.empty()) path += fmt::format("{}={}&", name, gateway::percent_encoded(value));
    }
    flags->gateway.open().get(path, gateway::audit_page);
  });
}

}  // namespace tidal
