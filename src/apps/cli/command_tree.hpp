// The help, the messages about wrong usage, the hints and the shells' completion are all made from
// the one tree of commands that is parsed, so none of them can go stale.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace tidal {

// The group of flags that still work under an earlier name, and are shown nowhere.
inline constexpr const char* old_flags = "Old";

// Those that are shown, with the options in the command's groups.
std::vector<const CLI::Option*> shown_options(const CLI::App& command);
std::vector<const CLI::App*> subcommands_of(const CLI::App& command);

const CLI::App* find_subcommand(const CLI::App& command, const std::string& word);  // or null

// What an option takes, like FILE or current|shelved|all. Empty if it takes nothing.
std::string value_name(const CLI::Option& option);

// Call this once every command has been added. It gives them their help and their messages about
// wrong usage, and the checks that all flags of one kind share.
void finish_command_tree(CLI::App& root);

// CLI11 takes --all=false, and --all=$UNSET, for a flag that was given. Throws InputError for
// those.
void refuse_values_of_flags(const CLI::App& root, const std::vector<std::string>& words);

// The command that `words` begin, as this run was started: with the program's own path, and with
// those of this run's flags that say which array is meant.
std::string command_like_this_run(const CLI::App& root, const std::string& program,
                                  const std::string& words);

// Prints what the last word of an unfinished command line could become. See completion.cpp.
void print_completions(const CLI::App& root, const std::string& line);

}  // namespace tidal
