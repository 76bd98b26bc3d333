#include "schedule/config/describe.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "schedule/address.hpp"
#include "schedule/figures.hpp"
#include "schedule/slot_table.hpp"

namespace tidal {
namespace {

using Json = nlohmann::ordered_json;

std::string fingerprint_text(const Schedule& schedule) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(schedule.fingerprint));
}

std::string summary_text(const Schedule& schedule, const Figures& figures) {
  const ArrayConfig& config = schedule.config;
  const Timing& timing = config.timing;
  return fmt::format(
      "Schedule {}, verified\n"
      "  turbines {}, hosts {}, plants {}, gateways {}\n"
      "  cycle {} ms, slot {} ms, network delay {} us, clock bound {} us, drift {} ppm\n"
      "  deputies' horizon {} cycles, ride-through {} ms\n"
      "  losing any one {} stops no turbine\n"
      "  losing two hosts stops at most {}; {} of the {} pairs stop any\n",
      fingerprint_text(schedule), config.turbines, config.hosts.size(), config.plants.size(),
      config.gateways.size(), in_ms(timing.cycle), in_ms(timing.slot), in_us(timing.network_delay),
      in_us(timing.clock_bound), timing.drift_ppm, timing.horizon_cycles,
      in_ms(timing.ride_through), config.hosts[0].zone.empty() ? "host" : "zone",
      figures.worst_pair, figures.sharing_pairs, figures.host_pairs);
}

std::string slots_text(const Timing& timing) {
  constexpr std::string_view row = "{:>7} {:>7}  {:<17} {:<16} {:<50} {}\n";
  std::string text = fmt::format(row, "from ms", "to ms", "message", "sender", "task", "receivers");
  for (const Activity& activity : slot_table) {
    const Window window = window_of(activity, timing);
    text += fmt::format(row, in_ms(window.opens), in_ms(window.closes), activity.name,
                        activity.sender, activity.task, activity.receivers);
  }
  return text;
}

std::string hosts_text(const std::vector<HostConfig>& hosts, const Figures& figures) {
  constexpr std::string_view row = "{:>4}  {:<15} {:<8} {:>8} {:>7} {:>17}\n";
  std::string text =
      fmt::format(row, "host", "address", "zone", "replicas", "leaders", "most in one phase");
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const HostConfig& host = hosts[index];
    const HostFigures& load = figures.hosts[index];
    text += fmt::format(row, index, host.ports.address, host.zone.empty() ? "-" : host.zone,
                        load.replicas, load.leaders, load.most_in_one_phase);
  }
  return text;
}

Json slots_json(const Timing& timing) {
  Json slots;
  for (const Activity& activity : slot_table) {
    const Window window = window_of(activity, timing);
    slots.push_back({{"message", activity.name},
                     {"sender", activity.sender},
                     {"task", activity.task},
                     {"receivers", activity.receivers},
                     {"from_us", in_us(window.opens)},
                     {"to_us", in_us(window.closes)}});
  }
  return slots;
}

Json hosts_json(const std::vector<HostConfig>& hosts, const Figures& figures) {
  Json list;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    list.push_back({{"host", index},
                    {"address", hosts[index].ports.address},
                    {"zone", hosts[index].zone},
                    {"replicas", figures.hosts[index].replicas},
                    {"leaders", figures.hosts[index].leaders},
                    {"most_in_one_phase", figures.hosts[index].most_in_one_phase}});
  }
  return list;
}

Json unit_json(const UnitPlan& unit, std::size_t turbine) {
  Json json{{"turbine", turbine},
            {"hosts", Json::array()},
            {"phase_us", in_us(unit.phase)},
            {"plant", unit.plant},
            {"address", to_string(unit.turbine_address)}};
  for (const ReplicaPlan& replica : unit.replicas) {
    Json peers = Json::array();
    for (const NodeId peer : replica.distant_peers) {
      peers.push_back({{"turbine", peer.unit}, {"replica", peer.seat}});
    }
    json["hosts"].push_back(replica.host);
    json["replicas"].push_back({{"address", to_string(replica.address)}, {"distant_peers", peers}});
  }
  return json;
}

}  // namespace

std::string describe(const Schedule& schedule) {
  const Figures figures = figures_of(schedule);
  return fmt::format("{}\n{}\n{}", summary_text(schedule, figures),
                     slots_text(schedule.config.timing),
                     hosts_text(schedule.config.hosts, figures));
}

std::string describe_in_json(const Schedule& schedule) {
  const Figures figures = figures_of(schedule);
  const Timing& timing = schedule.config.timing;
  Json json{{"fingerprint", fingerprint_text(schedule)},
            {"cycle_us", in_us(timing.cycle)},
            {"slot_us", in_us(timing.slot)},
            {"clock_bound_us", in_us(timing.clock_bound)},
            {"network_delay_us", in_us(timing.network_delay)},
            {"drift_ppm", timing.drift_ppm},
            {"horizon_cycles", timing.horizon_cycles},
            {"ride_through_ms", in_ms(timing.ride_through)},
            {"worst_pair", figures.worst_pair},
            {"sharing_pairs", figures.sharing_pairs},
            {"slots", slots_json(timing)},
            {"hosts", hosts_json(schedule.config.hosts, figures)},
            {"gateways", Json::array()}};
  for (const Address gateway : schedule.gateways) json["gateways"].push_back(to_string(gateway));
  for (std::size_t turbine = 0; turbine < schedule.units.size(); ++turbine) {
    json["units"].push_back(unit_json(schedule.units[turbine], turbine));
  }
  return json.dump() + '\n';
}

}  // namespace tidal
