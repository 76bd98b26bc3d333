// The commands of a shift: logbook and webhook.
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/request_text.hpp"
#include "config/toml_table.hpp"
#include "os/system.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

constexpr const char* logbook_path = "/api/v1/logbook";
constexpr const char* webhook_path = "/api/v1/webhook";

std::string unsaved_warning(const Json& answer) {
  if (answer.value("outcome", "") == "unknown") return unrecorded_notice;
  return answer.value("outcome", "saved") == "saved" ? "" : "Not yet on two gateways' disks.\n";
}

std::string logbook_lines(const Json& entry, const SiteNames& names) {
  const std::string about =
      entry.contains("turbine") ? ", on turbine " + names.turbine(entry["turbine"]) : "";
  return fmt::format("{} UTC  {}{}\n    {}\n", utc_text(entry.at("utc_ms")),
                     entry.value("author", ""), about,
                     boost::replace_all_copy(entry.value("text", ""), "\n", "\n    "));
}

// The newest comes last, next to the prompt.
std::string logbook_page(std::string_view json, const SiteNames& names) {
  const Json list = Json::parse(json);
  std::string text;
  for (const Json& entry : list.at("entries")) text.insert(0, logbook_lines(entry, names));
  if (list.at("more") == true) text.insert(0, "There are older entries; raise --limit.\n");
  return (text.empty() ? "No entries.\n" : text) + note_on_gaps(list);
}

std::string logbook_entry_page(std::string_view json, const SiteNames& names) {
  const Json entry = Json::parse(json);
  return logbook_lines(entry, names) + unsaved_warning(entry);
}

