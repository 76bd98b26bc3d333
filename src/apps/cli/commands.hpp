// The subcommands of `tidal`. Each only parses its flags and calls a library.
//
// Exit status: 0 for success, 1 for a failure (see `fail_unless`), 2 for bad input.
#pragma once

#include <CLI/CLI.hpp>

namespace tidal {

// Ends the program with status 1. What went wrong has been printed already.
inline void fail_unless(bool succeeded) {
  if (!succeeded) throw CLI::RuntimeError(1);
}

// Planning an array.
void add_plan_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_keys_command(CLI::App& app);

// Running it.
void add_up_command(CLI::App& app);
void add_host_command(CLI::App& app);

// Operating it.
void add_status_command(CLI::App& app);
void add_alarms_command(CLI::App& app);
void add_history_command(CLI::App& app);
void add_stops_command(CLI::App& app);
void add_set_command(CLI::App& app);
void add_curtail_command(CLI::App& app);
void add_parameters_command(CLI::App& app);
void add_restart_command(CLI::App& app);
void add_reform_command(CLI::App& app);
void add_demo_command(CLI::App& app);

// Saying who may, and who did.
void add_account_commands(CLI::App& app);  // login, logout, account and token
void add_audit_command(CLI::App& app);

// Maintaining it.
void add_backup_commands(CLI::App& app);  // and restore
void add_drain_commands(CLI::App& app);   // hosts, drain, wait, undrain and hand-back
void add_upgrade_command(CLI::App& app);
void add_stage_commands(CLI::App& app);  // grow and retire
void add_law_command(CLI::App& app);
void add_raise_format_command(CLI::App& app);

// Judging a run.
void add_check_command(CLI::App& app);
void add_export_command(CLI::App& app);

// Simulating it.
void add_sim_command(CLI::App& app);
void add_campaign_command(CLI::App& app);
void add_sweep_command(CLI::App& app);

// Drilling it.
void add_drill_command(CLI::App& app);

}  // namespace tidal
