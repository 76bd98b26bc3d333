// The subcommands of `tidal`. flags.hpp has the flags that they share. Each file of this folder
// holds the commands of one subject, with the pages that they print.
//
// Exit status: 0 for success, 1 for a failure (see `fail_unless`), 2 for bad input.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "apps/cli/flags.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"

namespace tidal {

void add_site_commands(CLI::App& app);  // plan, init, doctor, keys
void add_up_command(CLI::App& app);
void add_host_command(CLI::App& app);         // and init-disk
void add_monitoring_commands(CLI::App& app);  // status, alarms, history, stops
void add_recording_commands(CLI::App& app);   // recordings, record, trace
void add_shift_commands(CLI::App& app);       // logbook, webhook
void add_order_commands(CLI::App& app);       // set, curtail, restart, parameters, and more
void add_lock_commands(CLI::App& app);        // lock, unlock, locks
void add_export_limit_command(CLI::App& app);
void add_account_commands(CLI::App& app);      // login, logout, account, token, audit
void add_backup_commands(CLI::App& app);       // backup, restore
void add_maintenance_commands(CLI::App& app);  // hosts, drain, upgrade, grow, and more
void add_report_command(CLI::App& app);
void add_law_command(CLI::App& app);
void add_opcua_command(CLI::App& app);
void add_completion_command(CLI::App& app);
void add_lab_commands(CLI::App& app);  // check, export, sim, campaign, sweep, drill

// Ends the program with status 1. What went wrong has been printed already.
inline void fail_unless(bool succeeded) {
  if (!succeeded) throw CLI::RuntimeError(1);
}

// The sizes that an array may have.
inline CLI::Range count_of_turbines() { return {std::size_t{1}, limits::turbines}; }
inline CLI::Range count_of_hosts() { return {std::size_t{replicas_per_unit}, limits::hosts}; }

}  // namespace tidal
