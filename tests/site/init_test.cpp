#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "os/scratch_folder.hpp"
#include "schedule/refusal.hpp"
#include "site/doctor.hpp"
#include "site/idle_hosts.hpp"
#include "site/init.hpp"
#include "site/keys.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using ::testing::UnorderedElementsAre;

class Init : public ::testing::Test {
 protected:
  Init() { init_site(site_, new_site_); }

  [[nodiscard]] fs::path machine(const char* address) const {
    return machine_folder(site_, address);
  }

  static std::vector<std::string> names_in(const fs::path& folder) {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator{folder}) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  const ScratchFolder scratch_;
  const fs::path site_ = scratch_ / "site";
  const NewSite new_site_{.turbines = 8,
                          .hosts = {"10.1.0.1:a", "10.1.0.2:b", "10.1.0.3:c", "10.1.0.4:c"},
                          .plants = {"10.1.0.9"},
                          .gateways = {"10.1.0.9", "10.1.0.1"}};
};

TEST_F(Init, TheConfigHasTheSitesMachinesAndTheExamplesComments) {
  const SiteConfig config = read_config(machine("10.1.0.2") / "array.toml");
  EXPECT_EQ(config.array.turbines, 8);
  ASSERT_EQ(config.array.hosts.size(), 4U);
  EXPECT_EQ(config.array.hosts[3].ports.address, "10.1.0.4");
  EXPECT_EQ(config.array.hosts[3].zone, "c");
  EXPECT_EQ(config.array.gateways.at(1).http_address, "10.1.0.1");
  EXPECT_EQ(config.files.data, "/var/lib/tidal");
  EXPECT_THAT(read_text_file(site_ / "array.toml"), HasSubstr("# A zone is a group of hosts"));
  EXPECT_THAT(read_text_file(site_ / "inventory.yml"),
              HasSubstr("10.1.0.1:\n      tidal_parts: [{kind: host, number: 0}, "
                        "{kind: gateway, number: 1}]\n"));
}

std::string map_of(const std::string& device) {
  return "library = {path = 'a.so', settings = '" + device +
         "'}\n"
         "input = [{name = 'rotor_speed', update_ms = 20, filter_ms = 0, step = 0}]\n"
         "second_speed = {update_ms = 20, filter_ms = 0, step = 0}\n"
         "overspeed_switch = {}\n"
         "ratings.pitch_bandwidth_hz = 10\n";
}

TEST_F(Init, ARealPlantGetsItsOwnMapsAndNoSimulator) {
  NewSite real = new_site_;
  real.turbines = 2;
  real.plants = {"10.1.0.7", "10.1.0.8"};
  real.is_real = true;
  const fs::path site = scratch_ / "real";
  EXPECT_THAT(init_site(site, real).missing_maps, UnorderedElementsAre(0, 1));
  EXPECT_THAT(read_text_file(site / "inventory.yml"),
              HasSubstr("10.1.0.8:\n      tidal_parts: [{kind: turbine, number: 1}]\n"));

  fs::create_directory(site / "maps");
  for (const char* name : {"0.toml", "1.toml", "driver.so"})
    std::ofstream{site / "maps" / name} << map_of(name);
  EXPECT_TRUE(init_site(site, std::nullopt).missing_maps.empty());
  EXPECT_THAT(names_in(machine_folder(site, "10.1.0.8") / "maps"),
              UnorderedElementsAre("1.toml", "driver.so"));
  EXPECT_FALSE(exists(machine_folder(site, "10.1.0.1") / "maps"));

  const std::string grown =
      read_text_file(site / "array.toml") +
      "[[stage]]\nturbines = 3\n[[stage.plant]]\naddress = '10.1.0.6'\nfirst_port = 22000\n";
  EXPECT_EQ(parse_config(grown).is_real, std::vector<bool>(3, true));
}

