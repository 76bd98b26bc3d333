#include "config/describe.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "core/schedule/array_config.hpp"
#include "core/schedule/host_needs.hpp"
#include "core/schedule/link_rates.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "core/schedule/tdma.hpp"

namespace tidal {
namespace {

using OrderedJson = nlohmann::ordered_json;

std::string fingerprint_text(const Schedule& schedule) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(schedule.fingerprint));
}

std::string summary_text(const Schedule& schedule, const PlacementStats& stats) {
  const ArrayConfig& config = schedule.config;
  const Timing& timing = config.timing;
  return fmt::format(
      "Schedule {}, verified\n"
      "  turbines {}, hosts {}, spares {}, plants {}, gateways {}\n"
      "  networks {}, I/O stations {}, groups {} of up to {}\n"
      "  cycle {} ms, slot {} ms, network delay {} us, turbine delay {} us\n"
      "  clock bound {} us, of which these delays and a drift of {} ppm need {}\n"
      "  deputies' horizon {} cycles, ride-through {} ms\n"
      "  losing any one {} stops no turbine\n"
      "  losing two hosts stops at most {}; {} of the {} pairs stop any\n",
      fingerprint_text(schedule), config.turbines_in_service().size(),
      config.hosts_that_are(HostRole::active).size(), schedule.spares.size(), config.plants.size(),
      config.gateways.size(), config.networks(), schedule.stations.size(), schedule.groups().size(),
      config.turbines_per_controller, in_ms(timing.cycle), in_ms(timing.slot),
      in_us(timing.network_delay), in_us(timing.turbine_delay), in_us(timing.clock_bound),
      timing.drift_ppm, std::ceil(in_us(least_clock_bound(timing))), timing.horizon_cycles,
      in_ms(timing.ride_through), config.hosts[0].zone.empty() ? "host" : "zone", stats.worst_pair,
      stats.sharing_pairs, stats.host_pairs);
}

std::string slots_text(const Timing& timing) {
  constexpr std::string_view row = "{:>7} {:>7}  {:<17} {:<16} {:<50} {}\n";
  std::string text = fmt::format(row, "from ms", "to ms", "message", "sender", "task", "receivers");
  for (const SlotAssignment& entry : slot_table) {
    const SlotWindow window = entry.window(timing);
    text += fmt::format(row, in_ms(window.opens), in_ms(window.closes), entry.name, entry.sender,
                        entry.task, entry.receivers);
  }
  return text;
}

std::string hosts_text(const std::vector<HostConfig>& hosts, const PlacementStats& stats) {
  constexpr std::string_view row = "{:>4}  {:<15} {:<8} {:<7} {:>11} {:>8} {:>7} {:>17}\n";
  std::string text = fmt::format(row, "host", "address", "zone", "role", "controllers", "replicas",
                                 "leaders", "most in one phase");
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const HostConfig& host = hosts[index];
    const HostStats& load = stats.hosts[index];
    text += fmt::format(row, index, host.ports.address, host.zone.empty() ? "-" : host.zone,
                        name_of(host.role), load.controllers, load.replicas, load.leaders,
                        load.most_in_one_phase);
  }
  return text;
}

// The most that any machine of each kind needs, and any station. An array may have no gateway.
std::vector<std::pair<std::string, double>> highest_rates(const Schedule& schedule) {
  const LinkRates rates = link_rates_of(schedule);
  const auto highest = [&](const auto& machines) {
    double rate = 0;
    for (const auto& machine : machines) rate = std::max(rate, rates.of(machine.ports));
    return rate;
  };
  return {{"host", highest(schedule.config.hosts)},
          {"plant", highest(schedule.config.plants)},
          {"station", std::ranges::max(rates.stations)},
          {"gateway", highest(schedule.config.gateways)}};
}

std::string rates_text(const Schedule& schedule) {
  std::vector<std::string> rates;
  for (const auto& [kind, rate] : highest_rates(schedule)) {
    rates.push_back(fmt::format("{} {:.1f}", kind, rate));
  }
  return fmt::format("  Mbit/s that a link needs: {}\n", fmt::join(rates, ", "));
}

