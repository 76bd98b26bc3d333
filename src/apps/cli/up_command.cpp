#include "apps/cli/commands.hpp"
#include "apps/cli/numbers.hpp"
#include "apps/service/service.hpp"
#include "config/config.hpp"

namespace tidal {

void add_up_command(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  auto* command = app.add_subcommand("up", "Run a whole array on this machine, until Ctrl-C");
  command
      ->add_option("--dir", options->folder, "For keys, saved setpoints, records and access.json")
      ->type_name("DIR")
      ->default_val("run");
  auto* config = command->add_option("--config", options->config, "The array's TOML file");
  command->add_option("--turbines", options->turbines, "Or: this many; by default, what fits here")
      ->check(count_of_turbines())
      ->excludes(config);
  command->add_option("--hosts", options->hosts, "on this many hosts")
      ->check(count_of_hosts())
      ->excludes(config);
  command->add_option("--spares", options->spares, "with this many spare hosts more")
      ->excludes(config);
  command
      ->add_option("--spare-after-s", options->spare_after_s,
                   "How long a host must be dead before a spare takes over; by default, 20")
      ->check(number_within(least_spare_after_s, most_spare_after_s));
  command->add_option("--horizon-cycles", options->horizon_cycles,
                      "How long one replica may command alone, 0 to 3; by default, 0");
  command->add_option("--ride-through-ms", options->ride_through_ms,
                      "How long a stop may be released without a restart; by default, 500");
  command
      ->add_option("--records-cap-mib", options->records_cap_mib,
                   "The oldest records go beyond this; by default, 1024")
      ->check(number_within(smallest_records_cap_mib, largest_records_cap_mib));
  command
      ->add_option("--modbus-writes-as", options->modbus_writes_as,
                   "Allow Modbus writes, under this name in the audit trail")
      ->type_name("NAME");
  command->footer("Example: tidal up --dir run --turbines 24 --hosts 6");
  command->callback([options] { run_array(*options); });
}

}  // namespace tidal