class ARealSite : public ::testing::Test {
 protected:
  ARealSite() {
    init_site(site_, NewSite{.turbines = 2,
                             .hosts = {"127.3.1.1", "127.3.1.2", "127.3.1.3"},
                             .plants = {"127.3.1.9"},
                             .data = "data",
                             .is_real = true});
    fs::create_directory(site_ / "maps");
    std::ofstream{site_ / "maps/0.toml"} << map_of("north");
    std::ofstream{site_ / "maps/1.toml"} << good_map_;
    init_site(site_, std::nullopt);
  }

  const ScratchFolder scratch_;
  const fs::path site_ = scratch_ / "site";
  const fs::path plant_ = machine_folder(site_, "127.3.1.9");
  const std::string good_map_ = map_of("south");
  const std::vector<std::pair<std::string, std::string>> bad_maps_and_messages_{
      {good_map_ + "garbage", "maps/1.toml:6: not valid TOML"},
      {good_map_ + "fault = [{name = 'leak'}]", "the site's config must declare"},
      {good_map_ + "ratings.pitch_rate_deg_s = 5", "other ratings than the site"},
      {"library = {path = 'a.so', settings = 'south'}", "needs two speeds"},
      {map_of("north"), "is the same device as in"}};
};

TEST_F(ARealSite, HandsOutNoMapThatWouldKeepItsPlantFromStarting) {
  for (const auto& [map, message] : bad_maps_and_messages_) {
    std::ofstream{site_ / "maps/1.toml"} << map;
    EXPECT_THAT([&] { init_site(site_, std::nullopt); },
                ThrowsMessage<InputError>(HasSubstr(message)));
    EXPECT_EQ(read_text_file(plant_ / "maps/1.toml"), good_map_);
  }
}

TEST_F(ARealSite, HasTheDoctorFindABadOrMissingMap) {
  const auto doctor = [&] { examine(plant_ / "array.toml", 20ms, {}); };
  EXPECT_NO_THROW(doctor());
  for (const auto& [map, message] : bad_maps_and_messages_) {
    std::ofstream{plant_ / "maps/1.toml"} << map;
    EXPECT_THAT(doctor, ThrowsMessage<InputError>(HasSubstr(message)));
  }
  fs::remove(plant_ / "maps/1.toml");
  EXPECT_THAT(doctor, ThrowsMessage<InputError>(HasSubstr("maps/1.toml")));
}

TEST_F(Init, ANewSiteHasTheLargestGroupsThatItsStationsAllowUnlessItChooses) {
  int count = 0;
  const auto size_of = [&](TurbineId station, std::optional<TurbineId> chosen) {
    NewSite wanted = new_site_;
    wanted.turbines_per_station = station;
    wanted.turbines_per_controller = chosen;
    const fs::path site = scratch_ / std::to_string(++count);
    init_site(site, wanted);
    return read_config(site / "array.toml").array.turbines_per_controller;
  };
  EXPECT_EQ(size_of(1, {}), 1);
  EXPECT_EQ(size_of(4, {}), 4);
  EXPECT_EQ(size_of(60, {}), 50);
  EXPECT_EQ(size_of(4, 1), 1);
}

TEST_F(Init, AConfigWithNoSizeOfGroupGetsTheDefaultOnlyIfItsSiteHasNeverHadKeys) {
  SiteConfig config{loopback_config(8, 3)};
  config.array.turbines_per_station = 4;
  const auto size_written = [&](const fs::path& site) {
    std::string text = to_toml(config);
    const std::string line = "turbines_per_controller = 1\n";
    fs::create_directories(site);
    write_private_file(site / "array.toml", text.erase(text.find(line), line.size()));
    const WrittenSite written = init_site(site, std::nullopt);
    text = read_text_file(site / "array.toml");
    EXPECT_TRUE(states_group_size(text));
    EXPECT_EQ(read_text_file(machine_folder(site, written.machines[0]) / "array.toml"), text);
    return parse_config(text).array.turbines_per_controller;
  };
  EXPECT_EQ(size_written(scratch_ / "new"), 4);
  fs::remove_all(scratch_ / "new/machines");
  EXPECT_EQ(size_written(scratch_ / "new"), 1);
  config.files.site_id = 7;
  EXPECT_EQ(size_written(scratch_ / "drawn"), 1);
}

