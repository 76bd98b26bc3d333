// A turbine whose rotor is simulated by NREL's OpenFAST, in lockstep with the caller. OpenFAST has
// the blades, the water and the shaft. This adds the pitch drive and the brake, which its case
// lacks.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>

#include "core/sensors/instruments.hpp"
#include "lab/openfast/swap.hpp"
#include "os/system.hpp"
#include "plant/pitch_drive.hpp"

namespace tidal::lab {

// The flow at the hub changes steadily from each of these to the next.
struct FlowPoint {
  double time_s;
  double flow_m_s;
};

struct OpenFastFolders {
  std::filesystem::path installed;  // as scripts/install-openfast makes it
  std::filesystem::path programs;   // has the bridge
  std::filesystem::path run;        // gets a copy of the case, and all that OpenFAST writes
};

// The true state, at the start of a step.
struct RotorState {
  double time_s = 0;
  double flow_m_s = 0;
  double speed_rad_s = 0;
  double pitch_deg = Ratings::feathered_deg;
  double torque_nm = 0;
  double power_w = 0;
};

// Its members throw an InputError if OpenFAST is missing or ends early.
class OpenFastTurbine {
 public:
  static constexpr Duration step = 10ms;  // that of the case

  // It begins parked, and can be advanced until the last of `flow`, which must outlive it.
  OpenFastTurbine(const OpenFastFolders& folders, std::span<const FlowPoint> flow,
                  const Ratings& ratings);
  OpenFastTurbine(const OpenFastTurbine&) = delete;
  OpenFastTurbine& operator=(const OpenFastTurbine&) = delete;
  ~OpenFastTurbine() = default;

  void advance(const Demand& demand);
  [[nodiscard]] const RotorState& state() const { return state_; }

 private:
  // Closing the socket makes OpenFAST write its files and end.
  struct Process {
    Process() = default;
    Process(const Process&) = delete;
    Process& operator=(const Process&) = delete;
    ~Process();

    os::Descriptor socket;
    pid_t id = 0;
  };

  void spawn(const OpenFastFolders& folders);
  void receive();

  std::span<const FlowPoint> flow_;
  Ratings ratings_;
  std::filesystem::path log_;
  Process process_;
  SwapRecords records_;
  PitchDrive drive_;
  RotorState state_;
  std::int64_t steps_ = 0;
};

}  // namespace tidal::lab
