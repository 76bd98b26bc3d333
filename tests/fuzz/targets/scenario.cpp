// A scenario is refused with a reason, or it can be written back, as replays depend on.
#include "lab/scenario/scenario.hpp"
#include "config/toml_table.hpp"
#include "fuzz/target.hpp"

namespace tidal::fuzz {

std::vector<Input> seeds() {
  std::vector<Input> inputs;
  for (const auto& file : std::filesystem::directory_iterator{TIDAL_SOURCE_DIR "/scenarios"}) {
    if (file.path().extension() == ".toml") inputs.push_back(input_of(read_text_file(file)));
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  std::optional<lab::Scenario> scenario;
  unless_refused([&] { scenario = lab::parse_scenario(text_of(input), "input"); });
  if (!scenario) return 0;

  const std::string written = to_toml(*scenario);
  ensure(to_toml(lab::parse_scenario(written, "written")) == written,
         "a scenario changed on being written");
  return 0;
}

}  // namespace tidal::fuzz
