// The subcommands of `tidal`, and the flags that several of them share. Each file of this folder
// holds the commands of one subject, with the pages that they print.
//
// Exit status: 0 for success, 1 for a failure (see `fail_unless`), 2 for bad input.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "apps/cli/flags.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"

namespace tidal {

void add_site_commands(CLI::App& app);  // plan, init, doctor, keys
void add_up_command(CLI::App& app);
void add_host_command(CLI::App& app);
void add_monitoring_commands(CLI::App& app);  // status, alarms, history, stops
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

// An option that names a turbine or a host by its number.
CLI::Option* add_index_option(CLI::App& command, const std::string& flag, auto& index,
                              const std::string& help) {
  return command.add_option(flag, index, help)->type_name("N")->check(CLI::Number.description(""));
}

// Unlike CLI::Range, this refuses NaN.
inline CLI::Validator number_within(double low, double high) {
  const std::string range = fmt::format("from {} to {}", low, high);
  return {[=](const std::string& text) {
            char* end = nullptr;
            const double value = std::strtod(text.c_str(), &end);
            const bool is_number = !text.empty() && *end == '\0';
            return is_number && value >= low && value <= high ? "" : "give a number " + range;
          },
          range};
}

// The sizes that an array may have.
inline CLI::Range count_of_turbines() { return {std::size_t{1}, limits::turbines}; }
inline CLI::Range count_of_hosts() { return {std::size_t{replicas_per_unit}, limits::hosts}; }

}  // namespace tidal