TEST_F(Init, ASiteOnTwoNetworksCanBeReachedOverEither) {
  const fs::path site = scratch_ / "wired";
  init_site(site,
            NewSite{.turbines = 8,
                    .hosts = {"10.0.0.1+10.1.0.1:a", "10.0.0.2+10.1.0.2:b", "10.0.0.3+10.1.0.3:c"},
                    .plants = {"10.0.0.9"},
                    .gateways = {"10.0.0.1+10.1.0.1", "10.0.0.2+10.1.0.2"},
                    .turbines_per_station = 4});
  const ArrayConfig config = read_config(site / "array.toml").array;
  EXPECT_EQ(config.turbines_per_station, 4);
  EXPECT_EQ(config.hosts[2].ports.second_address, "10.1.0.3");
  EXPECT_EQ(config.hosts[2].zone, "c");
  EXPECT_THAT(gateway_urls(config),
              UnorderedElementsAre("https://10.0.0.1:8080", "https://10.1.0.2:8080"));
  EXPECT_THAT(read_text_file(site / "inventory.yml"),
              HasSubstr("tidal_addresses: [10.0.0.3, 10.1.0.3]"));
  EXPECT_THAT(refusal_of([] { parse_machine("10.0.0.1+"); }), HasSubstr("on two networks"));
}

TEST_F(Init, AHostGetsOnlyTheConfigAndTheKeysOfItsOwnLinks) {
  EXPECT_THAT(names_in(machine("10.1.0.2")), UnorderedElementsAre("array.toml", "keyring"));
  const Schedule schedule = plan(read_config(site_ / "array.toml").array);
  for (const LinkKeys& link :
       read_keyring(machine("10.1.0.2") / "keyring", {.hosts = {1}}, schedule).links) {
    if (link.self == probed_end_of(1) && link.peer.node.is_gateway()) continue;
    ASSERT_TRUE(link.self.node.is_replica());
    EXPECT_EQ(schedule.units[link.self.node.unit].replicas[link.self.node.index].host, 1);
  }
  EXPECT_EQ(fs::status(site_).permissions(), fs::perms::owner_all);
}

TEST_F(Init, AGatewayAlsoGetsTheTokenAndACertificateButNotTheAuthoritysKey) {
  EXPECT_THAT(names_in(machine("10.1.0.9")),
              UnorderedElementsAre("array.toml", "keyring", "gateway.token", "gateway.pem",
                                   "authority.crt"));
  EXPECT_GT(validity_left(machine("10.1.0.9") / "gateway.pem").count(), 2 * 365);
}

TEST_F(Init, RunAgainItSpreadsAnEditAndReplacesNoSecret) {
  const auto read_keyring = [&] {
    std::ifstream file{machine("10.1.0.9") / "keyring"};
    return std::string{std::istreambuf_iterator{file}, {}};
  };
  const std::string keyring = read_keyring();
  ASSERT_FALSE(keyring.empty());
  const std::string token = read_text_file(machine("10.1.0.9") / "gateway.token");
  const std::string edited = read_text_file(site_ / "array.toml") + "# edited\n";
  write_private_file(site_ / "array.toml", edited);
  EXPECT_FALSE(init_site(site_, std::nullopt).schedule_changed);
  EXPECT_EQ(read_text_file(machine("10.1.0.9") / "array.toml"), edited);
  EXPECT_EQ(read_keyring(), keyring);
  EXPECT_EQ(read_text_file(machine("10.1.0.9") / "gateway.token"), token);
}

