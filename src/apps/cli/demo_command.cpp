#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/cli/operator_flags.hpp"
#include "os/demo_block.hpp"

namespace tidal {
namespace {

using os::DemoFault;

void add_fault(CLI::App& demo, const std::string& name, const std::string& target,
               const char* description) {
  struct Flags {
    GatewayFlags gateway;
    std::uint16_t target = 0;
    std::uint32_t for_ms = DemoFault::usual_ms;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = demo.add_subcommand(name, description);
  add_index_option(*command, "--" + target, flags->target, "Which one, counting from 0")
      ->required();
  command->add_option("--for-ms", flags->for_ms, "Until it is undone")
      ->check(CLI::Range(DemoFault::shortest_ms, DemoFault::longest_ms))
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->footer("Example: tidal demo " + name + " --" + target + " 2 --for-ms 5000");
  command->callback([=] {
    const nlohmann::json fault{{"fault", boost::replace_all_copy(name, "-", "_")},
                               {target, flags->target},
                               {"for_ms", flags->for_ms}};
    fail_unless(flags->gateway.open().play(fault.dump()));
  });
}

}  // namespace

void add_demo_command(CLI::App& app) {
  CLI::App* demo = app.add_subcommand("demo", "Break an array started by `tidal up`, for a while");
  demo->require_subcommand(1);
  demo->footer(
      "Example: tidal demo kill-leader --turbine 2, beside `tidal status --turbine 2 --watch`");
  add_fault(*demo, "kill-leader", "turbine", "Kill a turbine's leader; another replica takes over");
  add_fault(*demo, "stall-host", "host", "Freeze every controller of one host");
  add_fault(*demo, "lose-two-replicas", "turbine",
            "Kill two replicas; the turbine stops safely, until `tidal restart`");
}

}  // namespace tidal
