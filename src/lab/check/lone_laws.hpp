// The copies of the control laws on which one unit's history is replayed. A library's has a process
// of its own, and is never given a checkpoint. So a command that equals its result shows that
// replication, with all its rejoining and replaying, has changed nothing.
#pragma once

#include <map>

#include "core/law/library_law.hpp"
#include "law/hosted_library.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

// A DISCON library that units may have run.
struct RunLibrary {
  law::LawFiles files;
  law::HostOptions host;
  Hash fingerprint = files.fingerprint();
};

using RunLibraries = std::span<const RunLibrary>;

struct LibraryFolders {
  std::filesystem::path laws;  // by default, the one in the run's folder
  std::filesystem::path programs = os::program_folder();
};

// Throws an InputError if one is damaged, or the run's first law is neither there nor built in.
std::vector<RunLibrary> open_libraries(const std::filesystem::path& run, const RunInfo& info,
                                       const LibraryFolders& folders);

class LoneLaws {
 public:
  LoneLaws(Laws built_in, RunLibraries libraries) : built_in_(built_in), libraries_(libraries) {}

  [[nodiscard]] Hash first_built_in() const { return built_in_.front().fingerprint; }
  [[nodiscard]] bool is_library(Hash law) const;

  // The law with a blank state, valid until the next call. Null if there is no such law.
  RunningLaw* start(Hash law, const TurbineType& type);

 private:
  struct LoneLibrary {
    LoneLibrary(const law::LawFiles& files, const law::HostOptions& options)
        : host(files, options), law(host, options.cycle) {}

    law::HostedLibrary host;
    LibraryLaw law;
  };

  Laws built_in_;
  RunLibraries libraries_;
  std::optional<BuiltInLaw> running_;
  std::map<std::pair<Hash, TypeTag>, LoneLibrary> started_;
};

}  // namespace tidal::lab
