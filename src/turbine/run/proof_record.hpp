// The record that a turbine has passed its proof test. It holds for one turbine and one *wiring*:
// the device, where each signal is in it and how that is encoded, or for a library its code and its
// settings. So a new comment, rating or limit in the map needs no new test, and a new address or
// driver does.
//
// The only record is the one on the plant's disk, where the next test cancels it. A copy elsewhere
// would outlast a test that fails, so a plant with an empty disk has no tested turbine. The unit
// tells whether the disk is an old one: see core/actuator/device_control.hpp.
#pragma once

#include <filesystem>

#include "turbine/setup/turbine_map.hpp"

namespace tidal {

// The file has one line: "passed" or "begun", the hash of the turbine's number and its wiring, and
// the number of the test. A record with no such number comes before every test that has one.
class ProofRecord {
 public:
  ProofRecord(const std::filesystem::path& data_folder, TurbineId turbine, const TurbineMap& map);

  [[nodiscard]] bool is_passed() const;
  [[nodiscard]] TestNumber last_test() const;

  // A test that is begun cancels any earlier one, so that one which then fails is not forgotten.
  // Both wait for the disk, and return whether it has the record.
  [[nodiscard]] bool record_beginning(TestNumber test) const { return write("begun", test); }
  [[nodiscard]] bool record_pass(TestNumber test) const { return write("passed", test); }

  [[nodiscard]] const std::filesystem::path& file() const { return file_; }

 private:
  [[nodiscard]] bool write(std::string_view result, TestNumber test) const;

  std::filesystem::path file_;
  std::string wiring_;
};

}  // namespace tidal
