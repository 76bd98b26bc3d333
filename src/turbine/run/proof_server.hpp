// The service's end of proof_socket.hpp. It begins and ends the tests that commands ask for, tells
// each command of its test's steps, and keeps the records.
#pragma once

#include <list>
#include <map>

#include "turbine/run/device_turbine.hpp"
#include "turbine/run/proof_record.hpp"
#include "turbine/run/proof_socket.hpp"

namespace tidal {

// One turbine, as its tests see it. All of these must outlive the server.
struct TestedTurbine {
  const SignalSet& signals;
  const ProofRecord& record;
  ProofOrders& orders;
  TripleBuffer<DeviceReport>& reports;
};

class ProofServer {
 public:
  explicit ProofServer(std::filesystem::path data_folder,
                       std::map<TurbineId, TestedTurbine> turbines = {});

  void add(TurbineId id, const TestedTurbine& turbine) { turbines_.emplace(id, turbine); }
  void remove(TurbineId id);  // which fails any test of it

  // Call this several times a second, on the thread that reads the reports. It may wait for a disk.
  void serve();

 private:
  using Instant = std::chrono::steady_clock::time_point;

  struct SupervisedTest {
    os::Descriptor socket;
    Instant heard_at;
    std::optional<TurbineId> turbine{};  // once its test has begun
    std::uint32_t number = 0;
    std::optional<ProofStep> told{};
  };

  // Each of these returns the last line for the command, if the test is over.
  std::optional<std::string> attend(SupervisedTest& test);
  std::optional<std::string> begin(SupervisedTest& test, std::string_view request);
  static std::optional<std::string> follow(SupervisedTest& test, const TestedTurbine& turbine);

  std::filesystem::path data_folder_;
  std::map<TurbineId, TestedTurbine> turbines_;
  os::Descriptor listener_;
  std::list<SupervisedTest> tests_;
};

}  // namespace tidal
