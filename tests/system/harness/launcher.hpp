// Starts the real `tidal` program for the C++ tests, as a person would. The product does the
// launching: `tidal up` for an entire array, and `tidal host` for one machine's share of a site.
// launcher.py does the same for the Python tests.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "client/client.hpp"
#include "os/scratch_folder.hpp"

namespace tidal {

// Polls for long enough that only a failure runs out of time.
bool eventually(const std::function<bool()>& holds);

bool is_alive(pid_t pid);
bool is_running(pid_t pid);  // any of its threads, as they stop only some time after SIGSTOP

// Whether every turbine is commanded by three reintegrated replicas.
bool is_healthy(const gateway::Access& access);
bool becomes_healthy(const gateway::Access& access);

using Arguments = std::vector<std::string>;

// `part` is --host, --gateway or --plant.
// It also initializes the disk, as an engineer does before the first start.
Arguments host_command(const std::filesystem::path& config, const char* part, int index);

inline const Arguments small_array{"--turbines", "2", "--hosts", "3"};
Arguments up_command(const std::filesystem::path& run, Arguments flags = small_array);

// One process of `tidal`. It gets SIGTERM when this object is destroyed.
class RunningTidal {
 public:
  explicit RunningTidal(Arguments arguments, const std::string& program = "tidal");
  RunningTidal(const RunningTidal&) = delete;
  RunningTidal& operator=(const RunningTidal&) = delete;
  ~RunningTidal();

  void signal(int number) const;

  // The exit status, or -1 if a signal ended it. Signal 0 only waits.
  int end_with(int signal);

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] std::string output() const;                     // with its errors
  [[nodiscard]] std::map<std::string, pid_t> children() const;  // by title

 private:
  ScratchFolder scratch_;
  pid_t pid_ = 0;
};

// What `tidal` prints when it is run to its end. It must exit with `status`.
std::string run_tidal(Arguments arguments, int status = 0, const std::string& program = "tidal");

// A test with a healthy array under `tidal up`.
class LocalArray : public ::testing::Test {
 protected:
  void start(const std::filesystem::path& run, Arguments flags = small_array);

  // What a command to this array prints. It must exit with `status`.
  std::string tidal(Arguments arguments, int status = 0);

  void signal_gateway(int index, int number);
  nlohmann::json get(const std::string& path);

  // Waits for an entry in the audit trail that has at least these fields.
  bool has_audited(const nlohmann::json& fields);

  // Waits for a line of the first gateway's metrics that begins with this regular expression, in
  // which braces stand for themselves.
  [[nodiscard]] bool has_metric(const std::string& pattern) const;

  std::string program_ = "tidal";
  const ScratchFolder folder_;
  std::filesystem::path run_;
  std::optional<RunningTidal> array_;
  gateway::Access access_;
};

}  // namespace tidal
