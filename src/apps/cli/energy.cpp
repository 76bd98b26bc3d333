// `tidal report`: energy, availability and lost energy.
#include <fmt/format.h>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"

namespace tidal {
namespace {

// A figure that is not known is a dash.
std::string report_cell(const nlohmann::json& value, double factor, int decimals) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>() * factor, decimals);
}

std::string gap_text(double gap_s) {
  if (gap_s < 120) return fmt::format("{:.1f} s", gap_s);
  return gap_s < 7200 ? fmt::format("{:.0f} min", gap_s / 60)
                      : fmt::format("{:.1f} h", gap_s / 3600);
}

constexpr std::string_view report_columns = "{:<16} {:>12} {:>9} {:>10} {:>10} {:>10} {:>10}  {}";

std::string report_row(const std::string& label, const nlohmann::json& line) {
  const auto lost = [&](const char* cause) {
    return report_cell(line.at("lost_kwh").at(cause), 1, 1);
  };
  std::string gap = line.at("gap_s") > 0 ? gap_text(line.at("gap_s")) : "none";
  if (line.at("coverage") == 0) gap = "all of it";
  return fmt::format(report_columns, label, report_cell(line.at("energy_kwh"), 1, 1),
                     report_cell(line.at("availability"), 100, 2), lost("limit"), lost("fault"),
                     lost("lock"), lost("stop"), gap) +
         '\n';
}

// Steps in a row of which nothing is known take one line.
std::string report_steps(const nlohmann::json& report) {
  const std::size_t name_length = report.at("period").get<std::string>().size();
  const auto label = [&](const nlohmann::json& step) {
    const std::string time = utc_text(step.at("from_utc_ms"));
    return name_length == 10 ? time.substr(11, 5) : time.substr(0, name_length + 3);
  };
  const auto is_unknown = [](const nlohmann::json& step) {
    return step.at("energy_kwh").is_null();
  };
  const nlohmann::json& steps = report.at("steps");
  std::string text;
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    const std::string first = label(*step);
    if (!is_unknown(*step)) {
      text += report_row(first, *step);
      continue;
    }
    step = std::find_if_not(step, steps.end(), is_unknown) - 1;
    text += fmt::format("{:<16} gap: no data until {}\n", first,
                        utc_text(step->at("to_utc_ms")).substr(0, 16));
  }
  return text;
}

std::string report_unknown_losses(const nlohmann::json& report) {
  const double unknown_s = report.value("unknown_loss_s", 0.0);
  if (unknown_s == 0) return "";
  return fmt::format("\nThe losses leave out {} of turbine time without a measured flow.\n",
                     gap_text(unknown_s));
}

std::string report_gaps(const nlohmann::json& report) {
  if (report.at("gap_s") == 0) return "";
  std::string text =
      fmt::format("\n{}% of the time was observed. Availability and losses leave out the gaps.\n",
                  report_cell(report.at("coverage"), 100, 3));
  if (report.at("gap_energy_kwh") > 0) {
    text += fmt::format("The energy includes {} kWh that the meters counted during gaps.\n",
                        report_cell(report.at("gap_energy_kwh"), 1, 1));
  }
  if (report.at("unmetered_s") > 0) {
    text += fmt::format("For {} of turbine time, some energy may be unknown and left out.\n",
                        gap_text(report.at("unmetered_s")));
  }
  return text;
}

std::string energy_page(std::string_view json, const SiteNames& names, bool by_turbine) {
  const auto report = nlohmann::json::parse(json);
  std::string text = fmt::format(
      "{}, {} (UTC)\n\n{:<16} {:>12} {:>9}  {:-^42}\n",
      report.contains("turbine") ? "Turbine " + names.turbine(report.at("turbine")) : "The farm",
      plain(report, "period"), "", "energy", "available", " lost, kWh ");
  text += fmt::format(report_columns, by_turbine ? "turbine" : "from", "kWh", "%", "limit", "fault",
                      "lock", "stop", "gap, in turbine time") +
          '\n';
  if (by_turbine) {
    for (const auto& line : report.at("turbines")) {
      text += report_row(names.turbine(line.at("turbine")), line);
    }
  } else {
    text += report_steps(report);
  }
  text += report_row("total", report);
  if (report.at("lost_to_export_limit_kwh") > 0) {
    text += fmt::format("\nOf what was lost to limits, {} kWh was lost to the export limit.\n",
                        report_cell(report.at("lost_to_export_limit_kwh"), 1, 1));
  }
  return text + report_gaps(report) + report_unknown_losses(report);
}

std::string energy_by_time_page(std::string_view json, const SiteNames& names) {
  return energy_page(json, names, /*by_turbine=*/false);
}

std::string energy_by_turbine_page(std::string_view json, const SiteNames& names) {
  return energy_page(json, names, /*by_turbine=*/true);
}

}  // namespace

void add_report_command(CLI::App& app) {
  struct ReportFlags {
    GatewayFlags gateway;
    IdSelection turbine;
    std::map<std::string, std::optional<std::string>> periods;
    std::string by = "time";
    bool csv = false;
  };
  const auto flags = std::make_shared<ReportFlags>();
  CLI::App* command =
      app.add_subcommand("report", "Show energy, availability and lost energy, by default today's");
  add_selection_option(*command, "--turbine", "TURBINES", flags->turbine,
                       "A report for each of these");
  command->add_option("--day", flags->periods["day"], "In UTC")->type_name("YYYY-MM-DD");
  command->add_option("--month", flags->periods["month"], "Day by day")->type_name("YYYY-MM");
  command->add_option("--year", flags->periods["year"], "Month by month")->type_name("YYYY");
  command->add_option("--by", flags->by, "What each row is for")
      ->check(CLI::IsMember({"time", "turbine"}))
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->add_flag("--csv", flags->csv, "Print the rows as CSV")->excludes("--json");
  command->footer("Example: tidal report --month 2027-01 --by turbine --csv");
  command->callback([flags] {
    std::string path = "/api/v1/report?by=" + flags->by;

    for (const auto& [unit, name] : flags->periods) {
      if (name) path += fmt::format("&{}={}", unit, percent_encoded(*name));
    }
    const GatewayFlags& gateway = flags->gateway;
    const auto path_of = [&](TurbineId turbine) {
      return fmt::format("{}&turbine={}", path, turbine);
    };
    const auto show = [&](const std::string& asked, const TextPage& page) {
      gateway.print(gateway.connect().get_from_disk(asked), page);
    };
    if (flags->csv) {
      // A file of CSV has one table.
      if (!flags->turbine.empty())
        path = path_of(only_one(gateway.turbines_in(flags->turbine), "turbine with --csv"));
      return show(path + "&format=csv", [](std::string_view csv) { return std::string{csv}; });
    }
    const TextPage page =
        gateway.with_names(flags->by == "turbine" ? energy_by_turbine_page : energy_by_time_page);
    if (flags->turbine.empty()) return show(path, page);
    for (const TurbineId turbine : gateway.turbines_in(flags->turbine)) {
      show(path_of(turbine), page);
    }
  });
}

}  // namespace tidal
