#include "gateway/orders/known_laws.hpp"

#include <mutex>
#include <set>

#include "core/base/errors.hpp"
#include "law/installed_libraries.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {
namespace {

struct KnownLibraries {
  std::mutex mutex;
  std::set<std::string> names;  // every one so far, since copies of the laws point to them
  std::vector<InstalledLaw> laws;
};

KnownLibraries& libraries() {
  static KnownLibraries known;
  return known;
}

void learn(const std::vector<law::InstalledLibrary>& installed) {
  KnownLibraries& known = libraries();
  const std::scoped_lock lock{known.mutex};
  known.laws.clear();
  for (const law::InstalledLibrary& each : installed) {
    const ControlLaw law{.name = *known.names.insert(each.name).first};
    known.laws.push_back({law, each.fingerprint, law.family()});
  }
}

}  // namespace

std::vector<InstalledLaw> known_laws() {
  std::vector all(os::installed_laws().begin(), os::installed_laws().end());
  const std::scoped_lock lock{libraries().mutex};
  all.insert(all.end(), libraries().laws.begin(), libraries().laws.end());
  return all;
}

InstalledLaw known_law(std::string_view name) {
  const std::vector<InstalledLaw> all = known_laws();
  return os::law_among(all, name);
}

bool is_library(Hash fingerprint) {
  const std::scoped_lock lock{libraries().mutex};
  return find_law(libraries().laws, fingerprint) != nullptr;
}

std::jthread watch_libraries(const std::filesystem::path& folder) {
  return std::jthread{[folder](const std::stop_token& stop) {
    learn(law::installed_libraries(folder));  // at once, since a sync may hang
    std::vector<law::InstalledLibrary> synced;
    for (; !stop.stop_requested(); std::this_thread::sleep_for(250ms)) {
      const std::vector<law::InstalledLibrary> all = law::installed_libraries(folder);
      if (all != synced && std::ranges::all_of(all, &law::InstalledLibrary::sync)) synced = all;
      learn(all);
    }
  }};
}

}  // namespace tidal::gateway
