// `tidal completion` prints a script that makes Tab complete commands, flags and names.
//
// The scripts know no command. At each Tab they give the line so far to `tidal --complete`, which
// answers with a line for each candidate: the word, a tab, and what it means. The single line
// ":FILE" or ":DIR" leaves the work to the shell.
#include <fmt/format.h>
#include <unistd.h>
#include <wordexp.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <map>

#include "apps/cli/command_tree.hpp"
#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "config/config.hpp"

namespace tidal {
namespace {

constexpr const char* bash_script = R"script(# Completes the commands, flags and names of tidal(1).
_tidal() {
  local line=${COMP_LINE:0:COMP_POINT} found
  mapfile -t found < <("${1/#\~/$HOME}" --complete "$line" 2>/dev/null)
  COMPREPLY=()
  case ${found[0]-} in
    :FILE) compopt -o default ;;
    :DIR) compopt -o dirnames ;;
    *)
      COMPREPLY=("${found[@]%%$'\t'*}")
      [[ $COMP_WORDBREAKS != *=* ]] || COMPREPLY=("${COMPREPLY[@]#*=}")
      ;;
  esac
}
complete -F _tidal tidal
)script";

constexpr const char* zsh_script = R"script(#compdef tidal
# Completes the commands, flags and names of tidal(1).
_tidal() {
  local -a found
  found=(${(f)"$(${~words[1]} --complete "${words[1,CURRENT-1]} $PREFIX" 2>/dev/null)"})
  case $found[1] in
    :FILE) compset -P '--*='; _files ;;
    :DIR) compset -P '--*='; _files -/ ;;
    *)
      found=("${(@)found//$'\t'/:}")
      _describe tidal found -M 'm:{a-zA-Z}={A-Za-z}'
      ;;
  esac
}
if [[ $funcstack[1] == _tidal ]]; then _tidal "$@"; else compdef _tidal tidal; fi
)script";

constexpr const char* fish_script = R"script(# Completes the commands, flags and names of tidal(1).
function __tidal_complete
    set -l program (commandline -opc)[1]
    set -l found ($program --complete (commandline -pc | string collect) 2>/dev/null)
    switch "$found[1]"
        case :FILE
            __fish_complete_path (commandline -ct)
        case :DIR
            __fish_complete_directories (commandline -ct)
        case '*'
            string join \n -- $found
    end
end
complete -c tidal -f -a '(__tidal_complete)'
)script";

