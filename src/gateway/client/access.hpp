// Where an array's gateways are, and the token that they take.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tidal::gateway {

struct Access {
  std::vector<std::string> gateways;  // each like http://127.0.0.1:8080
  std::string token;
  std::filesystem::path authority;  // for https: whose certificates to trust, if not the system's
};

// Reads the access.json that `tidal up` writes. Throws InputError.
Access read_access(const std::filesystem::path& file);

}  // namespace tidal::gateway