void add_logbook_command(CLI::App& app) {
  struct LogbookFlags {
    GatewayFlags gateway;
    IdSelection turbines;
    std::string search;
    int limit = 20;
    std::string text;
  };
  const auto flags = std::make_shared<LogbookFlags>();
  CLI::App* logbook = app.add_subcommand("logbook", "Read the shifts' logbook, or write in it");
  logbook->require_subcommand(0, 1);
  add_selection_option(*logbook, "--turbine", "TURBINES", flags->turbines,
                       "Only the entries on these");
  logbook->add_option("--search", flags->search, "Only those with this in their text or author")
      ->type_name("WORDS");
  logbook->add_option("--limit", flags->limit, "How many of the newest")
      ->check(CLI::Range(1, 1'000))
      ->capture_default_str();
  flags->gateway.add_to(*logbook);
  logbook->footer("Example: tidal logbook --search gearbox");
  logbook->callback([flags, logbook] {
    if (!logbook->get_subcommands().empty()) return;
    const std::string path = fmt::format("{}?limit={}&search={}", logbook_path, flags->limit,
                                         percent_encoded(flags->search));
    const TextPage page = flags->gateway.with_names(logbook_page);
    if (flags->turbines.empty()) return flags->gateway.get_and_print(path, page);
    flags->gateway.print_for_each(
        flags->turbines,
        [&](TurbineId turbine) { return fmt::format("{}&turbine={}", path, turbine); }, page);
  });

  CLI::App* add = logbook->add_subcommand("add", "Write an entry, which can never be changed");
  add->add_option("TEXT", flags->text, "Up to 2,000 bytes")->required();
  add_selection_option(*add, "--turbine", "TURBINE", flags->turbines,
                       "The turbine that it is about");
  flags->gateway.add_to(*add);
  add->footer("Example: tidal logbook add --turbine A07 'Gearbox is noisy; divers due at slack'");
  add->callback([flags] {
    Json entry{{"text", flags->text}, {"key", std::to_string(os::random_bits())}};
    if (!flags->turbines.empty()) {
      entry["turbine"] = only_one(flags->gateway.turbines_in(flags->turbines), "turbine");
    }
    flags->gateway.print(
        flags->gateway.connect().send("POST", logbook_path, text_for_gateway(entry)),
        flags->gateway.with_names(logbook_entry_page));
  });
}

std::string webhook_page(std::string_view json) {
  const Json hook = Json::parse(json);
  if (hook.at("state") == "off") return "The webhook is off.\n" + unsaved_warning(hook);
  std::string text = fmt::format(
      "Alarms of priority {} and above go to {}, {}.\nlast delivery: {}   alarms waiting: {}\n",
      plain(hook, "priority"), hook.value("url", hook.value("origin", "")),
      hook.at("signed") == true ? "signed" : "unsigned",
      hook.contains("delivered_utc_ms") ? utc_text(hook["delivered_utc_ms"]) + " UTC" : "none",
      plain(hook, "waiting"));
  if (hook.contains("failure")) {
    const Json& failure = hook["failure"];
    text += fmt::format("FAILING: {} (attempt {}, by gateway {} at {} UTC)\n",
                        failure.value("why", ""), plain(failure, "attempts"),
                        plain(failure, "gateway"), utc_text(failure.at("utc_ms")));
  }
  return text + unsaved_warning(hook);
}

std::string webhook_test_page(std::string_view json) {
  const Json test = Json::parse(json);
  return test.contains("why") ? "Not delivered: " + test.value("why", "") + ".\n" : "Delivered.\n";
}

// It names the settings that it replaces, so it undoes no later change if the network holds it up.
void change_webhook(const GatewayFlags& flags, const char* method, std::string body = {}) {
  gateway::Client client = flags.connect();
  const Json shown = Json::parse(body_of(client.send("GET", webhook_path)));
  std::string path = webhook_path;
  if (shown.contains("revision")) path += "?if_revision=" + shown["revision"].get<std::string>();
  flags.print(client.send(method, path, std::move(body)), webhook_page);
}

void add_webhook_set_command(CLI::App& webhook, const std::shared_ptr<GatewayFlags>& gateway) {
  struct WebhookFlags {
    std::optional<std::string> url;
    std::optional<std::string> priority;
    std::optional<std::string> secret_file;
  };
  const auto flags = std::make_shared<WebhookFlags>();
  CLI::App* set = webhook.add_subcommand("set", "Turn it on; what you leave out stays as it is");
  set->add_option("URL", flags->url, "Where to POST, by http or https");
  set->add_option("--priority", flags->priority, "The lowest to send; at first, medium")
      ->check(CLI::IsMember({"high", "medium", "low"}));
  set->add_option("--secret-file", flags->secret_file, "The key to sign with; if empty, none")
      ->type_name("FILE");
  gateway->add_to(*set);
  set->footer("Example: tidal webhook set https://pager.example.org/tidal --secret-file hook.key");
  set->callback([flags, gateway] {
    Json body = Json::object();
    if (flags->url) body["url"] = *flags->url;
    if (flags->priority) body["priority"] = *flags->priority;
    if (flags->secret_file) body["secret"] = boost::trim_copy(read_text_file(*flags->secret_file));
    change_webhook(*gateway, "POST", text_for_gateway(body));
  });
}

void add_webhook_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* webhook = app.add_subcommand("webhook", "Show, set or test where new alarms are sent");
  webhook->require_subcommand(0, 1);
  flags->add_to(*webhook);
  webhook->footer("Example: tidal webhook --json");
  webhook->callback([flags, webhook] {
    if (webhook->get_subcommands().empty()) flags->get_and_print(webhook_path, webhook_page);
  });
  add_webhook_set_command(*webhook, flags);

  CLI::App* off = webhook->add_subcommand("off", "Turn it off, and drop what is still to be sent");
  flags->add_to(*off);
  off->footer("Example: tidal webhook off");
  off->callback([flags] { change_webhook(*flags, "DELETE"); });

  CLI::App* test = webhook->add_subcommand("test", "Send a test message now");
  flags->add_to(*test);
  test->footer("Example: tidal webhook test\n\nExits with 1 if it was not delivered.");
  test->callback([flags] {
    const std::string body =
        body_of(flags->connect().send("POST", std::string{webhook_path} + "/test"));
    fmt::print("{}", flags->render(body, webhook_test_page));
    fail_unless(Json::parse(body).at("delivered") == true);
  });
}

}  // namespace

void add_shift_commands(CLI::App& app) {
  add_logbook_command(app);
  add_webhook_command(app);
}

}  // namespace tidal
