// The record that a turbine has passed its proof test. It holds for one *wiring*: the device, where
// each signal is in it and how that is encoded, or for a library its code and its settings. So a
// new comment, rating or limit in the map needs no new test, and a new address or driver does.
#pragma once

#include <filesystem>

#include "turbine/setup/turbine_map.hpp"

namespace tidal {

// The file has one line: "passed" or "begun", and the hash of the wiring.
class ProofRecord {
 public:
  // A copy of the file that is put beside the map, as NUMBER.tested, outlives the plant's disk.
  ProofRecord(const std::filesystem::path& data_folder, const std::filesystem::path& config_folder,
              TurbineId turbine, const TurbineMap& map);

  [[nodiscard]] bool is_passed() const;

  // A test that is begun cancels any earlier one, so that one which then fails is not forgotten.
  // Both wait for the disk, and return whether it has the record.
  [[nodiscard]] bool record_beginning() const { return write("begun"); }
  [[nodiscard]] bool record_pass() const { return write("passed"); }

  [[nodiscard]] const std::filesystem::path& file() const { return file_; }

 private:
  [[nodiscard]] std::string result_in(const std::filesystem::path& file) const;
  [[nodiscard]] bool write(std::string_view result) const;

  std::filesystem::path file_;
  std::filesystem::path copy_;
  std::string wiring_;
};

}  // namespace tidal
