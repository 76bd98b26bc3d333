// A small healthy array under `tidal up`, and the ways in which a test talks to it.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <regex>

#include "service/running_tidal.hpp"

namespace tidal {

class DemoArray : public ::testing::Test {
 protected:
  void start(const std::filesystem::path& run,
             std::vector<std::string> flags = {"--turbines", "2", "--hosts", "3"}) {
    run_ = run;
    flags.insert(flags.begin(), {"up", "--dir", run});
    array_.emplace(flags, program_);
    ASSERT_TRUE(eventually([&] { return exists(run / "access.json"); })) << array_->output();
    access_ = gateway::read_access(run / "access.json");
    ASSERT_TRUE(becomes_healthy(access_));
  }

  // What an operator's command prints. It must succeed.
  std::string tidal(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--dir", run_});
    RunningTidal command{arguments, program_};
    EXPECT_EQ(command.end_with(0), 0) << command.output();
    return command.output();
  }

  void signal_gateway(int index, int number) {
    ::kill(array_->children().at(fmt::format("gateway {}", index)), number);
  }

  nlohmann::json get(const std::string& path) {
    return nlohmann::json::parse(gateway::Client{access_}.get(path).body);
  }

  // Whether an entry with at least these fields comes to be in the audit trail.
  bool has_audited(const nlohmann::json& fields) {
    return eventually([&] {
      const nlohmann::json entries = get("/api/v1/audit")["entries"];
      return std::any_of(entries.begin(), entries.end(), [&](const nlohmann::json& entry) {
        nlohmann::json with_fields = entry;
        with_fields.update(fields);
        return with_fields == entry;
      });
    });
  }

  // Whether a line of the first gateway's metrics comes to begin so. Braces are only braces.
  [[nodiscard]] bool shows(const std::string& pattern) const {
    const std::regex line{'\n' + std::regex_replace(pattern, std::regex{"[{}]"}, "\\$&")};
    return eventually([&] {
      const std::string metrics = gateway::Client{access_}.get("/metrics").body;
      return std::regex_search(metrics, line);
    });
  }

  std::string program_ = "tidal";
  const ScratchFolder folder_;
  std::filesystem::path run_;
  std::optional<RunningTidal> array_;
  gateway::Access access_;
};

}  // namespace tidal
