#include "apps/cli/command_tree.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <regex>
#include <sstream>

#include "apps/cli/selection.hpp"
#include "client/terminal.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

constexpr std::size_t help_width = 80;
constexpr std::size_t help_indent = 26;

struct CommandGroup {
  const char* heading;
  std::vector<std::string> commands;
};

std::vector<CommandGroup> command_groups() {
  return {
      {"Watch the farm", {"status", "alarms", "history", "stops", "report", "logbook"}},
      {"Look at every cycle", {"recordings", "record", "trace"}},
      {"Run the farm",
       {"set", "curtail", "export-limit", "restart", "lock", "unlock", "locks", "confirm-locks"}},
      {"Log in, and manage access", {"login", "logout", "account", "token", "audit"}},
      {"Change the control", {"parameters", "law", "force-cold-start"}},
      {"Maintain the machines",
       {"hosts", "drain", "wait", "undrain", "hand-back", "upgrade", "raise-format", "grow",
        "retire", "backup", "restore"}},
      {"Set up a site",
       {"plan", "init", "init-disk", "keys", "doctor", "host", "opcua", "webhook", "completion"}},
      {"Try it, and test it",
       {"up", "demo", "drill", "sim", "campaign", "sweep", "check", "export"}},
  };
}

std::vector<const CLI::App*> option_groups_of(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* it) { return it->get_name().empty(); });
}

bool is_shown(const CLI::Option* option) { return option->get_group() != old_flags; }

// Continues `line` with the words of `text`, and indents the further lines.
std::string wrapped(std::string line, const std::string& text, std::size_t indent) {
  std::string lines;
  std::istringstream words{text};
  for (std::string word; words >> word;) {
    if (line.size() > indent && line.size() + word.size() >= help_width) {
      lines += std::exchange(line, std::string(indent, ' ')) + '\n';
    }
    line += (line.size() > indent ? " " : "") + word;
  }
  return lines + boost::trim_right_copy(line) + '\n';
}

std::string help_entry(const std::string& term, const std::string& meaning) {
  const std::string start = fmt::format("  {:<{}}  ", term, help_indent - 4);
  if (start.size() == help_indent) return wrapped(start, meaning, help_indent);
  return "  " + term + '\n' + wrapped(std::string(help_indent, ' '), meaning, help_indent);
}

std::string argument_name(const CLI::Option& option) {
  return boost::to_upper_copy(option.get_name(/*positional=*/true));
}

// Only the first of an option's names is shown. Any other is an earlier one.
std::string option_entry(const CLI::Option& option) {
  std::string meaning = option.get_description();
  const std::string value = value_name(option);
  const bool takes_value = !value.empty();
  if (option.get_positional() && option.nonpositional()) {
    meaning += fmt::format(" (also as {})", option.get_name());
  }
  if (option.get_required() && !option.get_positional()) meaning += " (required)";
  if (takes_value && !option.get_default_str().empty()) {
    meaning += fmt::format(" (default: {})", option.get_default_str());
  }
  if (!option.get_envname().empty()) meaning += fmt::format(" (or ${})", option.get_envname());
  if (option.get_positional()) return help_entry(argument_name(option), meaning);
  return help_entry(option.get_name() + (takes_value ? ' ' + value : ""), meaning);
}

std::string help_section(std::string_view heading, const std::string& entries) {
  return entries.empty() ? "" : fmt::format("\n{}:\n{}", heading, entries);
}

std::string option_entries(const CLI::App& command,
                           const std::function<bool(const CLI::Option*)>& belongs) {
  std::string entries;
  for (const CLI::Option* option : command.get_options(belongs)) {
    if (is_shown(option) && option != command.get_help_ptr()) entries += option_entry(*option);
  }
  return entries;
}

std::string option_sections(const CLI::App& command) {
  std::string text =
      help_section("Arguments", option_entries(command, &CLI::Option::get_positional));
  for (const CLI::App* group : option_groups_of(command)) {
    const char* how_many = group->get_require_option_min() == 0   ? ""
                           : group->get_require_option_max() == 1 ? " (give one)"
                                                                  : " (give one or more)";
    text += help_section(group->get_group() + how_many, option_entries(*group, {}));
  }
  for (const std::string& group : command.get_groups()) {
    text += help_section(group, option_entries(command, [&](const CLI::Option* option) {
                           return option->get_group() == group && !option->get_positional();
                         }));
  }
  return text;
}

