// `tidal law` lists and installs control laws, tests one on the simulated rotor, and rolls one out.
#include <fmt/format.h>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/law_steppers.hpp"
#include "apps/cli/libraries.hpp"
#include "apps/cli/openfast.hpp"
#include "client/terminal.hpp"
#include "client/upgrade.hpp"
#include "config/config.hpp"
#include "config/typed_text.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/monitoring/status.hpp"
#include "lab/sim/law_replay.hpp"
#include "law/installed_libraries.hpp"
#include "os/law_guard.hpp"
#include "record/run_info.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal {
namespace {

constexpr std::size_t batch_growth = 8;
constexpr std::size_t largest_batch = 400;
constexpr std::int64_t watch_cycles = 100;

gateway::LawFacts find_law(const gateway::LawsInService& service, const std::string& law) {
  const auto found = std::ranges::find(service.laws, law, &gateway::LawFacts::name);
  if (found != service.laws.end()) return *found;
  throw InputError(fmt::format("the array has no control law \"{}\"; see `tidal law list`", law));
}

// `watched` are the turbines whose trips count against the law.
std::optional<std::string> fault_of(gateway::Client& client, const gateway::LawFacts& law,
                                    const std::set<TurbineId>& watched) {
  std::vector<TurbineId> stopped = law.faulty;
  if (stopped.empty())
    std::ranges::set_intersection(law.tripped, watched, std::back_inserter(stopped));
  if (stopped.empty()) return std::nullopt;
  const std::string numbered = selection_text(stopped, {});
  const std::string named = selection_text(stopped, fetch_names(client).turbines);
  return pasteable(
      fmt::format("{} {} turbine {}{}; switch back, then `tidal restart --turbine {}`", law.name,
                  law.faulty.empty() ? "may have tripped" : "is faulty, and has stopped", numbered,
                  named == numbered ? "" : " (" + named + ')', named));
}

// A trip may be no law's fault. One that is there already must not hold up the way back to a law
// which most of the farm runs well.
std::set<TurbineId> turbines_to_watch(const std::vector<TurbineId>& chosen,
                                      const gateway::LawFacts& law, std::size_t in_service) {
  std::set<TurbineId> watched{chosen.begin(), chosen.end()};
  if (2 * (law.running.size() - law.tripped.size()) > in_service) {
    for (const TurbineId turbine : law.running) watched.erase(turbine);
  }
  return watched;
}

// Returns what went wrong, if anything, like the two below.
std::optional<std::string> order_switch(gateway::Client& client, const gateway::LawSwitch& batch) {
  gateway::Reply reply = client.reconfigure(gateway::law_switch_path, to_json(batch));
  clear_progress();
  if (has_setbacks(reply)) return gateway::detail_of(reply.body);
  fmt::print(stderr, "{}\n", gateway::detail_of(body_of(std::move(reply))));
  return std::nullopt;
}

// A turbine shows a law once that is decided. Only the answer to an order says that it is saved.
std::optional<std::string> confirm_saved(gateway::Client& client, const std::string& law,
                                         std::span<const TurbineId> turbines) {
  while (!turbines.empty()) {
    const auto batch = turbines.first(std::min(turbines.size(), largest_batch));
    if (auto failure = order_switch(client, {{batch.begin(), batch.end()}, law})) return failure;
    turbines = turbines.subspan(batch.size());
  }
  return std::nullopt;
}

nlohmann::json turbine_rows(gateway::Client& client) {
  return nlohmann::json::parse(body_of(client.get(gateway::status_path))).at("turbines");
}

// A law that ends its controllers leaves nobody to report a fault. A unit that is only silent is
// given the time in which a stop may still ride through.
std::optional<std::string> outage_among(gateway::Client& client, const gateway::LawSwitch& batch,
                                        const nlohmann::json& before) {
  constexpr Duration poll_period = 100ms;
  for (Duration waited{};; waited += poll_period, std::this_thread::sleep_for(poll_period)) {
    const nlohmann::json rows = turbine_rows(client);
    std::vector<TurbineId> out = batch.turbines;
    std::erase_if(out, [&](TurbineId id) {
      const nlohmann::json& row = rows.at(id);
      const auto is_new = [&](const char* key) {
        return row.contains(key) && row[key] != before.at(id).value(key, nlohmann::json{});
      };
      const bool has_cold_started = before.at(id).contains("formation") && is_new("formation");
      return row.at("whole_replicas") != 0 && row.at("state") != "riding_through" &&
             !is_new("stop") && !has_cold_started;
    });
    if (out.empty()) return std::nullopt;
    const auto is_latched = [&](TurbineId id) { return rows.at(id).at("state") == "safe_stop"; };
    if (waited < 2 * limits::longest_ride_through && !std::ranges::all_of(out, is_latched))
      continue;
    return pasteable(
        fmt::format("turbine {0} has stopped or fallen silent since it was given {1}; see `tidal "
                    "status --turbine {0}` before you go on",
                    selection_text(out, {}), batch.law));
  }
}

std::optional<std::string> switch_batch(gateway::Client& client, const gateway::LawSwitch& batch,
                                        const std::set<TurbineId>& watched, Duration cycle,
                                        const std::function<void()>& show_wait) {
  show_wait();
  const nlohmann::json before = turbine_rows(client);
  if (auto failure = order_switch(client, batch)) return failure;
  show_wait();
  std::this_thread::sleep_for(cycle * watch_cycles);
  const std::optional<std::string> outage = outage_among(client, batch, before);
  const std::optional<std::string> fault = fault_of(
      client, find_law(gateway::laws_from(body_of(client.get(gateway::laws_path))), batch.law),
      watched);
  return fault ? fault : outage;
}

std::string laws_page(std::string_view laws_json, const SiteNames& names) {
  const auto as_ranges = [&](const std::vector<TurbineId>& turbines) {
    return turbines.empty() ? "none" : selection_text(turbines, names.turbines);
  };
  constexpr std::string_view row = "{:<20}  {:<16}  {:>16}  {}\n";
  const gateway::LawsInService service = gateway::laws_from(laws_json);
  std::string page = fmt::format(row, "law", "fingerprint", "held by replicas", "run by turbines");
  for (const gateway::LawFacts& law : service.laws) {
    page += fmt::format(row, law.name, law.fingerprint,
                        fmt::format("{} of {}", law.held_by, service.turbines * replicas_per_unit),
                        as_ranges(law.running) +
                            (law.faulty.empty() ? "" : "; faulty at " + as_ranges(law.faulty)));
  }
  return page;
}

// Switches one turbine, then ever larger batches, and watches each batch for a moment. It stops at
// the first batch in which a unit does not switch, finds the law faulty or stops. Turbines that run
// the law already are only asked, at the end, whether they have saved it. So an interrupted rollout
// is simply run again. It switches none while the law is faulty anywhere.
bool roll_out_law(gateway::Client& client, const std::string& law, std::vector<TurbineId> left,
                  const GatewayFlags& flags) {
  const gateway::LawsInService service =
      gateway::laws_from(body_of(client.get(gateway::laws_path)));
  const gateway::LawFacts before = find_law(service, law);
  const std::set<TurbineId> watched = turbines_to_watch(left, before, service.turbines);

  const auto runs_it = [&](TurbineId one) {
    return std::ranges::binary_search(before.running, one);
  };
  std::vector<TurbineId> running;
  std::ranges::copy_if(left, std::back_inserter(running), runs_it);
  std::erase_if(left, runs_it);

  const auto show_wait = [&left, total = static_cast<double>(left.size())] {
    show_progress("switching", 1 - static_cast<double>(left.size()) / total);
  };
  std::optional<std::string> failure = fault_of(client, before, watched);
  for (std::size_t size = 1; !left.empty() && !failure;
       size = std::min(size * batch_growth, largest_batch)) {
    const auto end = left.begin() + static_cast<std::ptrdiff_t>(std::min(size, left.size()));
    failure =
        switch_batch(client, {{left.begin(), end}, law}, watched, service.timing.cycle, show_wait);
    left.erase(left.begin(), end);
  }
  if (!failure) failure = confirm_saved(client, law, running);
  clear_progress();
  flags.print(client.get(gateway::laws_path), flags.with_names(laws_page));
  if (failure) fmt::print(stderr, "the rollout has stopped: {}\n", *failure);
  return !failure;
}

// A law whose results depend on its process, for example on an address, looks deterministic within
// one process. So its fingerprint here is also compared with the one in tidal-controller.
lab::LawTrial try_here_and_in_a_controller(const InstalledLaw& law, const InstalledLaw& in_service,
                                           const Timing& timing, const TurbineType& type) {
  show_progress("trying the law on the simulated rotor", 0);
  lab::LawTrial trial = lab::try_law(law, in_service, timing, type.ratings, table_of(type.signals));
  clear_progress();
  const gateway::BuildFacts controller =
      gateway::target_build_in(os::program_folder(), {}).controller;
  if (!trial.refusal && !controller.laws.contains(gateway::text_of(law.fingerprint))) {
    trial.refusal = "it is not deterministic: it gives other results in tidal-controller than here";
  }
  return trial;
}

// Under the array's own timing and ratings, beside the law that most of its turbines run. If that
// is a library, it is tried beside the build's first law.
lab::LawTrial try_for_array(const std::string& name, const gateway::LawsInService& service,
                            const TurbineType& type) {
  if (tidal::find_law(os::installed_laws(), name) == nullptr &&
      std::ranges::count(service.laws, name, &gateway::LawFacts::name) > 0) {
    throw InputError(
        name + " is not here to be tested; give --dir the site's folder, or use the array's build");
  }
  const InstalledLaw* most_used = tidal::find_law(os::installed_laws(), service.most_used().name);
  return try_here_and_in_a_controller(os::installed_law(name),
                                      most_used != nullptr ? *most_used : os::installed_laws()[0],
                                      service.timing, type);
}

law::FileSource files_of(const law::InstalledLibrary& library) {
  return [library](const law::HostOptions& /*unused*/) { return library.files(); };
}

void print_trial(const std::string& name, const law::LibraryTrial& trial) {
  fmt::print("{}", law::trial_text(name, trial));
  fail_unless(!trial.refusal);
}

// A gateway takes a moment to notice a library that has just been installed.
gateway::LawsInService await_listing(const law::InstalledLibrary& library,
                                     gateway::Client& client) {
  for (int polls_left = 100;; --polls_left, std::this_thread::sleep_for(50ms)) {
    auto service = gateway::laws_from(gateway::body_of(client.get(gateway::laws_path)));
    const auto is_it = [&](const gateway::LawFacts& each) {
      return each.name == library.name && each.fingerprint == law::hex_of(library.fingerprint);
    };
    if (std::ranges::any_of(service.laws, is_it)) return service;
    if (polls_left > 0) continue;
    throw InputError(fmt::format("the gateway lacks {}; copy it to every machine with laws.yml",
                                 library.folder.string()));
  }
}

void add_law_list(CLI::App& command) {
  const auto flags = std::make_shared<GatewayFlags>();
  flags->add_to(command);
  CLI::Option* local =
      command.add_flag("--build")->description("List this build's laws, without asking an array");
  command.callback([flags, local] {
    if (local->count() == 0)
      return flags->get_and_print(gateway::laws_path, flags->with_names(laws_page));
    nlohmann::json laws = nlohmann::json::array();
    std::string page;
    for (const InstalledLaw& law : os::installed_laws()) {
      const std::string fingerprint = gateway::text_of(law.fingerprint);
      laws.push_back({{"name", law.name}, {"fingerprint", fingerprint}});
      page += fmt::format("{:<20}  {}\n", law.name, fingerprint);
    }
    fmt::print("{}", flags->json() ? nlohmann::json{{"laws", laws}}.dump() + '\n' : page);
  });
}

struct LawTestFlags {
  std::string law;
  std::string against{linked_laws().front().name};
  std::optional<std::string> config;
  std::optional<std::string> input;
  std::optional<std::string> recording;
  std::string type;
  std::string out = "law-test.html";
  GatewayFlags gateway;
};

// `library` is empty unless the law is one. The law in service may be one of those in `folder`.
void replay_recording(const LawTestFlags& flags, const law::FileSource& library,
                      const std::string& in_service, const std::filesystem::path& folder,
                      const Timing& timing, const TurbineType& type) {
  const std::string file = flags.recording.value_or("");
  const lab::RecordedReadings recorded = lab::parse_readings(read_text_file(file), file);
  const auto replayed = [&](const std::string& name, const law::FileSource& files) {
    return lab::ReplayedLaw{name, files ? library_stepper(name, files, host_options(timing, type))
                                        : built_in_stepper(os::installed_law(name))};
  };
  // A file's name may have any letters, and the page shows this one as it is.
  const std::string name = flags.input ? "the library" : flags.law;
  const auto other = law::find_library(folder / law::laws_folder_name, in_service);
  const lab::LawTrial trial = lab::replay_flow(
      recorded, replayed(name, library),
      replayed(in_service, other ? files_of(*other) : law::FileSource{}), timing.cycle, type);
  write_text(flags.out, lab::trial_html(trial));
  fmt::print("{}The plots are in {}.\n", lab::trial_table(trial), flags.out);
  fail_unless(!trial.refusal);
}

void test_law(const LawTestFlags& flags, bool asks_array) {
  if (!flags.input && (flags.law.ends_with(".so") || flags.law.find('/') != std::string::npos)) {
    throw InputError("a library needs its input file; add --input FILE");
  }
  const std::filesystem::path folder =
      flags.config ? std::filesystem::path{*flags.config}.parent_path() : flags.gateway.folder();
  law::FileSource library;
  if (flags.input) {
    library = std::bind_front(law::gather_files, flags.law, *flags.input);
  } else if (const auto installed = law::find_library(folder / law::laws_folder_name, flags.law)) {
    library = files_of(*installed);
  }
  lab::LawTrial trial;
  if (asks_array) {
    gateway::Client client = flags.gateway.connect();
    const auto array = gateway::laws_from(body_of(client.get(gateway::laws_path)));
    const TurbineType& type = chosen_type(array.types, flags.type, array.in_service);
    if (flags.recording)
      return replay_recording(flags, library, array.most_used().name, folder, array.timing, type);
    if (library) return print_trial(flags.law, try_library_at(array.timing, type, library));
    trial = try_for_array(flags.law, array, type);
  } else {
    const ArrayConfig site = flags.config ? read_config(*flags.config).array : ArrayConfig{};
    const TurbineType& type = chosen_type(site.types, flags.type, site.turbines_in_service());
    if (flags.recording)
      return replay_recording(flags, library, flags.against, folder, site.timing, type);
    if (library) return print_trial(flags.law, try_library_at(site.timing, type, library));
    trial = try_here_and_in_a_controller(os::installed_law(flags.law),
                                         os::installed_law(flags.against), site.timing, type);
  }
  write_text(flags.out, lab::trial_html(trial));
  fmt::print("{}The plots are in {}.\n", lab::trial_table(trial), flags.out);
  fail_unless(!trial.refusal);
}

void add_law_test(CLI::App& command) {
  const auto flags = std::make_shared<LawTestFlags>();
  command.add_option("law", flags->law, "As in `tidal law list`, or a DISCON library's file")
      ->type_name("NAME")
      ->required();
  command.add_option("--out", flags->out, "Where the plots go")
      ->type_name("FILE")
      ->capture_default_str();
  command
      .add_option("--recording", flags->recording,
                  "Only replay the flow in this export of a recording or a trace")
      ->type_name("FILE");
  add_type_option(command, flags->type);
  flags->gateway.add_to(command);
  command.remove_option(command.get_option("--json"));
  const auto offline = [](CLI::Option* option) { return option->excludes("--dir", "--gateway"); };
  offline(command.add_option("--against", flags->against, "The law in service")
              ->type_name("NAME")
              ->capture_default_str());
  offline(command.add_option("--config", flags->config, "The site's timing and ratings")
              ->type_name("FILE"));
  offline(command.add_option("--input", flags->input, "A DISCON library's input file")
              ->type_name("FILE"));
  command.callback([flags, &command] {
    for (const char* flag : {"--against", "--out"}) {
      if (flags->input && !flags->recording && command.count(flag) > 0)
        throw CLI::ExcludesError("--input", flag);
    }
    test_law(*flags, command.count("--dir") + command.count("--gateway") > 0);
  });
}

void add_law_rollout(CLI::App& command) {
  struct LawRolloutFlags {
    std::string law;
    // Gain: the rollout does not wait for the law's test; that time was not measured. Off, because
    // the test refuses a law that is unsafe. Use it only if this very build of the law has passed
    // `tidal law test` already. See journal/changing-laws.md.
    bool untested = false;
    OrderFlags order;
  };
  const auto flags = std::make_shared<LawRolloutFlags>();
  command.add_option("law", flags->law, "As in `tidal law list`")->type_name("NAME")->required();
  command.add_flag("--untested", flags->untested, "Do not run `tidal law test` on it first");
  flags->order.add_with_turbines_to(command, OrderFlags::NoTurbine::is_an_error);
  command.callback([flags] {
    gateway::Client client = flags->order.connect();
    const std::vector<TurbineId> turbines = flags->order.turbines(client);
    const auto library =
        law::find_library(flags->order.folder() / law::laws_folder_name, flags->law);
    auto array = library ? await_listing(*library, client) : gateway::LawsInService{};
    if (!flags->untested) {
      if (!library) array = gateway::laws_from(body_of(client.get(gateway::laws_path)));
      for (const TurbineType* type : array.types.among(turbines)) {
        const std::optional<std::string> refusal =
            library ? try_library_at(array.timing, *type, files_of(*library)).refusal
                    : try_for_array(flags->law, array, *type).refusal;
        if (!refusal) continue;
        const std::string which = array.types.all.size() > 1 ? " for " + type->name : "";
        fmt::print(stderr, "{} is refused{}: {}\n", flags->law, which, *refusal);
        fail_unless(false);
      }
    }
    fail_unless(roll_out_law(client, flags->law, turbines, flags->order));
  });
}

}  // namespace

