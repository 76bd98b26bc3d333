// The inputs of one turbine that are stuck, kept through a restart of the service. A latch names
// only its first reason, and a parked turbine gives no new evidence against the others.
#pragma once

#include <filesystem>

#include "core/base/ids.hpp"
#include "core/sensors/sensor_monitor.hpp"

namespace tidal {

// Leaves the file with its old text or with the new, whenever the power fails. Returns whether the
// disk has the new.
[[nodiscard]] bool replace_durably(const std::filesystem::path& file, std::string_view text);

// Each line has an input's name, and the counts at which it stands.
class StuckFile {
 public:
  // `signals` must outlive it.
  StuckFile(const std::filesystem::path& data_folder, TurbineId turbine, const SignalSet& signals);

  StuckValues read();

  // It waits for the disk only if the values have changed. Call it again until it has succeeded.
  void keep(const StuckValues& values);

 private:
  [[nodiscard]] bool write(const StuckValues& values) const;

  std::filesystem::path file_;
  const SignalSet& signals_;
  StuckValues kept_;
  bool has_warned_ = false;
};

}  // namespace tidal
