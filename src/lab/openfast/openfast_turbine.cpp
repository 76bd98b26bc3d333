#include "lab/openfast/openfast_turbine.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>

#include "core/base/errors.hpp"
#include "core/law/discon.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

namespace fs = std::filesystem;

// The flow grows with the height above the seabed, by this power of it.
constexpr double shear_exponent = 1.0 / 7;

// The brake's torque on the generator's shaft fades out below this speed, so that it cannot
// chatter.
constexpr double gripping_rad_s = 0.1;

enum SwapRecord : std::uint8_t {
  electrical_power = 15,
  rotor_speed = 21,
  contactor = 35,
  first_blades_demand = 42,
  collective_demand = 45,
  torque_demand = 47,
};

void prepare_case(const OpenFastFolders& folders, std::span<const FlowPoint> flow) try {
  if (!exists(folders.installed / "rm1"))
    throw InputError("OpenFAST is not installed; with micromamba, run `make openfast`");
  fs::create_directories(folders.run);
  constexpr auto overwrite = fs::copy_options::overwrite_existing;
  fs::copy(folders.installed / "rm1", folders.run, fs::copy_options::recursive | overwrite);
  fs::copy(folders.programs / "tidal-openfast-bridge.so", folders.run, overwrite);
  std::string table;
  for (const FlowPoint& point : flow)
    table += fmt::format("{} {} 0 0 0 {} 0 0 0\n", point.time_s, point.flow_m_s, shear_exponent);
  write_text(folders.run / "flow.wnd", table);
} catch (const fs::filesystem_error& error) {
  throw InputError(fmt::format("cannot copy OpenFAST's case to {}: {}; choose another folder",
                               folders.run.string(), error.code().message()));
}

// OpenFAST tells its controller no flow when the turbine is under water.
double flow_at(double time_s, std::span<const FlowPoint> flow) {
  const auto next = std::ranges::upper_bound(flow, time_s, {}, &FlowPoint::time_s);
  if (next == flow.end()) return flow.back().flow_m_s;
  const FlowPoint& last = *std::prev(next);
  return std::lerp(last.flow_m_s, next->flow_m_s,
                   (time_s - last.time_s) / (next->time_s - last.time_s));
}

}  // namespace

OpenFastTurbine::Process::~Process() {
  socket = {};
  if (id != 0) waitpid(id, nullptr, 0);
}

OpenFastTurbine::OpenFastTurbine(const OpenFastFolders& folders, std::span<const FlowPoint> flow,
                                 const Ratings& ratings)
    : flow_(flow), ratings_(ratings), log_(absolute(folders.run / "openfast.log")) {
  prepare_case(folders, flow);
  spawn(folders);
  receive();
}

void OpenFastTurbine::spawn(const OpenFastFolders& folders) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    os::fail_to("make a socket for OpenFAST", os::raise_limits);
  process_.socket = os::Descriptor{ends[0]};
  const os::Descriptor theirs{ends[1]};

  std::string program = absolute(folders.installed / "bin" / "openfast");
  std::string input = "MHK_RM1_Floating.fst";
  const std::array<char*, 3> arguments{program.data(), input.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, theirs.number(), bridge_descriptor);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_.c_str(),
                                   O_WRONLY | O_CREAT | O_TRUNC, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, folders.run.c_str());
  errno = posix_spawn(&process_.id, program.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (errno != 0) os::fail_to("start " + program, "run `make openfast`");
}

void OpenFastTurbine::receive() {
  if (recv(process_.socket.number(), &records_, sizeof records_, 0) != sizeof records_)
    throw InputError(fmt::format("OpenFAST has ended early; see {}", log_.string()));
  state_.time_s = in_s(step * steps_++);
  state_.flow_m_s = flow_at(state_.time_s, flow_);
  state_.speed_rad_s = records_[rotor_speed];
  state_.power_w = records_[electrical_power];
}

void OpenFastTurbine::advance(const Demand& demand) {
  drive_.advance(in_s(step), demand.pitch_deg, ratings_);
  state_.pitch_deg = drive_.pitch_deg();
  state_.torque_nm = demand.torque_nm;
  const double grip = demand.brake ? std::clamp(state_.speed_rad_s / gripping_rad_s, -1.0, 1.0) : 0;
  for (std::size_t record = first_blades_demand; record <= collective_demand; ++record)
    records_[record] = static_cast<float>(state_.pitch_deg * rad_per_deg);
  records_[contactor] = 1;
  records_[torque_demand] = static_cast<float>(demand.torque_nm + grip * 2 * ratings_.torque_nm);
  send(process_.socket.number(), &records_, sizeof records_, MSG_NOSIGNAL);
  receive();
  // OpenFAST took the brake for the generator.
  if (demand.brake)
    state_.power_w = ratings_.watts_per_torque_and_speed() * demand.torque_nm * state_.speed_rad_s;
}

}  // namespace tidal::lab
