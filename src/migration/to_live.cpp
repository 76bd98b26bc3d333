#include "migration/to_live.hpp"

#include <map>

#include "core/control/shipped_laws.hpp"

namespace tidal::migration {

// A law's parameters stay with it, since they are kept under its name.
Hash successor_of_law(std::uint64_t old) {
  static const std::map<std::uint64_t, Hash> shipped{
      {0x71e3'7289'f1eb'430b, fingerprint_of(pitch_and_brake)},
      {0xe4c4'a331'f4d9'6c6d, fingerprint_of(storm_control)}};
  const auto found = shipped.find(old);
  return found != shipped.end() ? found->second : Hash{old};
}

Configuration back_in_service(const ConfigurationV11& old) {
  Configuration configuration = to_live(old);
  configuration.law = successor_of_law(old.law);
  configuration.format = format_after(old.format);
  return configuration;
}

}  // namespace tidal::migration