TEST_F(Init, AdoptingStationsTakesNewKeyringsWhichOnlyComeWithTheNewConfig) {
  std::string text = read_text_file(site_ / "array.toml");
  const std::string key = "turbines_per_station = ";
  text.replace(text.find(key) + key.size(), 1, "4");
  write_private_file(site_ / "array.toml", text);
  const Schedule schedule = plan(parse_config(text).array);
  const auto write_keys_alone = [&] { require_same_links_in_copies(site_, schedule.config); };
  const auto start_host = [&] {
    read_keyring(machine("10.1.0.2") / "keyring", {.hosts = {1}}, schedule);
  };
  EXPECT_THAT(refusal_of(write_keys_alone), HasSubstr("new keyrings would not fit"));
  EXPECT_THAT(refusal_of(start_host), HasSubstr("another config"));
  EXPECT_TRUE(init_site(site_, std::nullopt).schedule_changed);
  EXPECT_EQ(refusal_of(write_keys_alone), "");
  EXPECT_EQ(refusal_of(start_host), "");
}

TEST_F(Init, AnEditThatChangesTheScheduleIsPointedOut) {
  SiteConfig config = read_config(site_ / "array.toml");
  config.array.timing.ride_through += 100ms;
  write_private_file(site_ / "array.toml", to_toml(config));
  EXPECT_TRUE(init_site(site_, std::nullopt).schedule_changed);
}

