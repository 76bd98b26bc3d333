#include "apps/cli/libraries.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "apps/cli/gateway_flags.hpp"
#include "client/terminal.hpp"
#include "config/config.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "lab/sim/law_trial.hpp"
#include "law/installed_libraries.hpp"

namespace tidal {
namespace {

// A turbine whose law is unknown may be running it too. A held one may have lost its saved law,
// which a confirmation would bring back.
void require_unused(const std::string& name, gateway::Client client,
                    const std::function<bool(const gateway::LawFacts&)>& is_another) {
  const auto rows = nlohmann::json::parse(body_of(client.get(gateway::status_path))).at("turbines");
  const auto is_sure = [&](TurbineId id) {
    const nlohmann::json& row = rows.at(id);
    return row.contains("run") && !row.contains("awaits_locks") && !row.contains("hold");
  };
  const auto service = gateway::laws_from(body_of(client.get(gateway::laws_path)));
  std::size_t with_others = 0;
  for (const gateway::LawFacts& each : service.laws) {
    if (is_another(each))
      with_others += static_cast<std::size_t>(std::ranges::count_if(each.running, is_sure));
  }
  if (with_others >= service.turbines) return;
  throw std::runtime_error(
      fmt::format("{} of {} turbines run {} or are held or not heard; roll out another law first",
                  service.turbines - with_others, service.turbines, name));
}

// The processes of `tidal up` read this very folder, and a site's machines have copies of it.
bool is_soon_forgotten(const law::InstalledLibrary& library, gateway::Client client) {
  const std::string fingerprint = law::hex_of(library.fingerprint);
  for (int polls = 0; polls < 40; ++polls, std::this_thread::sleep_for(100ms)) {
    const auto laws = gateway::laws_from(body_of(client.get(gateway::laws_path))).laws;
    if (std::ranges::count(laws, fingerprint, &gateway::LawFacts::fingerprint) == 0) return true;
  }
  return false;
}

// What a library reads at start-up may depend on what it is told of the turbine. A folder in which
// `tidal up` has yet to run has no config.
law::HostOptions host_options_at(const std::filesystem::path& site, const std::string& type) {
  ArrayConfig array;
  for (const char* name : {up_config_name, site_config_name}) {
    if (exists(site / name)) array = read_config(site / name).array;
  }
  // It may be meant for turbines that are about to be added.
  std::vector<TurbineId> named(std::max<std::size_t>(array.turbines, array.types.indexes.size()));
  std::iota(named.begin(), named.end(), TurbineId{0});
  return host_options(array.timing, chosen_type(array.types, type, named));
}

void report(const GatewayFlags& flags, std::string_view done,
            const law::InstalledLibrary& library) {
  const std::string fingerprint = law::hex_of(library.fingerprint);
  const std::string folder = library.folder;
  if (!flags.json()) return fmt::print("{} {}, fingerprint {}.\n", done, folder, fingerprint);
  const nlohmann::json all{
      {"name", library.name}, {"fingerprint", fingerprint}, {"folder", folder}};
  fmt::print("{}\n", all.dump());
}

}  // namespace

void add_law_install(CLI::App& command) {
  struct LawInstallFlags {
    std::string name;
    std::string library;
    std::string input;
    std::string type;
    GatewayFlags site;
  };
  const auto flags = std::make_shared<LawInstallFlags>();
  command.add_option("name", flags->name, "What to call the law")->type_name("NAME")->required();
  command.add_option("library", flags->library, "It exports DISCON")->type_name("FILE")->required();
  command.add_option("--input", flags->input, "Its input file")->type_name("FILE")->required();
  add_type_option(command, flags->type);
  flags->site.add_to(command);
  for (CLI::Option* option : command.get_options()) {
    const std::set<std::string> kept{"name", "library", "input", "type", "dir", "json", "help"};
    if (!kept.contains(option->get_single_name())) command.remove_option(option);
  }
  command.callback([flags] {
    const std::filesystem::path site = flags->site.folder();
    if (std::error_code absent; !is_directory(site, absent)) {
      throw InputError(site.string() + " is no folder; name the site's with --dir");
    }
    try {
      const law::LawFiles files =
          law::gather_files(flags->library, flags->input, host_options_at(site, flags->type));
      report(flags->site, "Installed",
             law::install_library(site / law::laws_folder_name, flags->name, files));
    } catch (const law::LibraryRefused& refusal) {
      throw std::runtime_error(fmt::format("{} is refused: {}", flags->library, refusal.what()));
    }
  });
}

void add_law_remove(CLI::App& command) {
  const auto name = std::make_shared<std::string>();
  const auto flags = std::make_shared<GatewayFlags>();
  command.add_option("law", *name, "As in `tidal law list`")->type_name("NAME")->required();
  flags->add_to(command);
  const CLI::Option* check = command.add_flag("--check")->description(
      "Only ask whether no turbine needs the machines' library of this name");
  command.callback([name, flags, check] {
    if (check->count() > 0) {
      // A gateway names a library that it lacks by its fingerprint.
      return require_unused(*name, flags->connect(), [&](const gateway::LawFacts& law) {
        return law.name != *name && law.name != law.fingerprint;
      });
    }
    const std::filesystem::path laws = flags->folder() / law::laws_folder_name;
    const std::optional<law::InstalledLibrary> library = law::find_library(laws, *name);
    if (!library) {
      throw InputError(fmt::format("{} has no \"{}\"; see `tidal law list`", laws.string(), *name));
    }
    require_unused(*name, flags->connect(), [&](const gateway::LawFacts& each) {
      return each.fingerprint != law::hex_of(library->fingerprint);
    });
    law::remove_library(*library);
    report(*flags, "Removed", *library);
    if (is_soon_forgotten(*library, flags->connect())) return;
    fmt::print(stderr, "The machines still have it; run laws.yml with -e remove={}\n", *name);
  });
}

const TurbineType& chosen_type(const TurbineTypes& types, const std::string& name,
                               std::span<const TurbineId> turbines) {
  const std::vector<const TurbineType*> used = types.among(turbines);
  if (name.empty() && used.size() <= 1) return used.empty() ? types.own() : *used.front();
  if (const TurbineType* found = types.named(name)) return *found;
  std::vector<std::string> names(types.all.size());
  std::ranges::transform(types.all, names.begin(), &TurbineType::name);
  throw InputError(fmt::format("give --type one of the site's types: {}", fmt::join(names, ", ")));
}

void add_type_option(CLI::App& command, std::string& name) {
  command.add_option("--type", name, "The type of turbine that it is for, if the site has several")
      ->type_name("NAME");
}

law::HostOptions host_options(const Timing& timing, const TurbineType& type) {
  return {.programs = os::program_folder(),
          .ratings = type.ratings,
          .cycle = timing.cycle,
          .signals = table_of(type.signals)};
}

law::LibraryTrial try_library_at(const Timing& timing, const TurbineType& type,
                                 const law::FileSource& files) {
  show_progress("trying the library on the simulated rotor", 0);
  law::LibraryTrial trial =
      law::try_library(files, {host_options(timing, type), timing.slot / lab::steps_per_slot});
  clear_progress();
  return trial;
}

}  // namespace tidal
