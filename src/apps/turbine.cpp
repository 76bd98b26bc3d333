#include <fmt/format.h>

#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <iostream>
#include <map>

#include "config/config.hpp"
#include "core/base/errors.hpp"
#include "os/this_build.hpp"
#include "turbine/run/driver_process.hpp"
#include "turbine/run/proof_client.hpp"
#include "turbine/run/real_plant.hpp"
#include "turbine/setup/commissioning.hpp"

namespace tidal {
namespace {

constexpr int exit_failure = 1;
constexpr int exit_bad_input = 2;

constexpr std::string_view help = R"(Connects a real turbine's hardware to Tidal.

Usage: tidal-turbine check MAP [--config FILE]
       tidal-turbine test --turbine N [--config FILE] [--yes]

  check MAP      Read every signal that the map declares, show it in its unit, and say what is
                 wrong. This writes nothing to the device.
  test           Lead you through the proof test, without which no real turbine runs. The rotor
                 turns slowly while you unplug each speed sensor, and then trip the overspeed
                 switch. Give it as root on the turbine's plant, while the site runs. Ending the
                 command, a lock or an order to stop ends the test and stops the rotor.
  --config FILE  With check: also check that the map has the ratings and the signals of this site.
                 With test: the plant's config, by default /etc/tidal/array.toml
  --turbine N    The turbine's number
  --yes          Do not ask before the rotor turns
  --help         Print this
  --version      Print the version

To run turbines, give their [[plant]] `real = true`, and put each one's map in maps/NUMBER.toml
beside the config. `tidal host --config FILE --plant N` then starts this program, as the service
tidal-turbine@N does.

Drivers, of which the map chooses one:
  modbus      a Modbus TCP client, set up by the map's registers
  library     your own shared library, with the C interface of tidal_driver.h

Examples: tidal-turbine check site/maps/0.toml --config site/array.toml
          sudo tidal-turbine test --turbine 0

docs/turbine-interface.md has the steps. The exit status is 0 if all is well, 1 if the check found
a problem or the test failed, and 2 for bad input.
)";

void print_error(const char* message) {
  (void)std::fprintf(stderr, "tidal-turbine: %s\n", message);
}

CommissioningReport watch_device(const TurbineMap& map) {
  using std::chrono::steady_clock;
  const std::unique_ptr<Driver> driver = open_driver(map);
  Commissioning commissioning{map, *driver};
  const auto start = steady_clock::now();
  const auto end = start + commissioning_time(map.declared.signals);
  for (auto asked = start;; asked = steady_clock::now()) {
    const std::vector<ChannelRead> reads = driver->read();
    commissioning.add(reads, steady_clock::now() - asked, asked - start);
    if (asked >= end) return commissioning.finish();
    std::this_thread::sleep_until(asked + map.timing.poll);
  }
}

// A map that is not yet named for its turbine may be of any type that it fits.
const TurbineType& type_of_map(const std::filesystem::path& file, const TurbineMap& map,
                               const TurbineTypes& types) {
  const std::string stem = file.stem();
  TurbineId turbine = 0;
  const auto [end, error] = std::from_chars(stem.data(), stem.data() + stem.size(), turbine);
  if (error == std::errc{} && end == stem.data() + stem.size()) return types.of(turbine);
  const TypeTag tag = TurbineType{map.declared.ratings, catalog_of(map.declared.signals)}.tag();
  const auto fitting = std::ranges::find(types.all, tag, &TurbineType::tag);
  return fitting != types.all.end() ? *fitting : types.own();
}

int check(const std::filesystem::path& file, const std::optional<ArrayConfig>& site = {}) {
  const TurbineMap map = parse_turbine_map(read_text_file(file), file);
  if (site) {
    const TurbineType& type = type_of_map(file, map, site->types);
    require_fit(map, type.ratings, type.signals);
  }
  std::future<CommissioningReport> watching = std::async(std::launch::async, watch_device, map);
  // A Modbus request has a timeout of its own. A library's call has none, and cannot be cancelled.
  if (std::holds_alternative<DriverLibrary>(map.device) &&
      watching.wait_for(60s) == std::future_status::timeout) {
    print_error("a call of the driver has not returned within a minute; give it a timeout");
    std::_Exit(exit_failure);
  }
  const CommissioningReport report = watching.get();
  fmt::print("{}", report.table);
  for (const std::string& problem : report.problems) fmt::print("{}\n", problem);
  const std::size_t count = report.problems.size();
  fmt::print("{} problem{} found. Nothing was written to the device.\n",
             count == 0 ? "No" : std::to_string(count), count > 1 ? "s" : "");
  return count == 0 ? 0 : exit_failure;
}

TurbineId turbine_in(const std::string& word, const ArrayConfig& array) {
  TurbineId turbine = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), turbine);
  if (error != std::errc{} || end != word.data() + word.size() ||
      std::ranges::count(array.turbines_in_service(), turbine) == 0) {
    throw InputError{"give --turbine with the number of a turbine that is in service, such as 0"};
  }
  return turbine;
}