TEST_F(Init, AnEditThatPlacesReplicasAnewIsRefusedUnlessTheMachinesHaveNoConfig) {
  const std::string deployed = read_text_file(machine("10.1.0.9") / "array.toml");
  const SiteConfig first = read_config(site_ / "array.toml");
  std::vector<SiteConfig> edits(4, first);
  ++edits[0].array.turbines;
  edits[1].array.hosts.push_back({{"10.9.0.1", 20'000}, "a"});
  edits[2].array.plants.push_back({{"10.9.0.2", 22'000}});
  edits[3].array.hosts[3].zone = "a";
  for (const SiteConfig& edit : edits) {
    write_private_file(site_ / "array.toml", to_toml(edit));
    EXPECT_THAT(refusal_of([&] { init_site(site_, std::nullopt); }), HasSubstr("`tidal grow`"));
    EXPECT_EQ(read_text_file(machine("10.1.0.9") / "array.toml"), deployed);
  }
  for (const auto& folder : fs::directory_iterator{site_ / "machines"}) {
    fs::remove(folder.path() / "array.toml");
  }
  EXPECT_FALSE(init_site(site_, std::nullopt).schedule_changed);
}

TEST_F(Init, AnEditThatChangesEveryAddressIsCheckedLikeAnyOther) {
  SiteConfig moved = read_config(site_ / "array.toml");
  for (HostConfig& host : moved.array.hosts) host.ports.address.replace(0, 4, "10.2");
  for (PlantConfig& plant : moved.array.plants) plant.ports.address.replace(0, 4, "10.2");
  for (GatewayConfig& gateway : moved.array.gateways) gateway.ports.address.replace(0, 4, "10.2");
  const auto refusal_of_config = [&](const SiteConfig& config) {
    write_private_file(site_ / "array.toml", to_toml(config));
    return refusal_of([&] { init_site(site_, std::nullopt); });
  };
  SiteConfig larger = moved;
  ++larger.array.turbines;
  ASSERT_THAT(refusal_of_config(larger), HasSubstr("`tidal grow`"));

  fs::rename(site_ / "site.key", site_ / "lost");
  EXPECT_THAT(refusal_of_config(moved), HasSubstr("restore it"));
  fs::rename(site_ / "lost", site_ / "site.key");
  EXPECT_EQ(refusal_of_config(moved), "");

  // The folders of the former addresses stay, and do not hide a later stage.
  EXPECT_EQ(refusal_of_config({with_stage(moved.array, {.new_turbines = 1})}), "");
  EXPECT_THAT(refusal_of_config(moved), HasSubstr("or stages"));
}

TEST_F(Init, AStageIsFinishedOnlyByTheCommandThatHasMovedItsReplicas) {
  SiteConfig site = read_config(site_ / "array.toml");
  site.array = with_stage(site.array, {.retired_hosts = {3}});
  const auto refusal_if = [&](bool is_in_progress) {
    site.array.stage_in_progress = is_in_progress;
    write_private_file(site_ / "array.toml", to_toml(site));
    return refusal_of([&] { init_site(site_, std::nullopt); });
  };
  EXPECT_THAT(refusal_if(false), HasSubstr("have not moved"));
  EXPECT_EQ(refusal_if(true), "");
  EXPECT_THAT(refusal_if(false), HasSubstr("have not moved"));
  fs::create_directory(stage_notes_in(site_));
  write_private_file(note_of_moves(site_, site.array), "");
  EXPECT_EQ(refusal_if(false), "");
}

TEST_F(Init, AMachineMayBeReplacedButNotGivenAnothersNumber) {
  SiteConfig site = read_config(site_ / "array.toml");
  site.array = with_stage(site.array, {.new_turbines = 1, .new_plants = {{{"10.1.0.8", 22'000}}}});
  const auto refusal_of_config = [&](const SiteConfig& config) {
    write_private_file(site_ / "array.toml", to_toml(config));
    return refusal_of([&] { init_site(site_, std::nullopt); });
  };
  ASSERT_EQ(refusal_of_config(site), "");

  SiteConfig edit = site;
  edit.array.hosts[2].ports = site.array.hosts[3].ports;
  edit.array.hosts[3].ports.address = "10.1.0.5";
  EXPECT_THAT(refusal_of_config(edit), HasSubstr("10.1.0.4 was host 3"));
  edit = site;
  std::swap(edit.array.plants[0], edit.array.plants[1]);
  EXPECT_THAT(refusal_of_config(edit), HasSubstr("10.1.0.9 was plant 0"));
  site.array.hosts[2].ports.address = "10.1.0.5";
  EXPECT_EQ(refusal_of_config(site), "");
}

TEST_F(Init, NamesAGatewayThatAnEditLeavesOutOfTheInventory) {
  SiteConfig config = read_config(site_ / "array.toml");
  EXPECT_TRUE(init_site(site_, std::nullopt).former_gateways.empty());
  config.array.gateways.pop_back();
  write_private_file(site_ / "array.toml", to_toml(config));
  EXPECT_THAT(init_site(site_, std::nullopt).former_gateways, UnorderedElementsAre("10.1.0.1"));
}

TEST(TheDoctor, ExaminesAHostThatHasNoReplica) {
  const ScratchFolder scratch;
  init_site(scratch / "site", NewSite{.turbines = 1,
                                      .hosts = {"127.3.0.1", "127.3.0.2", "127.3.0.3", "127.3.0.4"},
                                      .plants = {"127.3.0.9"},
                                      .data = "data"});
  const Schedule schedule = plan(read_config(scratch / "site/array.toml").array);
  const HostId idle = idle_hosts_of(schedule).hosts.at(0);
  const fs::path folder =
      machine_folder(scratch / "site", schedule.config.hosts[idle].ports.address);
  EXPECT_NO_THROW(examine(folder / "array.toml", 20ms, {}));
}

TEST(TheDoctor, ExaminesAPlantWhoseTurbinesAreAllRetired) {
  const ScratchFolder scratch;
  const fs::path site = scratch / "site";
  init_site(site, NewSite{.turbines = 2,
                          .hosts = {"127.3.1.1", "127.3.1.2", "127.3.1.3"},
                          .plants = {"127.3.1.8", "127.3.1.9"},
                          .data = "data"});
  SiteConfig config = parse_config(read_text_file(site / "array.toml"));
  config.array = with_stage(config.array, {.retired_turbines = {1}});
  write_private_file(site / "array.toml",
                     read_text_file(site / "array.toml") + last_stage_toml(config.array));
  init_site(site, std::nullopt);
  for (const char* plant : {"127.3.1.8", "127.3.1.9"})
    EXPECT_NO_THROW(examine(machine_folder(site, plant) / "array.toml", 20ms, {}));
}

TEST_F(Init, ASecondNetworkIsAddedOnlyWithAGatewayThatServesOperatorsThere) {
  SiteConfig site = read_config(site_ / "array.toml");
  const auto add_second = [](auto& machines) {
    for (auto& each : machines) each.ports.second_address = "10.2" + each.ports.address.substr(4);
  };
  add_second(site.array.hosts);
  add_second(site.array.plants);
  add_second(site.array.gateways);
  const auto refusal = [&] {
    write_private_file(site_ / "array.toml", to_toml(site));
    return refusal_of([&] { init_site(site_, std::nullopt); });
  };
  EXPECT_THAT(refusal(), HasSubstr("give gateway 1 the http_address 10.2.0.1"));
  site.array.gateways[1].http_address = "10.2.0.1";
  EXPECT_EQ(refusal(), "");
}

TEST_F(Init, AMachineThatWasReplacedMayLaterReplaceAnother) {
  SiteConfig site = read_config(site_ / "array.toml");
  for (const auto& [host, address] : {std::pair{1, "10.0.0.1"}, {1, "10.1.0.5"}, {3, "10.0.0.1"}}) {
    site.array.hosts[host].ports.address = address;
    write_private_file(site_ / "array.toml", to_toml(site));
    EXPECT_EQ(refusal_of([&] { init_site(site_, std::nullopt); }), "") << host;
  }
}

TEST_F(Init, MachinesThatWereReplacedMayComeBackTogetherInOtherPlaces) {
  SiteConfig site = read_config(site_ / "array.toml");
  for (const auto& addresses : {std::array{"10.2.0.2", "10.2.0.3", "10.2.0.4"},
                                std::array{"10.1.0.3", "10.1.0.4", "10.1.0.2"}}) {
    for (std::size_t each = 0; each < addresses.size(); ++each) {
      site.array.hosts[each + 1].ports.address = addresses[each];
    }
    write_private_file(site_ / "array.toml", to_toml(site));
    EXPECT_EQ(refusal_of([&] { init_site(site_, std::nullopt); }), "") << addresses[0];
  }
}

TEST_F(Init, AConfigFromBeforeAStageIsRefused) {
  const SiteConfig first = read_config(site_ / "array.toml");
  write_private_file(site_ / "array.toml", to_toml({with_stage(first.array, {.new_turbines = 1})}));
  init_site(site_, std::nullopt);
  write_private_file(site_ / "array.toml", to_toml(first));
  EXPECT_THAT(refusal_of([&] { init_site(site_, std::nullopt); }), HasSubstr("or stages"));
}

TEST_F(Init, NeitherAnExistingSiteNorALostKeyIsRecreated) {
  EXPECT_THAT(refusal_of([&] { init_site(site_, new_site_); }), HasSubstr("exists; edit it"));
  fs::remove(site_ / "site.key");
  EXPECT_THAT(refusal_of([&] { init_site(site_, std::nullopt); }), HasSubstr("restore it"));
}

TEST_F(Init, AnInvalidNewSiteLeavesNothingBehind) {
  NewSite new_site = new_site_;
  new_site.hosts.back() = "turbine-hall-4";
  EXPECT_THAT(refusal_of([&] { init_site(scratch_ / "other", new_site); }),
              HasSubstr("\"turbine-hall-4\" is not an IPv4 address"));
  EXPECT_FALSE(fs::exists(scratch_ / "other"));
}

}  // namespace
}  // namespace tidal
