// tidal-law-bench LIBRARY INPUT: what a DISCON library costs a replica. Run it on one core.
// "Cold" is after a sleep of 2 ms and a sweep through 4 MiB, as when other replicas have had the
// core.
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <thread>

#include "core/control/shipped_laws.hpp"
#include "core/law/library_law.hpp"
#include "core/law/shared_discon.hpp"
#include "law/hosted_library.hpp"

namespace tidal::law {
namespace {

std::map<std::string, std::vector<Duration>> timings;

void time(const std::string& name, auto work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  const Duration took = std::chrono::steady_clock::now() - began;
  timings[name].push_back(took);
}

void chill() {
  static std::vector<char> junk(std::size_t{4} << 20);
  std::this_thread::sleep_for(2ms);
  for (std::size_t index = 0; index < junk.size(); index += 64) ++junk[index];
}

void step(RunningLaw& law) {
  static int count = 0;
  const Sensors sensors{2'300, 1'200'000 + ++count * 37 % 9'000, 5'000, 8'000, 480'000};
  const LawStep result = law.step({.sensors = sensors, .elapsed = 10ms});
  if (result.fault != LawFault::none || result.lost) throw InputError(std::string{result.cause});
  std::ignore = law.digest();
}

// As a controller calls a shared host: fifty turbines in turn, in real time, and cold at first.
void measure_group(const LawFiles& files, HostOptions options) {
  constexpr std::size_t turbines = 50;
  options.head_start = 125us;
  HostedLibrary host{files, options};
  host.run_in_real_time();
  os::raise_to_real_time(os::controller_priority);
  std::vector<LibraryState> states(turbines);
  for (std::uint32_t cycle = 1; cycle <= 500; ++cycle) {
    chill();
    const DisconInputs inputs = start_up_records(options.ratings, options.cycle, cycle);
    const std::string name = "a call of one of 50 in a shared host";
    time(name, [&] {
      for (LibraryState& state : states) host.call(state, HostUse::briefly, inputs, {});
    });
    timings[name].back() /= turbines;
  }
  os::leave_real_time();
}

void measure(const LawFiles& files, const HostOptions& options) {
  for (int count = 0; count < 20; ++count) time("start-up", [&] { HostedLibrary{files, options}; });
  HostedLibrary library{files, options};
  LibraryLaw law{library, options.cycle};
  const InstalledLaw shipped = install(pitch_and_brake);
  BuiltInLaw built_in{shipped};
  time("first step", [&] { step(law); });
  for (const std::string heat : {"hot", "cold"}) {
    for (int count = heat == "hot" ? 20'000 : 500; count > 0; --count) {
      if (heat == "cold") chill();
      time(heat + ": library's step and digest", [&] { step(law); });
      timings[heat + ": library's step and digest: the call"].push_back(library.cost().call);
      timings[heat + ": library's step and digest: the scan"].push_back(library.cost().scan);
      if (heat == "cold") chill();
      time(heat + ": shipped law's step and digest", [&] { step(built_in); });
    }
  }

  std::vector<std::byte> room(largest_checkpoint_bytes);
  Bytes checkpoint;
  for (int count = 0; count < 1'000; ++count) {
    time("checkpoint", [&] { checkpoint = law.checkpoint(room); });
    time("restore", [&] { ensure(law.restore(checkpoint), "a checkpoint was refused"); });
  }
  fmt::print("checkpoint {} B, {} pages written, heap {} B\n", checkpoint.size(),
             library.cost().written_pages, library.cost().heap_bytes);
  std::ifstream memory{fmt::format("/proc/{}/smaps_rollup", library.process())};
  for (std::string line; std::getline(memory, line);) {
    if (line.starts_with("Anonymous")) fmt::print("{}\n", line);
  }

  std::vector copies(400, SharedDiscon{library});
  std::vector<LibraryLaw> laws;
  laws.reserve(copies.size());
  for (SharedDiscon& copy : copies) laws.emplace_back(copy, options.cycle);
  for (int count = 0; count < 50; ++count) {
    for (LibraryLaw& each : laws) time("step of one of 400 in one host", [&] { step(each); });
  }
}

}  // namespace
}  // namespace tidal::law

int main(int argc, char** argv) try {
  using namespace tidal;
  if (argc != 3) throw InputError("usage: tidal-law-bench LIBRARY INPUT");
  const law::HostOptions options{os::program_folder()};
  const law::LawFiles files = law::gather_files(argv[1], argv[2], options);
  law::measure(files, options);
  law::measure_group(files, options);
  fmt::print("{:46}{:>10}{:>10}\n", "microseconds", "median", "p99");
  for (auto& [name, each] : law::timings) {
    std::ranges::sort(each);
    fmt::print("{:46}{:10.1f}{:10.1f}\n", name, in_us(each[each.size() / 2]),
               in_us(each[each.size() * 99 / 100]));
  }
} catch (const std::exception& error) {
  tidal::os::warn(error.what());
  return 2;
}
