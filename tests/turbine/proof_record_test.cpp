#include "turbine/run/proof_record.hpp"

#include <fstream>

#include "os/scratch_folder.hpp"
#include "turbine/fixtures.hpp"

namespace tidal {
namespace {

class AProofRecord : public testing::Test {
 protected:
  [[nodiscard]] ProofRecord of(const std::string& map, TurbineId turbine = 4) const {
    return {data.path(), turbine, parsed(map)};
  }

  ScratchFolder data;
  ScratchFolder config;
};

TEST_F(AProofRecord, HoldsOnlyForItsOwnTurbineDeviceAndRegisters) {
  EXPECT_FALSE(of(example_map()).is_passed());
  ASSERT_TRUE(of(example_map()).record_pass(TestNumber{7}));
  EXPECT_TRUE(of(example_map()).is_passed());
  copy_file(data / "tested-4", data / "tested-5");
  EXPECT_FALSE(of(example_map(), 5).is_passed());
  const std::vector<std::pair<const char*, const char*>> remappings{
      {"127.0.0.1", "127.0.0.2"},
      {"port = 502", "port = 502\nunit_id = 3"},
      {"address = 1\n", "address = 11\n"},
      {"address = 9", "address = 9\ntable = 'input'"},
      {"address = 9", "address = 9\noffset = 0.1"},
      {"address = 10\n", "address = 10\nbit = 2\n"},
      {"address = 100", "address = 110"},
      {"\"kW\"", "\"W\""}};
  for (const auto& [old, with] : remappings) {
    EXPECT_FALSE(of(replaced(example_map(), old, with)).is_passed()) << with;
  }
}

// The hash is pinned, because another would make every turbine in service untested.
TEST_F(AProofRecord, OutlastsCommentsRatingsLimitsAndReleases) {
  ASSERT_TRUE(of(example_map()).record_pass(TestNumber{7}));
  EXPECT_EQ(read_text_file(data / "tested-4"), "passed 4e3d03bab5845879 7\n");
  EXPECT_EQ(of(example_map()).last_test(), TestNumber{7});
  std::ofstream{data / "tested-4"} << "passed 4e3d03bab5845879\n";  // from before tests had numbers
  EXPECT_EQ(of(example_map()).last_test(), TestNumber{});
  EXPECT_TRUE(of("# new\n" +
                 replaced(example_map(), "max = 120", "max = 90\nstale_after_ms = 9000") +
                 "power_w = 450000\n")
                  .is_passed());
}

TEST_F(AProofRecord, OfALibraryHoldsOnlyForItsCodeAndSettings) {
  const auto map = [&](const std::string& settings) {
    return "[library]\npath = '" + (config / "x.so").string() + "'\nsettings = '" + settings + "'" +
           protection;
  };
  std::ofstream{config / "x.so"} << "old";
  ASSERT_TRUE(of(map("a")).record_pass(TestNumber{7}));
  EXPECT_TRUE(of(map("a")).is_passed());
  EXPECT_FALSE(of(map("b")).is_passed());
  std::ofstream{config / "x.so"} << "new";
  EXPECT_FALSE(of(map("a")).is_passed());
}

TEST_F(AProofRecord, IsCancelledByATestThatIsBegunUnderAnyWiring) {
  const ProofRecord record = of(example_map());
  for (const char* address : {"127.0.0.1", "127.0.0.2"}) {
    ASSERT_TRUE(record.record_pass(TestNumber{7}));
    ASSERT_TRUE(of(replaced(example_map(), "127.0.0.1", address)).record_beginning(TestNumber{8}));
    EXPECT_FALSE(record.is_passed()) << address;
    EXPECT_EQ(record.last_test(), TestNumber{8});
  }
}

TEST_F(AProofRecord, ThatIsDamagedCountsForNothing) {
  for (const char* text : {"", "passed", "passed 0", "passed 4e3d03bab5845879 -1", "\xFF\xFE"}) {
    std::ofstream{data / "tested-4"} << text;
    EXPECT_FALSE(of(example_map()).is_passed()) << text;
  }
}

}  // namespace
}  // namespace tidal
