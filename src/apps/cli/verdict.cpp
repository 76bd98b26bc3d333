#include "apps/cli/verdict.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/progress_line.hpp"
#include "lab/picture/page.hpp"

namespace tidal {

void add_verdict_flags(CLI::App& command, bool& json, const std::string& example) {
  command.add_flag("--json", json, "Print report.json, with any other `failures`");
  command.footer("Example: " + example +
                 "\n\nWrites report.json and report.html. Exits with 0 if every promise held, 1 if "
                 "not, 2 on bad input.");
}

void give_verdict(const std::filesystem::path& run, const lab::Report& report,
                  const std::vector<std::string>& failures, bool json) {
  lab::write_page(run, report, shown_progress());
  clear_progress();
  if (json) {
    nlohmann::json printed = lab::report_json(report);
    printed["failures"] = failures;
    fmt::print("{}\n", printed.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", lab::summarize(report));
    for (const std::string& each : failures) fmt::print("FAILED: {}\n", each);
    fmt::print("Pictures: {}\n", (run / "report.html").string());
  }
  fail_unless(report.passed() && failures.empty());
}

}  // namespace tidal
