// The doctor's rules: each compares one measurement with what the schedule assumes.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <functional>
#include <nlohmann/json.hpp>

#include "core/schedule/array_config.hpp"
#include "core/schedule/link_rates.hpp"
#include "core/schedule/plan.hpp"
#include "os/realtime.hpp"
#include "site/doctor.hpp"

namespace tidal {
namespace {

using Steps = std::chrono::duration<std::int64_t, std::ratio<50, 1'000'000>>;  // of 50 us
constexpr std::chrono::days time_to_renew{90};
constexpr double tolerable_loss = 1e-3;      // of probes
constexpr double tolerable_misses = 100e-6;  // of cycles, as in deploy/prometheus/alerts.yml
constexpr std::string_view see_timing = "or use the timing below";

std::int64_t ceil_us(Duration span) {
  return std::chrono::ceil<std::chrono::microseconds>(span).count();
}

Finding finding(std::string subject, std::string seen, bool is_ok, std::string remedy) {
  return {std::move(subject), std::move(seen), is_ok ? "" : std::move(remedy)};
}

std::string describe_percentiles(const Percentiles& spread, Duration allowed) {
  return fmt::format("median {} us, p99 {} us, worst {} us; the schedule allows {} us at p99",
                     ceil_us(spread.median), ceil_us(spread.p99), ceil_us(spread.worst),
                     ceil_us(allowed));
}

// Of the probes that `counts`. Gateways never do, because no slot waits for one. One slow peer
// among many would not show in the overall p99, so the p99 is raised to the slowest peer's median.
Percentiles one_way_delay(const std::vector<ProbeResult>& probe_results, auto counts) {
  std::vector<Duration> trips;
  Duration slowest_median{};
  for (const ProbeResult& result : probe_results) {
    if (result.peer.is_gateway() || !counts(result.peer)) continue;
    for (const Duration round_trip : result.round_trips) trips.push_back(round_trip / 2);
    slowest_median = std::max(slowest_median, Percentiles::of(result.round_trips).median / 2);
  }
  Percentiles delay = Percentiles::of(std::move(trips));
  delay.p99 = std::max(delay.p99, slowest_median);
  return delay;
}

Finding judge_ports(const Measurements& measured, const Schedule& schedule, const Share& share) {
  if (!measured.taken_ports.empty()) {
    return {"ports", "another program has " + to_string(measured.taken_ports.front()),
            "stop it, or give the config other ports"};
  }
  for (const ArrayPart& part : parts_of(schedule, share)) {
    if (!lacks_probe_port(part, schedule)) continue;
    return {"ports", part.name() + " has no port for the peer probe",
            "in the config, leave one port free below its first"};
  }
  return {"ports", "free, or in use by Tidal"};
}

Finding judge_peers(const Measurements& measured) {
  std::vector<ProbeResult> probe_results;
  std::vector<ProbeResult> of_own_plants;
  for (const ProbeResult& result : measured.probe_results) {
    const bool is_own =
        result.peer.kind == "plant" && measured.own_plants.contains(result.peer.number);
    (is_own ? of_own_plants : probe_results).push_back(result);
  }
  const std::string seen =
      fmt::format("{} of {} answer, with the same keys, schedule and kind of build",
                  std::ranges::count(probe_results, PeerStatus::agrees, &ProbeResult::status),
                  probe_results.size());
  const std::string mismatch = describe_mismatch(probe_results);
  if (!mismatch.empty()) return {"peers", seen, mismatch};
  const std::string silent = peers_with(PeerStatus::silent, probe_results);
  Finding found =
      finding("peers", seen, silent.empty(),
              fmt::format("no answer from {}; run Tidal or its doctor there at the same time, "
                          "and let UDP through",
                          silent));
  if (of_own_plants.empty()) return found;
  found.advice = fmt::format(
      "the delay to {} is not measured, as turbines with a side of your own take no probes; a "
      "doctor there would",
      peers_with(PeerStatus::silent, of_own_plants));
  return found;
}

// With a margin: on real networks, clocks often lost synchronization under the smallest bound that
// the planner accepts.
bool has_clock_margin(const Timing& timing) {
  return least_clock_bound(timing) + timing.longest_delay() / 2 <= timing.clock_bound;
}

// A network may be slower than the config states, as long as the clock bound has room for that.
Duration tolerated_delay(Timing timing, Duration stated) {
  for (Duration delay = stated;; delay += Steps{1}) {
    timing.network_delay = timing.turbine_delay = delay + Steps{1};
    if (!has_clock_margin(timing)) return delay;
  }
}

Finding judge_delay(std::string subject, const Percentiles& delay, Duration allowed) {
  return finding(std::move(subject),
                 delay.worst > 0ns ? describe_percentiles(delay, allowed) : "not measured",
                 delay.p99 <= allowed,
                 fmt::format("give the array a faster or quieter network, {}", see_timing));
}

Finding judge_clock_bound(const Timing& timing) {
  const Duration widest = widest_clock_bound(timing.slot);
  Finding found{"clock", fmt::format("the bound is {} us; the schedule tolerates {} us",
                                     ceil_us(timing.clock_bound), ceil_us(widest))};
  if (timing.clock_bound < widest) {
    found.advice =
        "remove clock_bound_us when the whole site is next stopped, so that a spell of delay on "
        "the network silences no replica";
  }
  return found;
}

Finding judge_networks(const std::vector<ProbeResult>& probe_results) {
  std::vector<std::string> faults;
  for (NetworkIndex network = 0; network < most_networks; ++network) {
    std::vector<ProbeResult> silent = probe_results;
    std::erase_if(silent, [&](const ProbeResult& it) { return it.silent_network != network; });
    const std::string peers = peers_with(PeerStatus::agrees, silent);
    if (!peers.empty())
      faults.push_back(fmt::format("network {} does not reach {}", network, peers));
  }
  if (faults.empty()) return {"links", "no peer with two addresses answers at only one"};
  return {"links", fmt::to_string(fmt::join(faults, "; ")),
          "check that network's addresses, cables and switches, as the other has no backup"};
}

Finding judge_kernel(const std::vector<std::string>& unfit_settings) {
  if (unfit_settings.empty()) return {"kernel", "its buffers and neighbour settings suffice"};
  return {"kernel", fmt::to_string(fmt::join(unfit_settings, "; ")),
          "run `sysctl --system`, and see that no file overrides /usr/lib/sysctl.d/40-tidal.conf"};
}

void judge_capacity(const Capacity& present, bool has_libraries, const Schedule& schedule,
                    const Share& share, Diagnosis& diagnosis) {
  const std::vector<HostNeeds> needs = host_needs_of(schedule);
  Capacity needed;
  for (const HostId host : share.hosts) {
    needed += has_libraries ? needs[host].with_library : needs[host].built_in;
  }
  const char* law = has_libraries ? "with a library" : "without a library";
  diagnosis.findings.push_back(finding(
      "cores", fmt::format("{}; the plan needs {:.1f} {}", present.cores, needed.cores, law),
      present.cores >= needed.cores, "give the machine more cores, or the site more hosts"));
  diagnosis.findings.push_back(finding(
      "memory",
      fmt::format("{} MiB; the plan needs {} {}", present.memory_mib, needed.memory_mib, law),
      present.memory_mib >= needed.memory_mib,
      "give the machine more memory, or the site more hosts"));
}

// Each network carries all the traffic, so the slower interface counts.
Finding judge_rate(const Hardware& hardware, const Schedule& schedule, const Share& share) {
  const double needed =
      link_rates_of(schedule).machines.at(parts_of(schedule, share).at(0).probe_address.ip);
  const std::string plan = fmt::format("the plan needs {:.1f} Mbit/s", needed);
  if (hardware.link_mbit_s.empty()) return {"rate", "no interface states one; " + plan};
  const auto& [name, mbit_s] = *std::ranges::min_element(
      hardware.link_mbit_s, {}, [](const auto& each) { return each.second; });
  return finding("rate", fmt::format("{} has {} Mbit/s; {}", name, mbit_s, plan), mbit_s >= needed,
                 "see to its cable and its switch's port, or give it a faster link");
}

// The checks that matter only on a machine with controllers or turbines.
void judge_timekeeping(const Measurements& measured, const Timing& timing, const Share& share,
                       Diagnosis& diagnosis) {
  const auto is_turbine_link = [&](const ArrayPart& peer) {
    return peer.kind == "plant" || share.hosts.empty();
  };
  const Percentiles hosts = one_way_delay(measured.probe_results, std::not_fn(is_turbine_link));
  const Percentiles turbines = one_way_delay(measured.probe_results, is_turbine_link);
  const std::array timed{
      finding("wake-up", describe_percentiles(measured.lateness, timing.slot),
              measured.lateness.p99 <= timing.slot,
              fmt::format("take other work off the machine and turn deep CPU sleep off, {}",
                          see_timing)),
      judge_delay("network", hosts, tolerated_delay(timing, timing.network_delay)),
      judge_delay("turbines", turbines, tolerated_delay(timing, timing.turbine_delay))};

  std::vector<Finding>& findings = diagnosis.findings;
  findings.push_back(finding("rights",
                             measured.real_time ? "real-time priority" : "ordinary priority only",
                             measured.real_time, std::string{os::how_to_get_real_time}));
  findings.insert(findings.end(), timed.begin(), timed.end());
  findings.push_back(judge_clock_bound(timing));
  if (std::ranges::any_of(timed, [](const Finding& found) { return !found.remedy.empty(); })) {
    diagnosis.timing = timing_for(timing, hosts.p99, turbines.p99, measured.lateness.p99);
  }
}

// Signs of delays that would make a replica miss an entire cycle. The turbine then misses that
// cycle too, if another replica is late or down.
std::vector<std::string> delays_in(const Measurements& measured, const Timing& timing) {
  std::vector<std::string> signs;
  if (measured.lateness.worst >= timing.cycle) {
    signs.push_back(fmt::format("a wake-up was {} us late", ceil_us(measured.lateness.worst)));
  }
  const Percentiles delay =
      one_way_delay(measured.probe_results, [](const ArrayPart& /*peer*/) { return true; });
  if (const Duration trip = 2 * delay.worst; trip >= timing.cycle) {
    signs.push_back(fmt::format("a round trip took {} us", ceil_us(trip)));
  }
  std::size_t lost = 0;
  std::size_t probes = 0;
  for (const ProbeResult& result : measured.probe_results) {
    if (result.peer.is_gateway()) continue;
    lost += result.lost_probes;
    probes += result.lost_probes + result.round_trips.size();
  }
  if (static_cast<double>(lost) > tolerable_loss * static_cast<double>(probes)) {
    signs.push_back(fmt::format("{} of {} probes were lost", lost, probes));
  }
  return signs;
}

// The counters run from each turbine's start, so only their increase during the measurement counts.
std::vector<std::string> outages_between(const ArrayCounters& before, const ArrayCounters& after) {
  std::vector<std::string> signs;
  if (after.stops_often > 0) {
    signs.push_back(fmt::format("{} turbines often ride through stops", after.stops_often));
  }
  if (after.stale != before.stale) return signs;  // the sums are over different turbines
  if (after.released_stops > before.released_stops) {
    signs.push_back(
        fmt::format("{} stops were ridden through", after.released_stops - before.released_stops));
  }
  const std::int64_t cycles = (after.cycle - before.cycle) * static_cast<int>(after.turbines);
  const auto missed = static_cast<std::int64_t>(after.missed_cycles - before.missed_cycles);
  if (cycles > 0 && static_cast<double>(missed) > tolerable_misses * static_cast<double>(cycles)) {
    signs.push_back(fmt::format("the array missed {} of {} cycles", missed, cycles));
  }
  return signs;
}

Finding judge_horizon(const Measurements& measured, const Timing& timing, const Share& share) {
  const std::string chosen = fmt::format("horizon_cycles is {}", timing.horizon_cycles);
  if (timing.horizon_cycles == limits::longest_horizon_cycles) return {"horizon", chosen};
  std::vector<std::string> signs;
  if (share.needs_real_time()) signs = delays_in(measured, timing);
  if (measured.array_before && measured.array_after) {
    std::ranges::copy(outages_between(*measured.array_before, *measured.array_after),
                      std::back_inserter(signs));
  }
  if (signs.empty()) {
    return {"horizon", fmt::format("{}; nothing seen {} calls for more", chosen,
                                   measured.array_after ? "here or in the array" : "here")};
  }
  return {.subject = "horizon",
          .seen = fmt::format("{}, and {}", chosen, fmt::join(signs, "; ")),
          .advice = fmt::format(
              "choose horizon_cycles = {}, so that one punctual replica is enough for a cycle. The "
              "price: a deputy's command is checked by no second replica",
              limits::longest_horizon_cycles)};
}

Finding judge_restarts(const ArrayCounters& array, const Timing& timing) {
  if (const std::optional<RestartRules>& policy = timing.restart) {
    return {"restart",
            fmt::format("a harmless stop ends by itself after {:g} s, {} times a day at most",
                        in_s(policy->after), policy->per_day)};
  }
  if (array.stopped_for_control == 0)
    return {"restart", "every latched stop needs a person; nothing seen calls for [restart]"};
  return {.subject = "restart",
          .seen = fmt::format("{} turbines wait for a person only because they lost their replicas",
                              array.stopped_for_control),
          .advice =
              "give `tidal restart`. If nobody is there at night, add [restart] to the config, "
              "and such stops end by themselves. The price: a rotor may start unwatched"};
}

bool is_valid(const Timing& timing) {
  try {
    verify(timing);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

nlohmann::ordered_json config_keys_of(const Timing& timing) {
  return {{"cycle_us", ceil_us(timing.cycle)},
          {"slot_us", ceil_us(timing.slot)},
          {"network_delay_us", ceil_us(timing.network_delay)},
          {"turbine_delay_us", ceil_us(timing.turbine_delay)},
          {"clock_bound_us", ceil_us(timing.clock_bound)},
          {"drift_ppm", timing.drift_ppm},
          {"horizon_cycles", timing.horizon_cycles},
          {"ride_through_ms", timing.ride_through / 1ms}};
}

}  // namespace

Timing timing_for(Timing timing, Duration network_delay, Duration turbine_delay,
                  Duration lateness) {
  const auto raise = [](Duration& figure, Duration least) {
    if (figure < least) figure = std::chrono::ceil<Steps>(least);
  };
  raise(timing.network_delay, network_delay);
  raise(timing.turbine_delay, turbine_delay);
  raise(timing.slot, lateness);
  for (;; timing.slot += Steps{1}) {
    raise(timing.cycle, timing.slot * static_cast<int>(Slot::count));
    timing.clock_bound = widest_clock_bound(timing.slot);
    // With a long cycle, the ride-through must be lengthened too, or turned off.
    const Duration shortest = timing.cycle * limits::cycles_to_release;
    if (timing.ride_through > 0ns && timing.ride_through < shortest) {
      timing.ride_through =
          shortest <= limits::longest_ride_through ? limits::longest_ride_through : 0ms;
    }
    if (has_clock_margin(timing) && is_valid(timing)) return timing;
  }
}

Diagnosis diagnose(const Measurements& measured, const Schedule& schedule, const Share& share) {
  const Timing& timing = schedule.config.timing;
  const Duration save = timing.cycle * limits::longest_horizon_cycles;

  Diagnosis diagnosis{{{"files", "the config is sound, and the keyring has every link"},
                       judge_ports(measured, schedule, share),
                       judge_peers(measured)}};
  const auto add = [&](Finding next) { diagnosis.findings.push_back(std::move(next)); };
  if (schedule.config.networks() > 1) add(judge_networks(measured.probe_results));
  add(judge_kernel(measured.unfit_settings));
  if (const auto& hardware = measured.hardware) {
    if (!share.hosts.empty())
      judge_capacity(hardware->capacity, measured.has_libraries, schedule, share, diagnosis);
    add(judge_rate(*hardware, schedule, share));
  }
  if (share.needs_real_time()) judge_timekeeping(measured, timing, share, diagnosis);
  if (share.needs_real_time() || measured.array_after) add(judge_horizon(measured, timing, share));
  if (measured.array_after) add(judge_restarts(*measured.array_after, timing));
  if (const auto left = measured.certificate_left) {
    add(finding("tls", fmt::format("the certificate lasts {} more days", left->count()),
                *left >= time_to_renew,
                "remove gateway.pem from its folder in the site's, run `tidal init`, deploy, and "
                "restart the gateway"));
  }
  add(finding("disk", describe_percentiles(measured.disk_sync, save),
              measured.disk_sync.p99 <= save,
              "put the data folder on a faster or quieter disk, or setpoints will be in force "
              "before they are acknowledged"));
  return diagnosis;
}

bool Diagnosis::is_healthy() const {
  return std::ranges::all_of(findings, [](const Finding& found) { return found.remedy.empty(); });
}

std::string Diagnosis::in_words() const {
  std::string text;
  for (const Finding& found : findings) {
    const char* mark = found.advice.empty() ? "ok" : "ADVICE";
    text += fmt::format("{:7}{:9}{}\n", found.remedy.empty() ? mark : "CHANGE", found.subject,
                        found.seen);
    const std::string more = found.remedy + found.advice;
    if (!more.empty()) text += fmt::format("{:16}{}\n", "", more);
  }
  if (!timing) return text;
  text +=
      "\nThis would suit the machine. All must have the same, so take the slowest's:\n\n[timing]\n";
  const nlohmann::ordered_json keys = config_keys_of(*timing);
  for (const auto& key : keys.items()) {
    text += fmt::format("{} = {}\n", key.key(), key.value().dump());
  }
  return text;
}

std::string Diagnosis::in_json() const {
  nlohmann::ordered_json json{{"healthy", is_healthy()}};
  for (const Finding& found : findings) {
    json["findings"][found.subject] = {{"seen", found.seen}};
    if (!found.remedy.empty()) json["findings"][found.subject]["remedy"] = found.remedy;
    if (!found.advice.empty()) json["findings"][found.subject]["advice"] = found.advice;
  }
  if (timing) json["timing"] = config_keys_of(*timing);
  return json.dump(2) + '\n';
}

}  // namespace tidal
