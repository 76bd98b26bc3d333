#include "site/doctor.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <set>
#include <sstream>

#include "config/config.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "law/installed_libraries.hpp"
#include "os/clocks.hpp"
#include "os/realtime.hpp"
#include "os/sockets.hpp"
#include "record/record_reader.hpp"
#include "site/idle_hosts.hpp"
#include "site/kernel_settings.hpp"
#include "site/keys.hpp"
#include "site/maps.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

using Samples = std::vector<Duration>;

constexpr Duration wake_period = 2ms;
constexpr Duration sync_period = 50ms;

Samples lateness_on(os::Core core, TrueTime end) {
  if (os::raise_to_real_time(os::controller_priority - 1)) os::pin_to(core);
  Samples samples;
  // A stall makes every wake-up that was due during it late, just as it would every slot.
  for (TrueTime due = os::true_now() + wake_period; due < end; due += wake_period) {
    os::sleep_until(due);
    samples.push_back(os::true_now() - due);
  }
  return samples;
}

// Imitates the saving of setpoints: overwrites one block and syncs it. The file is unlinked at
// once.
Samples sync_times(const fs::path& data, TrueTime end) {
  const auto fail = [&] {
    os::fail_to("write in " + data.string(), "free some space, or let this user write there");
  };
  std::error_code reported_below;
  fs::create_directories(data, reported_below);
  std::string name = data / "doctor.XXXXXX";
  const os::Descriptor file{::mkostemp(name.data(), O_CLOEXEC)};
  if (!file.is_open() || ::unlink(name.c_str()) != 0) fail();

  const std::array<std::byte, 4096> block{};
  Samples samples;
  for (TrueTime start = os::true_now(); start < end; start = os::true_now()) {
    if (::pwrite(file.number(), block.data(), block.size(), 0) < 0) fail();
    if (::fdatasync(file.number()) != 0) fail();
    samples.push_back(os::true_now() - start);
    os::sleep_until(start + sync_period);
  }
  return samples;
}

// Reads the kernel's list, because a trial bind could take a port from a restarting controller.
std::set<Address> udp_ports_in_use() {
  std::set<Address> used;
  std::ifstream table{"/proc/net/udp"};
  for (std::string line; std::getline(table, line);) {
    std::string row;
    Address address;
    char colon = 0;
    if (std::istringstream{line} >> row >> std::hex >> address.ip >> colon >> address.port) {
      used.insert({ntohl(address.ip), address.port});
    }
  }
  return used;
}

// Includes the addresses that a spare would need for its replicas.
std::set<Address> addresses_of(const ArrayPart& part, const Schedule& schedule) {
  const bool is_spare = part.kind == "host" && schedule.is_spare(part.number);
  std::set<Address> addresses;
  for (const Instance node : is_spare ? Share{{part.number}}.instances(schedule) : part.nodes) {
    for (const Address each : schedule.on_each_network(schedule.address_of(node)))
      addresses.insert(each);
  }
  return addresses;
}

// If a part's probe port is in use, Tidal is running that part, so its other ports are not
// reported.
std::vector<Address> taken_ports(const Schedule& schedule, const Share& share) {
  const std::set<Address> used = udp_ports_in_use();
  std::vector<Address> taken;
  for (const ArrayPart& part : parts_of(schedule, share)) {
    const bool is_running = std::ranges::any_of(schedule.on_each_network(part.probe_address),
                                                [&](Address each) { return used.contains(each); });
    for (const Address address : addresses_of(part, schedule)) {
      if (used.contains({INADDR_ANY, address.port}) || (used.contains(address) && !is_running)) {
        taken.push_back(address);
      }
    }
  }
  return taken;
}

Share share_opened_by(const std::filesystem::path& file, const Schedule& schedule) {
  const Keyring keyring = read_keyring(file, {}, schedule);
  for (const std::string& address : machine_addresses(schedule.config)) {
    Share share = Share::at(schedule.config, address);
    if (std::ranges::any_of(share.instances(schedule), [&](Instance node) {
          return keyring.find(node, partners_of(node, schedule).front()) != nullptr;
        })) {
      return share;
    }
  }
  // A host or plant with no turbine has no link, so only its address can tell which it is.
  std::vector<std::string> unlinked;
  for (const HostId host : idle_hosts_of(schedule).hosts)
    unlinked.push_back(schedule.config.hosts[host].ports.address);
  for (const PlantConfig& plant : schedule.config.plants) {
    if (Share::at(schedule.config, plant.ports.address).instances(schedule).empty())
      unlinked.push_back(plant.ports.address);
  }
  for (const std::string& address : unlinked) {
    const os::Descriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    if (os::try_to_bind(socket, {parse_ip(address).value_or(0), 0})) {
      return Share::at(schedule.config, address);
    }
  }
  throw InputError(file.string() +
                   " opens no link of this config; copy this machine's from the site's folder");
}

