#include "site/earlier_runs.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "core/base/errors.hpp"
#include "os/system.hpp"
#include "record/file_format.hpp"

namespace tidal {

namespace fs = std::filesystem;

namespace {

// A stage only adds groups. A site that was regrouped has given its replicas other seats.
bool has_other_groups(const RunInfo& last, const RunInfo& next) {
  std::vector<TurbineId> sizes = last.group_sizes;
  sizes.resize(last.groups(), 1);
  const auto [old, now] = std::ranges::mismatch(sizes, next.group_sizes);
  return old != sizes.end() && now != next.group_sizes.end();
}

}  // namespace

bool is_other_run(const fs::path& run, const RunInfo& next) try {
  const RunInfo last = read_run_info(run);
  return last.ratings != next.ratings || last.timing != next.timing ||
         last.signals != next.signals || has_other_groups(last, next);
} catch (const InputError&) {
  return false;  // there is none, or it cannot say what its records were made under
}

std::optional<fs::path> set_other_run_aside(const fs::path& run, const RunInfo& next) {
  const fs::path described = run / "run.json";
  // The services of one machine share the folder, and may start together.
  const os::Descriptor lock{::open(described.c_str(), O_RDONLY | O_CLOEXEC)};
  if (::flock(lock.number(), LOCK_EX) != 0 || !is_other_run(run, next)) return std::nullopt;

  // A folder without a run.json is left from an attempt that was cut off, and is completed.
  fs::path aside;
  std::error_code error;
  for (int number = 1; aside.empty() || exists(aside / "run.json", error); ++number)
    aside = run / "earlier-runs" / std::to_string(number);
  create_directories(aside, error);
  if (!error && exists(records_folder(run), error))
    rename(records_folder(run), records_folder(aside), error);
  if (!error) rename(described, aside / "run.json", error);
  return error ? std::nullopt : std::optional{aside};  // a failing disk must stop no turbine
}

}  // namespace tidal
