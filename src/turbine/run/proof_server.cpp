#include "turbine/run/proof_server.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace tidal {
namespace {

using std::chrono::steady_clock;

std::string cannot_record(const ProofRecord& record) {
  return fmt::format("Failed: cannot write {}: mend the plant's disk, and test again",
                     record.file().string());
}

// The date keeps the tests in order even if the plant and the unit have both lost their disks.
TestNumber number_after(TestNumber last) {
  const auto utc_s = std::max(std::chrono::system_clock::now().time_since_epoch(), 0ns) / 1s;
  return std::max(last + 1, TestNumber{static_cast<std::uint64_t>(utc_s)});
}

}  // namespace

ProofServer::ProofServer(std::filesystem::path data_folder,
                         std::map<TurbineId, TestedTurbine> turbines)
    : data_folder_(std::move(data_folder)), turbines_(std::move(turbines)) {}

void ProofServer::remove(TurbineId id) {
  std::erase_if(tests_, [&](const SupervisedTest& test) {
    if (test.turbine == id)
      send_line(test.socket, "Failed: the turbine has been given another type");
    return test.turbine == id;
  });
  turbines_.erase(id);
}

void ProofServer::serve() {
  // The last process may hold the name for a moment yet, and that must keep no turbine waiting.
  if (!listener_.is_open()) listener_ = listen_for_proof_tests(data_folder_);
  for (os::Descriptor socket; (socket = accept_proof_test(listener_, data_folder_)).is_open();) {
    tests_.push_back({std::move(socket), steady_clock::now()});
  }
  for (auto test = tests_.begin(); test != tests_.end();) {
    const std::optional<std::string> last_line = attend(*test);
    if (!last_line) {
      ++test;
      continue;
    }
    if (const std::optional<TurbineId> id = test->turbine) {
      turbines_.at(*id).orders.supervised_until = Instant{};
      os::warn(fmt::format("turbine {} has ended its proof test. {}", *id, *last_line));
    }
    send_line(test->socket, *last_line);
    test = tests_.erase(test);
  }
}

std::optional<std::string> ProofServer::attend(SupervisedTest& test) {
  std::string request;
  std::optional<std::string> line;
  while ((line = receive_line(test.socket)) && !line->empty()) request = *line;
  if (!request.empty()) test.heard_at = steady_clock::now();
  if (!line || steady_clock::now() - test.heard_at > proof_silence) {
    return describe(ProofProgress{.failure = ProofFailure::unsupervised}, {});
  }
  if (!test.turbine) return request.empty() ? std::nullopt : begin(test, request);

  const TestedTurbine& turbine = turbines_.at(*test.turbine);
  turbine.orders.supervised_until = test.heard_at + proof_silence;
  return follow(test, turbine);
}

std::optional<std::string> ProofServer::begin(SupervisedTest& test, std::string_view request) {
  TurbineId id = 0;
  const auto parsed = std::from_chars(request.data(), request.data() + request.size(), id);
  const auto found = turbines_.find(id);
  if (parsed.ec != std::errc{} || found == turbines_.end()) return std::string{not_this_plants};
  if (std::ranges::count(tests_, std::optional{id}, &SupervisedTest::turbine) != 0) {
    return "Failed: another command is testing this turbine: end that one first";
  }
  const TestedTurbine& turbine = found->second;
  const TestPermit permit = turbine.reports.newest().permit;
  if (!permit.may_turn) {
    return describe(ProofProgress{.failure = ProofFailure::withheld}, turbine.signals);
  }
  const TestNumber number =
      number_after(std::max(permit.last_test, turbine.orders.last_test.load()));
  if (!turbine.record.record_beginning(number)) return cannot_record(turbine.record);

  os::warn(fmt::format("turbine {} begins a proof test", id));
  test.turbine = id;
  turbine.orders.is_tested = false;
  turbine.orders.last_test = number;
  turbine.orders.supervised_until = steady_clock::now() + proof_silence;
  test.number = ++turbine.orders.tests_asked_for;
  return std::nullopt;
}

std::optional<std::string> ProofServer::follow(SupervisedTest& test, const TestedTurbine& turbine) {
  const DeviceReport& report = turbine.reports.newest();
  if (report.tests_begun != test.number) return std::nullopt;
  std::string line = describe(report.test, turbine.signals);
  if (report.test.failure != ProofFailure::none) return line;
  if (report.test.step != ProofStep::passed) {
    if (std::exchange(test.told, report.test.step) != report.test.step) {
      send_line(test.socket, line);
    }
    return std::nullopt;
  }
  if (!turbine.record.record_pass(turbine.orders.last_test)) return cannot_record(turbine.record);
  turbine.orders.is_tested = true;
  return line;
}

}  // namespace tidal