std::string command_sections(const CLI::App& parent) {
  std::vector<const CLI::App*> left = subcommands_of(parent);
  std::string text;
  for (const auto& [heading, names] :
       parent.get_parent() == nullptr ? command_groups() : std::vector<CommandGroup>{}) {
    std::string entries;
    for (const std::string& name : names) {
      const CLI::App* command = find_subcommand(parent, name);
      if (std::erase(left, command) > 0) entries += help_entry(name, command->get_description());
    }
    text += help_section(heading, entries);
  }
  std::string entries;
  for (const CLI::App* it : left) entries += help_entry(it->get_name(), it->get_description());
  return text + help_section("Commands", entries);
}

std::string usage_line(const CLI::App& command, std::string line) {
  for (const CLI::Option* argument : command.get_options(&CLI::Option::get_positional)) {
    const std::string name =
        argument_name(*argument) + (argument->get_expected_max() > 1 ? "..." : "");
    line += argument->get_required() ? ' ' + name : " [" + name + ']';
  }
  if (!subcommands_of(command).empty()) {
    line += command.get_require_subcommand_min() > 0 ? " COMMAND" : " [COMMAND]";
  }
  return "Usage: " + line + " [OPTIONS]\n";
}

// An example is never wrapped, so that it can be copied.
std::string help_page(const CLI::App* command, const std::string& path, CLI::AppFormatMode) {
  std::string page = wrapped("", command->get_description(), 0) + usage_line(*command, path) +
                     command_sections(*command) + option_sections(*command) + '\n';
  std::istringstream footer{command->get_footer()};
  for (std::string line; std::getline(footer, line);) {
    page += line.starts_with("Example: ") ? line + '\n' : wrapped("", line, 0);
  }
  return page;
}

// The root, and then each command that was typed.
std::vector<const CLI::App*> parsed_path(const CLI::App& root) {
  std::vector<const CLI::App*> path{&root};
  while (!path.back()->get_subcommands().empty()) {
    path.push_back(path.back()->get_subcommands().front());
  }
  return path;
}

std::string unknown_word_message(const CLI::App& command, const std::string& word) {
  std::vector<std::string> known;
  for (const CLI::App* each : subcommands_of(command)) known.push_back(each->get_name());
  for (const CLI::Option* each : shown_options(command)) {
    if (each->nonpositional()) known.push_back(each->get_name());
  }
  return fmt::format("\"{}\" is unknown{}", word,
                     suggestion_for(word.substr(0, word.find('=')), known));
}

// CLI11's wording, where that is hard to read.
std::string plainer(const std::string& message) {
  std::smatch found;
  if (std::regex_search(message, found, std::regex{R"(from \[,?(.*?),?\])"})) {
    const bool is_too_many = message.find("given") != std::string::npos;
    return fmt::format("give {}{}", is_too_many ? "only one of " : "",
                       boost::replace_all_copy(found.str(1), ",", " or "));
  }
  if (std::regex_match(message, found, std::regex{R"((\S+): \d+ required .* missing)"})) {
    return found.str(1) + " needs a value";
  }
  if (std::regex_match(message, found, std::regex{R"((\S+): At Most 1 required .*)"})) {
    return "give " + found.str(1) + " only once";
  }
  return message == "A subcommand is required" ? "name a command" : message;
}

// An unknown word comes first, because it is the likely cause of whatever else is wrong.
std::string usage_error(const CLI::App* root, const CLI::Error& error) {
  std::string message = plainer(error.what());
  std::string help = "`";
  for (bool has_unknown = false; const CLI::App* command : parsed_path(*root)) {
    if (has_unknown) break;
    help += command->get_name() + ' ';
    has_unknown = !command->remaining().empty();
    if (has_unknown) message = unknown_word_message(*command, command->remaining().front());
  }
  if (!message.ends_with('?')) message += pasteable("; see " + help + "--help`");
  return "tidal: " + message + '\n';
}

