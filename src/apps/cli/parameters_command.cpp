#include "apps/cli/commands.hpp"
#include "apps/cli/operator_flags.hpp"
#include "gateway/terminal/pages.hpp"

namespace tidal {

void add_parameters_command(CLI::App& app) {
  struct Flags {
    GatewayFlags gateway;
    OrderFlags order;
    std::vector<std::string> assignments;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* show = app.add_subcommand("parameters", "Show or change the control law's parameters");
  show->footer("Example: tidal parameters set power_ramp_kw_s=100 --all");
  flags->gateway.add_to(*show);

  CLI::App* set = show->add_subcommand("set", "Change some of them, as an engineer");
  set->add_option("values", flags->assignments, "Like power_ramp_kw_s=100")
      ->type_name("NAME=VALUE")
      ->required();
  flags->order.add_to(*set, OrderFlags::Unnamed::is_an_error);
  flags->order.add_terms_to(*set);

  show->callback([flags, set] {
    if (!set->parsed()) {
      return flags->gateway.open().get("/api/v1/parameters", gateway::parameters_page);
    }
    flags->order.order(gateway::tuning_from_words(flags->assignments));
  });
}

}  // namespace tidal
