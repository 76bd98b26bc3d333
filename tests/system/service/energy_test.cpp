// The energy report against the plant's own meters, on real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Energy : public LocalArray {
 protected:
  // The plant's own, which no gateway reads.
  [[nodiscard]] std::filesystem::path meter_file() const { return run_ / "data/plant-0/meters"; }

  [[nodiscard]] double meters_kwh() const {
    double all_j = 0;
    std::ifstream file{meter_file()};
    for (double turbine = 0, energy_j = 0; file >> turbine >> energy_j;) all_j += energy_j;
    return all_j / 3.6e6;
  }

  void let_the_meters_count(double more_kwh) {
    const double wanted_kwh = meters_kwh() + more_kwh;
    ASSERT_TRUE(eventually([&] { return meters_kwh() > wanted_kwh; }));
  }

  void wait_for_saves(int count) {
    for (; count > 0; --count) {
      const auto saved = last_write_time(meter_file());
      ASSERT_TRUE(eventually([&] { return last_write_time(meter_file()) > saved; }));
    }
  }

  // For the year, since the test may run across midnight.
  json report_of(std::size_t gateway) {
    gateway::Client client{{{access_.gateways.at(gateway)}, access_.token}};
    gateway::Reply reply;
    EXPECT_TRUE(eventually([&] { return (reply = client.get("/api/v1/report")).status == 200; }));
    const std::string year = json::parse(reply.body)["period"].get<std::string>().substr(0, 4);
    return json::parse(client.get("/api/v1/report?year=" + year).body);
  }
};

TEST_F(Energy, TheReportAgreesWithTheMetersAcrossAGatewaysRestarts) {
  start(folder_.path());
  let_the_meters_count(0.2);
  signal_gateway(0, SIGSTOP);
  let_the_meters_count(0.4);
  signal_gateway(0, SIGKILL);
  let_the_meters_count(0.2);
  const auto gap_kwh = [&](int gateway) -> double { return report_of(gateway)["gap_energy_kwh"]; };
  EXPECT_TRUE(eventually([&] { return gap_kwh(0) < gap_kwh(1) + 0.2; }));
  signal_gateway(1, SIGTERM);
  let_the_meters_count(0.2);

  // Each fills the other's gaps, so only one that they share remains.
  for (const int gateway : {0, 1}) report_of(gateway);
  for (const int gateway : {0, 1}) signal_gateway(gateway, SIGSTOP);
  let_the_meters_count(0.4);
  for (const int gateway : {0, 1}) signal_gateway(gateway, SIGKILL);
  let_the_meters_count(0.2);

  // With the turbines at rest, it does not matter when each side is read.
  tidal({"set", "--all", "--stop"});
  ASSERT_TRUE(eventually([&] { return get("/api/v1/summary")["power_w"] == 0; }));
  wait_for_saves(2);
  for (const std::size_t gateway : {0, 1}) {
    const double ratio = report_of(gateway)["energy_kwh"].get<double>() / meters_kwh();
    EXPECT_NEAR(ratio, 1, 0.005);
    RecordProperty(fmt::format("ratio_{}", gateway), fmt::to_string(ratio));
  }
  EXPECT_GT(report_of(0)["gap_energy_kwh"], 0.2);

  const json today = json::parse(tidal({"report", "--json"}));
  EXPECT_GT(today["lost_kwh"]["stop"], 0);
  EXPECT_THAT(today["availability"].get<double>(), testing::AllOf(testing::Gt(0), testing::Le(1)));
  EXPECT_THAT(tidal({"report"}), HasSubstr("that the meters counted during gaps"));
  EXPECT_THAT(tidal({"report", "--by", "turbine", "--csv"}), HasSubstr("turbine,energy_kwh,"));

  const double before_kwh = meters_kwh();
  ::kill(array_->children().at("plant 0"), SIGKILL);
  wait_for_saves(3);  // so that the last is of the new plant's own meters
  EXPECT_GE(meters_kwh(), before_kwh);
}

}  // namespace
}  // namespace tidal
