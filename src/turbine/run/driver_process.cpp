#include "turbine/run/driver_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/base/errors.hpp"
#include "os/launch_args.hpp"
#include "os/pack.hpp"
#include "os/system.hpp"
#include "turbine/run/demand_guard.hpp"

namespace tidal {
namespace {

using std::chrono::steady_clock;

constexpr Duration least_between_starts = 1s;
constexpr Duration pause_check = 40ms;
constexpr Duration longest_pause = 200ms;

// The first message. The second and later are DriverCalls, and each gets a DriverReply.
struct DriverLaunch {
  struct LaunchedSignal {
    std::string name;
    std::string unit;
    std::optional<double> safe;
  };

  DriverLibrary library;
  std::vector<LaunchedSignal> channels;  // but for the two that every turbine has last
  std::string second_speed_unit;
  std::vector<LaunchedSignal> outputs;
};

enum class DriverFunction : std::uint8_t { read, write, safe_state, last = safe_state };

struct DriverCall {
  DriverFunction function = DriverFunction::read;
  std::vector<double> outputs;
  Duration deadline{};
};

struct DriverReply {
  bool has_failed = false;
  std::string problem;
  std::vector<ChannelRead> reads;
};

DriverReply reply_of(const DeviceProblem& problem) {
  return {problem.has_value(), problem.value_or("")};
}

DeviceProblem problem_of(const DriverReply& reply) {
  return reply.has_failed ? DeviceProblem{reply.problem} : std::nullopt;
}

bool send_to(int socket, const auto& message) {
  std::vector<std::byte> bytes;
  os::pack(message, bytes);
  return TEMP_FAILURE_RETRY(::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL)) > 0;
}

bool receive_from(int socket, auto& message) {
  const auto size = TEMP_FAILURE_RETRY(::recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC));
  if (size <= 0) return false;
  std::vector<std::byte> bytes(size);
  if (::recv(socket, bytes.data(), bytes.size(), 0) != size) return false;
  Decoder decoder{bytes};
  return os::unpack(decoder, message);
}

class DriverProcess final : public Driver {
 public:
  DriverProcess(const std::filesystem::path& program, TurbineId turbine, DriverLaunch launch)
      : program_(program),
        title_(fmt::format("{}{}", driver_title, turbine)),
        launch_(std::move(launch)) {}

  // The driver closes its device when it sees the end of its calls.
  ~DriverProcess() override {
    socket_ = {};
    if (child_) TEMP_FAILURE_RETRY(::waitpid(*child_, nullptr, 0));
  }

  std::vector<ChannelRead> read() override {
    const DriverReply reply = call({DriverFunction::read});
    const std::size_t count = launch_.channels.size() + 3;  // with those two, and the scan counter
    return reply.reads.size() == count ? reply.reads
                                       : std::vector(count, ChannelRead{.problem = reply.problem});
  }

  DeviceProblem write(std::span<const double> outputs, WriteDeadline deadline) override {
    return problem_of(call(
        {DriverFunction::write, {outputs.begin(), outputs.end()}, deadline.time_since_epoch()}));
  }

  DeviceProblem enter_safe_state() override {
    return problem_of(call({DriverFunction::safe_state}));
  }

  void give_up_waiting_at(WriteDeadline time) override { give_up_at_ = time; }

 private:
  DriverReply call(const DriverCall& request) {
    const auto began = steady_clock::now();
    const bool is_first = !child_;
    if (is_first && began >= next_start_) start();
    if (!child_) return reply_of(why_down_);

    const bool is_read = request.function == DriverFunction::read;
    const bool is_sent = send_to(socket_.number(), request);
    if (is_sent && is_read && is_worth_replacing() && !answers_in_time()) {
      next_start_ = {};
      return bury(*child_, "its read would have kept a demand waiting");
    }
    if (is_sent && stays_paused(*child_)) return bury(*child_, "its process was paused");
    DriverReply reply;
    if (!is_sent || !receive_from(socket_.number(), reply)) {
      const bool is_overdue = request.function == DriverFunction::write &&
                              steady_clock::now() >= WriteDeadline{request.deadline};
      return bury(*child_, is_overdue ? "its write outlasted the demand" : "");
    }
    if (is_first || is_read) (is_first ? opening_ : reading_) = steady_clock::now() - began;
    has_read_ = has_read_ || is_read;
    return reply;
  }

  // Calls come one at a time, so only a new process gets a demand past a read that hangs. Its first
  // read gets all the time that it takes, in case the device has only become slow.
  [[nodiscard]] bool is_worth_replacing() const {
    return has_read_ && opening_ <= reading_ + quick_opening;
  }

  [[nodiscard]] bool answers_in_time() const {
    const Duration left = std::clamp<Duration>(give_up_at_ - steady_clock::now(), 0ns, 24h);
    pollfd answer{.fd = socket_.number(), .events = POLLIN};
    return ::poll(&answer, 1, static_cast<int>(left / 1ms)) != 0;
  }

