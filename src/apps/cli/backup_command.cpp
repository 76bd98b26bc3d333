#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/backup.hpp"

namespace tidal {
namespace {

struct BackupFlags {
  GatewayFlags gateway;
  std::string file;
  gateway::RestoreParts parts;
};

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App* command = app.add_subcommand(
      "backup", "Copy setpoints, parameters, accounts and the audit trail out of a running array");
  command->add_option("file", flags->file, "To write; keep it as secret as a password")->required();
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal backup tidal.backup\n\n"
      "Needs the site token. Exits with 1 if a turbine's setpoints are not known just now.");
  command->callback([flags] {
    fail_unless(gateway::back_up(flags->gateway.access(), flags->file, flags->gateway.output()));
  });
}

void add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App* command = app.add_subcommand("restore", "Put a backup into a running array");
  command->add_option("file", flags->file, "As `tidal backup` wrote it")->required();
  auto* parts = command->add_option_group("Parts")->require_option(1, 2);
  parts->add_flag("--setpoints", flags->parts.setpoints,
                  "Set setpoints and parameters as they were; this may start or stop turbines");
  parts->add_flag("--ledgers", flags->parts.ledgers,
                  "Add the accounts, tokens and audit entries that the gateways lack");
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal restore tidal.backup --setpoints\n\n"
      "Safe to repeat. Exits with 1 if a turbine's setpoints were not saved.");
  command->callback([flags] {
    fail_unless(gateway::restore(flags->gateway.access(), flags->file, flags->parts,
                                 flags->gateway.output()));
  });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
}

}  // namespace tidal