std::string needs_text(const Schedule& schedule) {
  constexpr std::string_view row = "{:>4}  {:>6} {:>7}  {:>21} {:>7}  {:>7}\n";
  const auto tenths = [](double figure) { return fmt::format("{:.1f}", figure); };
  const LinkRates rates = link_rates_of(schedule);
  std::string text =
      "What each host needs, also while another is dead or returning:\n" +
      fmt::format(row, "host", "cores", "MiB", "with a library: cores", "MiB", "Mbit/s");
  for (HostId host = 0; const auto& [built_in, with_library] : host_needs_of(schedule)) {
    text += fmt::format(row, host, tenths(built_in.cores), built_in.memory_mib,
                        tenths(with_library.cores), with_library.memory_mib,
                        tenths(rates.of(schedule.config.hosts[host].ports)));
    ++host;
  }
  return text;
}

OrderedJson slots_json(const Timing& timing) {
  OrderedJson slots;
  for (const SlotAssignment& entry : slot_table) {
    const SlotWindow window = entry.window(timing);
    slots.push_back({{"message", entry.name},
                     {"sender", entry.sender},
                     {"task", entry.task},
                     {"receivers", entry.receivers},
                     {"from_us", in_us(window.opens)},
                     {"to_us", in_us(window.closes)}});
  }
  return slots;
}

OrderedJson needs_json(const HostNeeds& needs, double mbit_s) {
  return {{"cores", needs.built_in.cores},
          {"memory_mib", needs.built_in.memory_mib},
          {"cores_with_library", needs.with_library.cores},
          {"memory_with_library_mib", needs.with_library.memory_mib},
          {"mbit_s", mbit_s}};
}

OrderedJson hosts_json(const Schedule& schedule, const PlacementStats& stats) {
  const std::vector<HostConfig>& hosts = schedule.config.hosts;
  const std::vector<HostNeeds> needs = host_needs_of(schedule);
  const LinkRates rates = link_rates_of(schedule);
  OrderedJson list;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    list.push_back({{"host", index},
                    {"address", hosts[index].ports.address},
                    {"second_address", hosts[index].ports.second_address},
                    {"zone", hosts[index].zone},
                    {"role", name_of(hosts[index].role)},
                    {"controllers", stats.hosts[index].controllers},
                    {"replicas", stats.hosts[index].replicas},
                    {"leaders", stats.hosts[index].leaders},
                    {"most_in_one_phase", stats.hosts[index].most_in_one_phase},
                    {"needs", needs_json(needs[index], rates.of(hosts[index].ports))}});
  }
  return list;
}

OrderedJson unit_json(const UnitPlan& unit, std::size_t turbine) {
  OrderedJson json{{"turbine", turbine},
                   {"hosts", OrderedJson::array()},
                   {"phase_us", in_us(unit.phase)},
                   {"plant", unit.plant},
                   {"address", to_string(unit.turbine_address)}};
  for (const ReplicaPlan& replica : unit.replicas) {
    OrderedJson peers = OrderedJson::array();
    for (const NodeId peer : replica.distant_peers) {
      peers.push_back({{"turbine", peer.unit}, {"replica", peer.index}});
    }
    json["hosts"].push_back(replica.host);
    json["replicas"].push_back({{"address", to_string(replica.address)}, {"distant_peers", peers}});
    if (replica.previous) json["replicas"].back()["previous_host"] = replica.previous->host;
  }
  return json;
}

// Such as "0 to 4, 7".
std::string ranges_text(const std::vector<std::uint16_t>& sorted) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < sorted.size(); first = ++last) {
    while (last + 1 < sorted.size() && sorted[last + 1] == sorted[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(sorted[first])
                                   : fmt::format("{} to {}", sorted[first], sorted[last]));
  }
  return fmt::to_string(fmt::join(ranges, ", "));
}

std::string numbers_text(std::string_view change, const std::vector<std::uint16_t>& numbers) {
  return numbers.empty() ? "" : fmt::format("  {:<18} {}\n", change, ranges_text(numbers));
}

