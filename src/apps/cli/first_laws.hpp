// The laws with which a config's types begin must be there before it is put in force.
#pragma once

#include "config/type_sections.hpp"
#include "law/installed_libraries.hpp"

namespace tidal {

inline void require_first_laws(const std::filesystem::path& config,
                               const std::filesystem::path& laws) {
  require_first_laws(
      TomlTable::parse(read_text_file(config), config.native()),
      [&](std::string_view name) { return law::fingerprint_named(name, laws).has_value(); });
}

}  // namespace tidal