// CLI11 would read 010 as eight, and -1 as the largest number.
std::string as_whole_number(std::string& text) {
  if (!std::regex_match(text, std::regex{R"(\d{1,20}|0x[\da-fA-F]{1,16})"})) {
    return fmt::format("give a whole number, and not \"{}\"", text);
  }
  if (!text.starts_with("0x"))
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
  return "";
}

// An unset shell variable must not stand for the default array.
std::string refuse_empty(const std::string& text) {
  return text.empty() ? "give a path; this one is empty" : "";
}

void finish_command(CLI::App& command) {
  command.formatter_fn(help_page);
  for (CLI::Option* option : command.get_options()) {
    const std::string value = value_name(*option);
    if (value == "N") option->transform(CLI::Validator{as_whole_number, ""});
    if (value == "DIR" || value == "FILE") option->check(CLI::Validator{refuse_empty, ""});
  }
  for (CLI::App* each : command.get_subcommands([](CLI::App*) { return true; })) {
    finish_command(*each);
  }
}

}  // namespace

std::vector<const CLI::Option*> shown_options(const CLI::App& command) {
  std::vector<const CLI::Option*> options = command.get_options(is_shown);
  for (const CLI::App* group : option_groups_of(command)) {
    for (const CLI::Option* option : group->get_options(is_shown)) {
      if (option != group->get_help_ptr()) options.push_back(option);
    }
  }
  return options;
}

std::vector<const CLI::App*> subcommands_of(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* it) { return !it->get_name().empty(); });
}

const CLI::App* find_subcommand(const CLI::App& command, const std::string& word) {
  for (const CLI::App* each : subcommands_of(command)) {
    if (each->check_name(word)) return each;
  }
  return nullptr;
}

// CLI11 gives the type, and then what each of its checks says, like TEXT:{current,shelved,all}.
std::string value_name(const CLI::Option& option) {
  if (option.get_items_expected_max() == 0) return "";
  const std::string full = option.get_type_name();
  if (const std::size_t brace = full.find('{'); brace != std::string::npos) {
    return boost::replace_all_copy(full.substr(brace + 1, full.find('}') - brace - 1), ",", "|");
  }
  const std::string type = full.substr(0, full.find(':'));
  return type == "INT" || type == "UINT" ? "N" : type;
}

void finish_command_tree(CLI::App& root) {
  root.failure_message(usage_error);
  finish_command(root);
}

void refuse_values_of_flags(const CLI::App& root, const std::vector<std::string>& words) {
  for (const std::string& word : words) {
    const std::string name = word.substr(0, word.find('='));
    if (!word.starts_with("--") || word == name || word == name + "=true") continue;
    for (const CLI::App* command : parsed_path(root)) {
      const CLI::Option* flag = command->get_option_no_throw(name);
      if (flag == nullptr || flag->count() == 0 || !value_name(*flag).empty()) continue;
      throw InputError(name + " takes no value; give it alone, or leave it out");
    }
  }
}

std::string command_like_this_run(const CLI::App& root, const std::string& program,
                                  const std::string& words) {
  const CLI::App* hinted = &root;
  std::istringstream stream{words};
  for (std::string word; stream >> word && find_subcommand(*hinted, word) != nullptr;) {
    hinted = find_subcommand(*hinted, word);
  }
  std::string line = shell_word(program) + ' ' + words;
  // `tidal up` would start a second array in the folder of this one.
  if (words.ends_with("--help") || hinted->get_name() == "up") return line;
  for (const char* flag : {"--dir", "--gateway", "--token-file", "--ca", "--state"}) {
    const CLI::Option* wanted = hinted->get_option_no_throw(flag);
    if (wanted == nullptr || words.find(flag) != std::string::npos) continue;
    for (const CLI::App* command : parsed_path(root)) {
      const CLI::Option* given = command->get_option_no_throw(flag);
      if (given == nullptr || value_name(*given) != value_name(*wanted)) continue;
      for (const std::string& value : given->results()) {
        line += fmt::format(" {} {}", flag, shell_word(value));
      }
    }
  }
  return line;
}

}  // namespace tidal