// A replica steps only on its turbine's samples.
std::set<TurbineId> turbines_heard_since(TrueTime start, const fs::path& data) {
  std::set<TurbineId> heard;
  const auto take = [&, end = os::true_now()](const Entry& entry) {
    if (std::holds_alternative<Stepped>(entry.record) && start <= entry.at && entry.at <= end) {
      heard.insert(entry.node.unit);
    }
  };
  read_latest_records(data, take, nullptr);
  return heard;
}

// A turbine's side of one's own need not answer probes, and only a real plant is sure to have
// Tidal's. So another plant's silence is a fault only if a replica here lacks its turbine there.
std::set<std::uint16_t> own_plants_among(const std::vector<ProbeResult>& results,
                                         const SiteConfig& site, const Schedule& schedule,
                                         const Share& share, TrueTime start) {
  std::vector<ArrayPart> silent;
  for (const ProbeResult& result : results) {
    if (result.status == PeerStatus::silent && result.peer.kind == "plant" &&
        !site.is_real.at(result.peer.number)) {
      silent.push_back(result.peer);
    }
  }
  if (silent.empty()) return {};
  const std::set<TurbineId> heard = turbines_heard_since(start, site.files.data);
  for (const NodeId node : share.nodes(schedule)) {
    if (!node.is_replica() || heard.contains(node.unit)) continue;
    std::erase_if(silent, [&](const ArrayPart& plant) {
      return std::ranges::count(plant.nodes, schedule.node_of(NodeId::turbine(node.unit)),
                                &Instance::node) > 0;
    });
  }
  std::set<std::uint16_t> plants;
  for (const ArrayPart& plant : silent) plants.insert(plant.number);
  return plants;
}

}  // namespace

Percentiles Percentiles::of(Samples samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  return {samples[samples.size() / 2], samples[(samples.size() - 1) * 99 / 100], samples.back()};
}

Measurements measure_machine(const Schedule& schedule, const Share& share, const Keyring& keyring,
                             const fs::path& data, Duration span) {
  const std::set<std::string> interfaces = interfaces_of(schedule, share);
  Measurements measured{.real_time = os::may_run_in_real_time(),
                        .taken_ports = taken_ports(schedule, share),
                        .unfit_settings = unfit_kernel_settings(interfaces),
                        .hardware = hardware_of(interfaces)};
  const ProbeResponder responder{schedule, share, keyring};
  const TrueTime start = os::true_now();

  auto disk = std::async(std::launch::async, sync_times, data, start + span);
  std::vector<std::future<Samples>> cores;
  for (const os::Core core : os::allowed_cores()) {
    cores.push_back(std::async(std::launch::async, lateness_on, core, start + span));
  }
  measured.probe_results = probe_peers(schedule, share, keyring, span);

  measured.disk_sync = Percentiles::of(disk.get());
  Samples lateness;
  for (auto& core : cores) std::ranges::copy(core.get(), std::back_inserter(lateness));
  measured.lateness = Percentiles::of(std::move(lateness));
  return measured;
}

Diagnosis examine(const std::filesystem::path& config, Duration span,
                  const CounterReader& read_counters) {
  const SiteConfig site = read_config(config);
  const Schedule schedule = plan(site.array);
  const Share share = share_opened_by(site.files.keyring, schedule);
  const Keyring keyring = read_keyring(site.files.keyring, share, schedule);
  require_sound_maps(config.parent_path(), schedule, site.is_real, share, MissingMaps::refused);
  std::optional<std::chrono::days> certificate_left;
  std::vector<std::string> urls;
  std::string token;
  fs::path authority;
  for (const std::uint16_t index : share.gateways) {
    token = read_secret(site.files.gateway_token);
    urls.push_back(url_of(site.array.gateways[index]));
    if (!needs_tls(site.array.gateways[index])) continue;
    certificate_left = validity_left(site.files.certificate);
    authority = site.files.certificate.parent_path() / authority_file_name;
  }
  const auto counters = [&]() -> std::optional<ArrayCounters> {
    // A gateway itself needs no copy of the authority's certificate, so that file may be missing.
    if (urls.empty() || (!authority.empty() && !exists(authority))) return std::nullopt;
    return read_counters(urls, token, authority);
  };
  // In the background, because the doctors on all machines must probe each other at the same time.
  auto before = std::async(std::launch::async, counters);
  const TrueTime start = os::true_now();
  Measurements measured = measure_machine(schedule, share, keyring, site.files.data, span);
  measured.own_plants = own_plants_among(measured.probe_results, site, schedule, share, start);
  measured.has_libraries =
      !law::installed_libraries(config.parent_path() / law::laws_folder_name).empty();
  measured.certificate_left = certificate_left;
  measured.array_before = before.get();
  if (measured.array_before) measured.array_after = counters();
  return diagnose(measured, schedule, share);
}

}  // namespace tidal
