// The site's key, which stays in the engineer's folder, and the keyrings that are cut from it:
//
//   SITE/array.toml
//   SITE/site.key
//   SITE/machines/<address>/keyring    opens the links of that machine's nodes, and no other
//
// Everything here throws InputError for a file that is missing, damaged or not meant for this use.
#pragma once

#include <filesystem>

#include "os/supervisor/launch.hpp"

namespace tidal::os {

inline constexpr const char* site_key_file_name = "site.key";

// core/wire/keys.hpp says why a change takes three steps.
enum class Rotation : std::uint8_t { none, accepting_next, accepting_last, last = accepting_last };

struct SiteKeys {
  SiteKey key{};
  Rotation rotation = Rotation::none;
  SiteKey alternate_key{};  // during a rotation

  static SiteKeys drawn();
  static SiteKeys read(const std::filesystem::path& file);
  static SiteKeys read_or_draw(const std::filesystem::path& file);
  void write(const std::filesystem::path& file) const;

  // Takes the next of the three steps.
  void rotate();

  [[nodiscard]] Keyring keyring_for(std::span<const Instance> instances,
                                    const Schedule& schedule) const;
  [[nodiscard]] Keyring keyring_for(const Share& share, const Schedule& schedule) const;
};

void write_keyring(const std::filesystem::path& file, const Keyring& keyring);
Keyring read_keyring(const std::filesystem::path& file, const Share& share,
                     const Schedule& schedule);

// Each address of the config once, and the folder that is copied to the machine that has it.
std::vector<std::string> machine_addresses(const ArrayConfig& config);
std::filesystem::path machine_folder(const std::filesystem::path& site, std::string_view address);

void write_keyrings(const std::filesystem::path& site, const Schedule& schedule,
                    const SiteKeys& keys);

// What a real turbine's interface is given in place of a keyring: see docs/turbine-interface.md.
std::string turbine_charter_json(TurbineId turbine, const Schedule& schedule, const SiteKeys& keys);

// Whether a machine that holds `next` and one that holds `now` understand each other. If not, a
// step was skipped, or `next` is another site's.
bool is_within_one_step(const Keyring& now, const Keyring& next);

}  // namespace tidal::os
