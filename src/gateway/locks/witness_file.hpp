// The file in which a gateway keeps what it has witnessed (gateway/link/witness.hpp). A save
// appends the turbines that have changed, and syncs once. Calls block.
#pragma once

#include <filesystem>
#include <optional>

#include "gateway/link/witness.hpp"
#include "os/block_log.hpp"

namespace tidal::gateway {

// Earlier releases kept the entries in files named witness-N, and the notes in witness-notes-N.
// Only src/migration writes these. A turbine's page counts until the new file has that turbine.
template <typename Item>
struct TurbinePages {
  using Page = Bounded<Item, 250>;
  using PageStore = os::StoreOf<Page, 77'824>;
};

class WitnessFile {
 public:
  static constexpr const char* name = "witness";

  // It makes room for this many turbines at its first save, and for more when it is given them.
  explicit WitnessFile(std::filesystem::path folder, std::size_t turbines = 0)
      : folder_(std::move(folder)), turbines_(turbines) {}

  // What is missing or damaged is empty. Throws if a file is there and cannot be read.
  WitnessCopies load();

  // Returns whether they are now on the disk. Call `load` first.
  bool save(const WitnessChanges& changes);

 private:
  os::BlockLog& open();

  std::filesystem::path folder_;
  std::size_t turbines_;
  std::optional<os::DiskFile> file_;
  std::optional<os::BlockLog> log_;
  WitnessCopies copies_;  // as loaded, or last given
};

}  // namespace tidal::gateway