void add_law_command(CLI::App& app) {
  CLI::App* law = app.add_subcommand("law", "List, test and roll out control laws");
  law->footer("Example: tidal law rollout storm_control --turbine A07")->require_subcommand(1);
  add_law_list(*law->add_subcommand("list", "Show each law, and which turbines run it")
                    ->footer("Example: tidal law list"));
  add_law_install(
      *law->add_subcommand("install", "Add a DISCON library to a site's folder")
           ->footer("Example: tidal law install rosco libdiscon.so --input DISCON.IN\n\n"
                    "It takes every file that the library reads at start-up. Exits with 1 if the "
                    "library does not start."));
  add_law_test(
      *law->add_subcommand("test", "Try a law on the simulated rotor, beside the one in service")
           ->footer("Example: tidal law test storm_control --dir run\n\n"
                    "It asks an array only if one is named. Exits with 1 if the law is refused."));
  add_law_openfast(
      *law->add_subcommand("openfast", "Try a law on a rotor that NREL's OpenFAST simulates")
           ->footer("Example: tidal law openfast pitch_and_brake\n\n"
                    "It needs a checkout, and `make openfast`. Exits with 1 if the turbine trips "
                    "or a figure is missed."));
  add_law_rollout(
      *law->add_subcommand("rollout", "Switch running turbines to a law, or back, as an engineer")
           ->footer("Example: tidal law rollout storm_control --all"));
  add_law_remove(*law->add_subcommand("remove", "Delete a library that no turbine runs")
                      ->footer("Example: tidal law remove rosco"));
}

}  // namespace tidal
