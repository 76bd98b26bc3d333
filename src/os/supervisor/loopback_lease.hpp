// Lets arrays run side by side on one machine: each leases a loopback network that no other is
// using, and free HTTP ports on 127.0.0.1. The kernel ends the lease when its process ends.
#pragma once

#include <string>
#include <vector>

#include "core/schedule/schedule.hpp"
#include "os/descriptor.hpp"

namespace tidal::os {

class LoopbackLease {
 public:
  // Takes a config from loopback_config, on any network. Throws InputError.
  explicit LoopbackLease(ArrayConfig config);

  // The same array, at the leased addresses.
  [[nodiscard]] const ArrayConfig& config() const { return config_; }

 private:
  ArrayConfig config_;
  std::vector<Descriptor> held_;
};

// "http://127.0.0.1:8080", for each gateway.
std::vector<std::string> gateway_urls(const ArrayConfig& config);

}  // namespace tidal::os
