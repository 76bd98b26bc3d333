// A rolling upgrade moves a running array to another build, one machine at a time: drain a host,
// restart it, wait until its replicas are reintegrated, undrain it. Gateways follow the hosts,
// and active hosts with no replica come last.
//
// The two builds serve side by side meanwhile, so the new one is checked for compatibility before
// anything is stopped. core/wire/build.hpp has the rule.
//
// The procedure reads from the array what is left to do. So after an interruption it is simply run
// again, and a rollback is an upgrade to the old build. A drain does not say what it is for. So the
// upgrade notes its own in the site's folder, which it keeps locked. A note may outlive its drain,
// so they also have an owner of their own.
#pragma once

#include <filesystem>

#include "client/maintenance.hpp"

namespace tidal::gateway {

// What an upgrade adds to its place, for its drains to have an owner of their own.
inline constexpr const char* upgrades_mark = "%20for%20an%20upgrade";

// The build that is to replace the running one.
struct TargetBuild {
  BuildFacts controller;
  BuildFacts gateway;
  Schedule schedule;  // as this build plans it
};

// Runs the programs in a folder to ask for their versions. Throws InputError.
TargetBuild target_build_in(const std::filesystem::path& programs, Schedule schedule);

// Why the target cannot serve beside what runs now, if there is a reason.
std::optional<std::string> incompatibility(const TargetBuild& target, const Fleet& fleet);

// Why no turbine may be added yet, if there is a reason. A new unit takes the format of a gateway,
// so ask each.
std::optional<std::string> unfinished_upgrade(const Fleet& fleet);

struct UpgradeOptions {
  // The shell command that restarts one machine. Without one, the build is only checked.
  std::optional<std::string> restart;
  std::filesystem::path folder;  // the site's
  bool even_if_current = false;
  Duration timeout = 60s;  // for each machine
  bool json = false;
};

// Prints its progress, and returns whether it finished. It stops at the first failure, and leaves
// that host drained. Throws as `body_of` does.
bool upgrade_array(const TargetBuild& target, const UpgradeOptions& options, const Access& access);

}  // namespace tidal::gateway
