#include <CLI/CLI.hpp>
#include <iostream>

#include "ages.hpp"
#include "lab/drill/drill.hpp"
#include "lab/scenario/scenario.hpp"

namespace tidal::bench {
namespace {

struct Flags {
  std::string scenario;
  std::string out;
  lab::Resize resize;
  std::size_t watchers = 40;
};

nlohmann::json watch_drill(const Flags& flags) {
  lab::Scenario scenario = resized(lab::load_scenario(flags.scenario), flags.resize);
  scenario.operators.watch_hz = 0;  // the stream takes the place of their polling
  std::optional<Audience> audience;
  Showing showing;
  run_drill(scenario,
            {.out = flags.out,
             .on_start = [&](const auto& access) { audience.emplace(access, flags.watchers); },
             .on_end = [&] { showing = audience->leave(); }});
  return flags.watchers == 0 ? nlohmann::json::object() : ages_in(showing, flags.out);
}

}  // namespace
}  // namespace tidal::bench

int main(int argc, char** argv) try {
  tidal::bench::Flags flags;
  CLI::App app{"Runs a drill before watchers of the live stream, and says how old their data was."};
  app.add_option("scenario", flags.scenario)->required();
  app.add_option("--out", flags.out, "For the records, which `tidal check` can judge")->required();
  app.add_option("--turbines", flags.resize.turbines);
  app.add_option("--hosts", flags.resize.hosts);
  app.add_option("--duration", flags.resize.duration_s, "Seconds");
  app.add_option("--watchers", flags.watchers)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  std::cout << watch_drill(flags) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "tidal-watchers: " << error.what() << '\n';
  return 1;
}
