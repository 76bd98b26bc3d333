// The account with which `tidal up` lets its user into the console. Its password is drawn once for
// each folder, and kept there.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "gateway/client/access.hpp"

namespace tidal {

struct DemoLogin {
  std::string name;
  std::string password;
};

// Makes the account, or resets it if it has another password. None if no gateway is ready for that.
std::optional<DemoLogin> provide_login(const gateway::Access& access,
                                       const std::filesystem::path& folder);

}  // namespace tidal
