#include "system/harness/launcher.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <regex>
#include <sstream>

#include "os/clocks.hpp"

namespace tidal {
namespace {

std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream{file}.rdbuf();
  return text.str();
}

std::filesystem::path proc(pid_t pid) { return "/proc/" + std::to_string(pid); }

// The fields of /proc/PID/stat that follow the name.
struct ProcessStatus {
  char state = 'X';
  pid_t parent = 0;
};

ProcessStatus status_of(pid_t pid) {
  const std::string text = contents_of(proc(pid) / "stat");
  ProcessStatus status;
  std::istringstream{text.substr(text.rfind(')') + 1)} >> status.state >> status.parent;
  return status;
}

}  // namespace

bool eventually(const std::function<bool()>& holds) {
  for (const TrueTime deadline = os::true_now() + 30s; os::true_now() < deadline;) {
    if (holds()) return true;
    os::sleep_until(os::true_now() + 20ms);
  }
  return false;
}

bool is_alive(pid_t pid) {
  const char state = status_of(pid).state;
  return state != 'X' && state != 'Z';
}

bool is_running(pid_t pid) {
  std::error_code gone;
  for (const auto& task : std::filesystem::directory_iterator{proc(pid) / "task", gone}) {
    const pid_t thread = std::stoi(task.path().filename());
    if (is_alive(thread) && status_of(thread).state != 'T') return true;
  }
  return false;
}

bool is_healthy(const gateway::Access& access) {
  const auto seen = gateway::Client{access}.summary();
  return seen && seen->commanded == seen->turbines &&
         seen->reintegrated_replicas == seen->turbines * replicas_per_unit;
}

bool becomes_healthy(const gateway::Access& access) {
  return eventually([&] { return is_healthy(access); });
}

Arguments host_command(const std::filesystem::path& config, const char* part, int index) {
  RunningTidal{{"init-disk", "--config", config, part, std::to_string(index)}}.end_with(0);
  return {"host", "--config", config, part, std::to_string(index)};
}

Arguments up_command(const std::filesystem::path& run, Arguments flags) {
  flags.insert(flags.begin(), {"up", "--dir", run});
  return flags;
}

RunningTidal::RunningTidal(Arguments arguments, const std::string& program) {
  arguments.insert(arguments.begin(), TIDAL_BINARY_DIR "/" + program);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  const std::string log = scratch_ / "output";
  pid_ = ::fork();
  if (pid_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(::creat(log.c_str(), 0600), STDOUT_FILENO);
  ::dup2(STDOUT_FILENO, STDERR_FILENO);
  ::execv(pointers[0], pointers.data());
  ::_exit(127);
}

RunningTidal::~RunningTidal() {
  if (pid_ > 0) end_with(SIGTERM);
}

void RunningTidal::signal(int number) const { ::kill(pid_, number); }

int RunningTidal::end_with(int signal) {
  ::kill(pid_, signal);
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

std::string RunningTidal::output() const { return contents_of(scratch_ / "output"); }

std::map<std::string, pid_t> RunningTidal::children() const {
  std::map<std::string, pid_t> children;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc"}) {
    pid_t pid = 0;
    if (!(std::istringstream{entry.path().filename()} >> pid)) continue;
    if (status_of(pid).parent != pid_) continue;
    std::istringstream arguments{contents_of(proc(pid) / "cmdline")};
    std::string title;
    std::getline(std::getline(arguments, title, '\0'), title, '\0');
    children[title] = pid;
  }
  return children;
}

std::string run_tidal(Arguments arguments, int status, const std::string& program) {
  RunningTidal command{std::move(arguments), program};
  EXPECT_EQ(command.end_with(0), status) << command.output();
  return command.output();
}

void LocalArray::start(const std::filesystem::path& run, Arguments flags) {
  run_ = run;
  array_.emplace(up_command(run, std::move(flags)), program_);
  ASSERT_TRUE(eventually([&] { return exists(run / "access.json"); })) << array_->output();
  access_ = gateway::read_access(run / "access.json");
  ASSERT_TRUE(becomes_healthy(access_));
}

std::string LocalArray::tidal(Arguments arguments, int status) {
  arguments.insert(arguments.end(), {"--dir", run_});
  return run_tidal(arguments, status, program_);
}

void LocalArray::signal_gateway(int index, int number) {
  ::kill(array_->children().at(fmt::format("gateway {}", index)), number);
}

nlohmann::json LocalArray::get(const std::string& path) {
  return nlohmann::json::parse(gateway::Client{access_}.get(path).body);
}

bool LocalArray::has_audited(const nlohmann::json& fields) {
  return eventually([&] {
    const nlohmann::json entries = get("/api/v1/audit")["entries"];
    return std::any_of(entries.begin(), entries.end(), [&](const nlohmann::json& entry) {
      nlohmann::json with_fields = entry;
      with_fields.update(fields);
      return with_fields == entry;
    });
  });
}

bool LocalArray::has_metric(const std::string& pattern) const {
  const std::regex line{'\n' + std::regex_replace(pattern, std::regex{"[{}]"}, "\\$&")};
  return eventually([&] {
    const std::string metrics = gateway::Client{access_}.get("/metrics").body;
    return std::regex_search(metrics, line);
  });
}

}  // namespace tidal