// As a shell would split and expand them, but without running anything. The last is the one being
// typed, and may be empty. There are none if the line has an open quote or a redirection.
std::vector<std::string> shell_words(const std::string& line) {
  constexpr char cursor = '\1';
  wordexp_t expanded{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has been started
  if (::wordexp((line + cursor).c_str(), &expanded, WRDE_NOCMD) != 0) return {};
  std::vector<std::string> words{expanded.we_wordv, expanded.we_wordv + expanded.we_wordc};
  ::wordfree(&expanded);
  if (words.empty() || !words.back().ends_with(cursor)) return {};
  words.back().pop_back();
  return words;
}

// What the finished words of a line have said.
struct TypedSoFar {
  const CLI::App* command = nullptr;
  const CLI::Option* awaits_value = nullptr;
  std::size_t arguments = 0;
  std::multimap<std::string, std::string> values;  // by flag

  void take(const std::string& word) {
    if (awaits_value != nullptr) {
      values.emplace(std::exchange(awaits_value, nullptr)->get_name(), word);
    } else if (word.starts_with('-')) {
      const std::size_t sign = word.find('=');
      const CLI::Option* option = command->get_option_no_throw(word.substr(0, sign));
      if (option == nullptr || value_name(*option).empty()) return;
      awaits_value = option;
      if (sign != std::string::npos) take(word.substr(sign + 1));
    } else if (const CLI::App* subcommand = find_subcommand(*command, word)) {
      command = subcommand;
    } else {
      ++arguments;
    }
  }

  // The option that the next word is a value of, if any.
  [[nodiscard]] const CLI::Option* next_option() const {
    if (awaits_value != nullptr) return awaits_value;
    const auto positionals = command->get_options(&CLI::Option::get_positional);
    return arguments < positionals.size() ? positionals[arguments] : nullptr;
  }

  [[nodiscard]] std::string value_of(const std::string& flag, const std::string& usual) const {
    const auto found = values.find(flag);
    return found == values.end() ? usual : found->second;
  }
};

// From where the command itself would take them. Throws if they are not to be had.
SiteNames names_for(const TypedSoFar& typed) {
  if (typed.command->get_option_no_throw("--token-file") == nullptr) {
    const std::string config = typed.value_of("--config", "");
    return read_config(config.empty() ? config_file_in(typed.value_of("--dir", "run"))
                                      : std::filesystem::path{config})
        .names;
  }
  CLI::App parser;
  GatewayFlags flags;
  flags.add_to(parser);
  std::vector<std::string> reversed;
  for (const auto& [flag, value] : typed.values) {
    if (parser.get_option_no_throw(flag) != nullptr) reversed.insert(reversed.end(), {value, flag});
  }
  parser.parse(reversed);

  // A gateway that does not answer must not freeze the shell.
  std::ignore = std::signal(SIGALRM, [](int) { ::_exit(0); });
  ::alarm(2);
  gateway::Client client = flags.connect();
  return fetch_names(client);
}

// `kept` is the start of the word, which is not being completed.
void offer(const std::string& kept, const std::string& begun, const std::string& candidate,
           const std::string& meaning) {
  if (candidate.empty() || !boost::istarts_with(candidate, begun)) return;
  fmt::print("{}{}{}{}\n", kept, candidate, meaning.empty() ? "" : "\t", meaning);
}

// Completes the last name of a list or a range.
void offer_names(const std::string& kept, const std::string& begun,
                 const std::vector<std::string>& names, std::string_view noun) {
  std::size_t start = begun.rfind(',') + 1;
  if (const std::size_t dots = begun.find("..", start); dots != std::string::npos) start = dots + 2;
  for (std::size_t number = 0; number < names.size(); ++number) {
    offer(kept + begun.substr(0, start), begun.substr(start), names[number],
          fmt::format("{} {}", noun, number));
  }
}

void offer_values(const TypedSoFar& typed, const CLI::Option& option, const std::string& kept,
                  const std::string& begun) {
  const std::string value = value_name(option);
  if (value == "FILE" || value == "DIR") {
    fmt::print(":{}\n", value);
  } else if (value.starts_with("TURBINE")) {
    offer_names(kept, begun, names_for(typed).turbines, "turbine");
  } else if (value.starts_with("HOST")) {
    offer_names(kept, begun, names_for(typed).hosts, "host");
  } else if (value.find('|') != std::string::npos) {
    for (const std::string& choice : CLI::detail::split(value, '|')) offer(kept, begun, choice, "");
  }
}

}  // namespace

void print_completions(const CLI::App& root, const std::string& line) {
  const std::vector<std::string> words = shell_words(line);
  if (words.size() < 2) return fmt::print(":FILE\n");
  TypedSoFar typed{&root};
  for (std::size_t nth = 1; nth + 1 < words.size(); ++nth) typed.take(words[nth]);

  std::string begun = words.back();
  std::string kept;
  if (const std::size_t sign = begun.find('=');
      begun.starts_with("--") && sign != std::string::npos) {
    typed.take(begun.substr(0, sign));
    kept = begun.substr(0, sign + 1);
    begun.erase(0, sign + 1);
  }
  const CLI::Option* option = typed.next_option();
  if (option != nullptr && !begun.starts_with('-'))
    return offer_values(typed, *option, kept, begun);

  const auto subcommands = subcommands_of(*typed.command);
  for (const CLI::App* each : subcommands)
    offer(kept, begun, each->get_name(), each->get_description());
  if (begun.empty() && !subcommands.empty()) return;
  for (const CLI::Option* each : shown_options(*typed.command)) {
    if (each->nonpositional()) offer(kept, begun, each->get_name(), each->get_description());
  }
}

void add_completion_command(CLI::App& app) {
  const std::map<std::string, std::string> scripts{
      {"bash", bash_script}, {"zsh", zsh_script}, {"fish", fish_script}};
  CLI::App* command =
      app.add_subcommand("completion", "Print a script that makes Tab complete commands and names");
  const CLI::Option* shell = command->add_option("shell", "bash, zsh or fish")
                                 ->check(CLI::IsMember({"bash", "zsh", "fish"}))
                                 ->required();
  command->footer(
      "Example: tidal completion bash > ~/.local/share/bash-completion/completions/tidal\n\n"
      "The Debian package installs all three. Names come from the array that the line names so "
      "far, so type any --dir first.");
  command->callback([=] { fmt::print("{}", scripts.at(shell->as<std::string>())); });
}

}  // namespace tidal
