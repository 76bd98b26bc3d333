// A site's config is refused with a reason, or it is planned and can be written back.
#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "fuzz/target.hpp"

namespace tidal::fuzz {

std::vector<Input> seeds() {
  return {input_of(read_text_file(TIDAL_SOURCE_DIR "/deploy/array.toml")),
          input_of(to_toml({loopback_config(4, 6, 3)}))};
}

std::size_t try_input(Bytes input) {
  constexpr TurbineId most_worth_planning = 40;  // more are only slower
  std::optional<SiteConfig> config;
  unless_refused([&] { config = parse_config(text_of(input)); });
  if (!config) return 0;

  const std::string written = to_toml(*config);
  ensure(to_toml(parse_config(written)) == written, "a config changed on being written");
  if (config->array.turbines <= most_worth_planning) unless_refused([&] { plan(config->array); });
  return 0;
}

}  // namespace tidal::fuzz
