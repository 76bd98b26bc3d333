// The folder that holds a running array's config, and the way from there to its machines. It is a
// site's (init.hpp), or that of `tidal up`, which watches its config by itself.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/schedule/schedule.hpp"
#include "os/descriptor.hpp"

namespace tidal {

class SiteFolder {
 public:
  // Throws InputError if it is neither kind of folder.
  SiteFolder(std::filesystem::path folder, std::optional<std::string> reload);

  // Keeps other engineers out. Throws InputError if one is here, or machines cannot be reloaded.
  void claim();

  [[nodiscard]] const std::filesystem::path& config_file() const { return config_file_; }

  // Gives every machine the config and its keys, and has it reload. `schedule` is what the config
  // plans. Throws std::runtime_error after a group in which a machine failed that is not retired.
  void hand_out(const Schedule& schedule) const;

 private:
  [[nodiscard]] bool is_site() const;
  [[nodiscard]] bool reload(const std::string& address) const;

  std::filesystem::path folder_;
  std::filesystem::path config_file_;
  std::optional<std::string> reload_;
  os::Descriptor lock_;
};

// The machines that the config's last stage concerns, in groups that reload one after another.
std::vector<std::vector<std::string>> reload_order(const ArrayConfig& config);

}  // namespace tidal
