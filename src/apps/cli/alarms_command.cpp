#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/watch_pages.hpp"

namespace tidal {
namespace {

struct AlarmsFlags {
  GatewayFlags gateway;
  std::string show = "current";
  std::string search;
  std::string id;
  double minutes = 60;
  std::string reason;
};

CLI::App* add_action(CLI::App& alarms, AlarmsFlags& flags, const char* name,
                     const char* description) {
  CLI::App* command = alarms.add_subcommand(name, description);
  command->add_option("ID", flags.id, "As `tidal alarms` shows it")->required();
  flags.gateway.add_to(*command);
  return command;
}

void act(const AlarmsFlags& flags, std::string_view action, const nlohmann::json& body) {
  flags.gateway.open().post(
      fmt::format("/api/v1/alarms/{}/{}", gateway::percent_encoded(flags.id), action), body.dump(),
      gateway::alarm_page);
}

}  // namespace

void add_alarms_command(CLI::App& app) {
  const auto flags = std::make_shared<AlarmsFlags>();
  CLI::App* alarms = app.add_subcommand("alarms", "List, search, acknowledge and shelve alarms");
  alarms->require_subcommand(0, 1);
  alarms->add_option("--show", flags->show, "Current: active or unacknowledged, and not shelved")
      ->check(CLI::IsMember({"current", "shelved", "all"}))
      ->capture_default_str();
  alarms->add_option("--search", flags->search, "Words that must all occur")->type_name("WORDS");
  flags->gateway.add_to(*alarms);
  alarms->footer("Example: tidal alarms --show all --search 'host 7'");
  alarms->callback([flags, alarms] {
    if (!alarms->get_subcommands().empty()) return;
    flags->gateway.open().get(fmt::format("/api/v1/alarms?show={}&search={}", flags->show,
                                          gateway::percent_encoded(flags->search)),
                              gateway::alarms_page);
  });

  CLI::App* ack = add_action(*alarms, *flags, "ack", "Acknowledge one, at every gateway");
  ack->footer("Example: tidal alarms ack host_lost-7-51230");
  ack->callback([flags] { act(*flags, "acknowledge", nlohmann::json::object()); });

  CLI::App* shelve = add_action(*alarms, *flags, "shelve", "Set one aside, with its recurrences");
  shelve->add_option("--minutes", flags->minutes, "For how long; 0 takes it off the shelf")
      ->check(number_within(0, 24 * 60))
      ->capture_default_str();
  shelve->add_option("--reason", flags->reason, "For the next shift to read");
  shelve->footer("Example: tidal alarms shelve host_lost-7-51230 --minutes 120 --reason 'new fan'");
  shelve->callback([flags] {
    act(*flags, "shelve",
        {{"for_s", std::llround(flags->minutes * 60)}, {"reason", flags->reason}});
  });
}

}  // namespace tidal
