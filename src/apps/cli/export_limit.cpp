// The command that shows and sets the farm's export limit.
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "client/terminal.hpp"
#include "gateway/export_limit/routes.hpp"

namespace tidal {
namespace {

constexpr double w_per_mw = 1e6;
constexpr double w_s_per_mw_min = w_per_mw / 60;

struct ExportFlags {
  GatewayFlags gateway;
  std::string limit;
  std::optional<double> ramp_mw_min;
};

std::string export_mw(const nlohmann::json& watts) {
  if (watts.is_null()) return "unknown";
  return fmt::format("{:.3f} MW", watts.get<double>() / w_per_mw);
}

std::string export_limit_line(const nlohmann::json& status) {
  if (status["state"] == "unknown") {
    if (2 * status["silent"].get<int>() > status["turbines"].get<int>()) {
      return "unknown: this gateway hears too few turbines; try another";
    }
    if (status.value("is_unheard", false)) {
      return "unknown: most turbines have lost too many replicas to tell; bring their hosts back";
    }
    return "unknown: the turbines follow an order that this gateway does not have; set it again";
  }
  std::string limit = status["limit_w"].is_null() ? "off" : export_mw(status["limit_w"]);
  if (!status.contains("by")) return limit;
  return fmt::format("{}, set by {}", limit, status["by"].get<std::string>());
}

std::string export_page(std::string_view json) {
  const auto status = nlohmann::json::parse(json);
  std::string page = fmt::format("limit    {}\n", export_limit_line(status));
  for (const auto& other : status.value("conflicting_limits_w", nlohmann::json::array())) {
    page +=
        fmt::format("CONFLICT {} may have been set later; the lower holds until you set it again\n",
                    other.is_null() ? "off" : export_mw(other));
  }
  if (!status["target_w"].is_null()) {
    page += "target   " + export_mw(status["target_w"]);
    if (status["state"] == "ramping") {
      page += fmt::format(", ramping for another {:.0f} s",
                          std::ceil(status["ramp_left_ms"].get<double>() / 1e3));
    }
    page += '\n';
  }
  page += "output   " + export_mw(status["output_w"]);
  if (!status["mean_w"].is_null()) page += ", 10 s mean " + export_mw(status["mean_w"]);
  if (status["exceeded"] == true) page += ": OVER THE LIMIT";
  if (const int silent = status["silent"]; silent > 0) {
    page += fmt::format(", without {} silent turbine{}", silent, silent == 1 ? "" : "s");
  }
  page +=
      fmt::format("\nramp     {:.4g} MW/min\n", status["ramp_w_s"].get<double>() / w_s_per_mw_min);
  if (!status["gateway"].is_null()) {
    page += fmt::format("control  gateway {}\n", status["gateway"].get<int>());
  } else if (!status["limit_w"].is_null()) {
    page += "control  no gateway; each turbine keeps to its saved share\n";
  }
  if (const auto& lacking = status["lacking"]; !lacking.empty() && status["state"] != "unknown") {
    page += pasteable(
        fmt::format("NOT IN FORCE at {} of {} turbines; see `tidal status --turbine {}`\n",
                    lacking.size(), status["turbines"].get<int>(), lacking[0].get<int>()));
  }
  if (status.value("outcome", "") == "unknown") return page + unrecorded_notice;
  if (status.value("outcome", "saved") != "saved") {
    page += "The turbines have saved their shares, but the order is not on two gateways' disks.\n";
  }
  return page;
}

std::optional<std::int64_t> export_limit_from(const std::string& text,
                                              const nlohmann::json& status) {
  if (text == "off") return std::nullopt;
  return std::llround(
      QuantityRule{"W", 0, status["rated_w"].get<double>(), "MW"}.read("limit", text));
}

// Every copy names the order that it replaces, so none can undo a later one. But a copy that got no
// answer may itself be why the next is refused.
gateway::Reply send_export_order(gateway::Client& client, const std::string& order) {
  using enum gateway::HttpStatus;
  std::optional<gateway::Reply> unconfirmed;
  gateway::Reply last =
      client.post_in_turn(gateway::export_limit_path, order, [&](const gateway::Reply& reply) {
        const gateway::HttpStatus status{reply.status};
        if (status == gateway_timeout) unconfirmed = reply;
        return status == ok || status == conflict;
      });
  if (gateway::HttpStatus{last.status} != conflict || !last.may_have_been_read) return last;
  return unconfirmed.value_or(gateway::Reply{
      .body = "the next gateway has another order than before", .may_have_been_read = true});
}

void run_export_limit(const ExportFlags& flags) {
  if (flags.limit.empty())
    return flags.gateway.get_and_print(gateway::export_limit_path, export_page);
  gateway::Client client = flags.gateway.connect();
  std::optional<std::int64_t> ramp_w_s;
  if (flags.ramp_mw_min) ramp_w_s = std::llround(*flags.ramp_mw_min * w_s_per_mw_min);
  const auto before = nlohmann::json::parse(body_of(client.get(gateway::export_limit_path)));
  auto order = nlohmann::json::parse(
      gateway::export_order_json(export_limit_from(flags.limit, before), ramp_w_s));
  // So that it cannot replace a newer order if the network holds it up. An older build names none.
  if (before.contains("order")) order["if_order"] = before["order"];
  gateway::Reply reply = send_export_order(client, order.dump());
  const gateway::HttpStatus status{reply.status};
  if (status == gateway::HttpStatus::conflict || status == gateway::HttpStatus::gateway_timeout) {
    fmt::print("{}\n",
               flags.gateway.json() ? reply.body : pasteable(gateway::detail_of(reply.body)));
    fail_unless(false);
  }
  flags.gateway.print(std::move(reply), export_page);
}

}  // namespace

void add_export_limit_command(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  CLI::App* command =
      app.add_subcommand("export-limit", "Show or set the most that the whole farm may produce");
  command->footer("Example: tidal export-limit 30MW --ramp 20MW/min");
  CLI::Option* limit =
      command
          ->add_option("limit", flags->limit,
                       "Like 30 (MW) or 450kW, or off. Without it, nothing is changed")
          ->type_name("POWER")
          ->check([](const std::string& text) { return text.empty() ? "give MW, or off" : ""; });
  add_quantity_option(*command, "--ramp", flags->ramp_mw_min, {"MW/min", 0.001, 1e6, "MW/min"},
                      "How fast, for later changes too. At first, the farm's rated power in 30 s")
      ->needs(limit);
  flags->gateway.add_to(*command);
  command->callback([flags] { run_export_limit(*flags); });
}

}  // namespace tidal
