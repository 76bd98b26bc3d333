#include <fmt/format.h>

#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "config/config.hpp"
#include "gateway/json/hosts.hpp"
#include "gateway/maintenance/candidate.hpp"
#include "gateway/maintenance/law_rollout.hpp"
#include "lab/law/trial_pages.hpp"
#include "os/law_guard.hpp"
#include "record/run_info.hpp"

namespace tidal {
namespace {

// A law that depends on its process, say on an address, gives the same twice over within one.
lab::LawTrial try_here_and_in_a_controller(const InstalledLaw& law, const InstalledLaw& in_service,
                                           const Timing& timing, const Ratings& ratings) {
  lab::LawTrial trial = lab::try_law(law, in_service, timing, ratings);
  const auto programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const gateway::BuildFacts controller = gateway::candidate_in(programs, {}).controller;
  if (!trial.refusal && !controller.laws.contains(gateway::text_of(law.fingerprint))) {
    trial.refusal = "it is not deterministic: it gives other results in tidal-controller than here";
  }
  return trial;
}

// Under the array's own timing and ratings, beside the law that most of its turbines run.
lab::LawTrial try_for_array(const std::string& name, gateway::Client& client) {
  const auto service = gateway::laws_from(gateway::body_of(client.get(gateway::laws_path)));
  return try_here_and_in_a_controller(os::installed_law(name),
                                      os::installed_law(service.most_used().name), service.timing,
                                      service.ratings);
}

void add_law_list(CLI::App& command) {
  const auto flags = std::make_shared<GatewayFlags>();
  flags->add_to(command);
  CLI::Option* local =
      command.add_flag("--build")->description("Ask no array: list this build's laws");
  command.callback([flags, local] {
    if (local->count() == 0) return flags->open().get(gateway::laws_path, gateway::laws_page);
    for (const InstalledLaw& law : os::installed_laws()) {
      fmt::print("{:<20}  {}\n", law.name, gateway::text_of(law.fingerprint));
    }
  });
}

void add_law_test(CLI::App& command) {
  struct Flags {
    std::string law;
    std::string against{linked_laws().front().name};
    std::optional<std::string> config;
    std::string out = "law-test.html";
    GatewayFlags gateway;
  };
  const auto flags = std::make_shared<Flags>();
  command.add_option("law", flags->law, "As in `tidal law list`")->type_name("NAME")->required();
  command.add_option("--out", flags->out, "Where the plots go")
      ->type_name("FILE")
      ->capture_default_str();
  flags->gateway.add_to(command);
  command.remove_option(command.get_option("--json"));
  const auto offline = [](CLI::Option* option) { return option->excludes("--dir", "--gateway"); };
  offline(command.add_option("--against", flags->against, "The law in service")
              ->type_name("NAME")
              ->capture_default_str());
  offline(command.add_option("--config", flags->config, "The site's timing and ratings")
              ->type_name("FILE"));
  command.callback([flags, &command] {
    lab::LawTrial trial;
    if (command.count("--dir") + command.count("--gateway") > 0) {
      gateway::Client client{flags->gateway.access()};
      trial = try_for_array(flags->law, client);
    } else {
      const ArrayConfig site = flags->config ? read_config(*flags->config).array : ArrayConfig{};
      trial = try_here_and_in_a_controller(os::installed_law(flags->law),
                                           os::installed_law(flags->against), site.timing,
                                           site.ratings);
    }
    write_text(flags->out, lab::trial_html(trial));
    fmt::print("{}The plots are in {}.\n", lab::trial_table(trial), flags->out);
    fail_unless(!trial.refusal);
  });
}

void add_law_rollout(CLI::App& command) {
  struct Flags {
    std::string law;
    bool untested = false;
    OrderFlags order;
  };
  const auto flags = std::make_shared<Flags>();
  command.add_option("law", flags->law, "As in `tidal law list`")->type_name("NAME")->required();
  command.add_flag("--untested", flags->untested, "Do not run `tidal law test` on it first");
  flags->order.add_to(command, OrderFlags::Unnamed::is_an_error);
  command.callback([flags] {
    gateway::Client client{flags->order.gateways().access()};
    if (!flags->untested) {
      const lab::LawTrial trial = try_for_array(flags->law, client);
      if (trial.refusal) fmt::print(stderr, "{} is refused: {}\n", flags->law, *trial.refusal);
      fail_unless(!trial.refusal);
    }
    fail_unless(gateway::roll_out(client, {flags->order.turbines(), flags->law},
                                  flags->order.gateways().output()));
  });
}

}  // namespace

void add_law_command(CLI::App& app) {
  CLI::App* law = app.add_subcommand("law", "List, test and roll out control laws");
  law->footer("Example: tidal law rollout storm_control --turbine 7")->require_subcommand(1);
  add_law_list(*law->add_subcommand("list", "Show each law, and which turbines run it")
                    ->footer("Example: tidal law list"));
  add_law_test(
      *law->add_subcommand("test", "Try a law on the simulated rotor, beside the one in service")
           ->footer("Example: tidal law test storm_control --dir run\n\n"
                    "It asks an array only if one is named. Exits with 1 if the law is refused."));
  add_law_rollout(
      *law->add_subcommand("rollout", "Switch running turbines to a law, or back, as an engineer")
           ->footer("Example: tidal law rollout storm_control --all"));
}

}  // namespace tidal