  // Waits for the answer. A paused process cannot keep a write's deadline by itself. One look is
  // not enough, because a whole service that was paused resumes one process at a time.
  [[nodiscard]] bool stays_paused(pid_t child) const {
    const Duration patience = is_worth_replacing() ? 2 * pause_check : longest_pause;
    pollfd answer{.fd = socket_.number(), .events = POLLIN};
    for (Duration paused{}; paused < patience;) {
      if (TEMP_FAILURE_RETRY(::poll(&answer, 1, pause_check / 1ms)) != 0) return false;
      siginfo_t state{};
      ::waitid(P_PID, child, &state, WSTOPPED | WNOHANG | WNOWAIT);
      paused = state.si_pid == child ? paused + pause_check : 0ns;
    }
    return true;
  }

  void start() {
    next_start_ = steady_clock::now() + least_between_starts;
    const os::Descriptor program{::open(program_.c_str(), O_PATH | O_CLOEXEC)};
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) == 0) {
      socket_ = os::Descriptor{ends[0]};
      const os::Descriptor theirs{ends[1]};
      child_ = os::spawn({"tidal-driver", title_, program.number(), theirs.number()});
    }
    why_down_ = fmt::format("the driver's process cannot be started: {}", os::raise_limits);
    send_to(socket_.number(), launch_);
  }

  // It may be alive, and only have closed or spoilt its socket. So may a program that it ran.
  DriverReply bury(pid_t child, std::string_view ended_because) {
    int status = 0;
    ::kill(-child, SIGKILL);
    ::kill(child, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(child, &status, 0));
    child_.reset();
    has_read_ = false;
    why_down_ = WIFSIGNALED(status)
                    ? fmt::format("the driver crashed ({})", ::strsignal(WTERMSIG(status)))
                    : fmt::format("the driver exited with status {}", WEXITSTATUS(status));
    if (!ended_because.empty())
      why_down_ = fmt::format("the driver was ended, as {}", ended_because);
    os::warn(fmt::format("{}: {}, and is started again", title_, why_down_));
    return reply_of(why_down_);
  }

  std::filesystem::path program_;
  std::string title_;
  DriverLaunch launch_;
  os::Descriptor socket_;
  std::optional<pid_t> child_;
  std::string why_down_;
  steady_clock::time_point next_start_;
  WriteDeadline give_up_at_ = WriteDeadline::max();
  Duration opening_{};  // what the process's start and its first call took
  Duration reading_{};  // what the last read since then took
  bool has_read_ = false;
};

DriverReply carry_out(const DriverCall& call, Driver& driver, DemandGuard& guard) {
  if (call.function == DriverFunction::read) return {.reads = driver.read()};
  return reply_of(call.function == DriverFunction::write
                      ? guard.write(driver, call.outputs, WriteDeadline{call.deadline})
                      : driver.enter_safe_state());
}

}  // namespace

std::unique_ptr<Driver> driver_in_process(const std::filesystem::path& program, TurbineId turbine,
                                          const DriverLibrary& library, const SignalSet& signals) {
  DriverLaunch launch{library};
  for (const auto& input : signals.inputs) launch.channels.push_back({input.name, input.unit});
  for (const auto& fault : signals.faults) launch.channels.push_back({fault.name});
  launch.second_speed_unit = signals.second_speed.unit;
  for (const auto& out : signals.outputs) launch.outputs.push_back({out.name, out.unit, out.safe});
  return std::make_unique<DriverProcess>(program, turbine, std::move(launch));
}

int serve_driver() {
  constexpr int socket = os::inherited::args;
  ::prctl(PR_SET_NAME, "tidal-driver");
  ::fcntl(socket, F_SETFD, FD_CLOEXEC);  // or a program that the driver runs would hide its death
  os::catch_termination();               // the plant still has the safe state to write
  ::setpgid(0, 0);
  DriverLaunch launch;
  if (!receive_from(socket, launch)) return 1;
  SignalSet signals;
  for (const auto& each : launch.channels) signals.inputs.push_back({{each.name, each.unit}});
  signals.second_speed.unit = launch.second_speed_unit;
  for (const auto& each : launch.outputs) {
    signals.outputs.push_back({{each.name, each.unit}, each.safe});
  }

  DemandGuard guard;
  std::unique_ptr<Driver> driver;
  DeviceProblem unloaded;
  try {
    driver = load_driver(launch.library, signals);
  } catch (const InputError& error) {
    unloaded = fmt::format("the driver {}", error.what());
  }
  for (DriverCall call; receive_from(socket, call);) {
    if (!send_to(socket, driver ? carry_out(call, *driver, guard) : reply_of(unloaded))) return 1;
  }
  return 0;
}

}  // namespace tidal
