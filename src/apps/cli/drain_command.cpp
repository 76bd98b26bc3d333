#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/maintenance/engineer.hpp"

namespace tidal {
namespace {

struct HostFlags {
  GatewayFlags gateway;
  HostId host = 0;

  void add_to(CLI::App& command) {
    command.add_option("host", host, "By place in the config, counting from 0")
        ->type_name("N")
        ->required();
    gateway.add_to(command);
  }
  [[nodiscard]] gateway::Engineer engineer() const { return {gateway.access(), gateway.output()}; }
};

void add_order(CLI::App& command, bool drained) {
  const auto flags = std::make_shared<HostFlags>();
  flags->add_to(command);
  command.callback(
      [flags, drained] { fail_unless(flags->engineer().set_drained(flags->host, drained)); });
}

void add_wait(CLI::App& command) {
  const auto flags = std::make_shared<HostFlags>();
  const auto timeout_s = std::make_shared<std::uint16_t>(60);
  flags->add_to(command);
  command.add_option("--timeout", *timeout_s, "Give up, and exit with 1, after this long")
      ->type_name("SECONDS")
      ->capture_default_str();
  command.callback([flags, timeout_s] {
    fail_unless(flags->engineer().await_whole(flags->host, *timeout_s * 1s));
  });
}

void add_hand_back(CLI::App& command) {
  const auto flags = std::make_shared<GatewayFlags>();
  const auto host = std::make_shared<std::optional<HostId>>();
  command.add_option("--host", *host, "Only the places that this host holds or should hold")
      ->type_name("N");
  flags->add_to(command);
  command.footer(
      "Example: tidal hand-back --host 7\n\n"
      "The host must be running. Exits with 1 if a unit did not move, and says why. It is safe to "
      "repeat.");
  command.callback([flags, host] {
    fail_unless(gateway::Engineer{flags->access(), flags->output()}.hand_back(*host));
  });
}

}  // namespace

void add_drain_commands(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* hosts =
      app.add_subcommand("hosts", "Show each host's replicas, leaders, drain and build");
  hosts->footer("Example: tidal hosts --json");
  flags->add_to(*hosts);
  hosts->callback([flags] { gateway::Engineer{flags->access(), flags->output()}.show_hosts(); });

  CLI::App* drain =
      app.add_subcommand("drain", "Move leadership off a host, so that it may be stopped");
  drain->footer(
      "Example: tidal drain 7\n\n"
      "Exits with 0 once the host may be stopped, and with 1 if that would leave a unit with one "
      "replica. The drain lasts, through restarts, until `tidal undrain`. But a drained host "
      "leads if no other can, so repeat this just before you stop it.");
  add_order(*drain, true);
  add_wait(*app.add_subcommand("wait", "Wait until all of a host's replicas are whole")
                ->footer("Example: tidal wait 7 --timeout 60"));
  add_order(*app.add_subcommand("undrain", "Put a host back in service; its leaders return")
                 ->footer("Example: tidal undrain 7"),
            false);
  add_hand_back(*app.add_subcommand("hand-back", "Move replicas from a spare back to their host"));
}

}  // namespace tidal
