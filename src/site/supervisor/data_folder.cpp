#include "site/supervisor/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "os/store.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

// A marker is an empty file, so a power cut cannot tear it, and machines may share a folder.
std::set<fs::path> markers_of(const LaunchPlan& launch) {
  std::set<fs::path> markers;
  for (const ArrayPart& part : parts_of(launch.schedule, launch.share)) {
    markers.insert(launch.data / os::markers_folder_name /
                   fmt::format("site-{}-at-{}", launch.site_id, format_ip(part.probe_address.ip)));
  }
  return markers;
}

bool is_there(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0; }
bool is_missing(const fs::path& path) { return !is_there(path) && errno == ENOENT; }

// The site's id is left out, since a site that had none may have been given one.
bool is_marked_for_another_machine(const LaunchPlan& launch) {
  const auto address_in = [](const fs::path& marker) {
    const std::string name = marker.filename();
    return name.substr(name.rfind('-') + 1);
  };
  const std::set<fs::path> own = markers_of(launch);
  std::error_code error;
  for (fs::directory_iterator marker{launch.data / os::markers_folder_name, error}, end;
       marker != end; marker.increment(error)) {
    if (std::ranges::count(own, address_in(marker->path()), address_in) == 0) return true;
  }
  return false;
}

// An idle spare has no process, so all that it has left on its disk is the description of its run.
// Every machine's disk has that, and only the markers tell whose it is.
bool has_own_data(const LaunchPlan& launch, const std::vector<ProcessSpec>& specs) {
  if (specs.empty()) {
    return is_there(launch.data / "run.json") && !is_marked_for_another_machine(launch);
  }
  return std::ranges::any_of(specs, [&](const ProcessSpec& spec) {
    return is_there(spec.data_folder) ||
           (spec.first().is_gateway() && renumbered_folder_of(spec, launch.schedule));
  });
}

}  // namespace

// Root may do this for the service's user, who must be able to see the markers.
void initialize_data_folder(const LaunchPlan& launch) {
  const fs::path folder = launch.data / os::markers_folder_name;
  const auto require = [&](bool has_worked) {
    if (has_worked) return;
    os::fail_to("initialize " + launch.data.string(), "see to its disk, and its owner");
  };
  std::error_code error;
  const bool is_new = create_directories(folder, error);
  errno = error.value();
  require(!error && (!is_new || ::chmod(folder.c_str(), 0755) == 0));
  for (const fs::path& marker : markers_of(launch)) {
    const os::Descriptor file{::open(marker.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644)};
    require(file.is_open() && ::fsync(file.number()) == 0);
  }
  require(os::sync_folder_and_path(folder));
}

bool awaits_its_disk(const LaunchPlan& launch) {
  const std::vector<ProcessSpec> specs = planned_processes(launch);
  return std::ranges::any_of(markers_of(launch), is_missing) && !has_own_data(launch, specs);
}

void mark_own_disk(const LaunchPlan& launch) {
  const std::vector<ProcessSpec> specs = planned_processes(launch);
  if (std::ranges::all_of(markers_of(launch), is_there) || !has_own_data(launch, specs)) return;
  try {
    initialize_data_folder(launch);
  } catch (const InputError& error) {
    os::warn(error.what());
  }
}

}  // namespace tidal