void ask_before_turning(TurbineId turbine) {
  fmt::print(
      "This stops turbine {} until it has passed, and turns its rotor slowly.\n"
      "Type yes once everyone is clear of it: ",
      turbine);
  (void)std::fflush(stdout);
  if (std::string answer; !std::getline(std::cin, answer) || folded_word(answer) != "yes") {
    throw InputError{"the test was not begun, and nothing has changed: answer yes, or give --yes"};
  }
}

int test(std::span<const std::string> words) {
  std::map<std::string, std::string> values{{"--config", "/etc/tidal/array.toml"},
                                            {"--turbine", ""}};
  bool must_ask = true;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    const std::size_t equals = word.find('=');
    const auto value = values.find(word.substr(0, equals));
    if (word == "--yes") {
      must_ask = false;
    } else if (value != values.end() && equals != std::string::npos) {
      value->second = word.substr(equals + 1);
    } else if (value != values.end() && index + 1 < words.size()) {
      value->second = words[++index];
    } else {
      throw InputError{"give `test --turbine N [--config FILE] [--yes]`; see --help"};
    }
  }
  const SiteConfig site = read_config(values["--config"]);
  const TurbineId turbine = turbine_in(values["--turbine"], site.array);
  if (must_ask) ask_before_turning(turbine);
  return supervise_proof_test(site.files.data, turbine) ? 0 : exit_failure;
}

int run_command_line(const std::vector<std::string>& words) {
  if (!words.empty() && (words.back() == "--help" || words.back() == "-h")) {
    fmt::print("{}", help);
    return 0;
  }
  if (words.size() == 1 && words[0] == "--version") {
    fmt::print("{}\n", os::name_of(os::this_build()));
    return 0;
  }
  if (words.size() == 2 && words[0] == "check") return check(words[1]);
  if (words.size() == 4 && words[0] == "check" && words[2] == "--config") {
    return check(words[1], read_config(words[3]).array);
  }
  if (!words.empty() && words[0] == "test") return test(std::span{words}.subspan(1));
  throw InputError{
      "give `check MAP [--config FILE]` or `test --turbine N`, or run turbines with "
      "`tidal host --plant N`; see --help"};
}

}  // namespace
}  // namespace tidal

int main(int argc, char** argv) {
  // A supervisor gives its child one argument, the title.
  if (argc == 2 && std::string_view{argv[1]}.starts_with("plant ")) {
    return tidal::os::run_child("tidal-turbine", tidal::run_real_plant);
  }
  if (argc == 2 && std::string_view{argv[1]}.starts_with(tidal::driver_title)) {
    return tidal::serve_driver();
  }
  try {
    const int status = tidal::run_command_line({argv + 1, argv + argc});
    if (std::fflush(stdout) != 0) throw std::runtime_error{"the output could not be written"};
    return status;
  } catch (const tidal::InputError& error) {
    tidal::print_error(error.what());
    return tidal::exit_bad_input;
  } catch (const std::exception& error) {
    tidal::print_error(error.what());
    return tidal::exit_failure;
  }
}
