// Which hosts, plants and gateways of an array run on which machine. A site has one address for
// each machine. A demo or a drill runs them all on one machine, at loopback addresses.
#pragma once

#include <string>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/system.hpp"

namespace tidal {

// The parts of an array that one supervisor runs, by their indexes in the config.
struct Share {
  std::vector<HostId> hosts;
  std::vector<std::uint16_t> plants;
  std::vector<std::uint16_t> gateways;

  static Share entire(const ArrayConfig& config);
  static Share at(const ArrayConfig& config, std::string_view address);

  [[nodiscard]] bool needs_real_time() const { return !hosts.empty() || !plants.empty(); }
  // The replicas, turbines and gateways that the plan puts here.
  [[nodiscard]] std::vector<NodeId> nodes(const Schedule& schedule) const;
  // Every instance of a node that may ever run here and so needs keys, with a spare's candidates.
  [[nodiscard]] std::vector<Instance> instances(const Schedule& schedule) const;
};

// One [[host]], [[plant]] or [[gateway]] of the config.
struct ArrayPart {
  std::string kind;
  std::uint16_t number = 0;
  Address probe_address;
  std::vector<Instance> nodes;  // those that always run; on a spare, only its monitor

  [[nodiscard]] bool is_gateway() const { return kind == "gateway"; }
  [[nodiscard]] std::string name() const;  // "host 7"
};

std::vector<ArrayPart> parts_of(const Schedule& schedule, const Share& share);

// Reads a machine as it is typed after a flag: ADDRESS, then +SECOND_ADDRESS if it is on two
// networks, then :ZONE if it has one. Throws InputError.
HostConfig parse_machine(const std::string& typed);

// Each address of the config, once.
std::vector<std::string> machine_addresses(const ArrayConfig& config);

// Lets arrays run side by side on one machine. Each leases a loopback network that no other is
// using, and free TCP ports on 127.0.0.1. The kernel ends the lease when its process ends.
class LoopbackLease {
 public:
  // Takes a config from `loopback_config`, on any network. Gateways keep the TCP ports that they
  // had `before`, if those are free. Throws InputError.
  explicit LoopbackLease(ArrayConfig config, std::vector<GatewayConfig> before = {});

  // The same array, at the leased addresses.
  [[nodiscard]] const ArrayConfig& config() const { return config_; }

 private:
  ArrayConfig config_;
  std::vector<os::Descriptor> held_;
};

// "http://127.0.0.1:8080", for each gateway.
std::vector<std::string> gateway_urls(const ArrayConfig& config);

}  // namespace tidal