std::string numbers_text(std::string_view change, std::size_t first, std::size_t end) {
  std::vector<std::uint16_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), static_cast<std::uint16_t>(first));
  return numbers_text(change, numbers);
}

std::string span_text(const Schedule& schedule, const PlacementStats& stats,
                      int HostStats::*figure) {
  std::set<int> values;
  for (const HostId host : schedule.config.hosts_that_are(HostRole::active)) {
    values.insert(stats.hosts[host].*figure);
  }
  if (values.size() == 1) return std::to_string(*values.begin());
  return fmt::format("{} to {}", *values.begin(), *values.rbegin());
}

}  // namespace

std::string describe_stage(const Schedule& schedule) {
  const ArrayConfig& config = schedule.config;
  const Schedule before = plan(before_last_stage(config));
  const Stage stage = last_stage(config);
  const PlacementStats was = placement_stats_of(before);
  const PlacementStats now = placement_stats_of(schedule);
  std::string text = fmt::format("Stage {}, verified\n", config.earlier_stages.size());
  text += numbers_text("new turbines", before.config.turbines, config.turbines);
  text += numbers_text("new hosts", before.config.hosts.size(), config.hosts.size());
  text += numbers_text("new plants", before.config.plants.size(), config.plants.size());
  text += numbers_text("retired turbines", stage.retired_turbines);
  text += numbers_text("retired hosts", stage.retired_hosts);
  text += fmt::format("  {:<18} {}; no plan could move fewer than {}\n", "replicas to move",
                      now.moves, fewest_moves(schedule));
  for (const auto& [name, figure] : {std::pair{"replicas a host", &HostStats::replicas},
                                     std::pair{"leaders a host", &HostStats::leaders}}) {
    text += fmt::format("  {:<18} {} (before: {})\n", name, span_text(schedule, now, figure),
                        span_text(before, was, figure));
  }
  return text + fmt::format("  {:<18} losing two hosts stops at most {} turbines (before: {})\n",
                            "worst pair", now.worst_pair, was.worst_pair);
}

std::string describe(const Schedule& schedule) {
  const PlacementStats stats = placement_stats_of(schedule);
  return fmt::format("{}{}{}\n{}\n{}\n{}", summary_text(schedule, stats), rates_text(schedule),
                     schedule.config.stage_in_progress ? "\n" + describe_stage(schedule) : "",
                     slots_text(schedule.config.timing), hosts_text(schedule.config.hosts, stats),
                     needs_text(schedule));
}

std::string describe_in_json(const Schedule& schedule) {
  const PlacementStats stats = placement_stats_of(schedule);
  const Timing& timing = schedule.config.timing;
  OrderedJson json{{"fingerprint", fingerprint_text(schedule)},
                   {"cycle_us", in_us(timing.cycle)},
                   {"slot_us", in_us(timing.slot)},
                   {"clock_bound_us", in_us(timing.clock_bound)},
                   {"network_delay_us", in_us(timing.network_delay)},
                   {"turbine_delay_us", in_us(timing.turbine_delay)},
                   {"drift_ppm", timing.drift_ppm},
                   {"horizon_cycles", timing.horizon_cycles},
                   {"ride_through_ms", in_ms(timing.ride_through)},
                   {"networks", schedule.config.networks()},
                   {"turbines_per_station", schedule.config.turbines_per_station},
                   {"turbines_per_controller", schedule.config.turbines_per_controller},
                   {"worst_pair", stats.worst_pair},
                   {"sharing_pairs", stats.sharing_pairs},
                   {"slots", slots_json(timing)},
                   {"hosts", hosts_json(schedule, stats)},
                   {"gateways", OrderedJson::array()}};
  for (const auto& [kind, rate] : highest_rates(schedule)) json["needed_mbit_s"][kind] = rate;
  for (const Address gateway : schedule.gateways) json["gateways"].push_back(to_string(gateway));
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    json["units"].push_back(unit_json(schedule.units[turbine], turbine));
    json["units"].back()["station"] = schedule.station_of(turbine);
    json["units"].back()["group"] = schedule.units[turbine].group.first;
  }
  return json.dump() + '\n';
}

}  // namespace tidal
